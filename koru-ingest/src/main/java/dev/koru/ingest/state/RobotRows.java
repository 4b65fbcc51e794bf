package dev.koru.ingest.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.ReportCounts;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Set;

/**
 * The robot state that every frame updates, as one row of an array per robot. An ordinary frame thus reads no object, and
 * a snapshot is one array copy. {@link RobotState} has the rest. A robot's slot is the index of its row.
 */
final class RobotRows {
    /** The order is part of the snapshot format. The fields of each lane are adjacent, and the report counters follow. */
    enum Field {
        /** {@link #NEVER_CONNECTED}, {@link #CONNECTED} or {@link #DISCONNECTED}. */
        CONNECTION,
        CURRENT_BOOT_ID,
        /** The highest summary sequence number of the current boot. */
        SUMMARY_SEQUENCE,
        /** The current boot's last range of scored reports starts here, and ends before the next field. 0 if unknown. */
        SCORED_FIRST_SEQUENCE,
        SCORED_NEXT_SEQUENCE,
        LAST_SEEN_MILLIS,
        GATEWAY_BOOT_ID,
        /** The boot of the last block. */
        TAIL_BOOT_ID,
        /** The last stored range of that boot ends before this sequence number. 0 until the first block. */
        TAIL_NEXT_SEQUENCE,
        /** The stream of the last block, or 0. */
        STREAM_NUMBER,
        STREAM_BOOT_ID,
        STREAM_SITE_ID,
        STREAM_MODEL_ID,
        /** The high half numbers the models of the stream's other components. */
        STREAM_NAMES_NUMBER,
        /** 1 if the following fields hold an {@link OpenReportPeriod}. */
        PERIOD_OPEN,
        PERIOD_BOOT_ID,
        PERIOD_MODEL_ID,
        PERIOD_FIRST_SECONDS,
        PERIOD_LAST_SECONDS
    }

    /** The slot of every robot that has sent no frame yet. Its row stays empty. */
    static final int NO_SLOT = 0;

    static final long NEVER_CONNECTED = 0;
    static final long CONNECTED = 1;
    static final long DISCONNECTED = 2;

    private static final Set<Field> LEVEL_2_FIELDS =
            EnumSet.of(Field.SCORED_FIRST_SEQUENCE, Field.SCORED_NEXT_SEQUENCE, Field.STREAM_NAMES_NUMBER);
    private static final Set<Field> LEVEL_7_FIELDS =
            EnumSet.complementOf(EnumSet.range(Field.CONNECTION, Field.STREAM_NAMES_NUMBER));
    private static final int COUNTERS_OFFSET = Field.values().length;
    private static final int ROW_LENGTH = COUNTERS_OFFSET + ReportCounters.FIELD_COUNT;
    private static final int FIELDS_PER_CACHE_LINE = 8;

    private long[] values;

    RobotRows(int lastSlot) {
        this(new long[(lastSlot + 1) * ROW_LENGTH]);
    }

    private RobotRows(long[] values) {
        this.values = values;
    }

    static RobotRows readFrom(CodedInputStream input, int lastSlot, int featureLevel) throws IOException {
        BitSet absentFields = findAbsentFields(featureLevel);
        RobotRows rows = new RobotRows(lastSlot);
        for (int slot = 0; slot <= lastSlot; slot++) {
            rows.readRow(input, slot, absentFields);
        }
        return rows;
    }

    private void readRow(CodedInputStream input, int slot, BitSet absentFields) throws IOException {
        for (int field = 0; field < ROW_LENGTH; field++) {
            values[slot * ROW_LENGTH + field] = absentFields.get(field) ? 0 : input.readInt64();
        }
    }

    void writeTo(CodedOutputStream output, int featureLevel) throws IOException {
        BitSet absentFields = findAbsentFields(featureLevel);
        for (int index = 0; index < values.length; index++) {
            if (!absentFields.get(index % ROW_LENGTH)) {
                output.writeInt64NoTag(values[index]);
            }
        }
    }

