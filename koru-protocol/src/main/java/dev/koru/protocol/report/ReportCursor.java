package dev.koru.protocol.report;

import com.google.protobuf.ByteString;

/** Decodes the format of {@link ReportCodec} without copying its input. Not thread-safe. */
public final class ReportCursor {
    private final ByteString bytes;
    private int offset;

    public ReportCursor(ByteString bytes) {
        this.bytes = bytes;
    }

    public int getOffset() {
        return offset;
    }

    public boolean hasRemaining() {
        return offset < bytes.size();
    }

    /** Throws {@link IllegalArgumentException} if the next report is malformed or a value is out of range. */
    public HealthReport readReport() {
        int flags = readByte();
        if (flags < 0) {
            throw new IllegalArgumentException("the reserved flag bit is set");
        }
        return new HealthReport(
                (flags & 2) == 0 ? ReportCodec.DEFAULT_INTERVAL_MILLIS : readVarint(),
                (flags & 1) != 0,
                (flags & 4) == 0 ? 0 : readVarint(),
                (flags & 8) == 0 ? 0 : readVarint(),
                (flags & 16) == 0 ? 0 : readVarint(),
                (flags & 32) == 0 ? 0 : readVarint(),
                (flags & 64) == 0 ? 0 : readVarint());
    }

    /** A varint of more than three bytes yields a value that {@link HealthReport} refuses. */
    private int readVarint() {
        int first = readByte();
        if (first >= 0) {
            return first;
        }
        int second = readByte();
        int value = (first & 0x7F) | ((second & 0x7F) << 7);
        return second >= 0 ? value : value | ((readByte() & 0xFF) << 14);
    }

    private int readByte() {
        if (!hasRemaining()) {
            throw new IllegalArgumentException("a field is truncated or malformed");
        }
        return bytes.byteAt(offset++);
    }
}
