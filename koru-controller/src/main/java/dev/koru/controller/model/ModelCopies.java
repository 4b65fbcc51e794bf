package dev.koru.controller.model;

import com.google.protobuf.ByteString;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.cluster.ComponentAssignments;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.DesiredStates;
import dev.koru.controller.state.Models;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelChunk;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.EventLoop;
import dev.koru.transfer.ModelServices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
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

    /** Longer than a download waits for a peer that has stopped responding. */
    private static final long STALL_TIMEOUT_MILLIS = 45_000;

    /** Controllers of feature level 6 report no progress, so the timeout allows for transfers as slow as this. */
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

    /**
     * Completes once a majority of the voters hold {@code model}, which {@code state} announces. Fails with {@link
     * ApiException} if the copying stalls.
     */
    public CompletableFuture<Void> awaitMajority(ControllerState state, ModelManifest model, Runnable onPoll) {
        MajorityWait wait = new MajorityWait(state, model, onPoll);
        replica.getEventLoop().execute(wait::pollVoters);
        return wait.result;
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
        List<ModelManifest> assignedModels = ComponentAssignments.streamStates(
                        DesiredStates.buildViewAssignments(state))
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
                .flatMap(model -> Releases.hasListingFile(model)
                        ? Stream.of(createModelProbe(model, 0))
                        : Releases.getFileSizes(model).keySet().stream().map(ModelCopies::createFileProbe))
                .distinct()
                .toList();
        return nodes.sendRequests(nodeName, ModelServices.NODE_MODELS, probes, ModelChunk::getMaxRequestCount)
                .thenApply(chunks -> selectCompleteModels(models, chunks).toList());
    }

    private static ModelChunkRequest createFileProbe(String digest) {
        return ModelChunkRequest.newBuilder()
                .setDigest(digest)
                .setOffset(Long.MAX_VALUE)
                .build();
    }

    private static ModelChunkRequest createModelProbe(ModelManifest model, long logIndex) {
        return ModelChunkRequest.newBuilder()
                .setDigest(model.getDigest())
                .setProbeLogIndex(logIndex)
                .build();
    }

    private static Stream<ModelManifest> selectCompleteModels(List<ModelManifest> models, List<ModelChunk> chunks) {
        Set<String> storedDigests = chunks.stream()
                .filter(chunk -> chunk.hasSizeBytes() || (chunk.hasMissingBytes() && chunk.getMissingBytes() == 0))
                .map(ModelChunk::getDigest)
                .collect(Collectors.toSet());
        return models.stream()
                .filter(model ->
                        storedDigests.containsAll(Releases.getFileSizes(model).keySet()));
    }

    /** Confined to the replica's event loop. */
    private final class MajorityWait {
        private final CompletableFuture<Void> result = new CompletableFuture<>();
        private final EventLoop eventLoop = replica.getEventLoop();
        private final ModelManifest model;
        private final long logIndex;
        private final boolean reportsProgress;
        private final Runnable onPoll;
        private final Map<String, Long> minMissingBytesByNode = new HashMap<>();
        private final Set<String> holderNames = new TreeSet<>();
        private final Set<String> probedNames = new TreeSet<>();
        private long deadlineMillis;

        MajorityWait(ControllerState state, ModelManifest model, Runnable onPoll) {
            this.model = model;
            this.onPoll = onPoll;
            logIndex = state.getStamp().getIndex();
            reportsProgress = FeatureLevels.supportsResumableUploads(state.getSettings());
            deadlineMillis = eventLoop.getTimeMillis()
                    + STALL_TIMEOUT_MILLIS
                    + (reportsProgress ? 0 : model.getSizeBytes() / MIN_BYTES_PER_MILLISECOND);
        }

        /** Each voter is probed at its own pace, so an unreachable one delays nothing. */
        void pollVoters() {
            if (result.isDone()) {
                return;
            }
            onPoll.run();
            List<String> voters = replica.getLogStatus().getVoterNames();
            if (eventLoop.getTimeMillis() >= deadlineMillis) {
                result.completeExceptionally(new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "model '%s' was not registered: only %d of %d controllers stored it; check their disks and connections"
                                .formatted(model.getName(), countHolders(voters), voters.size())));
                return;
            }
            for (String name : voters) {
                if (probedNames.add(name)) {
                    probeVoter(name).thenAcceptAsync(missingBytes -> recordProbe(name, missingBytes), eventLoop);
                }
            }
            eventLoop.schedule(POLL_PERIOD, this::pollVoters);
        }

        private CompletableFuture<Long> probeVoter(String name) {
            if (!reportsProgress) {
                return listCopies(name, List.of(model)).thenApply(held -> held.isEmpty() ? Long.MAX_VALUE : 0);
            }
            return nodes.sendRequests(name, ModelServices.NODE_MODELS, List.of(createModelProbe(model, logIndex)))
                    .thenApply(chunks -> chunks.stream()
                            .filter(ModelChunk::hasMissingBytes)
                            .map(ModelChunk::getMissingBytes)
                            .findFirst()
                            .orElse(Long.MAX_VALUE));
        }

        private void recordProbe(String name, long missingBytes) {
            probedNames.remove(name);
            if (missingBytes < minMissingBytesByNode.getOrDefault(name, Long.MAX_VALUE)) {
                minMissingBytesByNode.put(name, missingBytes);
                deadlineMillis = Math.max(deadlineMillis, eventLoop.getTimeMillis() + STALL_TIMEOUT_MILLIS);
            }
            if (missingBytes == 0) {
                holderNames.add(name);
            } else {
                holderNames.remove(name);
            }
            List<String> voters = replica.getLogStatus().getVoterNames();
            if (2 * countHolders(voters) > voters.size()) {
                result.complete(null);
            }
        }

        private long countHolders(List<String> voters) {
            return voters.stream().filter(holderNames::contains).count();
        }
    }
}
