package dev.koru.ingest.replica;

import dev.koru.ingest.segment.SegmentId;
import dev.koru.ingest.segment.SegmentStore;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.ReplicaStatus;
import dev.koru.protocol.wire.SegmentQuery;
import dev.koru.protocol.wire.Topology;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies new, missing and corrupt segments from other nodes, on connections of its own. */
final class SegmentFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentFetcher.class);
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration NEW_SEGMENT_TIMEOUT = Duration.ofSeconds(1);
    /** Below the timeout of a query, so that a frozen node outside the group cannot hide the answer. */
    private static final Duration NON_MEMBER_TIMEOUT = Duration.ofSeconds(3);

    private static final long RETRY_DELAY_MILLIS = 5000;

    private final ReplicaContext context;
    private final SegmentStore store;
    private final ReplicaStatuses statuses;
    private final PeerClient client;
    private final PeerClient newSegmentClient;
    private final PeerClient nonMemberClient;
    private long nextRepairMillis = Long.MIN_VALUE;
    private boolean closed;

    SegmentFetcher(ReplicaContext context, SegmentStore store, ReplicaStatuses statuses) {
        this.context = context;
        this.store = store;
        this.statuses = statuses;
        client = new PeerClient(context, FETCH_TIMEOUT);
        newSegmentClient = new PeerClient(context, NEW_SEGMENT_TIMEOUT);
        nonMemberClient = new PeerClient(context, NON_MEMBER_TIMEOUT);
    }

    /** Fetches a segment that was just sealed, which costs less than encoding it. The result is empty on any failure. */
    CompletableFuture<Optional<byte[]>> fetchNewSegment(String nodeName, SegmentId id) {
        return closed
                ? CompletableFuture.completedFuture(Optional.empty())
                : requestCopy(newSegmentClient, nodeName, id);
    }

    /** Starts a pass over the missing segments, unless one is in progress or has just ended. */
    void repairSegments() {
        List<SegmentId> missing =
                store.getCoverage(statuses.getLocalStatus().getGeneration()).missingSegments();
        if (store.isListed() && !missing.isEmpty() && context.eventLoop().getTimeMillis() >= nextRepairMillis) {
            nextRepairMillis = Long.MAX_VALUE;
            repairNextSegment(missing.iterator(), listSources());
        }
    }

    /**
     * Reads a segment locally, or else from a peer. The result is empty if no replica has it. The future fails while a
     * replica that may have it is unreachable.
     */
    CompletableFuture<Optional<byte[]>> readSegment(SegmentId id) {
        return store.readSegment(id).thenCompose(local -> {
            if (local.isPresent()) {
                return CompletableFuture.completedFuture(local);
            }
            Set<String> sources = new LinkedHashSet<>(listReachablePeers());
            return fetchSegment(id, List.copyOf(sources).iterator(), sources)
                    .thenCompose(copy -> copy.isPresent() || closed
                            ? CompletableFuture.completedFuture(copy)
                            : fetchFromNonMembers(id))
                    .thenCompose(copy -> copy.isEmpty()
                                    && statuses.getReplicaNames().stream()
                                            .anyMatch(name ->
                                                    !name.equals(context.getNodeName()) && !sources.contains(name))
                            ? Responses.deferRequest("no reachable replica has segment " + id)
                            : CompletableFuture.completedFuture(copy));
        });
    }

    void close() {
        closed = true;
        client.closeConnections();
        newSegmentClient.closeConnections();
        nonMemberClient.closeConnections();
    }

    private void repairNextSegment(Iterator<SegmentId> missing, Set<String> sources) {
        if (closed
                || !missing.hasNext()
                || sources.isEmpty()
                || !store.getStorageProblem().isEmpty()) {
            nextRepairMillis = context.eventLoop().getTimeMillis() + RETRY_DELAY_MILLIS;
            return;
        }
        SegmentId id = missing.next();
        fetchSegment(id, List.copyOf(sources).iterator(), sources)
                .thenCompose(
                        copy -> copy.isEmpty() || closed ? CompletableFuture.allOf() : store.storeCopy(id, copy.get()))
                .whenComplete((result, failure) -> {
                    if (failure != null) {
                        LOG.warn(
                                "The copy of segment {} of {} cannot be stored: {}",
                                id,
                                context.getGroupName(),
                                failure.getMessage());
                    }
                    context.eventLoop().execute(() -> repairNextSegment(missing, sources));
                });
    }

    /** Asks {@code candidates} in turn, and removes those that cannot answer from {@code sources}. */
    private CompletableFuture<Optional<byte[]>> fetchSegment(
            SegmentId id, Iterator<String> candidates, Set<String> sources) {
        if (closed || !candidates.hasNext()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        String nodeName = candidates.next();
        return client.sendRequest(nodeName, createRequest(id)).thenCompose(response -> {
            if (response.isEmpty() || response.get().getStatus() == IngestResponse.Status.STATUS_OVERLOADED) {
                sources.remove(nodeName);
            } else if (response.get().hasSegment()) {
                return CompletableFuture.completedFuture(
                        Optional.of(response.get().getSegment().toByteArray()));
            }
            return fetchSegment(id, candidates, sources);
        });
    }

    private CompletableFuture<Optional<byte[]>> fetchFromNonMembers(SegmentId id) {
        return listNonMembers().stream()
                .map(nodeName -> requestCopy(nonMemberClient, nodeName, id))
                .reduce(
                        CompletableFuture.completedFuture(Optional.empty()),
                        (first, second) -> first.thenCombine(second, (copy, other) -> copy.or(() -> other)));
    }

    private static CompletableFuture<Optional<byte[]>> requestCopy(PeerClient peers, String nodeName, SegmentId id) {
        return peers.sendRequest(nodeName, createRequest(id))
                .thenApply(response -> response.filter(IngestResponse::hasSegment)
                        .map(found -> found.getSegment().toByteArray()));
    }

    private static IngestRequest.Builder createRequest(SegmentId id) {
        return IngestRequest.newBuilder()
                .setSegmentQuery(
                        SegmentQuery.newBuilder().setSegmentNumber(id.number()).setGeneration(id.generation()));
    }

    /** A node that has left the group keeps its files until they are copied, so it is a source of last resort. */
    private Set<String> listSources() {
        Set<String> sources = new LinkedHashSet<>(listReachablePeers());
        sources.addAll(listNonMembers());
        return sources;
    }

    private List<String> listNonMembers() {
        Set<String> replicaNames = statuses.getReplicaNames();
        return context.services().context().directory().getNodeNames(Topology.Node::getIngest).stream()
                .filter(name -> !replicaNames.contains(name) && !name.equals(context.getNodeName()))
                .toList();
    }

    private List<String> listReachablePeers() {
        return statuses.getReplicaNames().stream()
                .filter(name -> !name.equals(context.getNodeName())
                        && statuses.getStatus(name).getState() != ReplicaStatus.State.STATE_UNREACHABLE)
                .toList();
    }
}
