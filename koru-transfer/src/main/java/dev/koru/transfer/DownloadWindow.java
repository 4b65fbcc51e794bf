package dev.koru.transfer;

import java.util.SplittableRandom;

/**
 * Limits the requested bytes of one connection that are not stored yet. The limit grows until chunks begin to queue, as in
 * LEDBAT (RFC 6817). That fills the link, and keeps its queue short for the directives and evidence that share it. A limit
 * below one chunk becomes a pause between requests, so that the queue is short also with thousands of downloads.
 */
final class DownloadWindow {
    /** A site's background downloads begin at random times within this period, because their handshakes alone can fill its link. */
    static final int BACKGROUND_START_PERIOD_MILLIS = 10_000;

    private static final int MIN_CHUNK_BYTES = 2048;
    private static final int MIN_LIMIT_BYTES = 16;
    private static final int MAX_LIMIT_BYTES = 32 * ModelStore.CHUNK_BYTES;

    /** It fills a local network. More would only wait in the heap during each fsync. */
    private static final int LOCAL_LIMIT_BYTES = 8 * ModelStore.CHUNK_BYTES;

    private static final long MAX_LOCAL_LATENCY_MILLIS = 5;
    private static final int CHUNKS_PER_WINDOW = 8;
    private static final long MIN_LONG_PAUSE_MILLIS = 3000;
    private static final long MAX_PAUSE_MILLIS = 7000;

    /** The first pauses are short and last until the link's next sample, because the queue may have been this download's. */
    private static final int SHORT_PAUSE_COUNT = 4;

    private static final long SHORT_PAUSE_MILLIS = 250;

    /** Their pauses stay below the 60 s after which a server closes a silent connection, and a download counts as stalled. */
    private static final int MAX_SKIPPED_REQUEST_COUNT = 10;

    private static final long TARGET_QUEUE_MILLIS = 100;

    /** Lower than the other target, so that a background download yields to any other one on the link. */
    private static final long BACKGROUND_TARGET_QUEUE_MILLIS = 40;

    /** Background downloads alone keep the queue below this. */
    private static final long BACKGROUND_MAX_QUEUE_MILLIS = 60;

    /** Raw reports may add this much to the link's queueing delay, which must not stop a download that a robot waits for. */
    private static final long REPORT_QUEUE_MILLIS = 300;

    private static final long IDLE_QUEUE_MILLIS = 25;

    /** The share of the queue's error that one round trip corrects. */
    private static final double GAIN = 0.7;

    private static final double MIN_BACKGROUND_DECREASE = 0.15;

    private final DelayFilter delayFilter = new DelayFilter();
    private double limitBytes = 2 * MIN_CHUNK_BYTES;

    /** True until the queue first exceeds the target. */
    private boolean starting = true;

    private int requestedBytes;
    private long minLatencyMillis = Long.MAX_VALUE;
    private long latencyMillis;
    private long sendTimeMillis = Long.MIN_VALUE;

    private boolean minimal;
    private int skippedRequestCount;

    /** Call it before the first request. A background download begins with one chunk, because its whole site begins with it. */
    void startInBackground() {
        limitBytes = MIN_CHUNK_BYTES;
    }

    boolean isFull() {
        return requestedBytes >= limitBytes;
    }

    /**
     * Returns whether a request may be sent now, or else at {@link #getSendTimeMillis}. A background download at its smallest
     * window needs no chunk to learn that the link is still busy: 1,000 robots would fill 3 Mbit/s with those.
     */
    boolean tryStartRequest(long nowMillis, long linkQueueMillis, boolean background) {
        if (nowMillis < sendTimeMillis) {
            return false;
        }
        if (background
                && minimal
                && linkQueueMillis > BACKGROUND_TARGET_QUEUE_MILLIS
                && skippedRequestCount < MAX_SKIPPED_REQUEST_COUNT) {
            skippedRequestCount++;
            sendTimeMillis = nowMillis
                    + (skippedRequestCount <= SHORT_PAUSE_COUNT ? SHORT_PAUSE_MILLIS : drawLongPauseMillis(nowMillis));
            return false;
        }
        skippedRequestCount = 0;
        return true;
    }

