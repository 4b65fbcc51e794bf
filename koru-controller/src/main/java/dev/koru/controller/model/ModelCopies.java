package dev.koru.controller.model;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.DesiredStates;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelChunk;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.EventLoop;
import dev.koru.transfer.ModelServices;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds out which controllers hold durable, verified copies of models. Thread-safe. */
public final class ModelCopies {
    private static final Duration POLL_PERIOD = Duration.ofMillis(100);
    private static final long BASE_TIMEOUT_MILLIS = 30_000;
    /** The timeout allows for transfers as slow as this. */
    private static final long MIN_BYTES_PER_MILLISECOND = 5000;

    private final NodeCaller nodes;
    private final Replica replica;

    public ModelCopies(NodeCaller nodes, Replica replica) {
        this.nodes = nodes;
        this.replica = replica;
    }

    /** Completes once a majority of the voters hold {@code model}, or fails with {@link ApiException} after a timeout. */
    public CompletableFuture<Void> awaitMajority(ModelManifest model) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        EventLoop eventLoop = replica.getEventLoop();
        long deadlineMillis =
                eventLoop.getTimeMillis() + BASE_TIMEOUT_MILLIS + model.getSizeBytes() / MIN_BYTES_PER_MILLISECOND;
        eventLoop.execute(() -> pollVoters(model, deadlineMillis, result));
        return result;
    }

    /**
     * Fails with {@link ApiException} if {@code nodeName} holds a model that at most half of the other controllers hold.
     * An unreachable node passes, because its copies are already unavailable.
     */
    public CompletableFuture<Void> checkRemoval(ControllerState state, String nodeName) {
        List<String> others = state.getTopology().getNodesList().stream()
                .filter(node -> node.getController() && !node.getName().equals(nodeName))
                .map(Topology.Node::getName)
                .toList();
        List<ModelManifest> models = state.getModelsList().stream()
                .filter(model -> !model.getRecalled() && !model.getDeleted())
                .map(ModelRecord::getManifest)
                .toList();
        return countCopies(List.of(nodeName), models)
                .thenAcceptBoth(countCopies(others, models), (ownCopies, otherCopies) -> {
                    for (ModelManifest model : models) {
                        long copyCount = otherCopies.getOrDefault(model.getDigest(), 0L);
                        if (ownCopies.containsKey(model.getDigest()) && 2 * copyCount <= others.size()) {
                            throw ApiException.conflict(
                                    "model '%s' is on only %d of the %d other controllers; node '%s' can be removed once a majority of them has it"
                                            .formatted(model.getName(), copyCount, others.size(), nodeName));
                        }
                    }
                });
    }

    /** Lists the names of the known-good and candidate models that no reachable controller holds, as after a restore. */
    public CompletableFuture<List<String>> listMissingModels(ControllerState state, List<String> controllerNames) {
        List<ModelManifest> models = DesiredStates.buildAssignments(state).getStatesList().stream()
                .flatMap(desired -> Stream.of(desired.getKnownGood(), desired.getCandidate()))
                .filter(model -> !model.getDigest().isEmpty())
                .distinct()
                .toList();
        return countCopies(controllerNames, models)
                .thenApply(copies -> models.stream()
                        .filter(model -> !copies.containsKey(model.getDigest()))
                        .map(ModelManifest::getName)
                        .toList());
    }

    private void pollVoters(ModelManifest model, long deadlineMillis, CompletableFuture<Void> result) {
        EventLoop eventLoop = replica.getEventLoop();
        List<String> voters = replica.getLogStatus().getVoterNames();
        countCopies(voters, List.of(model))
                .thenAcceptAsync(
                        copies -> {
                            long copyCount = copies.getOrDefault(model.getDigest(), 0L);
                            if (2 * copyCount > voters.size()) {
                                result.complete(null);
                            } else if (eventLoop.getTimeMillis() < deadlineMillis) {
                                eventLoop.schedule(POLL_PERIOD, () -> pollVoters(model, deadlineMillis, result));
                            } else {
                                result.completeExceptionally(new ApiException(
                                        ErrorCode.UNAVAILABLE,
                                        "model '%s' was not registered: only %d of %d controllers stored it; check their disks and connections"
                                                .formatted(model.getName(), copyCount, voters.size())));
                            }
                        },
                        eventLoop);
    }

    /** Returns the number of copies by digest. A read past the end of a stored model returns its size and no data. */
    private CompletableFuture<Map<String, Long>> countCopies(List<String> nodeNames, List<ModelManifest> models) {
        List<ModelChunkRequest> probes = models.stream()
                .flatMap(model -> Releases.getFileSizes(model).keySet().stream())
                .distinct()
                .map(digest -> ModelChunkRequest.newBuilder()
                        .setDigest(digest)
                        .setOffset(Long.MAX_VALUE)
                        .build())
                .toList();
        return Futures.collectResults(nodeNames, name -> nodes.sendRequests(name, ModelServices.NODE_MODELS, probes))
                .thenApply(responses -> responses.stream()
                        .flatMap(chunks -> selectCompleteModels(models, chunks))
                        .collect(Collectors.groupingBy(ModelManifest::getDigest, Collectors.counting())));
    }

    private static Stream<ModelManifest> selectCompleteModels(List<ModelManifest> models, List<ModelChunk> chunks) {
        Set<String> storedDigests = chunks.stream()
                .filter(ModelChunk::hasSizeBytes)
                .map(ModelChunk::getDigest)
                .collect(Collectors.toSet());
        return models.stream()
                .filter(model ->
                        storedDigests.containsAll(Releases.getFileSizes(model).keySet()));
    }
}
