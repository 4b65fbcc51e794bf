package dev.koru.ingest.state;

import dev.koru.ingest.proto.PartitionSnapshot;
import dev.koru.protocol.wire.IncidentPosting;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The hashed idempotency keys of posted incidents, sorted, by the hour in which the incidents occurred. Beyond
 * either limit the oldest hour is forgotten, and its incidents are refused from then on.
 */
final class IncidentKeys {
    static final int MAX_KEY_COUNT = 1 << 20;
    private static final int MAX_HOUR_COUNT = 30 * 24;

    private final NavigableMap<Long, long[]> hashesByHour = new TreeMap<>();
    private long firstHour;

    IncidentKeys(PartitionSnapshot snapshot) {
        firstHour = snapshot.getFirstIncidentHour();
        for (PartitionSnapshot.IncidentHour hour : snapshot.getIncidentHoursList()) {
            hashesByHour.put(
                    hour.getEpochHour(),
                    hour.getKeyHashesList().stream().mapToLong(Long::longValue).toArray());
        }
    }

    /** Describes the first of {@code incidents} that is too old for a duplicate to be recognized. */
    Optional<String> findAgeProblem(List<IncidentPosting.Incident> incidents) {
        Instant horizon = Instant.EPOCH.plus(Duration.ofHours(firstHour));
        return incidents.stream()
                .filter(incident -> incident.getEpochMillis() < horizon.toEpochMilli())
                .findFirst()
                .map(incident -> "the incident of robot '%s' at %s is too old: idempotency keys are kept since %s"
                        .formatted(incident.getRobotName(), Instant.ofEpochMilli(incident.getEpochMillis()), horizon));
    }

    /** Adds the keys of {@code incidents}, and returns the incidents whose keys were new. */
    List<IncidentPosting.Incident> addIncidents(List<IncidentPosting.Incident> incidents) {
        Set<Long> seenHashes = new HashSet<>();
        List<IncidentPosting.Incident> added = incidents.stream()
                .filter(incident -> !containsKey(incident.getKeyHash()) && seenHashes.add(incident.getKeyHash()))
                .toList();
        added.stream()
                .collect(Collectors.groupingBy(incident -> TimeUnit.MILLISECONDS.toHours(incident.getEpochMillis())))
                .forEach((hour, group) -> hashesByHour.merge(
                        hour,
                        group.stream()
                                .mapToLong(IncidentPosting.Incident::getKeyHash)
                                .sorted()
                                .toArray(),
                        IncidentKeys::mergeSorted));
        while (hashesByHour.size() > MAX_HOUR_COUNT
                || hashesByHour.values().stream()
                                .mapToInt(hashes -> hashes.length)
                                .sum()
                        > MAX_KEY_COUNT) {
            firstHour = hashesByHour.firstKey() + 1;
            hashesByHour.pollFirstEntry();
        }
        return added;
    }

    /** The result writes the current keys, on any thread. */
    Consumer<PartitionSnapshot.Builder> captureKeys() {
        Map<Long, long[]> captured = new TreeMap<>(hashesByHour);
        long capturedFirstHour = firstHour;
        return snapshot -> {
            snapshot.setFirstIncidentHour(capturedFirstHour);
            captured.forEach((hour, hashes) -> Arrays.stream(hashes)
                    .forEach(snapshot.addIncidentHoursBuilder().setEpochHour(hour)::addKeyHashes));
        };
    }

    boolean containsKey(long hash) {
        return hashesByHour.values().stream().anyMatch(hashes -> Arrays.binarySearch(hashes, hash) >= 0);
    }

    private static long[] mergeSorted(long[] first, long[] second) {
        long[] merged = Arrays.copyOf(first, first.length + second.length);
        System.arraycopy(second, 0, merged, first.length, second.length);
        // The sort detects the two runs, and takes linear time.
        Arrays.sort(merged);
        return merged;
    }
}
