package dev.koru.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/** Records in heap buffers that end with the CRC-32C of their preceding bytes. */
public final class Checksums {
    public static final int BYTES = Integer.BYTES;

    private Checksums() {}

    /** Appends the checksum of all bytes before the position of {@code buffer}, and flips it. */
    public static ByteBuffer sealRecord(ByteBuffer buffer) {
        return buffer.putInt(computeChecksum(buffer.slice(0, buffer.position())))
                .flip();
    }

    /** Returns whether {@code buffer} has {@code contentBytes} at {@code offset}, followed by their checksum. */
    public static boolean isValidRecord(ByteBuffer buffer, int offset, int contentBytes) {
        return contentBytes > 0
                && contentBytes <= buffer.limit() - offset - BYTES
                && buffer.getInt(offset + contentBytes) == computeChecksum(buffer.slice(offset, contentBytes));
    }

    /** Returns the first {@code contentBytes} of {@code file}, or empty unless their checksum follows. */
    public static Optional<ByteBuffer> readHeader(DiskFile file, int contentBytes) throws IOException {
        ByteBuffer header = ByteBuffer.allocate((int) Math.min(file.getSize(), (long) contentBytes + BYTES));
        file.read(0, header);
        return isValidRecord(header.flip(), 0, contentBytes) ? Optional.of(header) : Optional.empty();
    }

    /** Consumes {@code content} and returns its CRC-32C. */
    public static int computeChecksum(ByteBuffer content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content);
        return (int) checksum.getValue();
    }
}
