package dev.koru.ingest.state;

import dev.koru.gate.monitor.MonitoredCohort;
import dev.koru.gate.monitor.MonitoredRollout;
import dev.koru.gate.monitor.PartitionMonitor;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.proto.PartitionInventory;
import dev.koru.protocol.wire.FleetTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Translates a partition's configuration for the gate's monitor. */
final class MonitorConfigurer {
    private MonitorConfigurer() {}

    static void configureMonitor(
            PartitionMonitor monitor,
            GatePlanCache plans,
            PartitionConfiguration previous,
            PartitionConfiguration next) {
        Set<Integer> reassignedIds = findReassignedCohortIds(previous.getInventory(), next.getInventory());
        if (!reassignedIds.isEmpty()) {
            // Removing these cohorts first keeps their history from passing to the new owners of their ids.
            monitor.configure(
                    listCohorts(previous).stream()
                            .filter(cohort -> !reassignedIds.contains(cohort.id()))
                            .toList(),
                    listRollouts(previous, plans));
        }
        monitor.configure(listCohorts(next), listRollouts(next, plans));
    }

    private static List<MonitoredCohort> listCohorts(PartitionConfiguration configuration) {
        PartitionInventory inventory = configuration.getInventory();
        Map<Integer, List<Integer>> robotIdsByCohort = new HashMap<>();
        for (int index = 0; index < inventory.getRobotIdsCount(); index++) {
            robotIdsByCohort
                    .computeIfAbsent(inventory.getRobotCohortIds(index), cohortId -> new ArrayList<>())
                    .add(inventory.getRobotIds(index));
        }
        List<MonitoredCohort> cohorts = new ArrayList<>();
        for (int index = 0; index < inventory.getCohortsCount(); index++) {
            PartitionInventory.Cohort cohort = inventory.getCohorts(index);
            cohorts.add(new MonitoredCohort(
                    cohort.getId(),
                    cohort.getAttributes().getSiteId(),
                    configuration.getDesiredModelIds(index),
                    robotIdsByCohort.getOrDefault(cohort.getId(), List.of())));
        }
        return cohorts;
    }

    private static List<MonitoredRollout> listRollouts(PartitionConfiguration configuration, GatePlanCache plans) {
        return configuration.getRolloutsList().stream()
                .map(rollout -> new MonitoredRollout(
                        rollout.getRolloutId(),
                        plans.getPlan(rollout),
                        rollout.getCandidateModelId(),
                        rollout.getStageIndex(),
                        new TreeSet<>(rollout.getRolledBackCohortIdsList())))
                .toList();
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
