package dev.koru.ingest.segment;

import dev.koru.ingest.proto.SegmentColumns;
import dev.koru.ingest.proto.SegmentDirectory;
import dev.koru.runtime.Checksums;
import dev.koru.runtime.DamagedObjectException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The envelope of a segment file: a magic number, the format version, the body, and a CRC-32C of all three.
 *
 * <p>Up to version 2 the body is one {@link SegmentColumns}. In version 3 it is the size of a {@link SegmentDirectory}, that
 * directory, a CRC-32C of all bytes so far, and the chunks. So a reader can fetch and verify single chunks.
 */
final class SegmentFormat {
    private static final int MAGIC = 0x4B534547;
    private static final int UNINDEXED_VERSION = 2;
    private static final int INDEXED_VERSION = 3;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int ENVELOPE_BYTES = HEADER_BYTES + Checksums.BYTES;
    private static final int DIRECTORY_OFFSET = HEADER_BYTES + Integer.BYTES;

    /** Bounds the allocation for a corrupt size. */
    private static final int MAX_DIRECTORY_BYTES = 128 << 20;

    /** Reads parts of one file. */
    @FunctionalInterface
    interface RangeReader {
        /** Returns fewer bytes only at the end of the file. */
        byte[] readRange(long offset, int maxBytes) throws IOException;
    }

    private SegmentFormat() {}

    static byte[] wrapColumns(SegmentColumns columns) {
        ByteBuffer file = ByteBuffer.allocate(ENVELOPE_BYTES + columns.getSerializedSize());
        file.putInt(MAGIC).putInt(UNINDEXED_VERSION).put(columns.toByteArray());
        return Checksums.sealRecord(file).array();
    }

    /** Completes the entries of {@code directory}, which has one for each of {@code chunks}. */
    static byte[] wrapChunks(SegmentDirectory.Builder directory, List<SegmentColumns> chunks) {
        List<byte[]> encodedChunks =
                chunks.stream().map(SegmentColumns::toByteArray).toList();
        int chunkBytes = 0;
        for (int index = 0; index < chunks.size(); index++) {
            byte[] chunk = encodedChunks.get(index);
            directory
                    .getChunksBuilder(index)
                    .setOffset(chunkBytes)
                    .setSizeBytes(chunk.length)
                    .setChecksum(Checksums.computeChecksum(ByteBuffer.wrap(chunk)));
            chunkBytes += chunk.length;
        }
        byte[] encodedDirectory = directory.build().toByteArray();
        ByteBuffer file =
                ByteBuffer.allocate(DIRECTORY_OFFSET + encodedDirectory.length + chunkBytes + 2 * Checksums.BYTES);
        file.putInt(MAGIC).putInt(INDEXED_VERSION).putInt(encodedDirectory.length);
        file.put(encodedDirectory).putInt(Checksums.computeChecksum(file.slice(0, file.position())));
        encodedChunks.forEach(file::put);
        return Checksums.sealRecord(file).array();
    }

    /** Verifies the whole file, and returns the chunks that can match {@code filter}. */
    static SegmentContent parseFile(byte[] file, ReportFilter filter) throws IOException {
        verifyFile(file);
        if (ByteBuffer.wrap(file).getInt(Integer.BYTES) < INDEXED_VERSION) {
            SegmentColumns columns =
                    SegmentColumns.parser().parseFrom(file, HEADER_BYTES, file.length - ENVELOPE_BYTES);
            return new SegmentContent(columns, filter.overlapsSegment(columns) ? List.of(columns) : List.of());
        }
        int directoryBytes = ByteBuffer.wrap(file).getInt(HEADER_BYTES);
        SegmentDirectory directory = SegmentDirectory.parser().parseFrom(file, DIRECTORY_OFFSET, directoryBytes);
        return new SegmentContent(
                directory.getShared(),
                parseChunks(
                        selectChunks(directory, filter), file, DIRECTORY_OFFSET + directoryBytes + Checksums.BYTES));
    }

