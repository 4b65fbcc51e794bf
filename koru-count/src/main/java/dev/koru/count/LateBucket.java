package dev.koru.count;

import dev.koru.count.proto.LateRow;
import java.util.Arrays;

/**
 * The stale data of one cohort and model that occurred in one interval of {@link #DURATION_MILLIS}. It records which of the
 * interval's slots have an event, so the order in which robots replay their reports changes nothing.
 */
public final class LateBucket {
    public static final int SLOT_MILLIS = 10_000;
    public static final int DURATION_MILLIS = 30 * SLOT_MILLIS;

    // The fields of one entry.
    private static final int ROBOT_ID = 0;
    private static final int METRIC_ID = 1;
    private static final int SLOTS = 2;
    private static final int RAW_COUNT = 3;
    private static final int FIELD_COUNT = 4;

    private final long modelId;
    private final long number;
    private int[] entries = {};
    private int entryCount;
    private long workingMillis;

    long version;

    /** When the bucket last changed, on the partition's log clock. */
    long changeMillis;

    LateBucket(long modelId, long number) {
        this.modelId = modelId;
        this.number = number;
    }

    static LateBucket fromRow(LateRow row) {
        LateBucket bucket = new LateBucket(row.getModelId(), row.getNumber());
        bucket.entries =
                row.getEntriesList().stream().mapToInt(Integer::intValue).toArray();
        bucket.entryCount = bucket.entries.length / FIELD_COUNT;
        bucket.workingMillis = row.getWorkingMillis();
        bucket.changeMillis = row.getChangeMillis();
        return bucket;
    }

    public long getModelId() {
        return modelId;
    }

    /** Returns the start of the interval on the partition's log clock, divided by {@link #DURATION_MILLIS}. */
    public long getNumber() {
        return number;
    }

    public double getWorkingSeconds() {
        return (double) workingMillis / 1000;
    }

    /** Returns the number of entries. Each has the events of one robot and metric. */
    public int getEntryCount() {
        return entryCount;
    }

    public int getRobotId(int entry) {
        return entries[entry * FIELD_COUNT + ROBOT_ID];
    }

    public int getMetricId(int entry) {
        return entries[entry * FIELD_COUNT + METRIC_ID];
    }

    public int getRawCount(int entry) {
        return entries[entry * FIELD_COUNT + RAW_COUNT];
    }

    /**
     * Returns the entry's events, of which at most one counts in each {@code debounceMillis}. A flood therefore keeps counting. The
     * result is 0 for events whose working time is not in the bucket.
     */
    public int countIncidents(int entry, long debounceMillis) {
        int skippedSlotCount = (int) Math.max(1, debounceMillis / SLOT_MILLIS);
        int count = 0;
        for (long slots = entries[entry * FIELD_COUNT + SLOTS]; slots != 0; count++) {
            slots >>>= Long.numberOfTrailingZeros(slots) + skippedSlotCount;
        }
        return count;
    }

    void addWork(long addedMillis) {
        workingMillis += addedMillis;
    }

    /** {@code slots} has one bit for each slot, and the lowest for the first. */
    void addEvents(int robotId, int metricId, int slots, long rawCount) {
        int entry = entryCount - 1;
        while (entry >= 0 && (getRobotId(entry) != robotId || getMetricId(entry) != metricId)) {
            entry--;
        }
        if (entry < 0) {
            entry = entryCount++;
            if (entries.length < entryCount * FIELD_COUNT) {
                entries = Arrays.copyOf(entries, (entryCount + entryCount / 2) * FIELD_COUNT);
            }
            entries[entry * FIELD_COUNT + ROBOT_ID] = robotId;
            entries[entry * FIELD_COUNT + METRIC_ID] = metricId;
        }
        entries[entry * FIELD_COUNT + SLOTS] |= slots;
        entries[entry * FIELD_COUNT + RAW_COUNT] = (int) Math.min(Integer.MAX_VALUE, getRawCount(entry) + rawCount);
    }

    LateRow createRow() {
        LateRow.Builder row = LateRow.newBuilder()
                .setModelId(modelId)
                .setNumber(number)
                .setWorkingMillis(workingMillis)
                .setChangeMillis(changeMillis);
        Arrays.stream(entries, 0, entryCount * FIELD_COUNT).forEach(row::addEntries);
        return row.build();
    }
}
