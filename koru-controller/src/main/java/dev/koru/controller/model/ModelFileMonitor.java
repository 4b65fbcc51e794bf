package dev.koru.controller.model;

import dev.koru.cluster.NodeContext;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Models;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.EventLoop;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Tracks whether this controller has the model files on which its peers rely. Thread-safe. */
public final class ModelFileMonitor {
    private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

    private final NodeContext context;
    private final Replica replica;
    private final ModelStore store;
    private final ModelCopies copies;
    private final Executor worker;
    private CompletableFuture<?> check = CompletableFuture.allOf();
    private volatile Optional<List<ModelManifest>> completeModels = Optional.empty();
    private volatile boolean caughtUp;

    public ModelFileMonitor(NodeContext context, Replica replica, ModelStore store, ModelCopies copies) {
        this.context = context;
        this.replica = replica;
        this.store = store;
        this.copies = copies;
        worker = context.environment().createWorker("controller-model-check");
    }

    public void start(EventLoop eventLoop) {
        eventLoop.scheduleRepeating(CHECK_PERIOD, () -> {
            if (check.isDone() && replica.hasCaughtUp()) {
                check = checkFiles(Models.listStoredModels(replica.getState()));
            }
        });
    }

    /** Returns whether the last check found the files of all models that are registered now. */
    public boolean hasAllFiles() {
        return completeModels.equals(Optional.of(Models.listStoredModels(replica.getState())));
    }

    /** Returns whether this controller has had, since its start, every model that a reachable controller has. */
    public boolean hasCaughtUp() {
        return caughtUp;
    }

    private CompletableFuture<?> checkFiles(List<ModelManifest> models) {
        return CompletableFuture.supplyAsync(() -> listAbsentModels(models), worker)
                .thenCompose(absentModels -> {
                    completeModels = absentModels.isEmpty() ? Optional.of(models) : Optional.empty();
                    if (caughtUp || absentModels.isEmpty()) {
                        return CompletableFuture.completedFuture(true);
                    }
                    return copies.countCopies(
                                    context.directory().getNodeNames(Topology.Node::getController), absentModels)
                            .thenApply(Map::isEmpty);
                })
                .thenAccept(complete -> caughtUp = complete);
    }

    private List<ModelManifest> listAbsentModels(List<ModelManifest> models) {
        List<ModelManifest> absentModels = new ArrayList<>(models);
        absentModels.removeIf(
                model -> Releases.getFileSizes(model).keySet().stream().allMatch(this::hasFile));
        return absentModels;
    }

    private boolean hasFile(String digest) {
        try {
            return store.contains(digest);
        } catch (IOException unreadable) {
            return false;
        }
    }
}
