package dev.koru.controller.gate;

import dev.koru.gate.state.Conditions;
import dev.koru.protocol.Components;
import dev.koru.protocol.wire.ObservedModels;
import dev.koru.protocol.wire.PartitionUpdate;
import dev.koru.runtime.EventLoop;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What each partition last published. Call it on the replica's event loop. */
public final class PartitionTracker {
    /** Partitions publish their observed models every second. */
    private static final long MAX_OBSERVATION_AGE_MILLIS = 5000;

    private final EventLoop eventLoop;
    private final SortedMap<Integer, Long> dataTimesMillis = new TreeMap<>();
    private final Map<Integer, ObservedModels> observedModels = new TreeMap<>();
    private final Map<Integer, Long> observationTimesMillis = new TreeMap<>();

    public PartitionTracker(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** Returns the age of the newest data that the partition has published, or empty if it has published none. */
    public Optional<Long> findDataAgeMillis(int partitionId) {
        return Optional.ofNullable(dataTimesMillis.get(partitionId))
                .map(timeMillis -> eventLoop.getTimeMillis() - timeMillis);
    }

    Set<Integer> listFreshPartitionIds() {
        return dataTimesMillis.entrySet().stream()
                .filter(entry -> eventLoop.getTimeMillis() - entry.getValue() <= Conditions.MAX_DATA_AGE_MILLIS)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Returns the age of the least current of {@code partitionIds}, or empty if one has published nothing. */
    Optional<Long> findMaxDataAgeMillis(Set<Integer> partitionIds) {
        List<Optional<Long>> agesMillis =
                partitionIds.stream().map(this::findDataAgeMillis).toList();
        return agesMillis.contains(Optional.<Long>empty())
                ? Optional.empty()
                : agesMillis.stream().flatMap(Optional::stream).max(Long::compare);
    }

    public List<ObservedModels> listObservedModels(String component) {
        return observedModels.values().stream()
                .map(observed -> component.equals(Components.MAIN) ? observed : selectComponent(observed, component))
                .toList();
    }

    /** The robots whose agents predate components count as running no model of {@code component}. */
    private static ObservedModels selectComponent(ObservedModels observed, String component) {
        ObservedModels own = observed.getComponentModelsOrDefault(component, ObservedModels.getDefaultInstance());
        Map<Integer, ObservedModels.Count.Builder> remainders = new TreeMap<>();
        observed.getCountsList().forEach(count -> addRobots(remainders, count, 1));
        own.getCountsList().forEach(count -> addRobots(remainders, count, -1));
        ObservedModels.Builder all = own.toBuilder();
        remainders.values().stream()
                .filter(count -> count.getConnectedRobotCount() + count.getOfflineRobotCount() > 0)
                .forEach(all::addCounts);
        return all.build();
    }

    private static void addRobots(
            Map<Integer, ObservedModels.Count.Builder> sums, ObservedModels.Count count, int sign) {
        ObservedModels.Count.Builder sum = sums.computeIfAbsent(
                count.getCohortId(),
                cohortId -> ObservedModels.Count.newBuilder().setCohortId(cohortId));
        sum.setConnectedRobotCount(sum.getConnectedRobotCount() + sign * count.getConnectedRobotCount())
                .setOfflineRobotCount(sum.getOfflineRobotCount() + sign * count.getOfflineRobotCount());
    }

    /** Returns the cohorts in which every robot that has connected has an agent that predates components. */
    public BitSet findUnsupportedCohorts(String component) {
        BitSet cohortIds = new BitSet();
        for (ObservedModels observed : observedModels.values()) {
            if (observed.containsComponentModels(component)) {
                observed.getCountsList().forEach(count -> cohortIds.set(count.getCohortId()));
                observed.getComponentModelsOrThrow(component)
                        .getCountsList()
                        .forEach(count -> cohortIds.clear(count.getCohortId()));
            }
        }
        return cohortIds;
    }

    /** Returns whether {@link #listObservedModels} has recent data of every partition. */
    public boolean hasCurrentObservations(int partitionCount) {
        return countSilentPartitions(partitionCount) == 0;
    }

    public int countSilentPartitions(int partitionCount) {
        return (int) IntStream.range(0, partitionCount)
                .mapToObj(observationTimesMillis::get)
                .filter(timeMillis ->
                        timeMillis == null || eventLoop.getTimeMillis() - timeMillis > MAX_OBSERVATION_AGE_MILLIS)
                .count();
    }

    void recordUpdate(PartitionUpdate update, long dataTimeMillis) {
        dataTimesMillis.merge(update.getPartitionId(), dataTimeMillis, Math::max);
        if (update.hasObservedModels()) {
            observedModels.put(update.getPartitionId(), update.getObservedModels());
            observationTimesMillis.put(update.getPartitionId(), eventLoop.getTimeMillis());
        }
    }
}
