package dev.koru.ingest.replica;

import dev.koru.protocol.wire.Batch;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.PauseDetector;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One client connection. Passes each request to the event loop of its partition, and the response back. */
public final class ClientSession implements ConnectionListener<IngestRequest> {
    private static final long MAX_TRANSIT_MILLIS = 3000;

    /** Two clocks drift apart by at most 1 ms in this time: NTP slews each by up to 500 ppm. */
    private static final long MILLIS_PER_DRIFT_MILLI = 1000;

    private final Connection<IngestResponse> connection;
    private final Map<Integer, PartitionHost> hosts;
    private final PauseDetector pauseDetector;
    private final long openMillis;

    /** The lowest difference between a request's arrival time and its send time on the client's clock, less the possible drift until then. */
    private long minClockOffsetMillis = Long.MAX_VALUE;

    /** After a summary batch fails, later ones are dropped, or they would overtake its retransmission. */
    private volatile boolean summaryLaneFailed;

    private volatile CompletableFuture<Void> lastSummaryResponse = CompletableFuture.allOf();

    public ClientSession(
            Connection<IngestResponse> connection, Map<Integer, PartitionHost> hosts, PauseDetector pauseDetector) {
        this.connection = connection;
        this.hosts = hosts;
        this.pauseDetector = pauseDetector;
        this.openMillis = connection.getEventLoop().getTimeMillis();
    }

    @Override
    public void onMessage(IngestRequest request) {
        long arrivalMillis = connection.getEventLoop().getTimeMillis();
        long transitMillis = measureTransitMillis(request, arrivalMillis);
        if (pauseDetector.hasPausedSince(openMillis)
                || (transitMillis > MAX_TRANSIT_MILLIS && (request.hasSummaryBatch() || request.hasReportBatch()))) {
            // The client resends its batches with their current ages.
            connection.close();
            return;
        }
        PartitionHost host = hosts.get(request.getPartitionId());
        if (host == null) {
            sendResponse(request, Responses.createNotLeader(""));
            return;
        }
        host.getEventLoop().execute(() -> {
            if (request.hasSummaryBatch()) {
                handleSummaryBatch(host, request, arrivalMillis);
            } else {
                host.handleRequest(addTransitTime(request, transitMillis), arrivalMillis)
                        .thenAccept(response -> sendResponse(request, response));
            }
        });
    }

    @Override
    public void onClose(String reason) {}

    /**
     * Returns how much longer {@code request} was in transit than the fastest one of this connection, or 0 if it has no
     * send time.
     */
    private long measureTransitMillis(IngestRequest request, long arrivalMillis) {
        if (!request.hasSendMillis()) {
            return 0;
        }
        long clockOffsetMillis = arrivalMillis - request.getSendMillis() - arrivalMillis / MILLIS_PER_DRIFT_MILLI;
        minClockOffsetMillis = Math.min(minClockOffsetMillis, clockOffsetMillis);
        return clockOffsetMillis - minClockOffsetMillis;
    }

    /** The age of a report batch decides which of its reports are flagged as late. */
    private static IngestRequest addTransitTime(IngestRequest request, long transitMillis) {
        if (!request.hasReportBatch() || transitMillis == 0) {
            return request;
        }
        Batch batch = request.getReportBatch();
        long ageMillis = Math.min(Integer.MAX_VALUE, Integer.toUnsignedLong(batch.getAgeMillis()) + transitMillis);
        return request.toBuilder()
                .setReportBatch(batch.toBuilder().setAgeMillis((int) ageMillis))
                .build();
    }

    /** Responses keep their order: a client disconnects on a refusal, and would miss the earlier acknowledgements. */
    private void handleSummaryBatch(PartitionHost host, IngestRequest request, long arrivalMillis) {
        if (summaryLaneFailed) {
            return;
        }
        CompletableFuture<IngestResponse.Builder> response = host.handleRequest(request, arrivalMillis);
        response.thenAccept(result -> {
            if (result.getStatus() == IngestResponse.Status.STATUS_NOT_LEADER) {
                summaryLaneFailed = true;
            }
        });
        lastSummaryResponse =
                response.thenAcceptBoth(lastSummaryResponse, (result, sent) -> sendResponse(request, result));
    }

    private void sendResponse(IngestRequest request, IngestResponse.Builder response) {
        IngestResponse message = response.setRequestId(request.getRequestId()).build();
        connection.getEventLoop().execute(() -> connection.send(message));
    }
}
