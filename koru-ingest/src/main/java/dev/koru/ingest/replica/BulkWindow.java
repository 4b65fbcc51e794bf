package dev.koru.ingest.replica;

/**
 * How many bytes of reports may be between admission and application. A summary waits behind those that are queued, but
 * not behind those that are travelling to the replicas. So the window grows while batches take little longer than the fastest
 * one, and shrinks when they queue for the network, a disk or the partition's thread. See journal/wide-area.md.
 */
final class BulkWindow {
    static final int MIN_BYTES = 1 << 20;

    /** Half of the replication window, whose rest is left to summaries. */
    static final int MAX_BYTES = 8 << 20;

    /** The permitted queueing delay is this plus half of the base latency. */
    private static final long QUEUE_MILLIS = 40;

    /** A standing queue would pass for a longer round trip, so each measurement starts with the smallest window. */
    private static final long MEASUREMENT_PERIOD_MILLIS = 20_000;

    private long sizeBytes = MIN_BYTES;
    private long baseLatencyMillis;
    private long measurementEndMillis = Long.MIN_VALUE;

    long getSizeBytes() {
        return sizeBytes;
    }

    /** {@code isWindowFull} tells whether other batches are waiting for admission. */
    void recordAppliedBatch(int batchBytes, long latencyMillis, boolean isWindowFull, long nowMillis) {
        if (nowMillis >= measurementEndMillis) {
            measurementEndMillis = nowMillis + MEASUREMENT_PERIOD_MILLIS;
            baseLatencyMillis = Long.MAX_VALUE;
            sizeBytes = MIN_BYTES;
        }
        if (nowMillis - latencyMillis < measurementEndMillis - MEASUREMENT_PERIOD_MILLIS) {
            return;
        }
        baseLatencyMillis = Math.min(baseLatencyMillis, latencyMillis);
        long targetMillis = baseLatencyMillis * 3 / 2 + QUEUE_MILLIS;
        // Over one round trip, the window is multiplied by targetMillis / latencyMillis, and at most doubled.
        long changeBytes =
                Math.min(batchBytes, batchBytes * (targetMillis - latencyMillis) / Math.max(1, latencyMillis));
        if (changeBytes < 0 || isWindowFull) {
            sizeBytes = Math.max(MIN_BYTES, Math.min(MAX_BYTES, sizeBytes + changeBytes));
        }
    }
}
