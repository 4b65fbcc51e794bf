package dev.koru.gate.state;

import dev.koru.gate.experiment.Observations;
import dev.koru.protocol.wire.Evidence;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Alarms that no step has acted on. A follower keeps them for long enough to act if it becomes the leader. */
public final class FindingQueue {
    private static final long LIFETIME_MILLIS = 60_000;

    private record Key(Evidence.Rule rule, int scope, int metric) {}

    private record Entry(Finding finding, long timeMillis) {}

    private final Observations observations;
    private final Map<Key, Entry> entries = new LinkedHashMap<>();

    FindingQueue(Observations observations) {
        this.observations = observations;
    }

    /** Replaces an earlier finding of the same rule, scope and metric, unless only that one shows a flood. */
    public void addFinding(Finding finding) {
        entries.merge(
                new Key(finding.rule(), finding.scope(), finding.metric()),
                new Entry(finding, observations.getTimeMillis()),
                (earlier, later) -> earlier.finding().isFlood()
                                && !finding.isFlood()
                                && later.timeMillis() - earlier.timeMillis() < LIFETIME_MILLIS
                        ? earlier
                        : later);
    }

    /** Removes all alarms that pass {@code isDue}, and returns those that have not expired, oldest first. */
    public List<Finding> takeFindings(Predicate<Finding> isDue) {
        if (entries.isEmpty()) {
            return List.of();
        }
        entries.values().removeIf(entry -> entry.timeMillis() < observations.getTimeMillis() - LIFETIME_MILLIS);
        List<Finding> findings =
                entries.values().stream().map(Entry::finding).filter(isDue).toList();
        Set<Finding> taken = new HashSet<>(findings);
        entries.values().removeIf(entry -> taken.contains(entry.finding()));
        return findings;
    }

    public List<Finding> listFindings(long sinceMillis) {
        return entries.isEmpty()
                ? List.of()
                : entries.values().stream()
                        .filter(entry -> entry.timeMillis() >= sinceMillis)
                        .map(Entry::finding)
                        .toList();
    }
}
