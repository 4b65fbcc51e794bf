package dev.koru.transfer.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;

/**
 * Codes little-endian floats by their distance from the base's, in the cells of a {@link FloatGrid}. An update of one size is the
 * same number of cells for all small weights, also across zero. zstd compresses the distances, and the low bits follow as they
 * are. Each block subtracts a bias from the bit patterns, which scales the floats to the grid. See journal/model-deltas.md.
 *
 * @param phase the number of bytes before the block's first float
 */
record FloatDelta(FloatGrid grid, int phase) implements BlockFormat {
    private static final VarHandle SHORTS =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** A larger symbol is no distance. */
    static final int MAX_DISTANCE = 125;

    /** The symbol of a float in a cell at zero that equals the base's, such as a pruned weight. It has no low bits. */
    private static final int UNCHANGED = 126;

    /** The symbol of a float whose distance is too large. The float itself follows among the low bits. */
    static final int ESCAPE = 127;

    /** Keeps every float, and every difference of two, within the normal range of a double. */
    private static final int DOUBLE_EXPONENT_OFFSET = 64;

    private static final int EXPONENT_RANGE = 512;
    private static final int SAMPLE_FLOAT_COUNT = 4096;

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Streams(byte[] symbols, byte[] lowBits, int lowBitCount) {
        double estimateBits() {
            return BlockFormat.estimateSymbolBits(symbols) + lowBitCount;
        }
    }

    @Override
    public int getId() {
        return 16 * (grid.ordinal() + 1) + phase;
    }

    @Override
    public boolean needsBase() {
        return true;
    }

    @Override
    public double estimateBits(byte[] block, byte[] base) {
        return splitFloats(toBias(estimateExponent(block, base, 1)), block, base, 1)
                        .estimateBits()
                + 8.0 * (block.length - grid.width * countFloats(block));
    }

    @Override
    public void encodeBlock(byte[] block, byte[] base, ByteBuffer output) {
        int bias = chooseBias(block, base);
        Streams streams = splitFloats(bias, block, base, 1);
        int start = Math.min(phase, block.length);
        int end = start + grid.width * streams.symbols().length;
        output.put(block, 0, start).put(block, end, block.length - end).putInt(bias);
        BlockFormat.writeNoiseFrame(streams.symbols(), output);
        output.put(streams.lowBits(), 0, (streams.lowBitCount() + 7) / 8);
    }

    @Override
    public void decodeBlock(ByteBuffer input, byte[] symbols, byte[] block) {
        int start = Math.min(phase, block.length);
        int end = start + grid.width * countFloats(block);
        input.get(block, 0, start).get(block, end, block.length - end);
        int bias = input.getInt();
        BlockFormat.readFrame(input, symbols, countFloats(block));
        int firstBit = 8 * (input.arrayOffset() + input.position());
        int endBit = grid.width == 2
                ? joinShorts(bias, symbols, input.array(), firstBit, block)
                : joinInts(bias, symbols, input.array(), firstBit, block);
        input.position(input.position() + (endBit - firstBit + 7) / 8);
    }

    /** Replaces the base's floats in {@code block}, and returns the position after the last low bit. */
    private int joinShorts(int bias, byte[] symbols, byte[] lowBits, int firstBit, byte[] block) {
        ShortBuffer floats = ByteBuffer.wrap(block)
                .position(Math.min(phase, block.length))
                .order(ByteOrder.LITTLE_ENDIAN)
                .asShortBuffer();
        return new ShortDeltaDecoder(grid, bias, symbols, lowBits, firstBit).decodeFloats(floats);
    }

    /** Like {@link #joinShorts}. */
    private int joinInts(int bias, byte[] symbols, byte[] lowBits, int firstBit, byte[] block) {
        int floatCount = countFloats(block);
        int bitPosition = firstBit;
        for (int index = 0; index < floatCount; index++) {
            int offset = phase + Integer.BYTES * index;
            int bits = (int) ((long) LONGS.get(lowBits, bitPosition >>> 3) >>> (bitPosition & 7));
            if (symbols[index] <= MAX_DISTANCE) {
                int cell = grid.computeCell((int) INTS.get(block, offset) - bias) + symbols[index];
                int lowBitCount = grid.computeLowBitCount(cell);
                INTS.set(block, offset, grid.computeFirstBits(cell) + (bits & ~(-1 << lowBitCount)) + bias);
                bitPosition += lowBitCount;
            } else if (symbols[index] == ESCAPE) {
                INTS.set(block, offset, bits);
                bitPosition += Integer.SIZE;
            }
        }
        return bitPosition;
    }

