package dev.koru.count;

import dev.koru.count.proto.CountUpdate;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * When the events of one critical metric occurred in one cohort and on one model. Events are numbered from 1 in their order
 * of arrival. An entry dates the events after the previous entry, up to its own number.
 */
final class EventTimes {
    /** @param logMillis the same time on the partition's log clock */
    private record Time(long occurredMillis, long logMillis, long version) {}

    private final NavigableMap<Long, Time> timesByNumber = new TreeMap<>();

    void addEntry(long eventNumber, long occurredMillis, long version, int entryLimit) {
        timesByNumber.putIfAbsent(eventNumber, new Time(occurredMillis, occurredMillis, version));
        retainNewest(entryLimit);
    }

    long getLastNumber() {
        return timesByNumber.isEmpty() ? 0 : timesByNumber.lastKey();
    }

    /** Returns how many dated events after the first {@code skippedCount} occurred in the closed interval, by time on the log clock. */
    Map<Long, Long> countEvents(long skippedCount, long startMillis, long endMillis) {
        Map<Long, Long> counts = new TreeMap<>();
        long previousNumber = skippedCount;
        for (Map.Entry<Long, Time> entry :
                timesByNumber.tailMap(skippedCount, false).entrySet()) {
            Time time = entry.getValue();
            if (time.occurredMillis() >= startMillis && time.occurredMillis() <= endMillis) {
                counts.merge(time.logMillis(), entry.getKey() - previousNumber, Long::sum);
            }
            previousNumber = entry.getKey();
        }
        return counts;
    }

    void writeRow(CountUpdate.Incidents.Builder row, long sinceVersion) {
        row.setRetainedTimeCount(timesByNumber.size());
        timesByNumber.descendingMap().entrySet().stream()
                .takeWhile(entry -> entry.getValue().version() > sinceVersion)
                .forEach(entry -> row.addEventTimesBuilder()
                        .setEventNumber(entry.getKey())
                        .setOccurredMillis(entry.getValue().occurredMillis()));
    }

    void applyRow(CountUpdate.Incidents row, long clockOffsetMillis, long version) {
        // The forced recovery of a partition can lower its counts.
        timesByNumber.tailMap(row.getRawCount() + row.getStaleCount(), false).clear();
        for (CountUpdate.EventTime time : row.getEventTimesList()) {
            timesByNumber.put(
                    time.getEventNumber(),
                    new Time(time.getOccurredMillis() + clockOffsetMillis, time.getOccurredMillis(), version));
        }
        retainNewest(row.getRetainedTimeCount());
    }

    void shiftClock(long shiftMillis) {
        timesByNumber.replaceAll(
                (number, time) -> new Time(time.occurredMillis() + shiftMillis, time.logMillis(), time.version()));
    }

    private void retainNewest(int entryCount) {
        while (timesByNumber.size() > entryCount) {
            timesByNumber.pollFirstEntry();
        }
    }
}
