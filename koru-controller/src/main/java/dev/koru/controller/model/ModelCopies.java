package dev.koru.controller.model;

import com.google.protobuf.ByteString;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.DesiredStates;
import dev.koru.controller.state.Models;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelChunk;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.EventLoop;
import dev.koru.transfer.ModelServices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds out which controllers hold durable, verified copies of models. Thread-safe. */
public final class ModelCopies {
    private static final Duration POLL_PERIOD = Duration.ofMillis(100);
    private static final long BASE_TIMEOUT_MILLIS = 30_000;
    /** The timeout allows for transfers as slow as this. */
    private static final long MIN_BYTES_PER_MILLISECOND = 5000;

    /**
     * The models that controllers lack.
     *
     * @param lostModelNames the known-good and candidate models that no reachable controller holds, as after a restore
     * @param lostUnassignedNames the other models that no reachable controller holds
     * @param modelNamesByNode the models that a node lacks and another one holds
     */
    public record MissingCopies(
            List<String> lostModelNames,
            List<String> lostUnassignedNames,
            Map<String, List<String>> modelNamesByNode) {}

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
                                    "model '%s' is on only %d of the %d other controllers; node '%s' can be removed once a majority of them has it%s"
                                            .formatted(
                                                    model.getName(),
                                                    copyCount,
                                                    others.size(),
                                                    nodeName,
                                                    others.isEmpty() ? ". First run: koru node add" : ""));
                        }
                    }
                });
    }

    /** Finds the copies that the controllers lack. Only those among {@code incompleteNames} are expected to lack any. */
    public CompletableFuture<MissingCopies> findMissingCopies(
            ControllerState state, List<String> controllerNames, List<String> incompleteNames) {
        List<ModelManifest> assignedModels = DesiredStates.buildAssignments(state).getStatesList().stream()
                .flatMap(desired -> Stream.of(desired.getKnownGood(), desired.getCandidate()))
                .filter(model -> !model.getDigest().isEmpty())
                .distinct()
                .toList();
        List<ModelManifest> models = incompleteNames.isEmpty() ? assignedModels : Models.listStoredModels(state);
        return Futures.collectResults(controllerNames, name -> listCopies(name, models))
                .thenApply(copiesByNode -> {
                    Set<String> availableNames = copiesByNode.stream()
                            .flatMap(List::stream)
                            .map(ModelManifest::getName)
                            .collect(Collectors.toCollection(TreeSet::new));
                    Map<String, List<String>> namesByNode = new TreeMap<>();
                    for (String nodeName : incompleteNames) {
                        List<String> names = new ArrayList<>(availableNames);
                        copiesByNode
                                .get(controllerNames.indexOf(nodeName))
                                .forEach(model -> names.remove(model.getName()));
                        if (!names.isEmpty()) {
                            namesByNode.put(nodeName, names);
                        }
                    }
                    return new MissingCopies(
                            assignedModels.stream()
                                    .map(ModelManifest::getName)
                                    .filter(name -> !availableNames.contains(name))
                                    .toList(),
                            models.stream()
                                    // A controller that has verified all files may merely be slow to answer.
                                    .filter(model -> incompleteNames.containsAll(controllerNames)
                                            && !assignedModels.contains(model))
                                    .map(ModelManifest::getName)
                                    .filter(name -> !availableNames.contains(name))
                                    .toList(),
                            namesByNode);
                });
    }

    /** Reads one chunk of a file from any of {@code nodeNames}. The result is empty if none of them has the file. */
    public CompletableFuture<Optional<ByteString>> readChunk(List<String> nodeNames, String digest, long offset) {
        List<ModelChunkRequest> request = List.of(ModelChunkRequest.newBuilder()
                .setDigest(digest)
                .setOffset(offset)
                .build());
        return Futures.collectResults(nodeNames, name -> nodes.sendRequests(name, ModelServices.NODE_MODELS, request))
                .thenApply(responses -> responses.stream()
                        .flatMap(List::stream)
                        .filter(ModelChunk::hasSizeBytes)
                        .map(ModelChunk::getData)
                        .findFirst());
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

    /** Returns the number of copies by digest, for the models that have any. */
    CompletableFuture<Map<String, Long>> countCopies(List<String> nodeNames, List<ModelManifest> models) {
        return Futures.collectResults(nodeNames, name -> listCopies(name, models))
                .thenApply(copiesByNode -> copiesByNode.stream()
                        .flatMap(List::stream)
                        .collect(Collectors.groupingBy(ModelManifest::getDigest, Collectors.counting())));
    }

    /** Lists those of {@code models} that a node holds. A read past the end of a stored file returns its size and no data. */
    private CompletableFuture<List<ModelManifest>> listCopies(String nodeName, List<ModelManifest> models) {

        List<ModelChunkRequest> probes = models.stream()
                .flatMap(model -> Releases.getFileSizes(model).keySet().stream())
                .distinct()
                .map(digest -> ModelChunkRequest.newBuilder()
                        .setDigest(digest)
                        .setOffset(Long.MAX_VALUE)
                        .build())
                .toList();
        return nodes.sendRequests(nodeName, ModelServices.NODE_MODELS, probes)
                .thenApply(chunks -> selectCompleteModels(models, chunks).toList());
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
