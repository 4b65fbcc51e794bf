package dev.koru.consensus.storage;

import dev.koru.runtime.Checksums;
import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The start of a segment file.
 *
 * @param salt a random value that starts each frame, and distinguishes it from leftovers of the file's previous use
 * @param previousEndOffset where the frames of the preceding segment end
 */
record SegmentHeader(long sequence, long salt, int previousEndOffset) {
    private static final int CONTENT_BYTES = 2 * Long.BYTES + Integer.BYTES;
    static final int BYTES = CONTENT_BYTES + Checksums.BYTES;

    static Optional<SegmentHeader> readFrom(DiskFile file) throws IOException {
        return Checksums.readHeader(file, CONTENT_BYTES)
                .map(header -> new SegmentHeader(header.getLong(), header.getLong(), header.getInt()));
    }

    void writeTo(DiskFile file) throws IOException {
        file.write(
                0,
                Checksums.sealRecord(ByteBuffer.allocate(BYTES)
                        .putLong(sequence)
                        .putLong(salt)
                        .putInt(previousEndOffset)));
    }
}
