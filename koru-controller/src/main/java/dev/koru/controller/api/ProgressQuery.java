package dev.koru.controller.api;

import dev.koru.api.rollout.RolloutProgress;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.service.LocalObservation;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.DesiredStates;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.Withdrawal;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ObservedModels;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusQuery;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Compares the desired models of a rollout's cohorts with the models that their robots last reported. */
final class ProgressQuery {
    /** Bounds the number of robots that are fetched in order to name those that lack the candidate. */
    private static final int MAX_INSPECTED_ROBOTS = 20_000;

    private final RobotStatusReader reader;
    private final ControllerState state;
    private final long candidateModelId;
    private final BitSet reachedCohorts;
    private final BitSet candidateCohorts;
    private final RolloutRecord rollout;
    /** A lower bound of the robots that a restore has dropped from the inventory, and that still have the rolled-back model. */
    private final int unlistedCount;

    ProgressQuery(PartitionCaller partitions, ControllerState state, RolloutRecord rollout, LocalObservation local) {
        unlistedCount = local.heartbeats().values().stream()
                .filter(heartbeat -> rollout.getState() == RolloutRecord.State.ROLLED_BACK)
                .mapToInt(heartbeat -> heartbeat
                        .getUnlistedRobots()
                        .getCountsByDigestOrDefault(rollout.getModel().getDigest(), 0))
                .max()
                .orElse(0);
        this.state = state;
        reader = new RobotStatusReader(partitions, state, DesiredStates.buildAssignments(state));
        this.rollout = rollout;
        candidateModelId = ModelDigests.toModelId(rollout.getModel().getDigest());
        reachedCohorts = Cohorts.unite(
                Rollouts.getExposedCohorts(rollout),
                Lineages.findPromotedCohorts(state.getLineages(), rollout.getId()));
        Withdrawal.listWithdrawals(state, rollout).forEach(withdrawal -> reachedCohorts.or(withdrawal.cohortIds()));
        candidateCohorts =
                reader.selectCohorts(reachedCohorts, rollout.getModel().getDigest());
    }

    /** The counts are exact. {@code observed} can be a second old, and only selects the cohorts to inspect. */
    CompletableFuture<RolloutProgress> fetchProgress(List<ObservedModels> observed) {
        return StatuslessRobots.fetchRobots(reader, reachedCohorts)
                .thenCompose(statusless -> fetchProgress(observed, statusless));
    }

    private CompletableFuture<RolloutProgress> fetchProgress(
            List<ObservedModels> observed, StatuslessRobots statusless) {
        RevertCheck revertCheck = new RevertCheck(reader, rollout, statusless);
        var desired = reader.queryCohorts(
                candidateCohorts, RobotStatusQuery.newBuilder().setRunningModelId(candidateModelId));
        var undesired = reader.queryCohorts(
                Cohorts.subtract(reachedCohorts, candidateCohorts),
                RobotStatusQuery.newBuilder().setRunningModelId(candidateModelId));
        var unreachable = reader.queryCohorts(
                reachedCohorts,
                RobotStatusQuery.newBuilder().setConnected(false).addAllExcludedRobotIds(statusless.siteCacheIds()));
        var inspected = reader.queryCohorts(
                selectIncompleteCohorts(observed),
                RobotStatusQuery.newBuilder()
                        .setLimit(MAX_INSPECTED_ROBOTS)
                        .addAllExcludedRobotIds(statusless.siteCacheIds()));
        int desiredCount = countRobots(candidateCohorts, statusless);
        return CompletableFuture.allOf(desired, undesired, unreachable, inspected)
                .thenCombine(
                        revertCheck.fetchResult(),
                        (finished, reverts) -> new RolloutProgress(
                                countRobots(reachedCohorts, statusless)
                                        - unreachable.join().getUnsupportedRobotCount(),
                                desiredCount - desired.join().getUnsupportedRobotCount(),
                                desired.join().getMatchCount()
                                        + undesired.join().getMatchCount(),
                                unreachable.join().getMatchCount(),
                                reverts.unreverted().count() + unlistedCount,
                                Math.min(
                                        reverts.expiredLeaseCount(),
                                        reverts.unreverted().count()),
                                listDivergentRobots(reverts, inspected.join()),
                                Math.max(
                                        0,
                                        desiredCount
                                                - desired.join().getUnsupportedRobotCount()
                                                - desired.join().getMatchCount()),
                                reverts.remaining().count(),
                                reverts.outOfService().count(),
                                reverts.revoked().count(),
                                /* revertConfirmed= */ false,
                                unreachable.join().getUnsupportedRobotCount()));
    }

    private int countRobots(BitSet cohortIds, StatuslessRobots statusless) {
        return Cohorts.countRobots(state.getInventory(), cohortIds)
                - statusless.countSiteCaches(state.getInventory().getTable(), cohortIds);
    }

    private List<RolloutProgress.DivergentRobot> listDivergentRobots(
            RevertCheck.Result reverts, RobotStatusPage inspected) {
        Set<String> listedNames = new HashSet<>();
        return Stream.concat(
                        Stream.of(reverts.unreverted(), reverts.outOfService(), reverts.remaining(), reverts.revoked())
                                .flatMap(robots -> robots.listed().stream()),
                        inspected.getRobotsList().stream()
                                .filter(robot -> robot.getStatus().getRunningModelId() != candidateModelId)
                                .map(reader::describeRobot))
                .filter(robot -> listedNames.add(robot.robotId()))
                .limit(RolloutProgress.MAX_LISTED_ROBOTS)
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
}
