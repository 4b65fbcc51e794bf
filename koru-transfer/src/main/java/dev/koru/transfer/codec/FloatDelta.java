package dev.koru.transfer.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Codes little-endian floats by the difference of their magnitudes from the base's, in units in the last place. An update of
 * one size is many such units for a small weight and few for a large one, so the base's exponent predicts the difference's
 * length. For each exponent, a number of low bits is written as they are. The rest of the difference and the change of the
 * sign form a symbol, and zstd compresses the symbols. See journal/model-deltas.md.
 *
 * @param width 2 for bf16 and fp16, and 4 for fp32
 * @param phase the number of bytes before the block's first float
 */
record FloatDelta(int width, int phase) implements BlockFormat {
    private static final VarHandle SHORTS =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int EXPONENT_COUNT = 256;

    /** The symbol of a float whose difference is too large. The float itself follows among the low bits. */
    private static final int ESCAPE = 255;

    private static final int MAX_QUOTIENT = 126;

    /** The mean of an exponent's quotients is between this and twice as much. */
    private static final int MIN_MEAN_QUOTIENT = 4;

    private static final int MIN_SAMPLED_COUNT = 32_768;
    private static final int SAMPLE_STRIDE = 5;

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Streams(byte[] lowBitCounts, byte[] symbols, byte[] lowBits) {}

    @Override
    public int getId() {
        return 8 * width + phase;
    }

    @Override
    public boolean needsBase() {
        return true;
    }

    @Override
    public double estimateBits(byte[] block, byte[] base) {
        Streams streams = allocateStreams(block);
        int lowBitCount = splitDifferences(block, base, streams);
        return BlockFormat.estimateSymbolBits(streams.symbols())
                + lowBitCount
                + 8.0 * (block.length - width * streams.symbols().length);
    }

    @Override
    public void encodeBlock(byte[] block, byte[] base, ByteBuffer output) {
        Streams streams = allocateStreams(block);
        int lowBitCount = splitDifferences(block, base, streams);
        int start = Math.min(phase, block.length);
        int end = start + width * streams.symbols().length;
        output.put(block, 0, start).put(block, end, block.length - end);
        BlockFormat.writeFrame(streams.lowBitCounts(), output);
        BlockFormat.writeFrame(streams.symbols(), output);
        output.put(streams.lowBits(), 0, (lowBitCount + 7) / 8);
    }

    @Override
    public void decodeBlock(ByteBuffer input, byte[] base, byte[] block) {
        int start = Math.min(phase, block.length);
        int end = start + width * countFloats(block);
        input.get(block, 0, start).get(block, end, block.length - end);
        byte[] lowBitCounts = BlockFormat.readFrame(input, EXPONENT_COUNT);
        byte[] symbols = BlockFormat.readFrame(input, countFloats(block));
        byte[] lowBits = new byte[input.remaining() + Long.BYTES];
        input.get(lowBits, 0, input.remaining());
        // A constant width lets the compiler make one loop for each.
        if (width == 2) {
            joinDifferences(2, phase, new Streams(lowBitCounts, symbols, lowBits), base, block);
        } else {
            joinDifferences(4, phase, new Streams(lowBitCounts, symbols, lowBits), base, block);
        }
    }

    private static void joinDifferences(int width, int phase, Streams streams, byte[] base, byte[] block) {
        byte[] lowBitCounts = streams.lowBitCounts();
        byte[] symbols = streams.symbols();
        byte[] lowBits = streams.lowBits();
        int bitPosition = 0;
        for (int index = 0; index < symbols.length; index++) {
            int baseBits = readFloat(width, base, phase + index * width);
            int symbol = symbols[index] & 0xff;
            int bits = (int) ((long) LONGS.get(lowBits, bitPosition >>> 3) >>> (bitPosition & 7));
            if (symbol == ESCAPE) {
                bitPosition += 8 * width;
            } else {
                int lowBitCount = lowBitCounts[getExponent(width, baseBits)];
                int zigzag = ((symbol >>> 1) << lowBitCount) | (bits & ~(-1 << lowBitCount));
                // The magnitude stays in its range, so the sum does not carry into the sign.
                bits = (baseBits + ((zigzag >>> 1) ^ -(zigzag & 1))) ^ (symbol << (8 * width - 1));
                bitPosition += lowBitCount;
            }
            writeFloat(width, block, phase + index * width, bits);
        }
    }

