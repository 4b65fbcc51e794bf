package dev.koru.http;

import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Bounds the number of connections without refusing a new one, which may carry a rollback. It closes the connection that
 * has gone longest without a running request. Thread-safe.
 */
final class ConnectionEvictor extends Handler.Wrapper implements Connection.Listener {
    static final int MAX_IDLE_CONNECTION_COUNT = 2000;

    /** Least recently used first. */
    private final Set<Connection> idleConnections = new LinkedHashSet<>();

    @Override
    public void onOpened(Connection connection) {
        markIdle(connection);
    }

    @Override
    public void onClosed(Connection connection) {
        removeConnection(connection);
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) throws Exception {
        Connection connection = request.getConnectionMetaData().getConnection();
        removeConnection(connection);
        Request.addCompletionListener(request, failure -> markIdle(connection));
        return super.handle(request, response, callback);
    }

    private void markIdle(Connection connection) {
        addConnection(connection).ifPresent(evicted -> evicted.getEndPoint().close());
        if (!connection.getEndPoint().isOpen()) {
            removeConnection(connection);
        }
    }

    /** Returns the connection that no longer fits. */
    private synchronized Optional<Connection> addConnection(Connection connection) {
        idleConnections.add(connection);
        if (idleConnections.size() <= MAX_IDLE_CONNECTION_COUNT) {
            return Optional.empty();
        }
        Connection oldest = idleConnections.iterator().next();
        idleConnections.remove(oldest);
        return Optional.of(oldest);
    }

    private synchronized void removeConnection(Connection connection) {
        idleConnections.remove(connection);
    }
}
