package dev.koru.simulator.robot;

import dev.koru.protocol.ModelDigests;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Optional;

/** The incompressible content of a simulated model, of any size. It begins with a header, from which all other bytes follow. */
public record GeneratedModel(long seed) {
    static final int HEADER_BYTES = 2 * Long.BYTES;

    private static final long MAGIC = 0x6b6f72752d73696dL;
    private static final int BUFFER_BYTES = 1 << 20;

    /** Returns the model whose header is at the position of {@code content}. */
    static Optional<GeneratedModel> parseHeader(ByteBuffer content) {
        return content.remaining() >= HEADER_BYTES && content.getLong(content.position()) == MAGIC
                ? Optional.of(new GeneratedModel(content.getLong(content.position() + Long.BYTES)))
                : Optional.empty();
    }

    /** Writes the first {@code sizeBytes} to {@code file}, and returns their digest. */
    public String writeFile(Path file, long sizeBytes) throws IOException {
        MessageDigest hasher = ModelDigests.createHasher();
        byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, sizeBytes)];
        try (OutputStream output = new DigestOutputStream(Files.newOutputStream(file), hasher)) {
            for (long offset = 0; offset < sizeBytes; offset += buffer.length) {
                readBytes(offset, ByteBuffer.wrap(buffer));
                output.write(buffer, 0, (int) Math.min(buffer.length, sizeBytes - offset));
            }
        }
        return HexFormat.of().formatHex(hasher.digest());
    }

    /** Fills the big-endian {@code target} with the bytes from {@code startOffset}. */
    public void readBytes(long startOffset, ByteBuffer target) {
        long offset = startOffset;
        while (target.hasRemaining()) {
            long word = computeWord(offset / Long.BYTES);
            int skippedBytes = (int) (offset % Long.BYTES);
            if (skippedBytes == 0 && target.remaining() >= Long.BYTES) {
                target.putLong(word);
                offset += Long.BYTES;
            } else {
                target.put((byte) (word >>> (Long.SIZE - Byte.SIZE * (skippedBytes + 1))));
                offset++;
            }
        }
    }

    /** After the header, this is SplitMix64. */
    private long computeWord(long index) {
        if (index < 2) {
            return index == 0 ? MAGIC : seed;
        }
        long word = seed + index * 0x9e3779b97f4a7c15L;
        word = (word ^ (word >>> 30)) * 0xbf58476d1ce4e5b9L;
        word = (word ^ (word >>> 27)) * 0x94d049bb133111ebL;
        return word ^ (word >>> 31);
    }
}
