package dev.koru.consensus.storage;

import com.google.protobuf.CodedOutputStream;
import dev.koru.consensus.wire.LogBatch;
import dev.koru.runtime.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Converts between a {@link LogBatch} and a frame: segment salt, payload size, payload, checksum. Not thread-safe. */
final class FrameCodec {
    private static final int PREFIX_BYTES = Long.BYTES + Integer.BYTES;
    private static final int MAX_RETAINED_BUFFER_BYTES = 8 << 20;

    private ByteBuffer retainedBuffer = ByteBuffer.allocate(0);

    static int getFrameBytes(LogBatch batch) {
        return PREFIX_BYTES + batch.getSerializedSize() + Checksums.BYTES;
    }

    /** Returns a frame that is valid until the next call. */
    ByteBuffer encodeFrame(LogBatch batch, long salt) throws IOException {
        ByteBuffer frame = acquireBuffer(getFrameBytes(batch)).putLong(salt).putInt(batch.getSerializedSize());
        CodedOutputStream output = CodedOutputStream.newInstance(frame);
        batch.writeTo(output);
        output.flush();
        return Checksums.sealRecord(frame);
    }

    /** Passes the leading valid frames of {@code segment} to {@code consumer}, and returns their end offset. */
    static int decodeFrames(ByteBuffer segment, long salt, Consumer<LogBatch> consumer) throws IOException {
        int offset = SegmentHeader.BYTES;
        while (startsFrame(segment, offset, salt)) {
            int payloadBytes = segment.getInt(offset + Long.BYTES);
            if (payloadBytes < 0 || !Checksums.isValidRecord(segment, offset, PREFIX_BYTES + payloadBytes)) {
                break;
            }
            consumer.accept(LogBatch.parseFrom(segment.slice(offset + PREFIX_BYTES, payloadBytes)));
            offset += PREFIX_BYTES + payloadBytes + Checksums.BYTES;
        }
        return offset;
    }

    static boolean hasFrameAfter(ByteBuffer segment, int offset, long salt) {
        for (int laterOffset = offset + 1; laterOffset < segment.limit(); laterOffset++) {
            if (startsFrame(segment, laterOffset, salt)) {
                return true;
            }
        }
        return false;
    }

    private static boolean startsFrame(ByteBuffer segment, int offset, long salt) {
        return offset + PREFIX_BYTES <= segment.limit() && segment.getLong(offset) == salt;
    }

    private ByteBuffer acquireBuffer(int sizeBytes) {
        if (sizeBytes > MAX_RETAINED_BUFFER_BYTES) {
            return ByteBuffer.allocate(sizeBytes);
        }
        if (sizeBytes > retainedBuffer.capacity()) {
            retainedBuffer = ByteBuffer.allocate(Math.min(2 * sizeBytes, MAX_RETAINED_BUFFER_BYTES));
        }
        return retainedBuffer.clear();
    }
}
