package dev.koru.controller.api;

import dev.koru.api.json.Json;
import dev.koru.api.rollout.RolloutProgress;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.DesiredStates;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusQuery;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads robot statuses from all partitions, each of which answers once it has applied {@code state}, for its selected component. */
record RobotStatusReader(PartitionCaller partitions, ControllerState state, Assignments assignments) {
    static final int MAX_PAGE_SIZE = 100_000;

    CompletableFuture<RobotStatusPage> queryCohorts(BitSet cohortIds, RobotStatusQuery.Builder query) {
        // An empty filter would select every cohort.
        return cohortIds.isEmpty()
                ? CompletableFuture.completedFuture(RobotStatusPage.getDefaultInstance())
                : sendQuery(query.addAllCohortIds(Cohorts.toList(cohortIds)));
    }

    /** Like {@link #queryCohorts}, but needs only the partitions of {@code cohortIds}. */
    CompletableFuture<RobotStatusPage> queryOwnPartitions(BitSet cohortIds, RobotStatusQuery.Builder query) {
        return partitions
                .sendByCohort(
                        state,
                        cohortIds,
                        ids -> IngestRequest.newBuilder()
                                .setRobotStatusQuery(query.clone()
                                        .setComponent(state.getSelectedComponent())
                                        .addAllCohortIds(ids)))
                .thenApply(RobotStatusReader::mergeResponses);
    }

    /** Lists every match. A robot that moved has a row from each partition that has seen it. */
    CompletableFuture<RobotStatusPage> queryRobots(List<Integer> robotIds, RobotStatusQuery query) {
        CompletableFuture<RobotStatusPage> result =
                CompletableFuture.completedFuture(RobotStatusPage.getDefaultInstance());
        for (int offset = 0; offset < robotIds.size(); offset += MAX_PAGE_SIZE) {
            List<Integer> pageIds = robotIds.subList(offset, Math.min(robotIds.size(), offset + MAX_PAGE_SIZE));
            result = result.thenCombine(
                    sendQuery(query.toBuilder().addAllRobotIds(pageIds).setLimit(MAX_PAGE_SIZE)),
                    RobotStatusReader::mergePages);
        }
        return result;
    }

    RolloutProgress.DivergentRobot describeRobot(RobotStatusPage.Robot robot) {
        String condition = robot.getConnected()
                ? Json.formatEnum(robot.getStatus().getCondition()).replace("condition_", "")
                : "offline";
        return describeRobot(robot, robot.getDuplicated() ? "duplicate_id" : condition);
    }

    RolloutProgress.DivergentRobot describeRobot(RobotStatusPage.Robot robot, String condition) {
        FleetTable table = state.getInventory().getTable();
        return new RolloutProgress.DivergentRobot(
                // The partition may have applied an import that is newer than the state.
                robot.getRobotId() < table.getRobotNamesCount()
                        ? table.getRobotNames(robot.getRobotId())
                        : "#" + robot.getRobotId(),
                Cohorts.getSite(table, robot.getCohortId()).getName(),
                robot.getCohortId(),
                getDesiredDigest(robot.getCohortId()),
                robot.hasStatus() ? HexFormat.of().toHexDigits(robot.getStatus().getRunningModelId()) : null,
                robot.hasLastSeenAgeMillis() ? robot.getLastSeenAgeMillis() : null,
                condition);
    }

    /** Returns those of {@code cohortIds} whose desired model has {@code digest}, which is empty for no model. */
    BitSet selectCohorts(BitSet cohortIds, String digest) {
        return Cohorts.toSet(
                cohortIds.stream().filter(cohortId -> getDesiredDigest(cohortId).equals(digest)));
    }

    private String getDesiredDigest(int cohortId) {
        return DesiredStates.getDesiredModel(DesiredStates.getState(assignments, cohortId))
                .getDigest();
    }

    private CompletableFuture<RobotStatusPage> sendQuery(RobotStatusQuery.Builder query) {
        return partitions
                .sendToAll(
                        state,
                        IngestRequest.newBuilder()
                                .setRobotStatusQuery(query.setComponent(state.getSelectedComponent())))
                .thenApply(RobotStatusReader::mergeResponses);
    }

    private static RobotStatusPage mergeResponses(List<IngestResponse> responses) {
        return responses.stream()
                .map(IngestResponse::getRobotStatusPage)
                .reduce(RobotStatusPage.getDefaultInstance(), RobotStatusReader::mergePages);
    }

    private static RobotStatusPage mergePages(RobotStatusPage first, RobotStatusPage second) {
        return first.toBuilder()
                .addAllRobots(second.getRobotsList())
                .addAllDownloads(second.getDownloadsList())
                .setUnsupportedRobotCount(first.getUnsupportedRobotCount() + second.getUnsupportedRobotCount())
                .setMatchCount(first.getMatchCount() + second.getMatchCount())
                .build();
    }
}
