package dev.koru.http;

import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jetty.io.Connection;

/** A set that closes its oldest connection to make room for a new one. Thread-safe. */
final class BoundedConnectionSet {
    private final int maxCount;
    private final Set<Connection> connections = new LinkedHashSet<>();

    BoundedConnectionSet(int maxCount) {
        this.maxCount = maxCount;
    }

    void addConnection(Connection connection) {
        insertConnection(connection).ifPresent(evicted -> evicted.getEndPoint().close());
        if (!connection.getEndPoint().isOpen()) {
            removeConnection(connection);
        }
    }

    synchronized void removeConnection(Connection connection) {
        connections.remove(connection);
    }

    /** Returns the connection that no longer fits. */
    private synchronized Optional<Connection> insertConnection(Connection connection) {
        connections.add(connection);
        if (connections.size() <= maxCount) {
            return Optional.empty();
        }
        Connection oldest = connections.iterator().next();
        connections.remove(oldest);
        return Optional.of(oldest);
    }
}
