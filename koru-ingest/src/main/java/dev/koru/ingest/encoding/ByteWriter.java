package dev.koru.ingest.encoding;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** An append-only byte buffer. Not thread-safe. */
public final class ByteWriter {
    private static final int MAX_VARINT_BYTES = 10;

    static final VarHandle FIXED_INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private byte[] bytes;
    private int size;

    public ByteWriter(int expectedBytes) {
        bytes = new byte[expectedBytes];
    }

    public void writeVarint(long value) {
        reserveBytes(MAX_VARINT_BYTES);
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            bytes[size++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        bytes[size++] = (byte) remaining;
    }

    public void writeByte(int value) {
        reserveBytes(1);
        bytes[size++] = (byte) value;
    }

    public void writeFixedInt(int value) {
        reserveBytes(Integer.BYTES);
        setFixedInt(size, value);
        size += Integer.BYTES;
    }

    /** Overwrites bytes that no result of {@link #toByteString} contains yet. */
    public void setFixedInt(int offset, int value) {
        FIXED_INT.set(bytes, offset, value);
    }

    public void writeSignedVarint(long value) {
        writeVarint(CodedOutputStream.encodeZigZag64(value));
    }

    public void writeString(String value) {
        ByteString encoded = ByteString.copyFromUtf8(value);
        writeVarint(encoded.size());
        writeBytes(encoded);
    }

    public void writeBytes(ByteString source) {
        reserveBytes(source.size());
        source.copyTo(bytes, size);
        size += source.size();
    }

    public void writeBytes(byte[] source, int offset, int length) {
        reserveBytes(length);
        System.arraycopy(source, offset, bytes, size, length);
        size += length;
    }

    public int getSize() {
        return size;
    }

    /** Returns the current content without copying. Later writes do not change it. */
    public ByteString toByteString() {
        return UnsafeByteOperations.unsafeWrap(bytes, 0, size);
    }

    /** Returns the content in the format of {@link Compression}. */
    public ByteString compressContent() {
        return Compression.compress(bytes, size);
    }

    private void reserveBytes(int byteCount) {
        if (bytes.length - size < byteCount) {
            bytes = Arrays.copyOf(bytes, Integer.highestOneBit(size + byteCount) * 2);
        }
    }
}
