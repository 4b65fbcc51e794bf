package dev.koru.controller.api;

import dev.koru.controller.proto.Departures;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.state.Cohorts;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusQuery;
import dev.koru.protocol.wire.Stamp;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The robots that have not connected since they were moved to another partition. Both maps are by robot id.
 *
 * @param lastRows their last statuses, as offline robots of their present cohorts
 * @param outdatedRows what their present partitions have of them from an earlier stay
 */
record FormerStatuses(Map<Integer, RobotStatusPage.Robot> lastRows, Map<Integer, RobotStatusPage.Robot> outdatedRows) {
    /** Finds those in {@code cohortIds}. */
    static CompletableFuture<FormerStatuses> fetchStatuses(RobotStatusReader reader, BitSet cohortIds) {
        FleetTable table = reader.state().getInventory().getTable();
        Map<Integer, Stamp> moveStamps = findMoveStamps(reader.state().getInventory(), cohortIds);
        return reader.queryOwnPartitions(
                        Cohorts.toSet(moveStamps.keySet().stream().mapToInt(table::getRobotCohortIds)),
                        RobotStatusQuery.newBuilder().setConnected(false).setLimit(RobotStatusReader.MAX_PAGE_SIZE))
                .thenCompose(page -> fetchLastRows(
                        reader,
                        page.getRobotsList().stream()
                                .filter(row -> Optional.ofNullable(moveStamps.get(row.getRobotId()))
                                        .filter(stamp ->
                                                Stamps.isOlder(row.getStatus().getConfirmedStamp(), stamp))
                                        .isPresent())
                                .toList()));
    }

    /** Returns the newest of one robot's {@code rows} that has a status, as an offline robot of {@code cohortId}. */
    static Optional<RobotStatusPage.Robot> findLastStatus(List<RobotStatusPage.Robot> rows, int cohortId) {
        return rows.stream()
                .filter(RobotStatusPage.Robot::hasStatus)
                .min(Comparator.comparingLong(RobotStatusPage.Robot::getLastSeenAgeMillis))
                .map(row -> row.toBuilder()
                        .setCohortId(cohortId)
                        .setConnected(false)
                        .build());
    }

    /** Returns the robots that their present partitions take for never connected. */
    Set<Integer> getStatuslessIds() {
        return lastRows.keySet().stream()
                .filter(robotId -> !outdatedRows.containsKey(robotId))
                .collect(Collectors.toSet());
    }

    private static CompletableFuture<FormerStatuses> fetchLastRows(
            RobotStatusReader reader, List<RobotStatusPage.Robot> ownRows) {
        List<Integer> robotIds =
                ownRows.stream().map(RobotStatusPage.Robot::getRobotId).toList();
        return reader.queryRobots(robotIds, RobotStatusQuery.getDefaultInstance())
                .thenApply(page -> {
                    Map<Integer, List<RobotStatusPage.Robot>> rowsById = page.getRobotsList().stream()
                            .collect(Collectors.groupingBy(RobotStatusPage.Robot::getRobotId));
                    FormerStatuses statuses = new FormerStatuses(new HashMap<>(), new HashMap<>());
                    for (RobotStatusPage.Robot own : ownRows) {
                        findLastStatus(rowsById.getOrDefault(own.getRobotId(), List.of()), own.getCohortId())
                                .ifPresent(last -> {
                                    statuses.lastRows.put(own.getRobotId(), last);
                                    if (own.hasStatus()) {
                                        statuses.outdatedRows.put(own.getRobotId(), own);
                                    }
                                });
                    }
                    return statuses;
                });
    }

    /** Returns by robot id when each robot of {@code cohortIds} last left a cohort of another partition than its present one. */
    private static Map<Integer, Stamp> findMoveStamps(Inventory inventory, BitSet cohortIds) {
        FleetTable table = inventory.getTable();
        Map<Integer, Stamp> stamps = new HashMap<>();
        for (Departures departures : inventory.getDeparturesList()) {
            for (int index = 0; index < departures.getRobotIdsCount(); index++) {
                int cohortId = table.getRobotCohortIds(departures.getRobotIds(index));
                int formerCohortId = departures.getCohortIds(index);
                if (cohortId != Cohorts.RETIRED
                        && formerCohortId != Cohorts.RETIRED
                        && cohortIds.get(cohortId)
                        && Cohorts.getSite(table, cohortId).getPartitionId()
                                != Cohorts.getSite(table, formerCohortId).getPartitionId()) {
                    stamps.put(departures.getRobotIds(index), departures.getStamp());
                }
            }
        }
        return stamps;
    }
}
