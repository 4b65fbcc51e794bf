package dev.koru.transfer.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;

/**
 * A way to write one block, without its header. The decoding methods throw a {@link RuntimeException} for malformed input.
 */
sealed interface BlockFormat permits BytePlanes, ByteDelta, FloatDelta {
    int ZSTD_LEVEL = 1;

    /** The largest value that zstd accepts for the length of its shortest match. */
    int MAX_MIN_MATCH_BYTES = 7;

    /** Identifies the format in a block's header. */
    int getId();

    boolean needsBase();

    /** Estimates the bits that {@code block} needs. {@code base} has the same length, or is empty if it is not needed. */
    double estimateBits(byte[] block, byte[] base);

    void encodeBlock(byte[] block, byte[] base, ByteBuffer output);

    /**
     * Fills {@code block}, which has the base's bytes if the format needs them.
     *
     * @param input has 8 more bytes in its array after the limit
     * @param symbols scratch space of at least the length of {@code block}
     */
    void decodeBlock(ByteBuffer input, byte[] symbols, byte[] block);

    /** Writes the length of a zstd frame, and the frame. */
    static void writeFrame(byte[] symbols, ByteBuffer output) {
        try (ZstdCompressCtx compressor = new ZstdCompressCtx()) {
            writeFrame(compressor, symbols, output);
        }
    }

    /** Like {@link #writeFrame}, for symbols that repeat only in runs. Chance matches would be longer and slower than literals. */
    static void writeNoiseFrame(byte[] symbols, ByteBuffer output) {
        try (ZstdCompressCtx compressor = new ZstdCompressCtx()) {
            writeFrame(compressor.setHashLog(Zstd.hashLogMin()).setMinMatch(MAX_MIN_MATCH_BYTES), symbols, output);
        }
    }

    private static void writeFrame(ZstdCompressCtx compressor, byte[] symbols, ByteBuffer output) {
        int frameOffset = output.position() + Integer.BYTES;
        int frameBytes = compressor
                .setLevel(ZSTD_LEVEL)
                .compressByteArray(
                        output.array(),
                        output.arrayOffset() + frameOffset,
                        output.limit() - frameOffset,
                        symbols,
                        0,
                        symbols.length);
        output.putInt(frameBytes).position(frameOffset + frameBytes);
    }

    static void readFrame(ByteBuffer input, byte[] symbols, int symbolCount) {
        int frameBytes = input.getInt();
        int frameOffset = input.position();
        input.position(frameOffset + frameBytes);
        if (frameBytes < 0
                || Zstd.decompressByteArray(
                                symbols, 0, symbolCount, input.array(), input.arrayOffset() + frameOffset, frameBytes)
                        != symbolCount) {
            throw new IllegalArgumentException("a frame does not have " + symbolCount + " symbols");
        }
    }

    /** Returns the order-0 entropy of all {@code symbols}, with the Miller-Madow correction for a small sample. */
    static double estimateSymbolBits(byte[] symbols) {
        int[] counts = new int[256];
        for (byte symbol : symbols) {
            counts[symbol & 0xff]++;
        }
        double nats = 0;
        for (int count : counts) {
            if (count > 0) {
                nats += 0.5 - count * Math.log((double) count / symbols.length);
            }
        }
        return nats / Math.log(2);
    }
}
