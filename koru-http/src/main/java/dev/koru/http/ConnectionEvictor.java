package dev.koru.http;

import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Bounds the connections and buffered bodies without refusing a new one, which may carry a rollback. It closes the
 * connection that has gone longest without a running request. Thread-safe.
 */
final class ConnectionEvictor extends Handler.Wrapper implements Connection.Listener {
    static final int MAX_IDLE_CONNECTION_COUNT = 2000;
    static final int MAX_LARGE_BODY_COUNT = 32;

    private final BoundedConnectionSet idleConnections = new BoundedConnectionSet(MAX_IDLE_CONNECTION_COUNT);
    private final BoundedConnectionSet largeBodyConnections = new BoundedConnectionSet(MAX_LARGE_BODY_COUNT);

    @Override
    public void onOpened(Connection connection) {
        idleConnections.addConnection(connection);
    }

    @Override
    public void onClosed(Connection connection) {
        removeConnection(connection);
    }

    /** Counts {@code request} toward {@link #MAX_LARGE_BODY_COUNT} until it runs. */
    void trackLargeBody(Request request) {
        largeBodyConnections.addConnection(request.getConnectionMetaData().getConnection());
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) throws Exception {
        Connection connection = request.getConnectionMetaData().getConnection();
        removeConnection(connection);
        Request.addCompletionListener(request, failure -> idleConnections.addConnection(connection));
        return super.handle(request, response, callback);
    }

    private void removeConnection(Connection connection) {
        idleConnections.removeConnection(connection);
        largeBodyConnections.removeConnection(connection);
    }
}
