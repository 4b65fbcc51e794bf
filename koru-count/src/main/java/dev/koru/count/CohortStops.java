package dev.koru.count;

import dev.koru.count.proto.CountUpdate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The latest <em>stops</em> of one cohort's robots: orderly stops, and restarts without one. No count depends on them, so
 * snapshots omit them.
 */
public final class CohortStops {
    /** The number of stops whose times are kept. */
    public static final int MAX_STOP_COUNT = 16;

    /** A loop ends this long after the cohort's last stop. */
    public static final long LOOP_TIMEOUT_MILLIS = TrackedRobot.RECENT_MILLIS;

    private final FleetCounts fleet;

    /** Oldest first. */
    private long[] stopMillis = {};

    private List<CountUpdate.StopLoop> loops = List.of();
    private long version;

    CohortStops(FleetCounts fleet) {
        this.fleet = fleet;
    }

    /** Returns the time of the latest stop, or a time before any other if there is none. */
    public long getLastStopMillis() {
        return stopMillis.length == 0 ? TrackedRobot.NEVER : stopMillis[stopMillis.length - 1];
    }

    /** Returns the number of stops since {@code sinceMillis}, on any model; at most {@link #MAX_STOP_COUNT}. */
    public int countStops(long sinceMillis) {
        return getLastStopMillis() < sinceMillis
                ? 0
                : (int) Arrays.stream(stopMillis)
                        .filter(millis -> millis >= sinceMillis)
                        .count();
    }

    /** Returns the robots that have stopped on {@code modelId} soon after their return from an earlier stop on it. */
    public CountUpdate.StopLoop getLoop(long modelId) {
        for (CountUpdate.StopLoop loop : loops) {
            if (loop.getModelId() == modelId && fleet.getTimeMillis() - getLastStopMillis() <= LOOP_TIMEOUT_MILLIS) {
                return loop;
            }
        }
        return CountUpdate.StopLoop.getDefaultInstance();
    }

    void addStop(List<CountUpdate.StopLoop> newLoops, long newVersion) {
        stopMillis = LongStream.concat(Arrays.stream(stopMillis), LongStream.of(fleet.getTimeMillis()))
                .skip(stopMillis.length < MAX_STOP_COUNT ? 0 : 1)
                .toArray();
        loops = newLoops;
        version = newVersion;
    }

    void writeRow(CountUpdate.Cohort.Builder row, long sinceVersion) {
        if (version > sinceVersion) {
            Arrays.stream(stopMillis).forEach(row.getStopsBuilder().addAllLoops(loops)::addStopMillis);
        }
    }

    void applyRow(CountUpdate.Stops row, long clockOffsetMillis) {
        stopMillis = row.getStopMillisList().stream()
                .mapToLong(millis -> millis + clockOffsetMillis)
                .toArray();
        loops = row.getLoopsList();
    }

    void shiftClock(long shiftMillis) {
        Arrays.setAll(stopMillis, index -> stopMillis[index] + shiftMillis);
    }
}
