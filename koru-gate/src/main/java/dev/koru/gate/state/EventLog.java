package dev.koru.gate.state;

import dev.koru.gate.design.Layout;
import java.util.Arrays;

/** The latest events of each incident metric, by arrival. Each replica keeps its own; the oldest give way when it is full. */
public final class EventLog {
    public static final int ON_CANDIDATE = 1;
    public static final int COUNTED = 2;
    public static final int IN_WASHOUT = 4;
    public static final int REPEAT = 8;
    public static final int TIMELY = 16;

    /** A replica creates its gate once the start of the rollout is committed, so its logs begin slightly after the stage. */
    public static final long MAX_START_DELAY_MILLIS = 10_000;

    private static final int FLAG_BIT_COUNT = 5;
    private static final int COHORT_BIT_COUNT = 21;
    private static final int TIME_SHIFT = FLAG_BIT_COUNT + COHORT_BIT_COUNT;
    private static final int INITIAL_CAPACITY = 64;
    private static final int EVENTS_PER_COHORT = 128;
    private static final int MIN_CAPACITY_LIMIT = 1 << 13;
    private static final int MAX_CAPACITY_LIMIT = 1 << 20;

    /** Receives events, newest first. */
    public interface Visitor {
        void visitEvent(long timeMillis, int cohort, int flags);
    }

    private final int capacityLimit;
    private final long[][] rings;
    private final long[] eventCounts;
    private long startMillis;

    EventLog(Layout layout, long startMillis) {
        this(layout, startMillis, MIN_CAPACITY_LIMIT);
    }

    EventLog(Layout layout, long startMillis, int minCapacityLimit) {
        this.startMillis = startMillis;
        capacityLimit =
                Math.max(minCapacityLimit, Math.min(MAX_CAPACITY_LIMIT, EVENTS_PER_COHORT * layout.getCohortCount()));
        rings = new long[layout.getIncidentMetricCount()][INITIAL_CAPACITY];
        eventCounts = new long[rings.length];
    }

    public void addEvent(int metric, long timeMillis, int cohort, int flags) {
        long[] ring = rings[metric];
        if (eventCounts[metric] == ring.length && 2 * ring.length <= capacityLimit) {
            ring = Arrays.copyOf(ring, 2 * ring.length);
            rings[metric] = ring;
        }
        ring[(int) eventCounts[metric]++ & (ring.length - 1)] =
                ((timeMillis - startMillis) << TIME_SHIFT) | ((long) cohort << FLAG_BIT_COUNT) | flags;
    }

    /** Takes over the rings of {@code previous}, which must not be used again. This log must be empty. */
    void inheritEvents(EventLog previous) {
        startMillis = previous.startMillis;
        System.arraycopy(previous.rings, 0, rings, 0, rings.length);
        System.arraycopy(previous.eventCounts, 0, eventCounts, 0, eventCounts.length);
    }

    /** Returns when the log began. */
    public long getStartMillis() {
        return startMillis;
    }

    /** Returns whether a restart has erased events that followed {@code timeMillis}. */
    public boolean startsAfter(long timeMillis) {
        return startMillis > timeMillis + MAX_START_DELAY_MILLIS;
    }

    /** Returns the time from which the log has every event of {@code metric}. */
    public long getCompleteSinceMillis(int metric) {
        long[] ring = rings[metric];
        return eventCounts[metric] <= ring.length
                ? startMillis
                : startMillis + (ring[(int) eventCounts[metric] & (ring.length - 1)] >>> TIME_SHIFT) + 1;
    }

    /** Returns how many events of {@code metric} have been added. */
    public long getEventCount(int metric) {
        return eventCounts[metric];
    }

    public void visitEvents(int metric, long sinceMillis, Visitor visitor) {
        visitEvents(metric, 0, sinceMillis, visitor);
    }

    /** Omits the first {@code skippedCount} events that were added. */
    public void visitEvents(int metric, long skippedCount, long sinceMillis, Visitor visitor) {
        long[] ring = rings[metric];
        for (long index = eventCounts[metric] - 1;
                index >= Math.max(skippedCount, eventCounts[metric] - ring.length);
                index--) {
            long entry = ring[(int) index & (ring.length - 1)];
            long timeMillis = startMillis + (entry >>> TIME_SHIFT);
            if (timeMillis < sinceMillis) {
                return;
            }
            visitor.visitEvent(
                    timeMillis,
                    (int) (entry >>> FLAG_BIT_COUNT) & ((1 << COHORT_BIT_COUNT) - 1),
                    (int) entry & ((1 << FLAG_BIT_COUNT) - 1));
        }
    }
}
