package dev.koru.agent.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.koru.runtime.Checksums;
import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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

    /**
     * What a read could not use. Invalid bytes between records are damage; those at the end can be an interrupted write.
     *
     * @param readError the disk failed to return some or all of the file
     */
    record Damage(int repairedCount, long skippedBytes, long tailBytes, boolean readError) {
        static final Damage NONE = new Damage(0, 0, 0, false);
    }

    /** The readable records. */
    record Content(List<ByteString> records, boolean readError) {}

    interface RecordConsumer {
        void acceptRecord(ByteString record) throws IOException;
    }

    private final Disk disk;
    private final String name;

    RecordFile(Disk disk, String name) {
        this.disk = disk;
        this.name = name;
    }

    /** Returns empty only if the file is known not to exist. */
    Optional<Content> readRecords() throws IOException {
        List<ByteString> records = new ArrayList<>();
        return streamRecords(records::add).map(damage -> new Content(records, damage.readError()));
    }

    /**
     * Passes each readable record to {@code consumer}. Returns empty only if the file is known not to exist.
     *
     * @throws IOException if a later release wrote the file. A disk error is damage instead
     */
    Optional<Damage> streamRecords(RecordConsumer consumer) throws IOException {
        Damage damage = Damage.NONE;
        int formatVersion = FORMAT_VERSION;
        try {
            if (!FileWindow.retryCall(() -> disk.exists(name))) {
                return Optional.empty();
            }
            try (DiskFile file = FileWindow.retryCall(() -> disk.openFile(name))) {
                RecordParser parser = new RecordParser(file);
                long header = parser.getHeader();
                if (header >> Integer.SIZE == MAGIC && Integer.bitCount((int) header ^ FORMAT_VERSION) > 1) {
                    formatVersion = (int) header;
                } else {
                    damage = parser.parseRecords(consumer);
                }
            }
        } catch (IOException e) {
            LOG.error("Cannot read file {}: {}", name, e.toString());
            return Optional.of(new Damage(0, 0, 0, true));
        }
        if (formatVersion != FORMAT_VERSION) {
            throw new IOException(
                    "file " + name + " has format version " + formatVersion + ", expected " + FORMAT_VERSION);
        }
        logDamage(damage);
        return Optional.of(damage);
    }

    /** Throws unless the disk accepts writes. Until it does, a read error says nothing about this file. */
    void checkDiskWritable() throws IOException {
        RecordFile probe = new RecordFile(disk, name + ".probe");
        probe.replaceRecords(List.of());
        disk.delete(probe.name);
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
        } catch (IOException e) {
            // On a full disk, the partial copy would take the space of the other files.
            try {
                disk.delete(temporaryName);
            } catch (IOException deletionFailure) {
                e.addSuppressed(deletionFailure);
            }
            throw e;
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

    private void logDamage(Damage damage) {
        if (!damage.equals(Damage.NONE)) {
            LOG.warn(
                    "File {}: repaired {} records, and skipped {} damaged bytes and {} at its end{}",
                    name,
                    damage.repairedCount(),
                    damage.skippedBytes(),
                    damage.tailBytes(),
                    damage.readError() ? ", after a read error" : "");
        }
    }
}
