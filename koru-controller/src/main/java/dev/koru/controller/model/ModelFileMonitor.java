package dev.koru.controller.model;

import dev.koru.cluster.NodeContext;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Models;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tracks whether this controller has the model files on which its peers rely. It reads no disk. Thread-safe. */
public final class ModelFileMonitor {
    private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

    private final NodeContext context;
    private final Replica replica;
    private final ModelReplicator replicator;
    private final ModelCopies copies;
    private CompletableFuture<?> check = CompletableFuture.allOf();
    private volatile boolean caughtUp;

    public ModelFileMonitor(NodeContext context, Replica replica, ModelReplicator replicator, ModelCopies copies) {
        this.context = context;
        this.replica = replica;
        this.replicator = replicator;
        this.copies = copies;
    }

    public void start(EventLoop eventLoop) {
        eventLoop.scheduleRepeating(CHECK_PERIOD, () -> {
            if (!caughtUp && check.isDone() && replica.hasCaughtUp()) {
                check = copies.countCopies(
                                context.directory().getNodeNames(Topology.Node::getController), listAbsentModels())
                        .thenAccept(copyCounts -> caughtUp = copyCounts.isEmpty());
            }
        });
    }

    /** Returns whether the last check found the files of all models that are registered now. */
    public boolean hasAllFiles() {
        return replica.hasCaughtUp() && listAbsentModels().isEmpty();
    }

    /** Returns whether this controller has had, since its start, every model that a reachable controller has. */
    public boolean hasCaughtUp() {
        return caughtUp;
    }

    private List<ModelManifest> listAbsentModels() {
        return Models.listStoredModels(replica.getState()).stream()
                .filter(model -> !replicator.isComplete(model))
                .toList();
    }
}
