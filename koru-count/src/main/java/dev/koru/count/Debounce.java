package dev.koru.count;

/** The rules by which one robot's events of one metric form bursts. Agents, partitions and controllers share them. */
public final class Debounce {
    /** The debounce time of a rare metric, and the longest. */
    public static final int MAX_MILLIS = 30_000;

    static final long RECOUNT_MILLIS = 60_000;

    // Each event inside a burst adds the debounce time to a leaky bucket. Its levels are in units of that time.
    private static final int FLOOD_BUCKET_LEVEL = 2;
    private static final int MAX_BUCKET_LEVEL = 5;

    private Debounce() {}

    /**
     * Classifies an event. {@link IncidentKind#REPEAT} means that it starts a burst, pending the distinct filter.
     *
     * @param gapMillis the time since the previous event
     * @param keptGapMillis the time since the last event that was not dropped
     */
    public static IncidentKind classifyEvent(long gapMillis, long keptGapMillis, long debounceMillis) {
        if (gapMillis >= debounceMillis) {
            return IncidentKind.REPEAT;
        }
        return keptGapMillis < RECOUNT_MILLIS ? IncidentKind.DROPPED : IncidentKind.RECOUNT;
    }

    /**
     * Records an event that continues a burst, and arrived at {@code nowMillis}.
     *
     * @param times has the time at which the bucket is empty at {@code index}, and next the time until which the robot floods
     */
    static void addBurstEvent(long[] times, int index, long occurredMillis, long nowMillis, long debounceMillis) {
        long levelMillis = Math.min(
                MAX_BUCKET_LEVEL * debounceMillis, Math.max(0, times[index] - occurredMillis) + debounceMillis);
        times[index] = occurredMillis + levelMillis;
        if (levelMillis > FLOOD_BUCKET_LEVEL * debounceMillis) {
            times[index + 1] = nowMillis + debounceMillis + PartitionCounter.MAX_JITTER_MILLIS;
        }
    }
}
