package dev.koru.ingest.state;

import dev.koru.count.CountedCohort;
import dev.koru.count.PartitionCounter;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.proto.PartitionInventory;
import dev.koru.protocol.wire.FleetTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Translates a partition's configuration for the gate's counter. */
final class CounterConfigurer {
    /** No robot runs this model, so a cohort that has it as known-good records no history. */
    private static final long UNKNOWN_MODEL_ID = -1;

    private CounterConfigurer() {}

    static void configureCounter(
            PartitionCounter counter,
            PartitionConfiguration previous,
            PartitionConfiguration next,
            boolean recordsHistory) {
        Set<Integer> reassignedIds =
                previous.getStamp().getGeneration() == next.getStamp().getGeneration()
                        ? Set.of()
                        : findReassignedCohortIds(previous.getInventory(), next.getInventory());
        if (!reassignedIds.isEmpty()) {
            // Removing these cohorts first keeps their history from passing to the new owners of their ids.
            counter.configure(
                    listCohorts(previous, recordsHistory).stream()
                            .filter(cohort -> !reassignedIds.contains(cohort.id()))
                            .toList(),
                    previous.getMetricsList());
        }
        counter.configure(listCohorts(next, recordsHistory), next.getMetricsList());
        if (recordsHistory) {
            counter.pauseHistories(Set.copyOf(next.getComponentCanaryCohortIdsList()));
        }
        counter.setCriticalMetrics(next.getCriticalMetricsList());
    }

    private static List<CountedCohort> listCohorts(PartitionConfiguration configuration, boolean recordsHistory) {
        PartitionInventory inventory = configuration.getInventory();
        Map<Integer, List<Integer>> robotIdsByCohort = new HashMap<>();
        for (int index = 0; index < inventory.getRobotIdsCount(); index++) {
            robotIdsByCohort
                    .computeIfAbsent(inventory.getRobotCohortIds(index), cohortId -> new ArrayList<>())
                    .add(inventory.getRobotIds(index));
        }
        List<CountedCohort> cohorts = new ArrayList<>();
        for (int index = 0; index < inventory.getCohortsCount(); index++) {
            int cohortId = inventory.getCohorts(index).getId();
            cohorts.add(new CountedCohort(
                    cohortId,
                    recordsHistory ? getKnownGoodModelId(configuration, index) : UNKNOWN_MODEL_ID,
                    robotIdsByCohort.getOrDefault(cohortId, List.of())));
        }
        return cohorts;
    }

    static long getKnownGoodModelId(PartitionConfiguration configuration, int cohortIndex) {
        if (configuration.getDesiredModelIdsCount() == 0) {
            return configuration.getKnownGoodModelIds(cohortIndex);
        }
        long desiredId = configuration.getDesiredModelIds(cohortIndex);
        return configuration.getRolloutsList().stream().anyMatch(rollout -> rollout.getCandidateModelId() == desiredId)
                ? UNKNOWN_MODEL_ID
                : desiredId;
    }

    /** Returns the ids that denote another cohort in {@code next}, which happens only after a restore of the controllers. */
    private static Set<Integer> findReassignedCohortIds(PartitionInventory previous, PartitionInventory next) {
        Map<Integer, List<String>> previousLabels = new HashMap<>();
        previous.getCohortsList().forEach(cohort -> previousLabels.put(cohort.getId(), getLabels(previous, cohort)));
        return next.getCohortsList().stream()
                .filter(cohort -> previousLabels.containsKey(cohort.getId())
                        && !getLabels(next, cohort).equals(previousLabels.get(cohort.getId())))
                .map(PartitionInventory.Cohort::getId)
                .collect(Collectors.toSet());
    }

    private static List<String> getLabels(PartitionInventory inventory, PartitionInventory.Cohort cohort) {
        FleetTable.Cohort attributes = cohort.getAttributes();
        return List.of(
                inventory.getSiteNames(attributes.getSiteId()), attributes.getHardwareRevision(), attributes.getTask());
    }
}
