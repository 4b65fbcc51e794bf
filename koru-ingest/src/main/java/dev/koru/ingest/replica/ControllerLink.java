package dev.koru.ingest.replica;

import dev.koru.cluster.ClusterView;
import dev.koru.cluster.ControllerClient;
import dev.koru.cluster.NodeContext;
import dev.koru.ingest.state.GatePlanCache;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.PartitionUpdate;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A node's connections to the controllers, on their own event loop so that no report delays them. Thread-safe. */
public final class ControllerLink {
    private static final Duration REACHABILITY_PERIOD = Duration.ofMillis(250);

    private final EventLoop eventLoop;
    private final ControllerClient client;
    private final Executor viewWorker;
    private final GatePlanCache plans = new GatePlanCache();
    private volatile ClusterView receivedView = ClusterView.EMPTY;
    private Consumer<ClusterView> viewListener = changed -> {};
    private volatile ClusterView view = ClusterView.EMPTY;
    private volatile boolean leaderReachable;

    public ControllerLink(NodeContext context) {
        eventLoop = context.environment().createEventLoop("ingest-controllers");
        viewWorker = context.environment().createWorker("ingest-views");
        client = new ControllerClient(context, eventLoop, this::onView);
    }

    /** Starts connecting. {@code listener} runs on a worker thread. */
    public void start(Consumer<ClusterView> listener) {
        viewListener = listener;
        client.start();
        eventLoop.scheduleRepeating(REACHABILITY_PERIOD, () -> leaderReachable = client.isLeaderReachable());
    }

    /** Returns the latest view, or empty until the first one arrives. */
    Optional<ClusterView> findView() {
        return Optional.of(view).filter(latest -> latest.stamp().getGeneration() > 0);
    }

    GatePlanCache getPlans() {
        return plans;
    }

    boolean isLeaderReachable() {
        return leaderReachable;
    }

    void publishUpdate(PartitionUpdate update) {
        eventLoop.execute(() -> client.broadcast(
                ControllerRequest.newBuilder().setPartitionUpdate(update).build()));
    }

    private void onView(ClusterView changed) {
        receivedView = changed;
        viewWorker.execute(this::publishView);
    }

    private void publishView() {
        ClusterView latest = receivedView;
        plans.preparePlans(latest.rollouts().getRolloutsList());
        view = latest;
        viewListener.accept(latest);
    }
}
