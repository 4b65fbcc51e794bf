package dev.koru.count;

import dev.koru.protocol.wire.IncidentCounter;

/** One robot's counter that is ahead of its partition's copy, and its share of the {@link UnstoredEvents}. */
final class UnstoredCounter {
    final long bootId;
    final long firstSequence;
    final int metricId;
    final UnstoredEvents events;

    /** In the layout of {@link UnstoredEvents#counts}. */
    final int[] counts = new int[UnstoredEvents.RAW_INDEX + 1];

    /** See {@link Debounce#addBurstEvent}. */
    final long[] floodMillis = {TrackedRobot.NEVER, TrackedRobot.NEVER};

    /** The highest copy from a gateway. */
    IncidentCounter latest = IncidentCounter.getDefaultInstance();

    long lastEventMillis;

    UnstoredCounter(long bootId, long firstSequence, int metricId, UnstoredEvents events) {
        this.bootId = bootId;
        this.firstSequence = firstSequence;
        this.metricId = metricId;
        this.events = events;
        events.counters.add(this);
    }

    void addEvents(int index, int count) {
        counts[index] += count;
        events.counts[index] += count;
    }

    /** Keeps only the events that {@code stored} lacks, and returns how many debounced events it has removed. */
    int subtractStored(IncidentCounter stored) {
        int debouncedCount = 0;
        for (int index = 0; index <= IncidentKind.REPEAT.ordinal(); index++) {
            debouncedCount += counts[index];
        }
        int storedCount =
                Math.max(0, debouncedCount - Math.max(0, latest.getDebouncedCount() - stored.getDebouncedCount()));
        int remainingCount = storedCount;
        for (int index = 0; index <= IncidentKind.REPEAT.ordinal(); index++) {
            remainingCount -= limitCount(index, counts[index] - remainingCount);
        }
        limitCount(IncidentKind.RECOUNT.ordinal(), latest.getRecountCount() - stored.getRecountCount());
        limitCount(UnstoredEvents.RAW_INDEX, latest.getRawCount() - stored.getRawCount());
        if (isEmpty()) {
            events.counters.remove(this);
        }
        return storedCount;
    }

    boolean isEmpty() {
        return counts[UnstoredEvents.RAW_INDEX] == 0;
    }

    /** Returns by how much it has lowered the count. */
    private int limitCount(int index, int maxCount) {
        int excessCount = Math.max(0, counts[index] - Math.max(0, maxCount));
        addEvents(index, -excessCount);
        events.storedCounts[index] += excessCount;
        return excessCount;
    }
}
