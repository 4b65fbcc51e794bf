package dev.koru.gateway;

import dev.koru.cluster.NodeContext;
import dev.koru.cluster.PartitionClient;
import dev.koru.protocol.report.ReportBatchWriter;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.report.SummaryBatchWriter;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.concurrent.atomic.AtomicBoolean;

/** The lanes to one partition, and whether its summaries reach the gate. Any thread may call the getters. */
final class PartitionLink {
    /** The least time from an acknowledgement to the next flush. A shorter one costs CPU; see journal/replay-freshness.md. */
    private static final long MIN_FLUSH_DELAY_MILLIS = 50;

    /**
     * A gateway's robots are spread over all partitions, so more partitions mean more and smaller batches. From this count on,
     * all links flush together at a fixed interval, which needs one wake-up. See journal/gateway.md.
     */
    private static final int MIN_ALIGNED_PARTITION_COUNT = 8;

    private static final long ALIGNED_INTERVAL_MILLIS_PER_PARTITION = 10;

    /** Keeps the 99th percentile of the summaries' delay under 250 ms. */
    private static final long MAX_ALIGNED_INTERVAL_MILLIS = 160;

    /** With the double period, a batch has about 20 rows after 160 ms, and costs more than they do. See journal/ingest-cpu.md. */
    private static final long DOUBLE_PERIOD_INTERVAL_MILLIS = 320;

    /** The gate does not wait for raw reports, so a gateway sends them less often. */
    private static final long BULK_INTERVAL_MILLIS_PER_PARTITION = 30;

    private static final long MAX_BULK_INTERVAL_MILLIS = 500;

    /** Applies while acknowledgements are slow or missing. */
    private static final long MAX_FLUSH_INTERVAL_MILLIS = 110;

    /** Limits the urgent batches of all gateways together to 250 a second per partition. */
    private static final long URGENT_INTERVAL_MILLIS_PER_GATEWAY = 4;

    /** Longer than a partition election, so that a failover does not send robots to other gateways. */
    private static final long HEALTH_TIMEOUT_MILLIS = 4000;

    /**
     * The bytes that all gateways together have in flight to one partition, in each lane: about 25 MB/s at 300 ms. The leader
     * decides how many reports enter the log, so this bounds only the queue in which current reports wait behind a replay.
     */
    private static final int TOTAL_WINDOW_BYTES = 8 << 20;

    private static final int MIN_WINDOW_BYTES = 128 << 10;
    private static final int MAX_WINDOW_BYTES = 4 << 20;

    /** No window at the leader limits summaries. */
    private static final int SUMMARY_WINDOW_BYTES = 2 << 20;

    private final EventLoop eventLoop;
    private final long gatewayBootId;
    private final Lane<SummaryBatchWriter> summaryLane;
    private final Lane<ReportBatchWriter> bulkLane;
    private final Lane<ReportBatchWriter> backlogLane;
    private final DeadlineTimer flushTimer;
    private final DeadlineTimer urgentFlushTimer;
    private final AtomicBoolean urgentFlushRequested = new AtomicBoolean();
    private long flushDeadlineMillis;
    private long nextUrgentFlushMillis = Long.MIN_VALUE;
    private long nextBulkFlushMillis = Long.MIN_VALUE;
    private volatile int gatewayCount;
    private volatile int partitionCount;
    private volatile boolean periodDoubled;
    private volatile long responseMillis = Long.MIN_VALUE;
    private volatile long healthySinceMillis;
    private volatile long healthyUntilMillis = Long.MIN_VALUE;

    PartitionLink(NodeContext context, EventLoop eventLoop, int partitionId, long gatewayBootId) {
        this.eventLoop = eventLoop;
        this.gatewayBootId = gatewayBootId;
        flushTimer = new DeadlineTimer(eventLoop, this::flushLanes);
        urgentFlushTimer = new DeadlineTimer(eventLoop, this::flushUrgently);
        summaryLane = new Lane<>(
                () -> SUMMARY_WINDOW_BYTES,
                eventLoop,
                new PartitionClient(context, eventLoop, partitionId),
                () -> new SummaryBatchWriter(gatewayBootId),
                IngestRequest.Builder::setSummaryBatch,
                this::recordSummaryResponse);
        PartitionClient bulkClient = new PartitionClient(context, eventLoop, partitionId);
        bulkLane = createBlockLane(bulkClient);
        backlogLane = createBlockLane(bulkClient);
    }

    /** Keeps robots from leaving the gateway in the moment before a new partition first answers. */
    void inheritHealth(PartitionLink parent) {
        healthySinceMillis = parent.healthySinceMillis;
        healthyUntilMillis = parent.healthyUntilMillis;
    }

    void setGeneration(long generation) {
        summaryLane.setGeneration(generation);
        bulkLane.setGeneration(generation);
        backlogLane.setGeneration(generation);
    }

