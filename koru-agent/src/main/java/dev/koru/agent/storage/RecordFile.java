package dev.koru.agent.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.koru.runtime.Checksums;
import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of protobuf records. It starts with a magic number and a format version, and each record with its length and
 * CRC-32C; all four are 32-bit big-endian. Methods block, and one thread calls them at a time.
 */
final class RecordFile implements RecordWriter.Target<MessageLite> {
    private static final Logger LOG = LoggerFactory.getLogger(RecordFile.class);
    private static final int MAGIC = 0x4b4f5255;

    /** The next version must differ in at least three bits, so that one flipped bit cannot confuse the two. */
    private static final int FORMAT_VERSION = 1;

    static final int HEADER_BYTES = 8;

    /** The readable records. Unreadable bytes between them are damage; those at the end can be an interrupted write. */
    record Content(List<ByteString> records, int repairedCount, int skippedBytes, int tailBytes) {
        static final Content EMPTY = new Content(List.of(), 0, 0, 0);
    }

    private final Disk disk;
    private final String name;

    RecordFile(Disk disk, String name) {
        this.disk = disk;
        this.name = name;
    }

    /** Returns empty if the file does not exist. */
    Optional<Content> readRecords() throws IOException {
        Optional<byte[]> content = disk.readFile(name);
        return content.isEmpty() ? Optional.empty() : Optional.of(parseRecords(content.get()));
    }

    /** Replaces the content atomically and durably. */
    @Override
    public void replaceRecords(List<? extends MessageLite> records) throws IOException {
        String temporaryName = name + ".tmp";
        try (DiskFile file = disk.openFile(temporaryName)) {
            file.truncate(0);
            file.write(
                    0,
                    ByteBuffer.allocate(HEADER_BYTES)
                            .putInt(MAGIC)
                            .putInt(FORMAT_VERSION)
                            .flip());
            writeRecords(file, HEADER_BYTES, records);
        }
        disk.rename(temporaryName, name);
        disk.sync();
    }

    /** Appends durably to a file that {@link #replaceRecords} created. */
    @Override
    public void appendRecords(List<? extends MessageLite> records) throws IOException {
        try (DiskFile file = disk.openFile(name)) {
            writeRecords(file, file.getSize(), records);
        }
    }

    /** Like {@link #replaceRecords} on an existing file, without its metadata writes. A crash can leave parts of both contents. */
    void overwriteRecords(List<? extends MessageLite> records) throws IOException {
        try (DiskFile file = disk.openFile(name)) {
            writeRecords(file, HEADER_BYTES, records);
        }
    }

    private static void writeRecords(DiskFile file, long startOffset, List<? extends MessageLite> records)
            throws IOException {
        long offset = startOffset;
        for (MessageLite record : records) {
            byte[] payload = record.toByteArray();
            file.write(
                    offset,
                    ByteBuffer.allocate(HEADER_BYTES + payload.length)
                            .putInt(payload.length)
                            .putInt(Checksums.computeChecksum(ByteBuffer.wrap(payload)))
                            .put(payload)
                            .flip());
            offset += HEADER_BYTES + payload.length;
        }
        if (offset < file.getSize()) {
            file.truncate(offset);
        }
        file.sync();
    }

    private Content parseRecords(byte[] bytes) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (bytes.length >= HEADER_BYTES
                && buffer.getInt(0) == MAGIC
                && Integer.bitCount(buffer.getInt(4) ^ FORMAT_VERSION) > 1) {
            throw new IOException(
                    "file " + name + " has format version " + buffer.getInt(4) + ", expected " + FORMAT_VERSION);
        }
        Content content = new RecordParser(bytes).parseRecords();
        if (content.repairedCount() + content.skippedBytes() + content.tailBytes() > 0) {
            LOG.warn(
                    "File {}: repaired {} records, and skipped {} damaged bytes and {} at its end",
                    name,
                    content.repairedCount(),
                    content.skippedBytes(),
                    content.tailBytes());
        }
        return content;
    }
}
