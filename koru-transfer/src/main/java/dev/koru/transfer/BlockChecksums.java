package dev.koru.transfer;

import dev.koru.runtime.Checksums;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A checksum for each block of a growing file. The blocks of a large file grow from one segment to one chunk, because a
 * site cache's heap has no room for 4 MiB per model. A block's checksum is a weighted sum of its segments' CRC-32C, so two merge by
 * addition.
 */
final class BlockChecksums {
    private static final int SEGMENT_BYTES = 16 * 1024;
    private static final int MAX_SMALL_BLOCK_COUNT = 16 * 1024;

    private int[] checksums = new int[1];
    private int blockBytes = SEGMENT_BYTES;

    int getBlockBytes() {
        return blockBytes;
    }

    long getMemoryBytes() {
        return (long) Integer.BYTES * checksums.length;
    }

    /** Adds the next bytes of the file, at most one chunk. {@code offset} is a multiple of the chunk size. */
    void addBytes(long offset, byte[] bytes) {
        if (offset / blockBytes >= MAX_SMALL_BLOCK_COUNT && blockBytes < ModelStore.CHUNK_BYTES) {
            int[] merged = new int[checksums.length];
            for (int index = 0; index < checksums.length; index++) {
                merged[index / 2] += checksums[index];
            }
            checksums = merged;
            blockBytes *= 2;
        }
        for (int start = 0; start < bytes.length; start += blockBytes) {
            int index = (int) ((offset + start) / blockBytes);
            if (index == checksums.length) {
                checksums = Arrays.copyOf(checksums, 2 * index);
            }
            checksums[index] = computeChecksum(offset, bytes, start);
        }
    }

    /** {@code bytes} are the whole blocks from {@code offset}, the last of which may end with the file. */
    boolean matchesBytes(long offset, byte[] bytes) {
        for (int start = 0; start < bytes.length; start += blockBytes) {
            if (checksums[(int) ((offset + start) / blockBytes)] != computeChecksum(offset, bytes, start)) {
                return false;
            }
        }
        return true;
    }

    /** An odd weight preserves every change of one CRC, and distinct weights reveal swapped segments. */
    private int computeChecksum(long offset, byte[] bytes, int blockStart) {
        int sum = 0;
        for (int start = blockStart; start < Math.min(bytes.length, blockStart + blockBytes); start += SEGMENT_BYTES) {
            int weight = (int) (2 * ((offset + start) / SEGMENT_BYTES) + 1);
            sum += weight
                    * Checksums.computeChecksum(
                            ByteBuffer.wrap(bytes, start, Math.min(SEGMENT_BYTES, bytes.length - start)));
        }
        return sum;
    }
}
