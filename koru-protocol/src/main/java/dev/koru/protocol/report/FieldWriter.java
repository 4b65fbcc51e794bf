package dev.koru.protocol.report;

import java.nio.ByteBuffer;

/** The inverse of {@link FieldReader}. */
final class FieldWriter {
    private FieldWriter() {}

    static void writeVarint(int value, ByteBuffer output) {
        int remaining = value;
        for (; remaining >= 0x80; remaining >>>= 7) {
            output.put((byte) (remaining | 0x80));
        }
        output.put((byte) remaining);
    }

    static void writeValue(double value, ByteBuffer output) {
        output.putShort((short) ValueCodec.encodeValue(value));
    }
}
