package dev.koru.controller.api;

import dev.koru.api.robot.RobotCounts;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.state.Cohorts;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.ObservedModels;
import dev.koru.protocol.wire.RobotStatusPage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sums what the partitions last published about their robots, by site or by cohort. */
final class RobotCounter {
    private final Inventory inventory;
    private final ModelNames models;
    private final Map<Integer, List<ObservedModels.Count>> countsByCohort;

    /** By cohort id. */
    private final int[] robotCounts;

    RobotCounter(ControllerState state, List<ObservedModels> observed) {
        inventory = state.getInventory();
        robotCounts = inventory.getCohortRobotCountsList().stream()
                .mapToInt(Integer::intValue)
                .toArray();
        models = new ModelNames(state);
        countsByCohort = observed.stream()
                .flatMap(partition -> partition.getCountsList().stream())
                .collect(Collectors.groupingBy(
                        ObservedModels.Count::getCohortId, HashMap::new, Collectors.toCollection(ArrayList::new)));
    }

    /** Returns those of {@code cohortIds} that have a robot without a status in their partition. */
    BitSet selectIncompleteCohorts(BitSet cohortIds) {
        return Cohorts.toSet(cohortIds.stream()
                .filter(cohortId -> countsByCohort.getOrDefault(cohortId, List.of()).stream()
                                .mapToInt(count -> count.getConnectedRobotCount() + count.getOfflineRobotCount())
                                .sum()
                        < inventory.getCohortRobotCounts(cohortId)));
    }

    /** Returns those of {@code cohortIds} that have a robot that is not connected. */
    BitSet selectCohortsWithAbsentRobots(BitSet cohortIds) {
        return Cohorts.toSet(cohortIds.stream()
                .filter(cohortId -> countsByCohort.getOrDefault(cohortId, List.of()).stream()
                                .mapToInt(ObservedModels.Count::getConnectedRobotCount)
                                .sum()
                        < inventory.getCohortRobotCounts(cohortId)));
    }

    void applyFormerStatuses(FormerStatuses statuses) {
        statuses.lastRows().values().forEach(robot -> addOfflineCount(robot, 1));
        statuses.outdatedRows().values().forEach(robot -> addOfflineCount(robot, -1));
    }

    void omitSiteCaches(Set<Integer> robotIds) {
        robotIds.forEach(robotId -> robotCounts[inventory.getTable().getRobotCohortIds(robotId)]--);
    }

    private BitSet findOccupiedCohorts() {
        return Cohorts.toSet(IntStream.range(0, robotCounts.length).filter(cohortId -> robotCounts[cohortId] > 0));
    }

    private void addOfflineCount(RobotStatusPage.Robot robot, int count) {
        countsByCohort
                .computeIfAbsent(robot.getCohortId(), absent -> new ArrayList<>())
                .add(ObservedModels.Count.newBuilder()
                        .setModelId(robot.getStatus().getRunningModelId())
                        .setOfflineRobotCount(count)
                        .build());
    }

    List<RobotCounts> countSites() {
        Map<String, List<Integer>> cohortIdsBySite = findOccupiedCohorts().stream()
                .boxed()
                .collect(Collectors.groupingBy(
                        id -> Cohorts.getSite(inventory.getTable(), id).getName(), TreeMap::new, Collectors.toList()));
        return cohortIdsBySite.values().stream()
                .map(cohortIds -> sumCohorts(cohortIds, true))
                .toList();
    }

    List<RobotCounts> countCohorts(BitSet cohortIds) {
        return Cohorts.intersect(cohortIds, findOccupiedCohorts()).stream()
                .mapToObj(cohortId -> sumCohorts(List.of(cohortId), false))
                .toList();
    }

    private RobotCounts sumCohorts(List<Integer> cohortIds, boolean isSite) {
        List<ObservedModels.Count> counts = cohortIds.stream()
                .flatMap(id -> countsByCohort.getOrDefault(id, List.of()).stream())
                .toList();
        int robotCount =
                cohortIds.stream().mapToInt(cohortId -> robotCounts[cohortId]).sum();
        int connectedCount = counts.stream()
                .mapToInt(ObservedModels.Count::getConnectedRobotCount)
                .sum();
        int offlineCount = counts.stream()
                .mapToInt(ObservedModels.Count::getOfflineRobotCount)
                .sum();
        FleetTable.Cohort first = inventory.getTable().getCohorts(cohortIds.get(0));
        return new RobotCounts(
                inventory.getTable().getSites(first.getSiteId()).getName(),
                isSite ? null : first.getHardwareRevision(),
                isSite ? null : first.getTask(),
                isSite ? null : cohortIds.get(0),
                robotCount,
                connectedCount,
                offlineCount,
                Math.max(0, robotCount - connectedCount - offlineCount),
                counts.stream()
                        .mapToInt(ObservedModels.Count::getStuckRobotCount)
                        .sum(),
                countModels(counts));
    }

    private List<RobotCounts.ModelCount> countModels(List<ObservedModels.Count> counts) {
        Map<Long, Integer> countsByModel = new TreeMap<>();
        counts.forEach(count -> countsByModel.merge(
                count.getModelId(), count.getConnectedRobotCount() + count.getOfflineRobotCount(), Integer::sum));
        return countsByModel.entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .map(entry -> new RobotCounts.ModelCount(
                        models.getName(entry.getKey()), models.findDigest(entry.getKey()), entry.getValue()))
                .sorted(Comparator.comparingInt(count -> -count.robotCount()))
                .toList();
    }
}
