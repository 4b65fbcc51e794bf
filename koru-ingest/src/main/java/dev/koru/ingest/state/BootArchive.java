package dev.koru.ingest.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.koru.ingest.proto.RobotSnapshot;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The permanent deduplication records of one robot's earlier boots. Immutable, so a snapshot shares it.
 *
 * @param records sorted by boot id. Each is the id and one word with the highest summary and report sequence numbers.
 */
record BootArchive(ByteString records) {
    static final BootArchive EMPTY = new BootArchive(ByteString.EMPTY);

    private static final int RECORD_BYTES = 2 * Long.BYTES;
    private static final int REPORT_SEQUENCE_BITS = 36;
    private static final long MAX_REPORT_SEQUENCE = (1L << REPORT_SEQUENCE_BITS) - 1;

    /** Marks a boot that has only a restart signal so far. Without its scored range, it would look like a boot of the first release. */
    private static final long SIGNAL_ONLY_FLAG = Long.MIN_VALUE;

    /** Returns true if a record can describe {@code boot} exactly: no report before its last stored or scored one is missing. */
    static boolean canArchive(BootState boot) {
        long lastSequence = boot.storedSequences.getLastOrZero();
        return lastSequence <= MAX_REPORT_SEQUENCE
                && boot.scoredSequences.getLastOrZero() <= lastSequence
                && boot.summarySequence < 1L << (Long.SIZE - 1 - REPORT_SEQUENCE_BITS)
                && boot.storedSequences.findMissingRanges(1, lastSequence).isEmpty();
    }

    int getBootCount() {
        return records.size() / RECORD_BYTES;
    }

    /** Returns the index of {@code bootId}, or the bitwise complement of the index at which it belongs. */
    int findBoot(long bootId) {
        ByteBuffer buffer = openRecords();
        int lowIndex = 0;
        int highIndex = getBootCount();
        while (lowIndex < highIndex) {
            int index = (lowIndex + highIndex) >>> 1;
            long id = buffer.getLong(index * RECORD_BYTES);
            if (id == bootId) {
                return index;
            } else if (id < bootId) {
                lowIndex = index + 1;
            } else {
                highIndex = index;
            }
        }
        return ~lowIndex;
    }

    RobotSnapshot.Boot getBoot(int index) {
        ByteBuffer buffer = openRecords().position(index * RECORD_BYTES);
        long id = buffer.getLong();
        long sequences = buffer.getLong();
        long lastSequence = sequences & MAX_REPORT_SEQUENCE;
        List<Long> bounds = lastSequence == 0 ? List.of() : List.of(1L, lastSequence);
        return RobotSnapshot.Boot.newBuilder()
                .setId(id)
                .setSummarySequence((sequences & ~SIGNAL_ONLY_FLAG) >>> REPORT_SEQUENCE_BITS)
                .addAllRangeBounds(bounds)
                .addAllScoredRangeBounds((sequences & SIGNAL_ONLY_FLAG) == 0 ? bounds : List.of(0L, 0L))
                .build();
    }

    /** {@code boot} must be absent and satisfy {@link #canArchive}. */
    BootArchive withBoot(BootState boot) {
        long lastSequence = boot.storedSequences.getLastOrZero();
        long flag = lastSequence == 0 && boot.scoredSequences.getRangeCount() > 0 ? SIGNAL_ONLY_FLAG : 0;
        ByteBuffer added = ByteBuffer.allocate(RECORD_BYTES)
                .putLong(boot.id)
                .putLong(flag | (boot.summarySequence << REPORT_SEQUENCE_BITS) | lastSequence);
        return replaceRecords(~findBoot(boot.id), 0, added.array());
    }

    BootArchive withoutBoot(int index) {
        return replaceRecords(index, 1, new byte[0]);
    }

    private BootArchive replaceRecords(int index, int removedCount, byte[] added) {
        return new BootArchive(UnsafeByteOperations.unsafeWrap(records.substring(0, index * RECORD_BYTES)
                .concat(UnsafeByteOperations.unsafeWrap(added))
                .concat(records.substring((index + removedCount) * RECORD_BYTES))
                .toByteArray()));
    }

    private ByteBuffer openRecords() {
        return records.asReadOnlyByteBuffer().slice();
    }
}
