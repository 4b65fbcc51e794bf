package dev.koru.controller.api;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Cohorts;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusQuery;
import dev.koru.protocol.wire.SiteCache;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The rows of the inventory that have no status in their partition for another reason than that they never connected.
 *
 * @param siteCacheIds site caches, which report nothing and run no model
 * @param movedRobotIds robots whose last status may be in another partition
 */
record StatuslessRobots(Set<Integer> siteCacheIds, Set<Integer> movedRobotIds) {
    /** Finds those in {@code cohortIds}. */
    static CompletableFuture<StatuslessRobots> fetchRobots(RobotStatusReader reader, BitSet cohortIds) {
        ControllerState state = reader.state();
        FleetTable table = state.getInventory().getTable();
        Set<String> cacheNames = state.getSettings().getSiteCachesList().stream()
                .map(SiteCache::getRobotName)
                .collect(Collectors.toSet());
        BitSet caches = Cohorts.toSet(IntStream.range(0, cacheNames.isEmpty() ? 0 : table.getRobotNamesCount())
                .filter(robotId -> cacheNames.contains(table.getRobotNames(robotId))));
        BitSet candidates = (BitSet) caches.clone();
        state.getInventory()
                .getDeparturesList()
                .forEach(departures -> departures.getRobotIdsList().forEach(candidates::set));
        BitSet candidateCohorts = Cohorts.toSet(candidates.stream()
                .map(table::getRobotCohortIds)
                .filter(cohortId -> cohortId != Cohorts.RETIRED && cohortIds.get(cohortId)));
        return reader.queryOwnPartitions(
                        candidateCohorts,
                        RobotStatusQuery.newBuilder().setEverConnected(false).setLimit(RobotStatusReader.MAX_PAGE_SIZE))
                .thenApply(page -> {
                    Map<Boolean, Set<Integer>> idsByCacheFlag = page.getRobotsList().stream()
                            .map(RobotStatusPage.Robot::getRobotId)
                            .filter(candidates::get)
                            .collect(Collectors.partitioningBy(caches::get, Collectors.toCollection(TreeSet::new)));
                    return new StatuslessRobots(
                            idsByCacheFlag.getOrDefault(true, Set.of()), idsByCacheFlag.getOrDefault(false, Set.of()));
                });
    }

    int countSiteCaches(FleetTable table, BitSet cohortIds) {
        return (int) siteCacheIds.stream()
                .map(table::getRobotCohortIds)
                .filter(cohortId -> cohortId != Cohorts.RETIRED && cohortIds.get(cohortId))
                .count();
    }
}
