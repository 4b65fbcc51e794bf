package dev.koru.transfer.codec;

import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;

/**
 * A way to write one block, without its header. The decoding methods throw a {@link RuntimeException} for malformed input.
 */
sealed interface BlockFormat permits BytePlanes, ByteDelta, FloatDelta {
    int ZSTD_LEVEL = 1;

    /** Identifies the format in a block's header. */
    int getId();

    boolean needsBase();

    /** Estimates the bits that {@code block} needs. {@code base} has the same length, or is empty if it is not needed. */
    double estimateBits(byte[] block, byte[] base);

    void encodeBlock(byte[] block, byte[] base, ByteBuffer output);

    /** Fills {@code block}. */
    void decodeBlock(ByteBuffer input, byte[] base, byte[] block);

    /** Writes the length of a zstd frame, and the frame. */
    static void writeFrame(byte[] symbols, ByteBuffer output) {
        int frameOffset = output.position() + Integer.BYTES;
        int frameBytes = (int) Zstd.compressByteArray(
                output.array(),
                output.arrayOffset() + frameOffset,
                output.limit() - frameOffset,
                symbols,
                0,
                symbols.length,
                ZSTD_LEVEL);
        output.putInt(frameBytes).position(frameOffset + frameBytes);
    }

    static byte[] readFrame(ByteBuffer input, int symbolCount) {
        int frameBytes = input.getInt();
        int frameOffset = input.position();
        input.position(frameOffset + frameBytes);
        byte[] symbols = new byte[symbolCount];
        if (frameBytes < 0
                || Zstd.decompressByteArray(
                                symbols, 0, symbolCount, input.array(), input.arrayOffset() + frameOffset, frameBytes)
                        != symbolCount) {
            throw new IllegalArgumentException("a frame does not have " + symbolCount + " symbols");
        }
        return symbols;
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