    private Streams allocateStreams(byte[] block) {
        return new Streams(new byte[EXPONENT_COUNT], new byte[countFloats(block)], new byte[block.length + Long.BYTES]);
    }

    /** Fills {@code streams}, and returns the number of their low bits. */
    private int splitDifferences(byte[] block, byte[] base, Streams streams) {
        if (width == 2) {
            chooseLowBitCounts(2, phase, block, base, streams);
            return splitDifferences(2, phase, block, base, streams);
        }
        chooseLowBitCounts(4, phase, block, base, streams);
        return splitDifferences(4, phase, block, base, streams);
    }

    private static int splitDifferences(int width, int phase, byte[] block, byte[] base, Streams streams) {
        byte[] lowBitCounts = streams.lowBitCounts();
        byte[] symbols = streams.symbols();
        byte[] lowBits = streams.lowBits();
        int bitPosition = 0;
        long pendingBits = 0;
        for (int index = 0; index < symbols.length; index++) {
            int baseBits = readFloat(width, base, phase + index * width);
            int bits = readFloat(width, block, phase + index * width);
            long zigzag = computeZigzag(width, bits, baseBits);
            int lowBitCount = lowBitCounts[getExponent(width, baseBits)];
            long quotient = zigzag >>> lowBitCount;
            int symbol = ((int) quotient << 1) | ((bits ^ baseBits) >>> (8 * width - 1));
            if (quotient > MAX_QUOTIENT) {
                symbol = ESCAPE;
                zigzag = bits;
                lowBitCount = 8 * width;
            }
            symbols[index] = (byte) symbol;
            pendingBits |= (zigzag & ~(-1L << lowBitCount)) << (bitPosition & 7);
            LONGS.set(lowBits, bitPosition >>> 3, pendingBits);
            pendingBits >>>= ((bitPosition & 7) + lowBitCount) & ~7;
            bitPosition += lowBitCount;
        }
        return bitPosition;
    }

    private static void chooseLowBitCounts(int width, int phase, byte[] block, byte[] base, Streams streams) {
        long[] sums = new long[EXPONENT_COUNT];
        int[] counts = new int[EXPONENT_COUNT];
        int floatCount = streams.symbols().length;
        int stride = floatCount < MIN_SAMPLED_COUNT ? 1 : SAMPLE_STRIDE;
        for (int index = 0; index < floatCount; index += stride) {
            int baseBits = readFloat(width, base, phase + index * width);
            int exponent = getExponent(width, baseBits);
            sums[exponent] += computeZigzag(width, readFloat(width, block, phase + index * width), baseBits);
            counts[exponent]++;
        }
        for (int exponent = 0; exponent < EXPONENT_COUNT; exponent++) {
            long divisor = sums[exponent] / Math.max(1, MIN_MEAN_QUOTIENT * counts[exponent]);
            streams.lowBitCounts()[exponent] = (byte) Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(divisor));
        }
    }

    /** Maps the differences 0, -1, 1, -2 of the magnitudes to 0, 1, 2, 3. */
    private static long computeZigzag(int width, int bits, int baseBits) {
        int magnitudeMask = ~(-1 << (8 * width - 1));
        int difference = (bits & magnitudeMask) - (baseBits & magnitudeMask);
        return ((difference << 1) ^ (difference >> 31)) & 0xffffffffL;
    }

    /** Returns the 8 bits after the sign. For fp16 those include 3 bits of the fraction. */
    private static int getExponent(int width, int bits) {
        return (bits >>> (8 * width - 9)) & 0xff;
    }

    private int countFloats(byte[] block) {
        return Math.max(0, block.length - phase) / width;
    }

    private static int readFloat(int width, byte[] bytes, int offset) {
        return width == 2 ? (short) SHORTS.get(bytes, offset) & 0xffff : (int) INTS.get(bytes, offset);
    }

    private static void writeFloat(int width, byte[] bytes, int offset, int bits) {
        if (width == 2) {
            SHORTS.set(bytes, offset, (short) bits);
        } else {
            INTS.set(bytes, offset, bits);
        }
    }
}
