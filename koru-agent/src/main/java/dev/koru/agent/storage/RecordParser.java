package dev.koru.agent.storage;

import com.google.protobuf.ByteString;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.runtime.Checksums;
import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a {@link RecordFile} after its header. CRC-32C has a Hamming distance of at least 4, so it locates
 * one flipped bit. Other damage is skipped one byte at a time, so that it does not hide the records after it.
 */
final class RecordParser {
    private static final int REVERSED_POLYNOMIAL = 0x82f63b78;
    private static final int MAX_RECORD_BYTES = 1 << 20;

    private final FileWindow window;
    private final ByteBuffer content;

    RecordParser(DiskFile file) throws IOException {
        window = new FileWindow(file, RecordFile.HEADER_BYTES + MAX_RECORD_BYTES);
        content = window.getBuffer();
        window.moveTo(0);
    }

    /** Returns the magic number and the format version, or 0 if the file is too short. Call it before parsing the records. */
    long getHeader() {
        return content.limit() < RecordFile.HEADER_BYTES ? 0 : content.getLong(0);
    }

    RecordFile.Damage parseRecords(RecordFile.RecordConsumer consumer) throws IOException {
        int repairedCount = 0;
        long skippedBytes = 0;
        long interiorBytes = 0;
        boolean aligned = true;
        for (long fileOffset = RecordFile.HEADER_BYTES; fileOffset < window.getSizeBytes(); ) {
            int offset = window.moveTo(fileOffset);
            ByteString record = findIntactRecord(offset, 0, aligned ? MAX_RECORD_BYTES : RobotLimits.MAX_FRAME_BYTES);
            if (record == null && aligned) {
                record = repairRecord(offset);
                repairedCount += record == null ? 0 : 1;
            }
            aligned = record != null;
            if (record != null) {
                consumer.acceptRecord(record);
                interiorBytes = skippedBytes;
                fileOffset += RecordFile.HEADER_BYTES + record.size();
            } else {
                skippedBytes++;
                fileOffset++;
            }
        }
        return new RecordFile.Damage(repairedCount, interiorBytes, skippedBytes - interiorBytes, window.hasReadError());
    }

    /** Reads the record's length with the bits of {@code lengthMask} flipped. */
    private @Nullable ByteBuffer findPayload(int offset, int lengthMask, int maxBytes) {
        int availableBytes = Math.min(maxBytes, content.limit() - offset - RecordFile.HEADER_BYTES);
        int length = availableBytes > 0 ? content.getInt(offset) ^ lengthMask : 0;
        return length > 0 && length <= availableBytes ? content.slice(offset + RecordFile.HEADER_BYTES, length) : null;
    }

    private int computeSyndrome(int offset, ByteBuffer payload) {
        return content.getInt(offset + Integer.BYTES) ^ Checksums.computeChecksum(payload.duplicate());
    }

    private @Nullable ByteString findIntactRecord(int offset, int lengthMask, int maxBytes) {
        ByteBuffer payload = findPayload(offset, lengthMask, maxBytes);
        return payload != null && computeSyndrome(offset, payload) == 0 ? ByteString.copyFrom(payload) : null;
    }

    private @Nullable ByteString repairRecord(int offset) {
        for (int bitIndex = 0; bitIndex < Integer.SIZE; bitIndex++) {
            ByteString record = findIntactRecord(offset, 1 << bitIndex, MAX_RECORD_BYTES);
            if (record != null) {
                return record;
            }
        }
        ByteBuffer payload = findPayload(offset, 0, MAX_RECORD_BYTES);
        return payload != null && correctBit(payload, computeSyndrome(offset, payload))
                ? ByteString.copyFrom(payload)
                : null;
    }

    /** A CRC is linear, so the syndrome of a flipped bit depends only on its distance from the end. */
    private static boolean correctBit(ByteBuffer payload, int syndrome) {
        int expectedSyndrome = REVERSED_POLYNOMIAL;
        for (int bitIndex = payload.limit() * Byte.SIZE - 1; bitIndex >= 0; bitIndex--) {
            if (expectedSyndrome == syndrome) {
                int byteIndex = bitIndex / Byte.SIZE;
                payload.put(byteIndex, (byte) (payload.get(byteIndex) ^ (1 << (bitIndex % Byte.SIZE))));
                return true;
            }
            expectedSyndrome = (expectedSyndrome >>> 1) ^ ((expectedSyndrome & 1) * REVERSED_POLYNOMIAL);
        }
        // The flipped bit can be in the stored checksum.
        return Integer.bitCount(syndrome) == 1;
    }
}
