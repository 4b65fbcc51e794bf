package dev.koru.gateway;

import dev.koru.protocol.cluster.NodeContext;
import dev.koru.protocol.cluster.PartitionClient;
import dev.koru.protocol.report.ReportBatchWriter;
import dev.koru.protocol.report.SummaryBatchWriter;
import dev.koru.protocol.runtime.DeadlineTimer;
import dev.koru.protocol.runtime.EventLoop;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;

/** The two lanes to one partition, and whether its summaries reach the gate. Any thread may call the getters. */
final class PartitionLink {
    /**
     * The time from an acknowledgement to the next flush. One replication round acknowledges the batches of several
     * gateways, so they flush together and share the next round too. The measurements are in journal/ingest-cpu.md.
     */
    private static final long FLUSH_DELAY_MILLIS = 80;

    /** Applies while acknowledgements are slow or missing. */
    private static final long MAX_FLUSH_INTERVAL_MILLIS = 140;

    /** Longer than a partition election, so that a failover does not send robots to other gateways. */
    private static final long HEALTH_TIMEOUT_MILLIS = 4000;

    private final EventLoop eventLoop;
    private final Lane<SummaryBatchWriter> summaryLane;
    private final Lane<ReportBatchWriter> bulkLane;
    private final DeadlineTimer flushTimer;
    private long flushDeadlineMillis;
    private volatile long healthySinceMillis;
    private volatile long healthyUntilMillis = Long.MIN_VALUE;

    PartitionLink(NodeContext context, EventLoop eventLoop, int partitionId, long gatewayBootId) {
        this.eventLoop = eventLoop;
        flushTimer = new DeadlineTimer(eventLoop, this::flushLanes);
        summaryLane = new Lane<>(
                eventLoop,
                new PartitionClient(context, eventLoop, partitionId),
                () -> new SummaryBatchWriter(gatewayBootId),
                IngestRequest.Builder::setSummaryBatch,
                this::recordSummaryResponse);
        bulkLane = new Lane<>(
                eventLoop,
                new PartitionClient(context, eventLoop, partitionId),
                ReportBatchWriter::new,
                IngestRequest.Builder::setReportBatch,
                response -> {});
    }

    void start() {
        eventLoop.execute(this::flushLanes);
    }

    void setGeneration(long generation) {
        summaryLane.setGeneration(generation);
        bulkLane.setGeneration(generation);
    }

    Lane<SummaryBatchWriter> getSummaryLane() {
        return summaryLane;
    }

    Lane<ReportBatchWriter> getBulkLane() {
        return bulkLane;
    }

    boolean isHealthy(long nowMillis) {
        return nowMillis < healthyUntilMillis;
    }

    long getHealthyMillis(long nowMillis) {
        return isHealthy(nowMillis) ? Math.max(0, nowMillis - healthySinceMillis) : 0;
    }

    /** An empty summary batch advances the partition's watermark. */
    private void flushLanes() {
        flushDeadlineMillis = eventLoop.getTimeMillis() + MAX_FLUSH_INTERVAL_MILLIS;
        flushTimer.setDeadline(flushDeadlineMillis);
        summaryLane.flush(true);
        bulkLane.flush(false);
    }

    private void recordSummaryResponse(IngestResponse response) {
        long nowMillis = eventLoop.getTimeMillis();
        flushDeadlineMillis = Math.min(flushDeadlineMillis, nowMillis + FLUSH_DELAY_MILLIS);
        flushTimer.setDeadline(flushDeadlineMillis);
        if (!isHealthy(nowMillis)) {
            healthySinceMillis = nowMillis;
        }
        if (response.getGateReachable()) {
            healthyUntilMillis = nowMillis + HEALTH_TIMEOUT_MILLIS;
        }
    }
}
