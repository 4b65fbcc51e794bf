package dev.koru.transfer;

/**
 * Limits the requested bytes of one connection that are not stored yet. The limit grows until chunks begin to queue, as in
 * LEDBAT (RFC 6817). That fills the link, and keeps its queue short for the directives and evidence that share it. A limit
 * below one chunk becomes a pause between requests, so that the queue is short also with thousands of downloads.
 */
final class DownloadWindow {
    private static final int MIN_CHUNK_BYTES = 2048;
    private static final int MIN_LIMIT_BYTES = 16;
    private static final int MAX_LIMIT_BYTES = 32 * ModelStore.CHUNK_BYTES;
    private static final int CHUNKS_PER_WINDOW = 8;
    private static final long MAX_PAUSE_MILLIS = 4000;
    private static final long TARGET_QUEUE_MILLIS = 100;

    /** Lower than the other target, so that a background download yields to any other one on the link. */
    private static final long BACKGROUND_TARGET_QUEUE_MILLIS = 40;

    /** Raw reports may add this much to the link's queueing delay, which must not stop a download that a robot waits for. */
    private static final long REPORT_QUEUE_MILLIS = 300;

    private static final long IDLE_QUEUE_MILLIS = 25;

    private final DelayFilter delayFilter = new DelayFilter();
    private int limitBytes = 2 * MIN_CHUNK_BYTES;
    private int requestedBytes;
    private long minLatencyMillis = Long.MAX_VALUE;
    private long latencyMillis;
    private long sendTimeMillis = Long.MIN_VALUE;

    boolean isFull() {
        return requestedBytes >= limitBytes;
    }

    /** Returns the earliest time of the next request. */
    long getSendTimeMillis() {
        return sendTimeMillis;
    }

    int getChunkBytes() {
        return Math.max(
                MIN_CHUNK_BYTES,
                Math.min(ModelStore.CHUNK_BYTES, Integer.highestOneBit(limitBytes / CHUNKS_PER_WINDOW)));
    }

    void addRequest(int sizeBytes) {
        requestedBytes += sizeBytes;
    }

    void removeRequest(int sizeBytes, long nowMillis) {
        requestedBytes -= sizeBytes;
        if (limitBytes < sizeBytes) {
            sendTimeMillis =
                    nowMillis + Math.min(MAX_PAUSE_MILLIS, latencyMillis * (sizeBytes - limitBytes) / limitBytes);
        }
    }

    /**
     * Records the round trip of a chunk. In one round trip the limit quadruples on an idle link, doubles or halves. A
     * connection that opens behind a standing queue takes that for the link's latency, so {@code linkQueueMillis} counts too.
     */
    void recordLatency(int sizeBytes, long chunkLatencyMillis, long linkQueueMillis, boolean background) {
        latencyMillis = Math.max(0, chunkLatencyMillis);
        minLatencyMillis = Math.min(minLatencyMillis, latencyMillis);
        long queueMillis = Math.max(
                delayFilter.filterSample(latencyMillis - minLatencyMillis),
                linkQueueMillis - (background ? 0 : REPORT_QUEUE_MILLIS));
        int stepBytes = Math.min(sizeBytes, limitBytes);
        if (queueMillis > (background ? BACKGROUND_TARGET_QUEUE_MILLIS : TARGET_QUEUE_MILLIS)) {
            limitBytes -= stepBytes / 2;
        } else {
            limitBytes += (queueMillis < IDLE_QUEUE_MILLIS ? 3 : 1) * stepBytes;
        }
        limitBytes = Math.max(MIN_LIMIT_BYTES, Math.min(MAX_LIMIT_BYTES, limitBytes));
    }
}
