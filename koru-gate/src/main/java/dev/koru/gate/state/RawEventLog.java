package dev.koru.gate.state;

import dev.koru.gate.design.Layout;

/** The latest events of each incident metric before any filter, by arrival. */
public final class RawEventLog {
    /** Far more than the repeats of an ordinary incident. */
    public static final int INTENSE_RAW_COUNT = 20;

    /** Holds 18 hours of one robot that has an event in every second. */
    private static final int MIN_CAPACITY_LIMIT = 1 << 16;

    /** The four flag bits above {@link EventLog#ON_CANDIDATE} hold an exponent: an entry is a power of two of events. */
    private static final long MAX_BATCH_EVENT_COUNT = (1 << 16) - 1;

    /** Receives simultaneous events, newest first. */
    public interface Visitor {
        void visitEvents(long timeMillis, int cohort, boolean onCandidate, int eventCount);
    }

    private final EventLog log;

    RawEventLog(Layout layout, long startMillis) {
        log = new EventLog(layout, startMillis, MIN_CAPACITY_LIMIT);
    }

    public void addEvents(int metric, long timeMillis, int cohort, boolean onCandidate, long eventCount) {
        for (long bits = Math.min(eventCount, MAX_BATCH_EVENT_COUNT); bits != 0; bits &= bits - 1) {
            int exponent = Long.numberOfTrailingZeros(bits);
            log.addEvent(metric, timeMillis, cohort, (exponent << 1) | (onCandidate ? EventLog.ON_CANDIDATE : 0));
        }
    }

    void inheritEvents(RawEventLog previous) {
        log.inheritEvents(previous.log);
    }

    /** Returns the time from which the log has every event of {@code metric}. */
    public long getCompleteSinceMillis(int metric) {
        return log.getCompleteSinceMillis(metric);
    }

    public void visitEvents(int metric, long sinceMillis, Visitor visitor) {
        log.visitEvents(
                metric,
                sinceMillis,
                (timeMillis, cohort, flags) -> visitor.visitEvents(
                        timeMillis, cohort, (flags & EventLog.ON_CANDIDATE) != 0, 1 << (flags >> 1)));
    }
}
