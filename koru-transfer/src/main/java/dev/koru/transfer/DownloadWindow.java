package dev.koru.transfer;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The requested bytes of one connection that are not stored yet. The limit grows until chunks begin to queue, as in TCP
 * Vegas. That fills the link, and keeps its queue short for the directives and heartbeats that share it.
 */
final class DownloadWindow {
    private static final int MIN_CHUNK_BYTES = 2048;
    private static final int MIN_LIMIT_BYTES = 2 * MIN_CHUNK_BYTES;
    private static final int MAX_LIMIT_BYTES = 16 * ModelStore.CHUNK_BYTES;
    private static final int CHUNKS_PER_WINDOW = 8;
    private static final long MIN_QUEUE_ALLOWANCE_MILLIS = 100;
    private static final long IDLE_QUEUE_MILLIS = 25;

    private record Request(int sizeBytes, long sendTimeMillis) {}

    private final Queue<Request> requests = new ArrayDeque<>();
    private int limitBytes = MIN_LIMIT_BYTES;
    private int requestedBytes;
    private long minLatencyMillis = Long.MAX_VALUE;

    /** Adds a request and returns its size, or returns 0 if the window is full. */
    int tryAddRequest(int maxRequestCount, long nowMillis) {
        if (requestedBytes >= limitBytes || requests.size() >= maxRequestCount) {
            return 0;
        }
        int sizeBytes = Math.max(
                MIN_CHUNK_BYTES,
                Math.min(ModelStore.CHUNK_BYTES, Integer.highestOneBit(limitBytes / CHUNKS_PER_WINDOW)));
        requests.add(new Request(sizeBytes, nowMillis));
        requestedBytes += sizeBytes;
        return sizeBytes;
    }

    /** Removes the oldest request. In one round trip the limit quadruples on an idle link, doubles or halves. */
    void completeRequest(long nowMillis, int serverDelayMillis) {
        Request request = requests.remove();
        requestedBytes -= request.sizeBytes();
        long latencyMillis = nowMillis - request.sendTimeMillis() - serverDelayMillis;
        minLatencyMillis = Math.min(minLatencyMillis, latencyMillis);
        long queueMillis = latencyMillis - minLatencyMillis;
        if (queueMillis > Math.max(MIN_QUEUE_ALLOWANCE_MILLIS, minLatencyMillis)) {
            limitBytes -= request.sizeBytes() / 2;
        } else {
            limitBytes += (queueMillis < IDLE_QUEUE_MILLIS ? 3 : 1) * request.sizeBytes();
        }
        limitBytes = Math.max(MIN_LIMIT_BYTES, Math.min(MAX_LIMIT_BYTES, limitBytes));
    }
}
