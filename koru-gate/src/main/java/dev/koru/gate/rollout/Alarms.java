package dev.koru.gate.rollout;

import dev.koru.gate.experiment.Observations;
import dev.koru.protocol.wire.Evidence;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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

    /** Removes all alarms, and returns those that have not expired, oldest first. */
    List<Alarm> takeAlarms() {
        List<Alarm> alarms = listAlarms(observations.getTimeMillis() - LIFETIME_MILLIS);
        if (!entries.isEmpty()) {
            entries.clear();
        }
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
