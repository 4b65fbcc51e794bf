package dev.koru.ingest.replica;

import dev.koru.consensus.LogStatus;
import dev.koru.ingest.encoding.RangeSet;
import dev.koru.ingest.segment.SegmentArchiver;
import dev.koru.ingest.segment.SegmentCoverage;
import dev.koru.ingest.segment.SegmentId;
import dev.koru.ingest.segment.SegmentStore;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.ReplicaStatus;
import dev.koru.protocol.wire.ReplicaStatusQuery;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** This replica's status, and the last polled status of each of its peers. */
final class ReplicaStatuses {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration REFRESH_TIMEOUT = Duration.ofMillis(500);

    private final ReplicaContext context;
    private final PartitionLog log;
    private final SegmentStore store;
    private final Optional<SegmentArchiver> archiver;
    private final PeerClient client;
    private final Map<String, ReplicaStatus> peerStatuses = new TreeMap<>();
    private final Set<String> pendingPolls = new HashSet<>();

    ReplicaStatuses(ReplicaContext context, PartitionLog log, SegmentStore store, Optional<SegmentArchiver> archiver) {
        this.archiver = archiver;
        this.context = context;
        this.log = log;
        this.store = store;
        client = new PeerClient(context, POLL_TIMEOUT);
    }

    /** Returns the sorted names of the group's members and the assigned nodes. */
    Set<String> getReplicaNames() {
        Set<String> names = new TreeSet<>(context.getAssignedNodes());
        log.getGroup().getStatus().members().forEach(member -> names.add(member.nodeName()));
        return names;
    }

    void pollPeers() {
        Set<String> names = getReplicaNames();
        peerStatuses.keySet().retainAll(names);
        for (String name : names) {
            if (!name.equals(context.getNodeName()) && pendingPolls.add(name)) {
                pollPeer(name).thenRun(() -> pendingPolls.remove(name));
            }
        }
    }

    /** Polls every peer anew. The result is false if one of them takes too long for an interactive query. */
    CompletableFuture<Boolean> refreshStatuses() {
        CompletableFuture<Boolean> refreshed = new CompletableFuture<>();
        context.eventLoop().schedule(REFRESH_TIMEOUT, () -> refreshed.complete(false));
        CompletableFuture.allOf(getReplicaNames().stream()
                        .filter(name -> !name.equals(context.getNodeName()))
                        .map(this::pollPeer)
                        .toArray(CompletableFuture[]::new))
                .thenRun(() -> refreshed.complete(true));
        return refreshed;
    }

    /** Returns true if a poll of every peer has ended, with or without an answer. */
    boolean hasPolledAllPeers() {
        return getReplicaNames().stream()
                .allMatch(name -> name.equals(context.getNodeName()) || peerStatuses.containsKey(name));
    }

    ReplicaStatus getStatus(String nodeName) {
        if (nodeName.equals(context.getNodeName())) {
            return getLocalStatus();
        }
        return peerStatuses.getOrDefault(nodeName, ReplicaStatus.getDefaultInstance()).toBuilder()
                .setNodeName(nodeName)
                .build();
    }

    ReplicaStatus getLocalStatus() {
        LogStatus status = log.getGroup().getStatus();
        SegmentCoverage coverage = store.getCoverage(status.generation());
        ReplicaStatus.State state = switch (status.participation()) {
            case JOINING -> ReplicaStatus.State.STATE_JOINING;
            case RECOVERING -> ReplicaStatus.State.STATE_RECOVERING;
            case ACTIVE -> ReplicaStatus.State.STATE_ACTIVE;
            case HALTED -> ReplicaStatus.State.STATE_HALTED;
        };
        return ReplicaStatus.newBuilder()
                .setNodeName(context.getNodeName())
                .setState(state)
                .setHaltReason(status.haltReason())
                .setLogProblem(status.storageProblem())
                .setLoading(status.isLoading())
                .addAllAwaitedNodeNames(status.awaitedNodes())
                .setGeneration(status.generation())
                .setLastTerm(status.lastTerm())
                .setLastIndex(status.lastIndex())
                .addAllMemberNames(status.members().stream()
                        .map(LogStatus.Member::nodeName)
                        .toList())
                .setStoredBytes(coverage.storedBytes())
                .setStoredReportCount(coverage.storedReportCount())
                .setMissingSegmentCount(coverage.missingSegments().size())
                .addAllStoredSegmentRanges(coverage.storedNumbers().toBounds())
                .addAllUnwrittenSegmentNumbers(store.listUnwrittenNumbers())
                .setFirstSegmentNumber(store.getCatalog().getFirstSegmentNumber())
                .setStorageProblem(store.getStorageProblem())
                .setArchiveProblem(archiver.map(SegmentArchiver::getProblem).orElse(""))
                .setListingSegments(!store.isListed())
                .setControllerReachable(context.services().controllers().isLeaderReachable())
                .build();
    }

    /** Returns false while this replica lacks a segment, unless the leader and the reachable peers lack it too. */
    boolean hasCopiedSegments() {
        LogStatus status = log.getGroup().getStatus();
        List<SegmentId> missing = store.getCoverage(status.generation()).missingSegments();
        if (missing.isEmpty()) {
            return true;
        }
        return hasPolledAllPeers()
                && status.leaderName()
                        .filter(name -> getStatus(name).getState() == ReplicaStatus.State.STATE_ACTIVE)
                        .isPresent()
                && peerStatuses.values().stream().noneMatch(peer -> {
                    RangeSet stored = RangeSet.fromBounds(peer.getStoredSegmentRangesList());
                    return peer.getListingSegments()
                            || missing.stream().anyMatch(id -> stored.overlapsRange(id.number(), id.number()));
                });
    }

    /** Returns the statuses of the reachable replicas that cannot store more reports. */
    List<ReplicaStatus> listStorageProblems() {
        return Stream.concat(
                        store.getStorageProblem().isEmpty() ? Stream.empty() : Stream.of(getLocalStatus()),
                        peerStatuses.values().stream())
                .filter(status -> !status.getStorageProblem().isEmpty())
                .toList();
    }

    void closeConnections() {
        client.closeConnections();
    }

    private CompletableFuture<Void> pollPeer(String nodeName) {
        return client.sendRequest(
                        nodeName,
                        IngestRequest.newBuilder().setReplicaStatusQuery(ReplicaStatusQuery.getDefaultInstance()))
                .thenAccept(response -> peerStatuses.put(
                        nodeName,
                        response.orElse(IngestResponse.getDefaultInstance()).getReplicaStatus()));
    }
}
