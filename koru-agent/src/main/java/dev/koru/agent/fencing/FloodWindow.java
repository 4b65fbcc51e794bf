package dev.koru.agent.fencing;

import dev.koru.protocol.HoldLimits;
import java.util.ArrayDeque;
import java.util.OptionalInt;

/** Tells a flood of one robot's events from bursts, by their number in a short and in a long window. */
final class FloodWindow {
    // A slow flood looks like a burst for minutes. It needs this many times the events, in this time.
    private static final int LONG_WINDOW_FACTOR = 6;
    private static final long LONG_WINDOW_MILLIS = 600_000;

    /** One contact can have an event in each cycle of the control loop. */
    private static final int MAX_EVENTS_PER_SECOND = 3;

    private final int floodEventCount;
    private final ArrayDeque<Long> eventTimesMillis = new ArrayDeque<>();

    FloodWindow(int floodEventCount) {
        this.floodEventCount = floodEventCount;
    }

    /** Adds the events of a report, and returns the length in seconds of the window that shows a flood, if any. */
    OptionalInt addEvents(int eventCount, int intervalMillis, long endMillis) {
        long capacity = (long) LONG_WINDOW_FACTOR * floodEventCount;
        long spanMillis = Math.max(1000, Math.min(intervalMillis, HoldLimits.FLOOD_WINDOW_MILLIS / 5));
        long maxCount = MAX_EVENTS_PER_SECOND * spanMillis / 1000 - countEventsAfter(endMillis - spanMillis);
        for (int index = 0; index < Math.min(eventCount, maxCount); index++) {
            eventTimesMillis.add(endMillis);
        }
        while (eventTimesMillis.size() > capacity) {
            eventTimesMillis.poll();
        }
        if (countEventsAfter(endMillis - HoldLimits.FLOOD_WINDOW_MILLIS) >= floodEventCount) {
            return OptionalInt.of((int) (HoldLimits.FLOOD_WINDOW_MILLIS / 1000));
        }
        return countEventsAfter(endMillis - LONG_WINDOW_MILLIS) >= capacity
                ? OptionalInt.of((int) (LONG_WINDOW_MILLIS / 1000))
                : OptionalInt.empty();
    }

    int countEventsAfter(long startMillis) {
        return (int) eventTimesMillis.stream()
                .filter(timeMillis -> timeMillis > startMillis)
                .count();
    }
}