    /** Starts the link. After a split, sends the waiting items at once, because the partition will soon refuse those of its former sites. */
    void setClusterSize(int gatewayCount, int partitionCount, boolean periodDoubled) {
        this.periodDoubled = periodDoubled;
        this.gatewayCount = gatewayCount;
        if (partitionCount != this.partitionCount) {
            this.partitionCount = partitionCount;
            eventLoop.execute(() -> {
                nextBulkFlushMillis = Long.MIN_VALUE;
                flushLanes();
            });
        }
    }

    /** Sends the waiting summaries as soon as the rate limit allows. Thread-safe. */
    void requestUrgentFlush() {
        if (!urgentFlushRequested.getAndSet(true)) {
            eventLoop.execute(
                    () -> urgentFlushTimer.setDeadline(Math.max(nextUrgentFlushMillis, eventLoop.getTimeMillis())));
        }
    }

    Lane<SummaryBatchWriter> getSummaryLane() {
        return summaryLane;
    }

    /** Current reports do not queue behind a replay, which would make them late too. */
    Lane<ReportBatchWriter> selectBlockLane(long ageMillis) {
        return ageMillis > RobotLimits.LATE_AGE_MILLIS ? backlogLane : bulkLane;
    }

    boolean isHealthy(long nowMillis) {
        return nowMillis < healthyUntilMillis;
    }

    /** Returns whether two flushes in a row have had no answer. */
    boolean isSilent(long nowMillis) {
        return responseMillis < nowMillis - 2 * getFlushIntervalMillis();
    }

    long getHealthyMillis(long nowMillis) {
        return isHealthy(nowMillis) ? Math.max(0, nowMillis - healthySinceMillis) : 0;
    }

    private Lane<ReportBatchWriter> createBlockLane(PartitionClient client) {
        return new Lane<>(
                this::getBlockWindowBytes,
                eventLoop,
                client,
                ReportBatchWriter::new,
                IngestRequest.Builder::setReportBatch,
                response -> {});
    }

    private int getBlockWindowBytes() {
        return Math.max(MIN_WINDOW_BYTES, Math.min(MAX_WINDOW_BYTES, TOTAL_WINDOW_BYTES / Math.max(1, gatewayCount)));
    }

    private boolean isAligned() {
        return partitionCount >= MIN_ALIGNED_PARTITION_COUNT;
    }

    private long getFlushIntervalMillis() {
        if (periodDoubled && isAligned()) {
            return DOUBLE_PERIOD_INTERVAL_MILLIS;
        }
        return Math.max(
                MAX_FLUSH_INTERVAL_MILLIS,
                Math.min(MAX_ALIGNED_INTERVAL_MILLIS, ALIGNED_INTERVAL_MILLIS_PER_PARTITION * partitionCount));
    }

    /** An empty summary batch advances the partition's watermark. */
    private void flushLanes() {
        long intervalMillis = getFlushIntervalMillis();
        flushDeadlineMillis = eventLoop.getTimeMillis() + intervalMillis;
        if (isAligned()) {
            // The boot id gives each gateway another phase.
            flushDeadlineMillis -=
                    Math.floorMod(flushDeadlineMillis + Math.floorMod(gatewayBootId, intervalMillis), intervalMillis);
        }
        flushTimer.setDeadline(flushDeadlineMillis);
        if (urgentFlushTimer.isPending()) {
            urgentFlushTimer.cancel();
            urgentFlushRequested.set(false);
        }
        summaryLane.flush(true);
        if (eventLoop.getTimeMillis() >= nextBulkFlushMillis) {
            nextBulkFlushMillis = eventLoop.getTimeMillis()
                    + Math.min(MAX_BULK_INTERVAL_MILLIS, BULK_INTERVAL_MILLIS_PER_PARTITION * (partitionCount - 1));
            bulkLane.flush(false);
        }
        backlogLane.flush(false);
    }

    private void flushUrgently() {
        nextUrgentFlushMillis = eventLoop.getTimeMillis() + URGENT_INTERVAL_MILLIS_PER_GATEWAY * gatewayCount;
        urgentFlushRequested.set(false);
        summaryLane.flushUrgently();
    }

    private void recordSummaryResponse(IngestResponse response) {
        long nowMillis = eventLoop.getTimeMillis();
        if (!isAligned()) {
            flushDeadlineMillis = Math.min(flushDeadlineMillis, nowMillis + MIN_FLUSH_DELAY_MILLIS);
            flushTimer.setDeadline(flushDeadlineMillis);
        }
        responseMillis = nowMillis;
        if (!isHealthy(nowMillis)) {
            healthySinceMillis = nowMillis;
        }
        if (response.getGateReachable()) {
            healthyUntilMillis = nowMillis + HEALTH_TIMEOUT_MILLIS;
        }
    }
}
