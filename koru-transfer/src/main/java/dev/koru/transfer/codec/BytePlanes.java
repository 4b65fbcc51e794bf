package dev.koru.transfer.codec;

import java.nio.ByteBuffer;

/** Compresses each byte of elements of {@code width} bytes separately, because only the exponents of floats are redundant. */
record BytePlanes(int width) implements BlockFormat {
    @Override
    public int getId() {
        return width;
    }

    @Override
    public boolean needsBase() {
        return false;
    }

    @Override
    public double estimateBits(byte[] block, byte[] base) {
        double bits = 0;
        for (int planeIndex = 0; planeIndex < width; planeIndex++) {
            bits += BlockFormat.estimateSymbolBits(extractPlane(block, planeIndex));
        }
        return bits;
    }

    @Override
    public void encodeBlock(byte[] block, byte[] base, ByteBuffer output) {
        for (int planeIndex = 0; planeIndex < width; planeIndex++) {
            BlockFormat.writeFrame(extractPlane(block, planeIndex), output);
        }
    }

    @Override
    public void decodeBlock(ByteBuffer input, byte[] symbols, byte[] block) {
        for (int planeIndex = 0; planeIndex < width; planeIndex++) {
            int symbolCount = countSymbols(block, planeIndex);
            BlockFormat.readFrame(input, symbols, symbolCount);
            for (int index = 0; index < symbolCount; index++) {
                block[planeIndex + index * width] = symbols[index];
            }
        }
    }

    private byte[] extractPlane(byte[] block, int planeIndex) {
        byte[] plane = new byte[countSymbols(block, planeIndex)];
        for (int index = 0; index < plane.length; index++) {
            plane[index] = block[planeIndex + index * width];
        }
        return plane;
    }

    private int countSymbols(byte[] block, int planeIndex) {
        return (block.length - planeIndex + width - 1) / width;
    }
}
