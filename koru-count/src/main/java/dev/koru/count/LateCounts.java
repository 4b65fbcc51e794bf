package dev.koru.count;

import dev.koru.count.proto.CountUpdate;
import dev.koru.count.proto.LateRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** One cohort's events and working time that arrived too late for the cumulative counts, by the time at which they occurred. */
public final class LateCounts {
    /** A bucket is kept for this long after its last change, in which a restarted controller can still read it. */
    static final long RETENTION_MILLIS = 2 * 3_600_000;

    /** Over two days on one model. Beyond that, a new bucket replaces the one that changed least recently. */
    static final int MAX_BUCKET_COUNT = 640;

    private final FleetCounts fleet;
    private final int cohortId;

    /** Sorted by number, then by model id. */
    private final List<LateBucket> buckets = new ArrayList<>(0);

    /** The clock of {@code fleet} less the partition's log clock. */
    private long clockOffsetMillis;

    LateCounts(FleetCounts fleet, int cohortId) {
        this.fleet = fleet;
        this.cohortId = cohortId;
    }

    /** Returns the buckets, oldest first. The result is valid until the counts next change. */
    public List<LateBucket> listBuckets() {
        return Collections.unmodifiableList(buckets);
    }

    /** Returns the start of {@code bucket} on the clock of the {@link FleetCounts}. */
    public long getStartMillis(LateBucket bucket) {
        return bucket.getNumber() * LateBucket.DURATION_MILLIS + clockOffsetMillis;
    }

    /** Adds uninterrupted work that ended at {@code endMillis}. */
    void addWork(long modelId, long endMillis, long workingMillis) {
        long startMillis = endMillis - Math.min(workingMillis, (long) MAX_BUCKET_COUNT * LateBucket.DURATION_MILLIS);
        while (fleet.keepsLateCounts && startMillis < endMillis) {
            LateBucket bucket = reserveBucket(modelId, startMillis);
            long nextMillis = Math.min(endMillis, (bucket.getNumber() + 1) * LateBucket.DURATION_MILLIS);
            bucket.addWork(nextMillis - startMillis);
            startMillis = nextMillis;
        }
    }

    /** Adds events of a robot whose working time of that moment is added too. */
    void addEvents(int robotId, int metricId, long modelId, long occurredMillis, long rawCount) {
        if (fleet.keepsLateCounts) {
            int slot = Math.floorMod(occurredMillis, LateBucket.DURATION_MILLIS) / LateBucket.SLOT_MILLIS;
            reserveBucket(modelId, occurredMillis).addEvents(robotId, metricId, 1 << slot, rawCount);
        }
    }

    /** Adds events that come without their working time, so that they have no rate. */
    void addRawEvents(int metricId, long modelId, long occurredMillis, long rawCount) {
        if (fleet.keepsLateCounts) {
            reserveBucket(modelId, occurredMillis).addEvents(0, metricId, 0, rawCount);
        }
    }

    void writeRow(CountUpdate.Cohort.Builder row, long sinceVersion) {
        for (int index = 0; index < buckets.size(); index++) {
            if (buckets.get(index).version > sinceVersion) {
                row.addLateRows(buckets.get(index).createRow());
            }
        }
    }

    void applyRow(CountUpdate.Cohort row, long newClockOffsetMillis) {
        clockOffsetMillis = newClockOffsetMillis;
        for (int position = 0; position < row.getLateRowsCount(); position++) {
            LateRow lateRow = row.getLateRows(position);
            LateBucket bucket = LateBucket.fromRow(lateRow);
            bucket.version = fleet.recordChange(cohortId);
            int index = findIndex(lateRow.getModelId(), lateRow.getNumber());
            if (index >= 0) {
                buckets.set(index, bucket);
            } else {
                insertBucket(-index - 1, bucket);
            }
        }
    }

    void removeExpiredBuckets() {
        buckets.removeIf(bucket -> fleet.getTimeMillis() - clockOffsetMillis - bucket.changeMillis > RETENTION_MILLIS);
    }

    void clear() {
        buckets.clear();
    }

    void shiftClock(long shiftMillis) {
        clockOffsetMillis += shiftMillis;
    }

    /** Returns the bucket of {@code occurredMillis}, which the caller changes. */
    private LateBucket reserveBucket(long modelId, long occurredMillis) {
        long number = Math.floorDiv(occurredMillis, LateBucket.DURATION_MILLIS);
        int index = findIndex(modelId, number);
        LateBucket bucket = index >= 0 ? buckets.get(index) : new LateBucket(modelId, number);
        bucket.version = fleet.recordChange(cohortId);
        bucket.changeMillis = fleet.getTimeMillis();
        if (index < 0) {
            insertBucket(-index - 1, bucket);
        }
        return bucket;
    }

    private void insertBucket(int index, LateBucket bucket) {
        buckets.add(index, bucket);
        if (buckets.size() > MAX_BUCKET_COUNT) {
            buckets.remove(Collections.min(buckets, Comparator.comparingLong(kept -> kept.changeMillis)));
        }
    }

    /** Has the result of {@link Collections#binarySearch}, and allocates no key. */
    private int findIndex(long modelId, long number) {
        int low = 0;
        int high = buckets.size() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            LateBucket bucket = buckets.get(middle);
            int order = bucket.getNumber() == number
                    ? Long.compare(bucket.getModelId(), modelId)
                    : Long.compare(bucket.getNumber(), number);
            if (order == 0) {
                return middle;
            }
            low = order < 0 ? middle + 1 : low;
            high = order > 0 ? middle - 1 : high;
        }
        return -low - 1;
    }
}
