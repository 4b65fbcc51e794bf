package dev.koru.controller.peer;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Validation;
import dev.koru.cluster.NodeContext;
import dev.koru.cluster.PartitionClient;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Cohorts;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.PartitionStatus;
import dev.koru.protocol.wire.PartitionStatusQuery;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sends requests to partition leaders, through another controller if the direct route fails. Thread-safe. Futures fail with {@link ApiException}. */
public final class PartitionCaller {
    public static final Duration QUERY_TIMEOUT = Duration.ofSeconds(8);

    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RELAY_PERIOD = Duration.ofMillis(750);

    /** Longer than an election, and shorter than the API client's first read timeout of 4 s. */
    private static final Duration LEADER_TIMEOUT = RELAY_PERIOD.multipliedBy(3);

    private final NodeContext context;
    private final NodeCaller nodes;
    private final EventLoop eventLoop;
    private final Map<Integer, PartitionClient> clients;
    private final boolean hasLeaderTimeout;

    public PartitionCaller(NodeContext context, EventLoop eventLoop, NodeCaller nodes) {
        this(context, eventLoop, nodes, new HashMap<>(), false);
    }

    private PartitionCaller(
            NodeContext context,
            EventLoop eventLoop,
            NodeCaller nodes,
            Map<Integer, PartitionClient> clients,
            boolean hasLeaderTimeout) {
        this.clients = clients;
        this.hasLeaderTimeout = hasLeaderTimeout;
        this.nodes = nodes;
        this.context = context;
        this.eventLoop = eventLoop;
    }

    /**
     * Returns a caller on the same connections whose requests also fail once their partition has had no reachable leader for
     * {@link #LEADER_TIMEOUT}. It is for reads, whose client then learns the cause before its own timeout.
     */
    public PartitionCaller withLeaderTimeout() {
        return new PartitionCaller(context, eventLoop, nodes, clients, true);
    }

    public static List<Integer> listPartitionIds(Topology topology) {
        return IntStream.range(0, topology.getPartitionsCount()).boxed().toList();
    }

    /** Sends {@code request} to every partition, each of which answers once it has applied {@code state}. */
    public CompletableFuture<List<IngestResponse>> sendToAll(ControllerState state, IngestRequest.Builder request) {
        IngestRequest stamped = request.setMinStamp(state.getStamp()).build();
        return Futures.collectResults(
                listPartitionIds(state.getTopology()), partitionId -> sendRequest(partitionId, stamped, QUERY_TIMEOUT));
    }

    public CompletableFuture<IngestResponse> sendRequest(int partitionId, IngestRequest request, Duration timeout) {
        return Futures.startOn(
                        eventLoop,
                        () -> sendByAnyRoute(
                                request.toBuilder().setPartitionId(partitionId).build(), timeout))
                .handle((response, failure) -> {
                    if (failure != null && ApiException.classifyFailure(failure).code() == ErrorCode.UNAVAILABLE) {
                        throw ApiException.classifyFailure(failure);
                    }
                    if (failure != null) {
                        throw new ApiException(
                                ErrorCode.UNAVAILABLE,
                                "ingest partition %d did not answer within %d ms; see 'koru cluster status'"
                                        .formatted(partitionId, timeout.toMillis()));
                    }
                    Validation.require(
                            response.getStatus() == IngestResponse.Status.STATUS_OK, response.getErrorMessage());
                    return response;
                });
    }

    /** Returns the status from the partition's confirmed leader, or empty if none answers in time. */
    public CompletableFuture<Optional<PartitionStatus>> queryStatus(int partitionId) {
        IngestRequest request = IngestRequest.newBuilder()
                .setPartitionStatusQuery(PartitionStatusQuery.getDefaultInstance())
                .build();
        return sendRequest(partitionId, request, STATUS_TIMEOUT)
                .handle((response, failure) -> Optional.ofNullable(response).map(IngestResponse::getPartitionStatus));
    }

    /** Sends another controller's request, by the direct route only. */
    public CompletableFuture<IngestResponse> relayRequest(IngestRequest request) {
        return Futures.startOn(eventLoop, () -> getClient(request).send(request.toBuilder(), RELAY_PERIOD));
    }

    private CompletableFuture<IngestResponse> sendByAnyRoute(IngestRequest request, Duration timeout) {
        PartitionClient client = getClient(request);
        CompletableFuture<IngestResponse> response = client.send(request.toBuilder(), timeout);
        AtomicInteger leaderlessPeriodCount = new AtomicInteger();
        Cancellable relayTimer = eventLoop.scheduleRepeating(RELAY_PERIOD, () -> {
            if (client.reachesLeader()) {
                leaderlessPeriodCount.set(0);
            } else if (hasLeaderTimeout
                    && leaderlessPeriodCount.incrementAndGet() >= LEADER_TIMEOUT.dividedBy(RELAY_PERIOD)) {
                response.completeExceptionally(new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "ingest partition %d has no reachable leader; see 'koru cluster status'"
                                .formatted(request.getPartitionId())));
            } else {
                sendToPeers(request, response);
            }
        });
        response.whenComplete((result, failure) -> relayTimer.cancel());
        return response;
    }

    private void sendToPeers(IngestRequest request, CompletableFuture<IngestResponse> response) {
        List<ControllerRequest> relayed = List.of(
                ControllerRequest.newBuilder().setPartitionRequest(request).build());
        for (String name : context.directory()
                .getNodeNames(node -> node.getController() && !node.getName().equals(context.nodeName()))) {
            nodes.sendRequests(name, Services.CONTROLLER, relayed)
                    .thenAcceptAsync(
                            answers -> answers.forEach(answer -> response.complete(answer.getPartitionResponse())),
                            eventLoop);
        }
    }

    private PartitionClient getClient(IngestRequest request) {
        return clients.computeIfAbsent(request.getPartitionId(), id -> new PartitionClient(context, eventLoop, id));
    }

    /** Asks only the partitions that have one of {@code cohortIds}, each about its own. */
    public CompletableFuture<List<IngestResponse>> sendByCohort(
            ControllerState state, BitSet cohortIds, Function<List<Integer>, IngestRequest.Builder> requestFactory) {
        Map<Integer, List<Integer>> idsByPartition = cohortIds.stream()
                .boxed()
                .collect(Collectors.groupingBy(id ->
                        Cohorts.getSite(state.getInventory().getTable(), id).getPartitionId()));
        return Futures.collectResults(
                List.copyOf(idsByPartition.entrySet()),
                entry -> sendRequest(
                        entry.getKey(),
                        requestFactory
                                .apply(entry.getValue())
                                .setMinStamp(state.getStamp())
                                .build(),
                        QUERY_TIMEOUT));
    }
}
