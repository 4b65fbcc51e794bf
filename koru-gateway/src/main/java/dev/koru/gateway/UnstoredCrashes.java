package dev.koru.gateway;

import dev.koru.protocol.wire.RobotGauges;
import dev.koru.protocol.wire.Summary;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** One session's crash signals that its partition has not stored. A new session gets them again from the robot. */
final class UnstoredCrashes {
    /** The partition ignores an older signal in its gauges. */
    private static final long MAX_ARRIVAL_AGE_MILLIS = 60_000;

    /** The partition's gauges forget a crash after the same time. */
    private static final long RETENTION_MILLIS = 900_000;

    private static final int MAX_COUNT = 32;

    private record Crash(Summary signal, long timeMillis) {}

    private final List<Crash> crashes = new ArrayList<>();

    static boolean isRecentCrash(Summary summary) {
        return (summary.getCrashed() || summary.getSelfReverted()) && summary.getAgeMillis() <= MAX_ARRIVAL_AGE_MILLIS;
    }

    void addSignal(Summary signal, long nowMillis) {
        if (crashes.size() == MAX_COUNT) {
            crashes.remove(0);
        }
        crashes.add(new Crash(signal, nowMillis - signal.getAgeMillis()));
    }

    /** Returns whether no crash is left. */
    boolean removeStored(long summarySequence) {
        crashes.removeIf(crash -> crash.signal().getSequence() <= summarySequence);
        return crashes.isEmpty();
    }

    /** Adds the signals that {@code filter} accepts. {@code isRunning} tells whether the robot still runs a signal's model. */
    void addToGauges(
            GaugeWriter gauges, int cohortId, Predicate<Summary> filter, Predicate<Summary> isRunning, long nowMillis) {
        Map<Long, RobotGauges.Crashes.Builder> rowsByModelId = new LinkedHashMap<>();
        for (Crash crash : crashes) {
            Summary signal = crash.signal();
            if (nowMillis - crash.timeMillis() <= RETENTION_MILLIS && filter.test(signal)) {
                RobotGauges.Crashes.Builder row = rowsByModelId.computeIfAbsent(
                        signal.getModelId(),
                        id -> gauges.getComponent(signal.getComponent()).addCrashes());
                row.setCohortId(cohortId)
                        .setModelId(signal.getModelId())
                        .setCount(row.getCount() + 1)
                        .setAgeMillis((int) (nowMillis - crash.timeMillis()))
                        .setRunning(isRunning.test(signal));
            }
        }
    }
}
