package dev.koru.controller.api;

import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusQuery;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Finds the last statuses of robots that have not connected since they were moved to another partition. */
final class FormerStatuses {
    private FormerStatuses() {}

    /** Returns those of {@code cohortIds} by robot id, as offline robots of their present cohorts. */
    static CompletableFuture<Map<Integer, RobotStatusPage.Robot>> fetchStatuses(
            RobotStatusReader reader, BitSet cohortIds) {
        FleetTable table = reader.state().getInventory().getTable();
        return StatuslessRobots.fetchRobots(reader, cohortIds)
                .thenCompose(statusless -> reader.queryRobots(
                        List.copyOf(statusless.movedRobotIds()), RobotStatusQuery.getDefaultInstance()))
                .thenApply(page -> {
                    Map<Integer, RobotStatusPage.Robot> statuses = new TreeMap<>();
                    page.getRobotsList().stream()
                            .collect(Collectors.groupingBy(RobotStatusPage.Robot::getRobotId))
                            .forEach((robotId, rows) -> findLastStatus(rows, table.getRobotCohortIds(robotId))
                                    .ifPresent(row -> statuses.put(robotId, row)));
                    return statuses;
                });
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
}
