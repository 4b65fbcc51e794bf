package dev.koru.cluster;

import dev.koru.protocol.Services;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An ordered request stream to the leader of one partition, on its own connection. After a failure it finds the new
 * leader and resends the unanswered requests in order, so requests must be idempotent. The caller bounds the number of
 * unanswered requests. Call it on its event loop; futures complete there.
 */
public final class PartitionClient {
    private static final Duration PROBE_PERIOD = Duration.ofMillis(250);
    /** The connection is replaced after this many probe periods without any response. */
    private static final int MAX_SILENT_PERIODS = 5;

    private static final Duration RECONNECT_DELAY = Duration.ofMillis(50);
    private static final Duration OVERLOAD_RETRY_DELAY = Duration.ofMillis(500);

    private record PendingRequest(
            Supplier<IngestRequest.Builder> factory, CompletableFuture<IngestResponse> response) {}

    private final NodeContext context;
    private final EventLoop eventLoop;
    private final int partitionId;
    private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
    private @Nullable Attempt attempt;
    private long lastRequestId;
    private String targetName = "";
    private String leaderHint = "";

    public PartitionClient(NodeContext context, EventLoop eventLoop, int partitionId) {
        this.context = context;
        this.eventLoop = eventLoop;
        this.partitionId = partitionId;
    }

    /**
     * Sends a request until the leader answers it, or the caller completes the future on the event loop.
     *
     * @param factory runs for each transmission, so that ages in the request are current
     */
    public CompletableFuture<IngestResponse> send(Supplier<IngestRequest.Builder> factory) {
        long requestId = ++lastRequestId;
        PendingRequest request = new PendingRequest(factory, new CompletableFuture<>());
        pendingRequests.put(requestId, request);
        request.response.whenComplete((response, failure) -> pendingRequests.remove(requestId));
        if (attempt == null) {
            connect();
        } else if (attempt.leaderFound) {
            attempt.transmit(requestId, request);
        }
        return request.response;
    }

    /** Sends a request whose future fails with {@link TimeoutException} after {@code timeout}. */
    public CompletableFuture<IngestResponse> send(IngestRequest.Builder request, Duration timeout) {
        CompletableFuture<IngestResponse> response = send(() -> request);
        Cancellable timer = eventLoop.schedule(
                timeout,
                () -> response.completeExceptionally(new TimeoutException(
                        "partition " + partitionId + " did not answer within " + timeout.toMillis() + " ms")));
        response.whenComplete((result, failure) -> timer.cancel());
        return response;
    }

    private void connect() {
        attempt = null;
        if (pendingRequests.isEmpty()) {
            return;
        }
        targetName = leaderHint.isEmpty() ? getNextNodeName() : leaderHint;
        leaderHint = "";
        context.directory().findAddress(targetName).ifPresent(address -> attempt = new Attempt(address));
    }

    private String getNextNodeName() {
        List<String> names =
                context.directory().getTopology().getPartitions(partitionId).getNodeNamesList();
        return names.get((names.indexOf(targetName) + 1) % names.size());
    }

    /** One connection. It carries requests only after a probe has shown that the node leads. */
    private final class Attempt implements ConnectionListener<IngestResponse> {
        private final Connection<IngestRequest> connection;
        private final Cancellable probeTimer;
        private boolean leaderFound;
        private int silentPeriods;

        Attempt(NodeAddress address) {
            connection = context.environment().getNetwork().connect(Services.INGEST, address, eventLoop, this);
            probeTimer = eventLoop.scheduleRepeating(PROBE_PERIOD, this::checkLiveness);
        }

        @Override
        public void onOpen() {
            silentPeriods = 0;
            sendProbe();
        }

        @Override
        public void onMessage(IngestResponse response) {
            silentPeriods = 0;
            long requestId = response.getRequestId();
            PendingRequest request = pendingRequests.get(requestId);
            if (response.getStatus() == IngestResponse.Status.STATUS_NOT_LEADER) {
                leaderHint = context.directory()
                        .findAddress(response.getLeaderName())
                        .map(NodeAddress::name)
                        .orElse("");
                connection.close();
            } else if (!leaderFound) {
                leaderFound = true;
                pendingRequests.forEach(this::transmit);
            } else if (request != null && response.getStatus() == IngestResponse.Status.STATUS_OVERLOADED) {
                eventLoop.schedule(OVERLOAD_RETRY_DELAY, () -> transmit(requestId, request));
            } else if (request != null) {
                request.response.complete(response);
            }
        }

        @Override
        public void onClose(String reason) {
            probeTimer.cancel();
            eventLoop.schedule(RECONNECT_DELAY, PartitionClient.this::connect);
        }

        void transmit(long requestId, PendingRequest request) {
            connection.send(request.factory
                    .get()
                    .setRequestId(requestId)
                    .setPartitionId(partitionId)
                    .build());
        }

        private void checkLiveness() {
            silentPeriods = pendingRequests.isEmpty() ? 0 : silentPeriods + 1;
            if (silentPeriods > MAX_SILENT_PERIODS) {
                connection.close();
            } else if (silentPeriods > 1) {
                sendProbe();
            }
        }

        private void sendProbe() {
            connection.send(
                    IngestRequest.newBuilder().setPartitionId(partitionId).build());
        }
    }
}
