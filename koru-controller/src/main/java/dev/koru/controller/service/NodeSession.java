package dev.koru.controller.service;

import dev.koru.cluster.ClusterView;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One connection from a gateway, an ingest node or another controller. It runs on the connection's event loop, so that
 * serializing a large view never delays the log. The methods without {@code @Override} are thread-safe.
 */
final class NodeSession implements ConnectionListener<ControllerRequest> {
    /** A peer that is this far behind in reading its responses is disconnected. */
    private static final int MAX_UNREAD_RESPONSES = 10_000;
    /** The age that the echoed time reaches on a healthy link: two heartbeat periods and a round trip. */
    private static final long ECHO_AGE_ALLOWANCE_MILLIS = 750;

    private final Connection<ControllerResponse> connection;
    private final EventLoop replicaLoop;
    private final NodeService service;

    /** View updates and confirmations, which must keep their order. */
    private final Queue<ControllerResponse> orderedResponses = new ArrayDeque<>();

    private PublishedView latestView = PublishedView.EMPTY;
    private ClusterView sentView = ClusterView.EMPTY;
    private int unreadResponseCount;
    private long echoedTimeMillis;

    private boolean storedViewSent;

    NodeSession(Connection<ControllerResponse> connection, EventLoop replicaLoop, NodeService service) {
        this.connection = connection;
        this.replicaLoop = replicaLoop;
        this.service = service;
        echoedTimeMillis = replicaLoop.getTimeMillis();
    }

    String getPeerName() {
        return connection.getPeerName();
    }

    /** Sends {@code view} once the connection is writable, unless a later view replaces it first. */
    void publishView(PublishedView view) {
        connection.getEventLoop().execute(() -> {
            latestView = view;
            sendOrderedResponses();
        });
    }

    /** Sends a view that no leader has confirmed, at most once per connection. */
    void sendStoredView(ClusterView view) {
        connection.getEventLoop().execute(() -> {
            if (!storedViewSent) {
                storedViewSent = true;
                orderedResponses.addAll(new PublishedView(view).createStoredView());
                sendOrderedResponses();
            }
        });
    }

    void sendOrder(RevertOrder order) {
        sendResponse(ControllerResponse.newBuilder().setRevertOrder(order).build());
    }

    /** Sends {@code response}. A confirmation follows the view that the calling thread last published. */
    void sendResponse(ControllerResponse response) {
        connection.getEventLoop().execute(() -> {
            unreadResponseCount = connection.isWritable() ? 0 : unreadResponseCount + 1;
            if (unreadResponseCount > MAX_UNREAD_RESPONSES) {
                connection.close();
                return;
            }
            if (response.getConfirmationResponse().getConfirmed()) {
                queueLatestView();
                orderedResponses.add(response);
                sendOrderedResponses();
            } else {
                connection.send(response);
            }
        });
    }

    @Override
    public void onMessage(ControllerRequest request) {

        if (request.getHeartbeat().hasEchoedTimeMillis()) {
            echoedTimeMillis = request.getHeartbeat().getEchoedTimeMillis();
        }
        if (request.getCounterBatch().hasEchoedTimeMillis()) {
            echoedTimeMillis = request.getCounterBatch().getEchoedTimeMillis();
        }
        // A message that waited in a socket buffer, as after a pause of this process, must not count as recent.
        long sentTimeMillis = Math.min(replicaLoop.getTimeMillis(), echoedTimeMillis + ECHO_AGE_ALLOWANCE_MILLIS);
        if (request.hasCounterBatch()) {
            service.handleCounters(this, request.getCounterBatch(), sentTimeMillis);
        } else {
            replicaLoop.execute(() -> service.handleRequest(this, request, sentTimeMillis));
        }
    }

    @Override
    public void onWritable() {
        sendOrderedResponses();
    }

    @Override
    public void onClose(String reason) {
        replicaLoop.execute(() -> service.removeSession(this));
    }

    private void sendOrderedResponses() {
        while (connection.isWritable() && (!orderedResponses.isEmpty() || queueLatestView())) {
            connection.send(orderedResponses.remove());
        }
    }

    private boolean queueLatestView() {
        if (latestView.getView().stamp().equals(sentView.stamp())) {
            return false;
        }
        orderedResponses.addAll(latestView.getUpdate(sentView));
        sentView = latestView.getView();
        return true;
    }
}
