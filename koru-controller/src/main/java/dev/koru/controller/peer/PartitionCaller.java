package dev.koru.controller.peer;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Validation;
import dev.koru.cluster.NodeContext;
import dev.koru.cluster.PartitionClient;
import dev.koru.controller.proto.ControllerState;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Sends requests to partition leaders. Thread-safe. Futures fail with {@link ApiException}. */
public final class PartitionCaller {
    public static final Duration QUERY_TIMEOUT = Duration.ofSeconds(8);

    private final NodeContext context;
    private final EventLoop eventLoop;
    private final Map<Integer, PartitionClient> clients = new HashMap<>();

    public PartitionCaller(NodeContext context, EventLoop eventLoop) {
        this.context = context;
        this.eventLoop = eventLoop;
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
                        () -> clients.computeIfAbsent(partitionId, id -> new PartitionClient(context, eventLoop, id))
                                .send(request.toBuilder(), timeout))
                .handle((response, failure) -> {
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
}
