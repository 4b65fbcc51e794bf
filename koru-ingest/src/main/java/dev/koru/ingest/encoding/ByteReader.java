package dev.koru.ingest.encoding;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;

/** Reads what {@link ByteWriter} wrote. The caller verifies the checksum first. Not thread-safe. */
public final class ByteReader {
    private final byte[] bytes;
    private int position;

    public ByteReader(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Reads the result of {@link ByteWriter#compressContent}. An absent field is an empty column. */
    public static ByteReader fromCompressed(ByteString column) {
        return new ByteReader(column.isEmpty() ? new byte[0] : Compression.decompress(column));
    }

    public int readByte() {
        return bytes[position++] & 0xFF;
    }

    public long readVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    public int readInt() {
        return Math.toIntExact(readVarint());
    }

    public int readFixedInt() {
        position += Integer.BYTES;
        return (int) ByteWriter.FIXED_INT.get(bytes, position - Integer.BYTES);
    }

    public long readSignedVarint() {
        return CodedInputStream.decodeZigZag64(readVarint());
    }

    public String readString() {
        return readBytes(readInt()).toStringUtf8();
    }

    /** Returns a view of the next {@code length} bytes. */
    public ByteString readBytes(int length) {
        position += length;
        return UnsafeByteOperations.unsafeWrap(bytes, position - length, length);
    }

    public boolean hasRemaining() {
        return position < bytes.length;
    }

    public int getPosition() {
        return position;
    }

    public void setPosition(int position) {
        this.position = position;
    }
}
