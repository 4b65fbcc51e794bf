package dev.koru.agent.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.runtime.Checksums;
import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A file of protobuf records. It starts with a magic number and a format version, and each record with its length and
 * CRC-32C; all four are 32-bit big-endian. Methods block, and one thread calls them at a time.
 */
final class RecordFile {
    private static final int MAGIC = 0x4b4f5255;
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 8;

    private final Disk disk;
    private final String name;

    RecordFile(Disk disk, String name) {
        this.disk = disk;
        this.name = name;
    }

    /** Returns the intact records, or empty if the file does not exist. */
    Optional<List<ByteString>> readRecords() throws IOException {
        Optional<byte[]> content = disk.readFile(name);
        return content.isEmpty() ? Optional.empty() : Optional.of(parseRecords(content.get()));
    }

    /** Replaces the content atomically and durably. */
    void replaceRecords(List<? extends MessageLite> records) throws IOException {
        String temporaryName = name + ".tmp";
        try (DiskFile file = disk.openFile(temporaryName)) {
            file.truncate(0);
            file.write(
                    0,
                    ByteBuffer.allocate(HEADER_BYTES)
                            .putInt(MAGIC)
                            .putInt(FORMAT_VERSION)
                            .flip());
            appendRecords(file, records);
        }
        disk.rename(temporaryName, name);
        disk.sync();
    }

    /** Appends durably to a file that {@link #replaceRecords} created. */
    void appendRecords(List<? extends MessageLite> records) throws IOException {
        try (DiskFile file = disk.openFile(name)) {
            appendRecords(file, records);
        }
    }

    private static void appendRecords(DiskFile file, List<? extends MessageLite> records) throws IOException {
        for (MessageLite record : records) {
            byte[] payload = record.toByteArray();
            file.write(
                    file.getSize(),
                    ByteBuffer.allocate(HEADER_BYTES + payload.length)
                            .putInt(payload.length)
                            .putInt(Checksums.computeChecksum(ByteBuffer.wrap(payload)))
                            .put(payload)
                            .flip());
        }
        file.sync();
    }

    /** Skips damaged bytes one at a time, so a damaged record does not hide the ones after it. */
    private List<ByteString> parseRecords(byte[] content) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(content);
        if (content.length >= HEADER_BYTES && buffer.getInt(0) == MAGIC && buffer.getInt(4) != FORMAT_VERSION) {
            throw new IOException(
                    "file " + name + " has format version " + buffer.getInt(4) + ", expected " + FORMAT_VERSION);
        }
        List<ByteString> records = new ArrayList<>();
        int offset = HEADER_BYTES;
        while (offset + HEADER_BYTES < content.length) {
            int length = buffer.getInt(offset);
            int payloadOffset = offset + HEADER_BYTES;
            if (length > 0
                    && length <= Math.min(RobotLimits.MAX_FRAME_BYTES, content.length - payloadOffset)
                    && buffer.getInt(offset + 4) == Checksums.computeChecksum(buffer.slice(payloadOffset, length))) {
                records.add(UnsafeByteOperations.unsafeWrap(content, payloadOffset, length));
                offset = payloadOffset + length;
            } else {
                offset++;
            }
        }
        return records;
    }
}
