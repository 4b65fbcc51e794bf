package dev.koru.controller.api;

import dev.koru.api.json.Json;
import dev.koru.api.rollout.RolloutProgress;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.DesiredStates;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.Withdrawal;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.ObservedModels;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusQuery;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Compares the desired models of a rollout's cohorts with the models that their robots last reported. */
final class ProgressQuery {
    /** Bounds the number of robots that are fetched in order to name those that lack the candidate. */
    private static final int MAX_INSPECTED_ROBOTS = 20_000;

    /** Covers the age of a robot's last frame at its last grant, and the revert after the lease. */
    private static final long LEASE_MARGIN_MILLIS = 30_000;

    private final PartitionCaller partitions;
    private final ControllerState state;
    private final Assignments assignments;
    private final long candidateModelId;
    private final BitSet reachedCohorts;
    private final BitSet candidateCohorts = new BitSet();
    private final List<Withdrawal> withdrawals;

    ProgressQuery(PartitionCaller partitions, ControllerState state, RolloutRecord rollout) {
        this.partitions = partitions;
        this.state = state;
        assignments = DesiredStates.buildAssignments(state);
        String digest = rollout.getModel().getDigest();
        candidateModelId = ModelDigests.toModelId(digest);
        withdrawals = Withdrawal.listWithdrawals(state, rollout);
        reachedCohorts = Rollouts.getExposedCohorts(rollout);
        withdrawals.forEach(withdrawal -> reachedCohorts.or(withdrawal.cohortIds()));
        reachedCohorts.stream()
                .filter(cohortId -> getDesiredDigest(cohortId).equals(digest))
                .forEach(candidateCohorts::set);
    }

    /** The counts are exact. {@code observed} can be a second old, and only selects the cohorts to inspect. */
    CompletableFuture<RolloutProgress> fetchProgress(List<ObservedModels> observed) {
        var running = queryRobots(reachedCohorts, RobotStatusQuery.newBuilder().setRunningModelId(candidateModelId));
        var unreachable =
                queryRobots(reachedCohorts, RobotStatusQuery.newBuilder().setConnected(false));
        var unreverted =
                queryUnrevertedRobots(RobotStatusQuery.newBuilder().setLimit(RolloutProgress.MAX_LISTED_ROBOTS));
        var expired = queryUnrevertedRobots(RobotStatusQuery.newBuilder()
                .setConnected(false)
                .setMinLastSeenAgeMillis(
                        withdrawals.stream().allMatch(Withdrawal::leased)
                                ? state.getSettings().getLeaseMillis() + LEASE_MARGIN_MILLIS
                                : Long.MAX_VALUE));
        var inspected = queryRobots(
                selectIncompleteCohorts(observed), RobotStatusQuery.newBuilder().setLimit(MAX_INSPECTED_ROBOTS));
        return CompletableFuture.allOf(running, unreachable, unreverted, expired, inspected)
                .thenApply(finished -> new RolloutProgress(
                        Cohorts.countRobots(state.getInventory(), reachedCohorts),
                        Cohorts.countRobots(state.getInventory(), candidateCohorts),
                        running.join().getMatchCount(),
                        unreachable.join().getMatchCount(),
                        unreverted.join().getMatchCount(),
                        expired.join().getMatchCount(),
                        listDivergentRobots(unreverted.join(), inspected.join())));
    }

    private List<RolloutProgress.DivergentRobot> listDivergentRobots(
            RobotStatusPage unreverted, RobotStatusPage inspected) {
        return Stream.concat(
                        unreverted.getRobotsList().stream(),
                        inspected.getRobotsList().stream()
                                .filter(robot -> robot.getStatus().getRunningModelId() != candidateModelId))
                .limit(RolloutProgress.MAX_LISTED_ROBOTS)
                .map(this::describeRobot)
                .toList();
    }

    private BitSet selectIncompleteCohorts(List<ObservedModels> observed) {
        Inventory inventory = state.getInventory();
        BitSet incomplete = (BitSet) candidateCohorts.clone();
        observed.stream()
                .flatMap(models -> models.getCountsList().stream())
                .filter(count -> count.getModelId() == candidateModelId && candidateCohorts.get(count.getCohortId()))
                .filter(count -> count.getConnectedRobotCount() + count.getOfflineRobotCount()
                        >= inventory.getCohortRobotCounts(count.getCohortId()))
                .forEach(count -> incomplete.clear(count.getCohortId()));
        BitSet selected = new BitSet();
        int robotCount = 0;
        for (int cohortId = incomplete.nextSetBit(0);
                cohortId >= 0 && robotCount < MAX_INSPECTED_ROBOTS;
                cohortId = incomplete.nextSetBit(cohortId + 1)) {
            selected.set(cohortId);
            robotCount += inventory.getCohortRobotCounts(cohortId);
        }
        return selected;
    }

    /** Omits the cohorts to which a retry has assigned the model again. */
    private CompletableFuture<RobotStatusPage> queryUnrevertedRobots(RobotStatusQuery.Builder query) {
        BitSet allCohorts = new BitSet();
        for (Withdrawal withdrawal : withdrawals) {
            allCohorts.or(withdrawal.cohortIds());
            query.addUnconfirmedRollbacksBuilder()
                    .addAllCohortIds(Cohorts.toList(withdrawal.cohortIds()))
                    .setStamp(withdrawal.stamp())
                    .setModelId(candidateModelId);
        }
        allCohorts.andNot(candidateCohorts);
        return queryRobots(allCohorts, query);
    }

    private CompletableFuture<RobotStatusPage> queryRobots(BitSet cohortIds, RobotStatusQuery.Builder query) {
        // An empty filter would select every cohort.
        if (cohortIds.isEmpty()) {
            return CompletableFuture.completedFuture(RobotStatusPage.getDefaultInstance());
        }
        query.addAllCohortIds(Cohorts.toList(cohortIds));
        return partitions
                .sendToAll(state, IngestRequest.newBuilder().setRobotStatusQuery(query))
                .thenApply(responses -> {
                    RobotStatusPage.Builder merged = RobotStatusPage.newBuilder();
                    for (IngestResponse response : responses) {
                        RobotStatusPage page = response.getRobotStatusPage();
                        merged.addAllRobots(page.getRobotsList())
                                .setMatchCount(merged.getMatchCount() + page.getMatchCount());
                    }
                    return merged.build();
                });
    }

    private RolloutProgress.DivergentRobot describeRobot(RobotStatusPage.Robot robot) {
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
                robot.getConnected()
                        ? Json.formatEnum(robot.getStatus().getCondition()).replace("condition_", "")
                        : "offline");
    }

    private String getDesiredDigest(int cohortId) {
        return DesiredStates.findDesiredDigest(DesiredStates.getState(assignments, cohortId))
                .orElse("");
    }
}
