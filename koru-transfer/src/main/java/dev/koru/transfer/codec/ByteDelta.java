package dev.koru.transfer.codec;

import java.nio.ByteBuffer;

/** Compresses the bytewise difference from the base. It suits quantized weights, and blocks of which little has changed. */
record ByteDelta() implements BlockFormat {
    @Override
    public int getId() {
        return 8;
    }

    @Override
    public boolean needsBase() {
        return true;
    }

    @Override
    public double estimateBits(byte[] block, byte[] base) {
        return BlockFormat.estimateSymbolBits(subtractBase(block, base));
    }

    @Override
    public void encodeBlock(byte[] block, byte[] base, ByteBuffer output) {
        BlockFormat.writeFrame(subtractBase(block, base), output);
    }

    @Override
    public void decodeBlock(ByteBuffer input, byte[] symbols, byte[] block) {
        BlockFormat.readFrame(input, symbols, block.length);
        for (int index = 0; index < block.length; index++) {
            block[index] += symbols[index];
        }
    }

    private static byte[] subtractBase(byte[] block, byte[] base) {
        byte[] differences = new byte[block.length];
        for (int index = 0; index < block.length; index++) {
            differences[index] = (byte) (block[index] - base[index]);
        }
        return differences;
    }
}