    /** Encodes every {@code stride}-th float. */
    private Streams splitFloats(int bias, byte[] block, byte[] base, int stride) {
        byte[] symbols = new byte[countFloats(block) / stride];
        byte[] lowBits = new byte[symbols.length * grid.width + Long.BYTES];
        int bitPosition = 0;
        long pendingBits = 0;
        for (int index = 0; index < symbols.length; index++) {
            int offset = phase + index * stride * grid.width;
            int baseBits = readFloat(base, offset);
            int bits = readFloat(block, offset);
            int cell = grid.getCell(bits - bias);
            int symbol = cell - grid.getCell(baseBits - bias);
            int lowBitCount = grid.getLowBitCount(cell);
            if (symbol < -MAX_DISTANCE || symbol > MAX_DISTANCE) {
                symbol = ESCAPE;
                lowBitCount = 8 * grid.width;
            } else if (lowBitCount > grid.fractionBits && bits == baseBits) {
                symbol = UNCHANGED;
                lowBitCount = 0;
            } else {
                bits -= bias;
            }
            symbols[index] = (byte) symbol;
            pendingBits |= (bits & ~(-1L << lowBitCount)) << (bitPosition & 7);
            LONGS.set(lowBits, bitPosition >>> 3, pendingBits);
            pendingBits >>>= ((bitPosition & 7) + lowBitCount) & ~7;
            bitPosition += lowBitCount;
        }
        return new Streams(symbols, lowBits, bitPosition);
    }

    /** Returns the bias, of those near the estimate, with which a sample needs the fewest bits. */
    private int chooseBias(byte[] block, byte[] base) {
        // An odd stride visits every column of a matrix.
        int stride = (countFloats(block) / SAMPLE_FLOAT_COUNT) | 1;
        int estimate = estimateExponent(block, base, stride);
        int bestBias = 0;
        double minBits = Double.POSITIVE_INFINITY;
        for (int exponent : new int[] {0, estimate - 1, estimate, estimate + 1, estimate + 2}) {
            double bits = splitFloats(toBias(exponent), block, base, stride).estimateBits();
            if (bits < minBits) {
                minBits = bits;
                bestBias = toBias(exponent);
            }
        }
        return bestBias;
    }

    /** Returns the bias that moves {@code exponent} to the grid exponent. */
    private int toBias(int exponent) {
        return (exponent - grid.gridExponent) << grid.fractionBits;
    }

    /**
     * Returns the exponent at which the median change is two to four units in the last place. If few floats have changed, it
     * returns 0, which spares the others their low bits.
     */
    private int estimateExponent(byte[] block, byte[] base, int stride) {
        int sampleCount = countFloats(block) / stride;
        int[] counts = new int[EXPONENT_RANGE];
        for (int index = 0; index < sampleCount; index++) {
            int offset = phase + index * stride * grid.width;
            double change = toDouble(readFloat(block, offset)) - toDouble(readFloat(base, offset));
            counts[Math.getExponent(change) - Math.getExponent(0.0)]++;
        }
        int changedCount = sampleCount - counts[0];
        if (changedCount <= sampleCount / 8) {
            return 0;
        }
        int median = 1;
        for (int count = counts[median]; 2 * count < changedCount; count += counts[median]) {
            median++;
        }
        return median - DOUBLE_EXPONENT_OFFSET + grid.fractionBits - 1;
    }

    /** Returns the multiple of a float whose biased exponent is the float's plus {@link #DOUBLE_EXPONENT_OFFSET}. */
    private double toDouble(int bits) {
        long magnitude = grid.getMagnitude(bits) + ((long) DOUBLE_EXPONENT_OFFSET << grid.fractionBits);
        return Double.longBitsToDouble((bits & Long.MIN_VALUE) | (magnitude << (52 - grid.fractionBits)));
    }

    private int countFloats(byte[] block) {
        return Math.max(0, block.length - phase) / grid.width;
    }

    private int readFloat(byte[] bytes, int offset) {
        return grid.width == 2 ? (short) SHORTS.get(bytes, offset) : (int) INTS.get(bytes, offset);
    }
}
