package dev.koru.transfer.codec;

import com.google.protobuf.ByteString;
import dev.koru.runtime.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Decodes the output of {@link BlockCodec}. It reuses its arrays, because an agent's young generation holds few. Not thread-safe. */
public final class BlockDecoder {
    /** Fills {@code block} with the bytes of the base that begin {@code shift} after the block's offset. */
    @FunctionalInterface
    public interface BaseReader {
        void readBlock(long shift, byte[] block) throws IOException;
    }

    /** An encoded block is malformed, or its base differs from the encoder's. */
    public static final class DecodingException extends IOException {
        private static final long serialVersionUID = 1;

        DecodingException(String message) {
            super(message);
        }
    }

    private byte[] inputBytes = new byte[0];
    private byte[] symbols = new byte[0];
    private byte[] block = new byte[0];

    /**
     * Returns an array that the next call overwrites. {@code encoded} is untrusted. {@code baseReader} is called only if it needs
     * a base.
     */
    public byte[] decodeBlock(ByteString encoded, int blockBytes, BaseReader baseReader) throws IOException {
        if (encoded.size() < BlockCodec.HEADER_BYTES || encoded.size() > blockBytes) {
            throw new DecodingException("a block of " + blockBytes + " bytes is encoded in " + encoded.size());
        }
        if (block.length != blockBytes) {
            block = new byte[blockBytes];
        }
        if (symbols.length < blockBytes) {
            symbols = new byte[blockBytes];
            inputBytes = new byte[blockBytes + Long.BYTES];
        }
        encoded.copyTo(inputBytes, 0);
        ByteBuffer input = ByteBuffer.wrap(inputBytes, 0, encoded.size());
        int formatId = input.get();
        long shift = input.getLong();
        int checksum = input.getInt();
        if (formatId == BlockCodec.IDENTICAL_ID) {
            baseReader.readBlock(shift, block);
        } else {
            BlockFormat format = BlockCodec.findFormat(formatId)
                    .orElseThrow(() -> new DecodingException("the block has the unknown format " + formatId));
            if (format.needsBase()) {
                baseReader.readBlock(shift, block);
            }
            try {
                format.decodeBlock(input, symbols, block);
            } catch (RuntimeException e) {
                throw new DecodingException("the block is malformed: " + e);
            }
        }
        if (Checksums.computeChecksum(ByteBuffer.wrap(block)) != checksum) {
            throw new DecodingException("the decoded block has the wrong checksum");
        }
        return block;
    }
}