    /** Returns the earliest time of the next request. */
    long getSendTimeMillis() {
        return sendTimeMillis;
    }

    int getChunkBytes() {
        return Math.max(
                MIN_CHUNK_BYTES,
                Math.min(ModelStore.CHUNK_BYTES, Integer.highestOneBit((int) limitBytes / CHUNKS_PER_WINDOW)));
    }

    void addRequest(int sizeBytes) {
        requestedBytes += sizeBytes;
    }

    void removeRequest(int sizeBytes, long nowMillis) {
        requestedBytes -= sizeBytes;
        minimal = limitBytes <= 2 * MIN_CHUNK_BYTES;
        if (limitBytes < sizeBytes) {
            long pauseMillis = (long) (latencyMillis * (sizeBytes - limitBytes) / limitBytes);
            sendTimeMillis = nowMillis + Math.min(drawLongPauseMillis(nowMillis), pauseMillis);
        }
    }

    /** With equal pauses, a download would meet the same burst of other requests each time. */
    private static long drawLongPauseMillis(long nowMillis) {
        return new SplittableRandom(nowMillis).nextLong(MIN_LONG_PAUSE_MILLIS, MAX_PAUSE_MILLIS);
    }

    /** Records a chunk that waits behind many others for the disk or the decoder. The link is not the bottleneck then. */
    void recordBacklog(int sizeBytes) {
        limitBytes = Math.max(Math.min(limitBytes, LOCAL_LIMIT_BYTES), limitBytes - sizeBytes / 2.0);
    }

    /**
     * Records the round trip of a chunk. A connection that opens behind a standing queue takes that for the link's latency, so
     * {@code linkQueueMillis} counts too.
     */
    void recordLatency(int sizeBytes, long chunkLatencyMillis, long linkQueueMillis, boolean background) {
        latencyMillis = Math.max(0, chunkLatencyMillis);
        minLatencyMillis = Math.min(minLatencyMillis, latencyMillis);
        long queueMillis = Math.max(
                delayFilter.filterSample(latencyMillis - minLatencyMillis),
                linkQueueMillis - (background ? 0 : REPORT_QUEUE_MILLIS));
        long targetMillis = background ? BACKGROUND_TARGET_QUEUE_MILLIS : TARGET_QUEUE_MILLIS;
        starting &= queueMillis <= targetMillis;
        limitBytes += computeGrowth(queueMillis, targetMillis, background) * Math.min(sizeBytes, limitBytes);
        // A canary that had paused for another one would then lose the link to the background downloads.
        boolean mayPause = background || Math.max(queueMillis, linkQueueMillis) > REPORT_QUEUE_MILLIS;
        int maxBytes = minLatencyMillis <= MAX_LOCAL_LATENCY_MILLIS ? LOCAL_LIMIT_BYTES : MAX_LIMIT_BYTES;
        limitBytes = Math.max(mayPause ? MIN_LIMIT_BYTES : MIN_CHUNK_BYTES, Math.min(maxBytes, limitBytes));
    }

    /**
     * Returns the relative change of the limit in one round trip. Near the target it is proportional to the error, because an
     * oscillating queue lets background downloads grow whenever it empties. See journal/model-transfer.md.
     */
    private double computeGrowth(long queueMillis, long targetMillis, boolean background) {
        if (starting) {
            return background ? 0.5 : queueMillis < IDLE_QUEUE_MILLIS ? 3 : 1;
        }
        if (!background && queueMillis < BACKGROUND_MAX_QUEUE_MILLIS) {
            return 1;
        }
        double growth = Math.max(-0.5, GAIN * (targetMillis - queueMillis) / (latencyMillis + targetMillis));
        return background && growth < 0 ? Math.min(growth, -MIN_BACKGROUND_DECREASE) : growth;
    }
}
