package dev.koru.protocol.report;

/** Reads the fields of encoded reports and summaries. Malformed input throws {@link IllegalArgumentException}. */
final class FieldReader {
    private final byte[] bytes;
    private final int endOffset;
    private final int nameCount;
    private int offset;

    FieldReader(byte[] bytes, int offset, int sizeBytes, int nameCount) {
        this.bytes = bytes;
        this.offset = offset;
        this.nameCount = nameCount;
        endOffset = offset + sizeBytes;
    }

    int getOffset() {
        return offset;
    }

    boolean hasRemaining() {
        return offset < endOffset;
    }

    int readByte() {
        if (!hasRemaining()) {
            throw new IllegalArgumentException("a field is truncated or malformed");
        }
        return bytes[offset++] & 0xFF;
    }

    /** A varint of more than three bytes exceeds every {@code maximum} below 2^21. */
    int readVarint(String name, int maximum) {
        int value = readByte();
        if (value >= 0x80) {
            int second = readByte();
            value = (value & 0x7F) | ((second & 0x7F) << 7) | (second >= 0x80 ? readByte() << 14 : 0);
            HealthReport.checkRange(name, value, maximum);
        }
        return value;
    }

    int readTag() {
        int tag = readByte();
        HealthReport.checkRange("the index of a metric name", MetricTag.getNameIndex(tag), nameCount - 1L);
        return tag;
    }

    /** Reads a byte whose bits stand for the eight names after that of {@code tag}. */
    int readNameMask(int tag) {
        int mask = readByte();
        HealthReport.checkRange(
                "the index of a metric name",
                MetricTag.getNameIndex(tag) + Integer.SIZE - Integer.numberOfLeadingZeros(mask),
                nameCount - 1L);
        return mask;
    }

    int readValueCode() {
        int code = (short) ((readByte() << Byte.SIZE) | readByte());
        HealthReport.checkRange("the code of a measured value", Math.abs(code), ValueCodec.MAX_CODE);
        return code;
    }
}
