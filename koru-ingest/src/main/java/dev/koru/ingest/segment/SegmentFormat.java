package dev.koru.ingest.segment;

import dev.koru.ingest.proto.SegmentColumns;
import dev.koru.runtime.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The envelope of a segment file: a magic number, the format version, the body, and a CRC-32C of all three. */
final class SegmentFormat {
    private static final int MAGIC = 0x4B534547;
    private static final int VERSION = 2;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int ENVELOPE_BYTES = HEADER_BYTES + Checksums.BYTES;

    private SegmentFormat() {}

    static byte[] wrapColumns(SegmentColumns columns) {
        ByteBuffer file = ByteBuffer.allocate(ENVELOPE_BYTES + columns.getSerializedSize());
        file.putInt(MAGIC).putInt(VERSION).put(columns.toByteArray());
        return Checksums.sealRecord(file).array();
    }

    static SegmentColumns unwrapColumns(byte[] file) throws IOException {
        verifyFile(file);
        return SegmentColumns.parser().parseFrom(file, HEADER_BYTES, file.length - ENVELOPE_BYTES);
    }

    static void verifyFile(byte[] file) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(file);
        if (file.length < ENVELOPE_BYTES || buffer.getInt() != MAGIC) {
            throw new IOException("the file is not a report segment");
        }
        if (!Checksums.isValidRecord(buffer, 0, file.length - Checksums.BYTES)) {
            throw new IOException("the segment's checksum does not match its content");
        }
        int version = buffer.getInt();
        if (version < 1 || version > VERSION) {
            throw new IOException("the segment has format version " + version + ", expected 1 to " + VERSION);
        }
    }
}
