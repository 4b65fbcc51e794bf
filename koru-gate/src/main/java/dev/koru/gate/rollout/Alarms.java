package dev.koru.gate.rollout;

import dev.koru.gate.experiment.Observations;
import dev.koru.protocol.wire.Evidence;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Alarms that no step has acted on. A follower keeps them for long enough to act if it becomes the leader. */
final class Alarms {
    private static final long LIFETIME_MILLIS = 60_000;

    private record Key(Evidence.Rule rule, int scope, int metric) {}

    private record Entry(Alarm alarm, long timeMillis) {}

    private final Observations observations;
    private final Map<Key, Entry> entries = new LinkedHashMap<>();

    Alarms(Observations observations) {
        this.observations = observations;
    }

    void raiseAlarm(Alarm alarm) {
        entries.put(
                new Key(alarm.rule(), alarm.scope(), alarm.metric()), new Entry(alarm, observations.getTimeMillis()));
    }

    /** Removes all alarms that pass {@code isDue}, and returns those that have not expired, oldest first. */
    List<Alarm> takeAlarms(Predicate<Alarm> isDue) {
        if (entries.isEmpty()) {
            return List.of();
        }
        entries.values().removeIf(entry -> entry.timeMillis() < observations.getTimeMillis() - LIFETIME_MILLIS);
        List<Alarm> alarms =
                entries.values().stream().map(Entry::alarm).filter(isDue).toList();
        Set<Alarm> taken = new HashSet<>(alarms);
        entries.values().removeIf(entry -> taken.contains(entry.alarm()));
        return alarms;
    }

    List<Alarm> listAlarms(long sinceMillis) {
        return entries.isEmpty()
                ? List.of()
                : entries.values().stream()
                        .filter(entry -> entry.timeMillis() >= sinceMillis)
                        .map(Entry::alarm)
                        .toList();
    }
}
