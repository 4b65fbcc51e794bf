package dev.koru.ingest.segment;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;

/**
 * A Bloom filter of the robots, sites and models of one chunk, with about 1% of false matches. Its hash functions are part of
 * the segment format.
 */
final class KeyFilter {
    private static final int BITS_PER_KEY = 10;
    private static final int PROBE_COUNT = 6;

    private KeyFilter() {}

    /** Returns the key of a UTF-8 name, by FNV-1a. The key of a model is its id. */
    static long hashName(ByteString name) {
        long hash = 0xCBF29CE484222325L;
        for (int index = 0; index < name.size(); index++) {
            hash = (hash ^ (name.byteAt(index) & 0xFF)) * 0x100000001B3L;
        }
        return hash;
    }

    static ByteString createFilter(long[] distinctKeys) {
        byte[] bits = new byte[distinctKeys.length * BITS_PER_KEY / Byte.SIZE + 1];
        for (long key : distinctKeys) {
            for (int probe = 0; probe < PROBE_COUNT; probe++) {
                int bit = selectBit(key, probe, bits.length);
                bits[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
            }
        }
        return UnsafeByteOperations.unsafeWrap(bits);
    }

    static boolean mayContainAny(ByteString filter, long... keys) {
        for (long key : keys) {
            int probe = 0;
            while (probe < PROBE_COUNT && hasBit(filter, selectBit(key, probe, filter.size()))) {
                probe++;
            }
            if (probe == PROBE_COUNT) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasBit(ByteString filter, int bit) {
        return (filter.byteAt(bit / Byte.SIZE) & (1 << (bit % Byte.SIZE))) != 0;
    }

    /** Mixes like SplitMix64, and scales the high half of the result to the filter's size. */
    private static int selectBit(long key, int probe, int filterBytes) {
        long hash = key + probe * 0x9E3779B97F4A7C15L;
        hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        return (int) (((hash >>> Integer.SIZE) * filterBytes * Byte.SIZE) >>> Integer.SIZE);
    }
}
