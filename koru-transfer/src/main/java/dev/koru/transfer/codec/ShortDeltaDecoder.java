package dev.koru.transfer.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;

/**
 * Applies the symbols and low bits of one {@link FloatDelta} block of 16-bit floats. Its main loop takes much of a download's CPU
 * time, and has no range check for its tables. See journal/model-deltas.md. Not thread-safe.
 */
final class ShortDeltaDecoder {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int SLICE_FLOAT_COUNT = 2048;

    /** A cell has at most 13 low bits, so one unaligned read of a long has those of this many floats. */
    private static final int GROUP_FLOAT_COUNT = 4;

    private final FloatGrid grid;
    private final int bias;
    private final byte[] symbols;
    private final byte[] lowBits;

    /** The floats from {@link #sliceStart}, less the bias. */
    private final short[] slice = new short[SLICE_FLOAT_COUNT];

    private int sliceStart;
    private int bitPosition;

    /** {@code lowBits} has 8 more bytes after the last low bit. */
    ShortDeltaDecoder(FloatGrid grid, int bias, byte[] symbols, byte[] lowBits, int firstBit) {
        this.grid = grid;
        this.bias = bias;
        this.symbols = symbols;
        this.lowBits = lowBits;
        bitPosition = firstBit;
    }

    /** Replaces the base's {@code floats}, and returns the position after the last low bit. */
    int decodeFloats(ShortBuffer floats) {
        for (sliceStart = 0; sliceStart < floats.limit(); sliceStart += SLICE_FLOAT_COUNT) {
            int floatCount = Math.min(SLICE_FLOAT_COUNT, floats.limit() - sliceStart);
            floats.get(sliceStart, slice, 0, floatCount);
            addToAll(slice, -bias);
            for (int index = 0; index < floatCount; ) {
                int groupsEnd = findGroupsEnd(index, floatCount);
                decodeGroups(index, groupsEnd);
                index = Math.min(floatCount, groupsEnd + GROUP_FLOAT_COUNT);
                decodeSingleFloats(groupsEnd, index);
            }
            addToAll(slice, bias);
            floats.put(sliceStart, slice, 0, floatCount);
        }
        return bitPosition;
    }

    /** The compiler vectorizes it. */
    private static void addToAll(short[] values, int addend) {
        for (int index = 0; index < values.length; index++) {
            values[index] = (short) (values[index] + addend);
        }
    }

    /** Returns the end of the whole groups from {@code start} whose symbols are all distances. */
    private int findGroupsEnd(int start, int floatCount) {
        int index = start;
        for (; index + Long.BYTES <= floatCount; index += Long.BYTES) {
            long bytes = (long) LONGS.get(symbols, sliceStart + index);
            // Adding 2 sets the sign bit of the bytes 126 and 127.
            long marks = ((bytes & 0x7f7f7f7f7f7f7f7fL) + 0x0202020202020202L) & ~bytes & 0x8080808080808080L;
            if (marks != 0) {
                return (int) marks == 0 ? index + GROUP_FLOAT_COUNT : index;
            }
        }
        return index;
    }

    private void decodeGroups(int start, int end) {
        short[] cells = grid.getCellsByBits();
        int[] entries = grid.getEntriesByCell();
        if (cells.length != 1 << Short.SIZE || entries.length != 1 << Short.SIZE) {
            throw new IllegalStateException("the grid " + grid + " has no tables");
        }
        short[] floats = slice;
        byte[] distances = symbols;
        int offset = sliceStart;
        int position = bitPosition;
        // The lowest byte of an entry is a bit count, and a shift uses only the low bits of its distance.
        for (int index = start; index < end; index += GROUP_FLOAT_COUNT) {
            long bits = (long) LONGS.get(lowBits, position >>> 3) >>> (position & 7);
            int first = entries[(char) (cells[(char) floats[index]] + distances[offset + index])];
            floats[index] = joinBits(first, (int) bits);
            bits >>>= first;
            int second = entries[(char) (cells[(char) floats[index + 1]] + distances[offset + index + 1])];
            floats[index + 1] = joinBits(second, (int) bits);
            bits >>>= second;
            int third = entries[(char) (cells[(char) floats[index + 2]] + distances[offset + index + 2])];
            floats[index + 2] = joinBits(third, (int) bits);
            bits >>>= third;
            int fourth = entries[(char) (cells[(char) floats[index + 3]] + distances[offset + index + 3])];
            floats[index + 3] = joinBits(fourth, (int) bits);
            position += (first + second + third + fourth) & 0xff;
        }
        bitPosition = position;
    }

    private void decodeSingleFloats(int start, int end) {
        for (int index = start; index < end; index++) {
            int symbol = symbols[sliceStart + index];
            int bits = (int) INTS.get(lowBits, bitPosition >>> 3) >>> (bitPosition & 7);
            if (symbol <= FloatDelta.MAX_DISTANCE) {
                int entry = grid.getEntriesByCell()[(char) (grid.getCell(slice[index]) + symbol)];
                slice[index] = joinBits(entry, bits);
                bitPosition += entry & 0xff;
            } else if (symbol == FloatDelta.ESCAPE) {
                slice[index] = (short) (bits - bias);
                bitPosition += Short.SIZE;
            }
        }
    }

    private static short joinBits(int entry, int bits) {
        return (short) ((entry >> Byte.SIZE) + (bits & ~(-1 << entry)));
    }
}
