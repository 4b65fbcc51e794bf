package dev.koru.ingest.replica;

import dev.koru.cluster.ClusterView;
import dev.koru.cluster.ControllerClient;
import dev.koru.cluster.NodeContext;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.NodeHeartbeat;
import dev.koru.runtime.Connection;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A node's connections to the controllers, on their own event loop so that no report delays them. Thread-safe. */
public final class ControllerLink {
    private static final Duration POLL_PERIOD = Duration.ofMillis(50);

    /** A longer time between two polls is a pause of the process. */
    private static final long MAX_POLL_INTERVAL_MILLIS = 1000;

    /** After a pause, a response from before it can make the leader count as reachable for 3 s. */
    private static final long CATCH_UP_MILLIS = 4000;

    private final EventLoop eventLoop;
    private final ControllerClient client;
    private volatile List<Connection<ControllerRequest>> writableConnections = List.of();
    private Consumer<ClusterView> viewListener = changed -> {};
    private Supplier<NodeHeartbeat> heartbeatSource = NodeHeartbeat::getDefaultInstance;
    private volatile ClusterView view = ClusterView.EMPTY;
    private volatile boolean leaderReachable;
    private volatile long currentViewDeadlineMillis = Long.MIN_VALUE;
    private long lastPollMillis;
    private long catchUpEndMillis = Long.MIN_VALUE;

    public ControllerLink(NodeContext context) {
        eventLoop = context.environment().createEventLoop("ingest-controllers");

        client = new ControllerClient(context, eventLoop, new ControllerClient.Listener() {
            @Override
            public void onView(ClusterView changed) {
                view = changed;
                viewListener.accept(changed);
            }

            @Override
            public NodeHeartbeat createHeartbeat() {
                return heartbeatSource.get();
            }
        });
    }

    /** Starts connecting. {@code listener} and {@code heartbeats} run on the link's event loop. */
    public void start(Consumer<ClusterView> listener, Supplier<NodeHeartbeat> heartbeats) {
        heartbeatSource = heartbeats;
        viewListener = listener;
        client.start();
        lastPollMillis = eventLoop.getTimeMillis();
        eventLoop.scheduleRepeating(POLL_PERIOD, this::pollClient);
    }

    private void pollClient() {
        long nowMillis = eventLoop.getTimeMillis();
        if (nowMillis - lastPollMillis > MAX_POLL_INTERVAL_MILLIS) {
            catchUpEndMillis = nowMillis + CATCH_UP_MILLIS;
        }
        lastPollMillis = nowMillis;
        leaderReachable = client.isLeaderReachable();
        currentViewDeadlineMillis = leaderReachable && nowMillis >= catchUpEndMillis
                ? nowMillis + MAX_POLL_INTERVAL_MILLIS
                : Long.MIN_VALUE;
        writableConnections = client.listCountReceivers();
    }

    /** Returns the latest view, or empty until the first one arrives. */
    Optional<ClusterView> findView() {
        return Optional.of(view).filter(latest -> latest.stamp().getGeneration() > 0);
    }

    boolean isLeaderReachable() {
        return leaderReachable;
    }

    /** Like {@link #isLeaderReachable}, but false just after a pause of this process, during which the view may have changed. */
    boolean hasCurrentView() {
        return eventLoop.getTimeMillis() < currentViewDeadlineMillis;
    }

    /** Returns the connections that could take another update when they were last polled. */
    List<Connection<ControllerRequest>> listWritableConnections() {
        return writableConnections;
    }

    void sendRequest(Connection<ControllerRequest> connection, ControllerRequest request) {
        eventLoop.execute(() -> connection.send(request));
    }
}