    /** Like {@link #parseFile}, but reads and verifies only the directory and the result, if the format allows that. */
    static SegmentContent readFile(RangeReader file, ReportFilter filter) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(filter.isSelective() ? file.readRange(0, DIRECTORY_OFFSET) : new byte[0]);
        if (header.limit() < DIRECTORY_OFFSET || header.getInt() != MAGIC || header.getInt() != INDEXED_VERSION) {
            return parseFile(file.readRange(0, Integer.MAX_VALUE), filter);
        }
        int directoryBytes = header.getInt();
        if (directoryBytes < 0 || directoryBytes > MAX_DIRECTORY_BYTES) {
            throw createChecksumError();
        }
        byte[] prefix = file.readRange(0, DIRECTORY_OFFSET + directoryBytes + Checksums.BYTES);
        if (!Checksums.isValidRecord(ByteBuffer.wrap(prefix), 0, DIRECTORY_OFFSET + directoryBytes)) {
            throw createChecksumError();
        }
        SegmentDirectory directory = SegmentDirectory.parser().parseFrom(prefix, DIRECTORY_OFFSET, directoryBytes);
        List<SegmentDirectory.Chunk> selected = selectChunks(directory, filter);
        List<SegmentColumns> chunks = new ArrayList<>();
        for (int firstIndex = 0, index = 0; index < selected.size(); index++) {
            int endOffset =
                    selected.get(index).getOffset() + selected.get(index).getSizeBytes();
            // Adjacent chunks share one read.
            if (index + 1 == selected.size() || selected.get(index + 1).getOffset() != endOffset) {
                int offset = selected.get(firstIndex).getOffset();
                byte[] range = file.readRange((long) prefix.length + offset, endOffset - offset);
                chunks.addAll(parseChunks(selected.subList(firstIndex, index + 1), range, -offset));
                firstIndex = index + 1;
            }
        }
        return new SegmentContent(directory.getShared(), chunks);
    }

    static void verifyFile(byte[] file) throws DamagedObjectException {
        ByteBuffer buffer = ByteBuffer.wrap(file);
        if (file.length < ENVELOPE_BYTES || buffer.getInt() != MAGIC) {
            throw new DamagedObjectException("the file is not a report segment");
        }
        if (!Checksums.isValidRecord(buffer, 0, file.length - Checksums.BYTES)) {
            throw createChecksumError();
        }
        int version = buffer.getInt();
        if (version < 1 || version > INDEXED_VERSION) {
            throw new DamagedObjectException(
                    "the segment has format version " + version + ", expected 1 to " + INDEXED_VERSION);
        }
    }

    private static List<SegmentDirectory.Chunk> selectChunks(SegmentDirectory directory, ReportFilter filter) {
        Predicate<SegmentDirectory.Chunk> condition = filter.createChunkCondition();
        return filter.overlapsSegment(directory.getShared())
                ? directory.getChunksList().stream().filter(condition).toList()
                : List.of();
    }

    /** A chunk's offset plus {@code baseOffset} is its position in {@code bytes}. */
    private static List<SegmentColumns> parseChunks(List<SegmentDirectory.Chunk> entries, byte[] bytes, int baseOffset)
            throws IOException {
        List<SegmentColumns> chunks = new ArrayList<>();
        for (SegmentDirectory.Chunk entry : entries) {
            int offset = baseOffset + entry.getOffset();
            if (offset + entry.getSizeBytes() > bytes.length
                    || Checksums.computeChecksum(ByteBuffer.wrap(bytes, offset, entry.getSizeBytes()))
                            != entry.getChecksum()) {
                throw createChecksumError();
            }
            chunks.add(SegmentColumns.parser().parseFrom(bytes, offset, entry.getSizeBytes()));
        }
        return chunks;
    }

    private static DamagedObjectException createChecksumError() {
        return new DamagedObjectException("the segment's checksum does not match its content");
    }
}
