package dev.koru.cluster;

import dev.koru.protocol.Services;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An ordered request stream to the leader of one partition, on its own connection. While the leader is late, it asks
 * all replicas at once who leads. A new leader gets the unanswered requests in order, so requests must be idempotent. The caller bounds the number of
 * unanswered requests. Call it on its event loop; futures complete there.
 */
public final class PartitionClient {
    private static final Duration CHECK_PERIOD = Duration.ofMillis(50);

    /** The search starts after this many periods without an answered request, which is before any election can end. */
    private static final int SEARCH_PERIODS = 6;

    /** A connection is replaced after this many periods of a search without any message. */
    private static final int MAX_SILENT_PERIODS = 40;

    private static final Duration OVERLOAD_RETRY_DELAY = Duration.ofMillis(500);

    private record PendingRequest(
            Supplier<IngestRequest.Builder> factory, CompletableFuture<IngestResponse> response) {}

    private final NodeContext context;
    private final EventLoop eventLoop;
    private final int partitionId;
    private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
    private final Map<String, Link> links = new TreeMap<>();
    private final DeadlineTimer checkTimer;
    private @Nullable Link leader;
    private int unansweredPeriods;
    private long lastRequestId;

    private String leaderHint = "";

    public PartitionClient(NodeContext context, EventLoop eventLoop, int partitionId) {
        this.context = context;
        this.eventLoop = eventLoop;
        this.partitionId = partitionId;
        checkTimer = new DeadlineTimer(eventLoop, this::checkProgress);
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
        if (leader != null) {
            leader.transmit(requestId, request);
        }
        if (!checkTimer.isPending()) {
            checkProgress();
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

    /** Returns whether a replica answers as the leader, however long its pending requests take. */
    public boolean reachesLeader() {
        return leader != null && leader.silentPeriods < SEARCH_PERIODS;
    }

    private void checkProgress() {
        if (pendingRequests.isEmpty()) {
            return;
        }
        checkTimer.setDelay(CHECK_PERIOD.toMillis());
        unansweredPeriods++;
        if (isSearching()) {
            Set<String> names = new TreeSet<>(
                    SitePartitions.getPartition(context.directory().getTopology(), partitionId)
                            .getNodeNamesList());
            names.add(leaderHint);
            names.addAll(links.keySet());
            for (String name : names) {
                context.directory()
                        .findAddress(name)
                        .ifPresent(address -> links.computeIfAbsent(name, absent -> new Link(address))
                                .checkRole());
            }
        }
    }

    private boolean isSearching() {
        return leader == null || unansweredPeriods >= SEARCH_PERIODS;
    }

    /** The connection to one replica. It carries requests only after a probe has shown that the replica leads. */
    private final class Link implements ConnectionListener<IngestResponse> {
        private final String nodeName;
        private final Connection<IngestRequest> connection;
        private boolean probePending;
        private int silentPeriods;

        Link(NodeAddress address) {
            nodeName = address.name();
            connection = context.environment().getNetwork().connect(Services.INGEST, address, eventLoop, this);
        }

        @Override
        public void onOpen() {
            silentPeriods = 0;
            checkRole();
        }

        @Override
        public void onMessage(IngestResponse response) {
            silentPeriods = 0;
            long requestId = response.getRequestId();
            probePending &= requestId != 0;
            if (response.getStatus() == IngestResponse.Status.STATUS_NOT_LEADER) {
                leaderHint = response.getLeaderName();
                if (equals(leader)) {
                    connection.close();
                }
            } else if (requestId != 0) {
                completeRequest(response);
            } else if (!equals(leader) && isSearching()) {
                if (leader != null) {
                    leader.connection.close();
                }
                leader = this;
                unansweredPeriods = 0;
                pendingRequests.forEach(this::transmit);
            }
        }

        @Override
        public void onClose(String reason) {
            links.remove(nodeName);
            if (equals(leader)) {
                leader = null;
            }
        }

        void checkRole() {
            if (++silentPeriods > MAX_SILENT_PERIODS) {
                connection.close();
            } else if (connection.isOpen() && !probePending) {
                probePending = true;
                sendRequest(IngestRequest.newBuilder());
            }
        }

        void transmit(long requestId, PendingRequest request) {
            sendRequest(request.factory.get().setRequestId(requestId));
        }

        /** The survivors of a generation that a forced recovery replaced may still form a majority of their own. */
        private void sendRequest(IngestRequest.Builder request) {
            long generation = SitePartitions.getPartition(context.directory().getTopology(), partitionId)
                    .getRecoveredGeneration();
            connection.send(request.setPartitionId(partitionId)
                    .setSendMillis(eventLoop.getTimeMillis())
                    .setMinGeneration(Math.max(request.getMinGeneration(), generation))
                    .build());
        }

        private void completeRequest(IngestResponse response) {
            unansweredPeriods = 0;
            PendingRequest request = pendingRequests.get(response.getRequestId());
            if (request != null && response.getStatus() == IngestResponse.Status.STATUS_OVERLOADED) {
                eventLoop.schedule(OVERLOAD_RETRY_DELAY, () -> transmit(response.getRequestId(), request));
            } else if (request != null) {
                request.response.complete(response);
            }
        }
    }
}