    /** Returns the ordinals of the fields that a snapshot of {@code featureLevel} omits. */
    private static BitSet findAbsentFields(int featureLevel) {
        BitSet absentFields = new BitSet();
        LEVEL_2_FIELDS.forEach(field -> absentFields.set(field.ordinal(), featureLevel == FeatureLevels.FIRST));
        LEVEL_7_FIELDS.forEach(field -> absentFields.set(field.ordinal(), featureLevel < FeatureLevels.SEVENTH));
        return absentFields;
    }

    RobotRows copyRows(int lastSlot) {
        return new RobotRows(Arrays.copyOf(values, (lastSlot + 1) * ROW_LENGTH));
    }

    /** Resets what refers to the stored reports of a robot: its counters and its stream. */
    void clearStoredReports(int slot) {
        set(slot, Field.STREAM_NUMBER, 0);
        Arrays.fill(values, slot * ROW_LENGTH + COUNTERS_OFFSET, (slot + 1) * ROW_LENGTH, 0);
    }

    void reserveRow(int slot) {
        if (slot * ROW_LENGTH >= values.length) {
            values = Arrays.copyOf(values, (slot + 1 + slot / 4) * ROW_LENGTH);
        }
    }

    long get(int slot, Field field) {
        return values[getIndex(slot, field)];
    }

    void set(int slot, Field field, long value) {
        values[getIndex(slot, field)] = value;
    }

    boolean isCurrentBoot(int slot, long bootId) {
        return get(slot, Field.CURRENT_BOOT_ID) == bootId && get(slot, Field.CONNECTION) != NEVER_CONNECTED;
    }

    /** Returns true if the row alone shows that the gate has counted these reports. */
    boolean isScored(int slot, long bootId, long firstSequence, long lastSequence) {
        return isCurrentBoot(slot, bootId)
                && firstSequence >= get(slot, Field.SCORED_FIRST_SEQUENCE)
                && lastSequence < get(slot, Field.SCORED_NEXT_SEQUENCE);
    }

    /** Marks reports as scored, and returns true, if they continue the last scored range of the current boot. */
    boolean tryExtendScoredRange(int slot, long bootId, long firstSequence, long reportCount) {
        boolean continuesRange = isCurrentBoot(slot, bootId) && get(slot, Field.SCORED_NEXT_SEQUENCE) == firstSequence;
        if (continuesRange) {
            set(slot, Field.SCORED_NEXT_SEQUENCE, firstSequence + reportCount);
        }
        return continuesRange;
    }

    boolean isTailBoot(int slot, long bootId) {
        return get(slot, Field.TAIL_BOOT_ID) == bootId && get(slot, Field.TAIL_NEXT_SEQUENCE) != 0;
    }

    void addCounters(int slot, ReportCounters counters) {
        counters.addTo(values, slot * ROW_LENGTH + COUNTERS_OFFSET);
    }

    ReportCounts getCounts(int slot) {
        return ReportCounters.toCounts(values, slot * ROW_LENGTH + COUNTERS_OFFSET);
    }

    /** Reads each cache line that a summary updates. The result has no meaning. */
    long touchSummaryFields(int slot) {
        return get(slot, Field.CONNECTION) + get(slot, Field.GATEWAY_BOOT_ID);
    }

    /** Reads each cache line that a block updates. The result has no meaning. */
    long touchBlockFields(int slot) {
        int index = getIndex(slot, Field.TAIL_BOOT_ID);
        return values[index]
                + values[index + FIELDS_PER_CACHE_LINE]
                + values[index + 2 * FIELDS_PER_CACHE_LINE]
                + values[(slot + 1) * ROW_LENGTH - 1];
    }

    private static int getIndex(int slot, Field field) {
        return slot * ROW_LENGTH + field.ordinal();
    }
}
