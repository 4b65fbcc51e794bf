package dev.koru.count;

import dev.koru.protocol.wire.ActivationCounts;
import dev.koru.protocol.wire.IncidentCounter;
import java.util.ArrayList;
import java.util.List;

/** What a controller knows of one robot's counters. A fleet has up to a million robots, so the stored counters are in one array. */
final class MergedRobot {
    private static final int FIELD_COUNT = 4;
    private static final int[] NO_VALUES = {};

    private long bootId;
    private long previousBootId;
    private long firstSequence;
    private long nextSequence;

    /** For each counter, its metric id and its raw, debounced and recount counts. */
    private int[] values = NO_VALUES;

    private long scoredBootId;
    private long scoredSequence;

    private List<UnstoredCounter> unstored = List.of();

    List<UnstoredCounter> listUnstored() {
        return unstored;
    }

    void addUnstored(UnstoredCounter counter) {
        if (unstored.isEmpty()) {
            unstored = new ArrayList<>(2);
        }
        unstored.add(counter);
    }

    void removeEmptyCounters() {
        if (!unstored.isEmpty() && unstored.removeIf(UnstoredCounter::isEmpty) && unstored.isEmpty()) {
            unstored = List.of();
        }
    }

    boolean hasBoot(long otherBootId) {
        return bootId == otherBootId;
    }

    /** Adopts a partition's counters, and returns false if it has later ones. */
    boolean mergeCounts(long newBootId, ActivationCounts counts) {
        long newNextSequence = counts.getFirstReportSequence() + counts.getReportCount();
        if (newBootId == bootId ? newNextSequence < nextSequence : newBootId == previousBootId) {
            return false;
        }
        previousBootId = newBootId == bootId ? previousBootId : bootId;
        bootId = newBootId;
        firstSequence = counts.getFirstReportSequence();
        nextSequence = newNextSequence;
        if (values.length != FIELD_COUNT * counts.getCountersCount()) {
            values = new int[FIELD_COUNT * counts.getCountersCount()];
        }
        int index = 0;
        for (IncidentCounter counter : counts.getCountersList()) {
            values[index++] = counter.getMetricId();
            values[index++] = counter.getRawCount();
            values[index++] = counter.getDebouncedCount();
            values[index++] = counter.getRecountCount();
        }
        return true;
    }

    void setScoredReports(long newBootId, long lastSequence) {
        scoredSequence = newBootId == scoredBootId ? Math.max(scoredSequence, lastSequence) : lastSequence;
        scoredBootId = newBootId;
    }

    /** Returns true if the partition may have counted events of the activation that {@link #getCounter} lacks. */
    boolean hasUnknownCounts(long otherBootId, long otherFirstSequence) {
        if (otherBootId == bootId ? otherFirstSequence < firstSequence : otherBootId == previousBootId) {
            return true;
        }
        return otherBootId == scoredBootId
                && otherFirstSequence <= scoredSequence
                && !(hasActivation(otherBootId, otherFirstSequence) && nextSequence > scoredSequence);
    }

    IncidentCounter getCounter(long otherBootId, long otherFirstSequence, int metricId) {
        for (int index = 0;
                index < values.length && hasActivation(otherBootId, otherFirstSequence);
                index += FIELD_COUNT) {
            if (values[index] == metricId) {
                return IncidentCounter.newBuilder()
                        .setRawCount(values[index + 1])
                        .setDebouncedCount(values[index + 2])
                        .setRecountCount(values[index + 3])
                        .build();
            }
        }
        return IncidentCounter.getDefaultInstance();
    }

    private boolean hasActivation(long otherBootId, long otherFirstSequence) {
        return otherBootId == bootId && otherFirstSequence == firstSequence;
    }
}
