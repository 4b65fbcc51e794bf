package dev.koru.gateway;

import dev.koru.cluster.ClusterView;
import dev.koru.cluster.RecoveredRevocations;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.ViewUpdate;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the gateway's view and its unsettled revert orders. A change is published at once and written afterwards, so a slow
 * or failed disk never delays a revert. Runs on the gateway's control event loop.
 */
final class ViewKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(ViewKeeper.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final EventLoop eventLoop;
    private final Executor diskWorker;
    private final ViewStore store;
    private final Consumer<FleetView> listener;
    private final DeadlineTimer retryTimer;
    private FleetView view;
    private List<ViewUpdate> supersededViews;
    private CompletableFuture<Boolean> lastWrite = CompletableFuture.completedFuture(true);
    private boolean writeQueued;
    private boolean writeFailing;

    /** Reads the stored view, and therefore blocks. */
    ViewKeeper(Environment environment, EventLoop eventLoop, Consumer<FleetView> listener) {
        this.eventLoop = eventLoop;
        this.listener = listener;
        diskWorker = environment.createWorker("gateway-disk");
        retryTimer = new DeadlineTimer(eventLoop, this::queueWrite);
        store = new ViewStore(environment.getDisk());
        ViewStore.Content stored = store.readContent();
        view = FleetView.EMPTY.update(stored.view(), stored.orders());
        supersededViews = stored.supersededViews().stream()
                .filter(ViewKeeper::hasGeneration)
                .toList();
    }

    FleetView getView() {
        return view;
    }

    /** Returns the revocations that a restore may have lost, oldest first. */
    List<ViewUpdate> listSupersededViews() {
        return supersededViews;
    }

    void applyView(ClusterView next) {
        ClusterView previous = view.getClusterView();
        List<ViewUpdate> candidates = new ArrayList<>(supersededViews);
        if (next.stamp().getGeneration() != previous.stamp().getGeneration()) {
            candidates.add(ViewUpdate.newBuilder()
                    .setStamp(previous.stamp())
                    .setFleet(previous.fleet().toBuilder().clearRobotNames().clearRobotCohortIds())
                    .setAssignments(previous.assignments())
                    .setRollouts(previous.rollouts())
                    .setRevocations(previous.revocations())
                    .build());
        }
        supersededViews = candidates.stream()
                .filter(superseded -> !RecoveredRevocations.containsView(next.revocations(), superseded))
                .filter(ViewKeeper::hasGeneration)
                .toList();
        replaceView(view.update(next, view.getOrders()));
    }

    /** Adds a verified order. Returns false if it is already known or settled. */
    boolean addOrder(RevertOrder order) {
        if (view.knowsOrder(order.getOrderId())) {
            return false;
        }
        replaceView(view.update(
                view.getClusterView(),
                Stream.concat(view.getOrders().stream(), Stream.of(order)).toList()));
        return true;
    }

    /** Completes when the current view and orders are fsynced, or with false when that has failed. */
    CompletableFuture<Boolean> awaitWrite() {
        return lastWrite;
    }

    private static boolean hasGeneration(ViewUpdate superseded) {
        return superseded.getStamp().getGeneration() > 0;
    }

    private void replaceView(FleetView next) {
        view = next;
        listener.accept(next);
        queueWrite();
    }

    private void queueWrite() {
        if (!writeQueued) {
            writeQueued = true;
            lastWrite = lastWrite.thenCompose(previousResult -> startWrite());
        }
    }

    private CompletableFuture<Boolean> startWrite() {
        writeQueued = false;
        ViewStore.Content content = new ViewStore.Content(view.getClusterView(), view.getOrders(), supersededViews);
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        BlockingCall.submit(
                diskWorker,
                eventLoop,
                () -> {
                    store.writeContent(content);
                    return true;
                },
                stored -> {
                    writeFailing = false;
                    result.complete(stored);
                },
                failure -> {
                    if (!writeFailing) {
                        LOG.warn("Cannot store the gateway's view, and keeps retrying: {}", failure.toString());
                    }
                    writeFailing = true;
                    retryTimer.setDelay(RETRY_DELAY.toMillis());
                    result.complete(false);
                });
        return result;
    }
}
