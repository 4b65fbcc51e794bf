package dev.koru.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Holds the received chunks that wait for the disk. Their own arrays would outlive an agent's young generation, and cause a
 * full collection every few megabytes. Not thread-safe.
 */
final class ChunkBuffers {
    /** A smaller chunk keeps its own array. */
    private static final int MIN_COPIED_BYTES = 32 * 1024;

    private static final int MAX_FREE_COUNT = 8;

    /** {@code data} is valid until {@code release} runs. */
    record Lease(ByteString data, Runnable release) {}

    private final Deque<byte[]> freeArrays = new ArrayDeque<>();
    private int leasedCount;

    Lease storeData(ByteString data) {
        if (data.size() < MIN_COPIED_BYTES) {
            return new Lease(data, () -> {});
        }
        byte[] array = freeArrays.isEmpty() ? new byte[ModelStore.CHUNK_BYTES] : freeArrays.pop();
        data.copyTo(array, 0);
        leasedCount++;
        return new Lease(UnsafeByteOperations.unsafeWrap(array, 0, data.size()), () -> {
            leasedCount--;
            if (freeArrays.size() < MAX_FREE_COUNT) {
                freeArrays.push(array);
            }
        });
    }

    /** Returns whether chunks arrive faster than they are stored. */
    boolean hasBacklog() {
        return leasedCount >= MAX_FREE_COUNT;
    }
}
