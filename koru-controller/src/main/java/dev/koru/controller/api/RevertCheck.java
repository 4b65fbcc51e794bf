package dev.koru.controller.api;

import dev.koru.api.rollout.RolloutProgress;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.DepartedRobot;
import dev.koru.controller.state.DesiredStates;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.controller.state.Withdrawal;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusQuery;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides which robots a rollback has provably reverted. Every confirmation that an operator sees comes from here. */
final class RevertCheck {
    /** Covers the age of a robot's last frame at its last grant, and the revert after the lease. */
    private static final long LEASE_MARGIN_MILLIS = 30_000;

    /** A number of robots, of which {@code listed} may name only some. */
    record Robots(int count, List<RolloutProgress.DivergentRobot> listed) {
        Robots add(Robots other) {
            return new Robots(
                    count + other.count,
                    Stream.concat(listed.stream(), other.listed.stream()).toList());
        }
    }

    /** The groups that {@link RolloutProgress} defines. */
    record Result(Robots unreverted, int expiredLeaseCount, Robots remaining, Robots outOfService, Robots revoked) {}

    private final RobotStatusReader reader;
    private final FleetTable table;
    private final long modelId;
    private final List<Withdrawal> withdrawals;
    private final long leaseExpiryMillis;

    /** A rebuild or a recovery may have erased the statuses, so a robot without one may run the promoted model. */
    private final boolean statusesMayBeLost;

    /** Another rollout or a baseline may have made the model a robot's known-good one, which needs no lease. */
    private final boolean hasOtherDecision;

    private final Set<Integer> siteCacheIds;
    private final BitSet withdrawnCohorts = new BitSet();
    private final BitSet reassignedCohorts;
    private final BitSet unmanagedCohorts;
    private final List<Integer> revokedRobotIds;
    private final Map<Integer, DepartedRobot> departedRobots;

    RevertCheck(RobotStatusReader reader, RolloutRecord rollout, StatuslessRobots statusless) {
        this.reader = reader;
        siteCacheIds = statusless.siteCacheIds();
        ControllerState state = reader.state();
        String digest = rollout.getModel().getDigest();
        table = state.getInventory().getTable();
        modelId = ModelDigests.toModelId(digest);
        withdrawals = Withdrawal.listWithdrawals(state, rollout);
        leaseExpiryMillis = withdrawals.stream().allMatch(Withdrawal::leased)
                ? state.getSettings().getLeaseMillis() + LEASE_MARGIN_MILLIS
                : Long.MAX_VALUE;
        List<RolloutRecord> others = state.getRolloutsList().stream()
                .filter(other -> other.getId() != rollout.getId()
                        && other.getModel().getDigest().equals(digest))
                .toList();
        hasOtherDecision = !others.isEmpty() || Models.getModel(state, digest).getBaseline();
        statusesMayBeLost = (leaseExpiryMillis == Long.MAX_VALUE && Withdrawal.predatesRecovery(state, rollout))
                || others.stream()
                        .anyMatch(other ->
                                Withdrawal.mayHavePromoted(state, other) && Withdrawal.predatesRecovery(state, other));
        withdrawals.forEach(withdrawal -> withdrawnCohorts.or(withdrawal.cohortIds()));

        // The selector also covers cohorts that were no targets because they had the model already.
        BitSet scope = rollout.getState() == RolloutRecord.State.ROLLED_BACK
                ? Cohorts.unite(
                        withdrawnCohorts,
                        Cohorts.matchCohorts(
                                state.getInventory(),
                                StoredDocuments.readSpec(rollout).selector()))
                : withdrawnCohorts;
        BitSet assignedCohorts = DesiredStates.findAssignedCohorts(state, digest);
        reassignedCohorts = Cohorts.intersect(scope, assignedCohorts);
        unmanagedCohorts = reader.selectCohorts(Cohorts.subtract(scope, withdrawnCohorts), "");
        withdrawnCohorts.andNot(assignedCohorts);

        revokedRobotIds = withdrawals.isEmpty() ? List.of() : findRevokedRobots(state);
        departedRobots = DepartedRobot.findRobots(state, rollout, withdrawals, statusless.movedRobotIds());
        siteCacheIds.forEach(departedRobots::remove);
        revokedRobotIds.forEach(departedRobots::remove);
        departedRobots
                .keySet()
                .removeIf(robotId -> !isRetired(robotId) && assignedCohorts.get(table.getRobotCohortIds(robotId)));
    }

    CompletableFuture<Result> fetchResult() {
        var unreverted = reader.queryCohorts(
                withdrawnCohorts, selectUnconfirmed(createQuery()).addAllExcludedRobotIds(departedRobots.keySet()));
        // This count is subtracted, so it is read second: a robot that confirms between the reads must not hide
        // another.
        var expired = unreverted.thenCompose(page -> countExpiredLeases());
        var reassigned = reader.queryCohorts(reassignedCohorts, createQuery());
        var unmanaged = reader.queryCohorts(unmanagedCohorts, createQuery().setRunningModelId(modelId));
        var outOfService = reader.queryCohorts(
                withdrawnCohorts,
                createQuery().setConnected(true).addConditions(RobotStatus.Condition.CONDITION_OUT_OF_SERVICE));
        var revoked = reader.queryRobots(
                withdrawnCohorts.isEmpty() ? List.of() : revokedRobotIds,
                selectUnconfirmed(RobotStatusQuery.newBuilder()).build());
        var departed = reader.queryRobots(List.copyOf(departedRobots.keySet()), RobotStatusQuery.getDefaultInstance());
        return CompletableFuture.allOf(unreverted, expired, reassigned, unmanaged, outOfService, revoked, departed)
                .thenApply(finished -> {
                    Map<Boolean, List<RobotStatusPage.Robot>> byPermanence = selectUnconfirmedDepartures(
                                    departed.join())
                            .collect(Collectors.partitioningBy(robot -> isRetired(robot.getRobotId())
                                    && (leaseExpiryMillis == Long.MAX_VALUE || mayKeepModel(robot))));
                    List<RobotStatusPage.Robot> pending = byPermanence.getOrDefault(false, List.of());
                    return new Result(
                            describePage(unreverted.join(), reader::describeRobot)
                                    .add(describeDepartures(pending)),
                            expired.join()
                                    + (int) pending.stream()
                                            .filter(this::holdsNoLease)
                                            .count(),
                            describeDepartures(byPermanence.getOrDefault(true, List.of()))
                                    .add(describePage(unmanaged.join(), reader::describeRobot))
                                    .add(describePage(
                                            reassigned.join(),
                                            robot -> reader.describeRobot(robot, "assigned_by_other_decision"))),
                            describePage(outOfService.join(), reader::describeRobot)
                                    .add(describeDepartures(selectStoppedDepartures(departed.join()))),
                            describePage(revoked.join(), robot -> reader.describeRobot(robot, "revoked")));
                });
    }

    /** Counts the unconfirmed robots that cannot be running the model, other than the departed ones. */
    private CompletableFuture<Integer> countExpiredLeases() {
        RobotStatusQuery.Builder silent = selectUnconfirmed(createQuery())
                .addAllExcludedRobotIds(departedRobots.keySet())
                .clearLimit()
                .setConnected(false)
                .setMinLastSeenAgeMillis(leaseExpiryMillis);
        if (!hasOtherDecision) {
            return reader.queryCohorts(statusesMayBeLost ? new BitSet() : withdrawnCohorts, silent)
                    .thenApply(RobotStatusPage::getMatchCount);
        }
        return reader.queryCohorts(
                        statusesMayBeLost ? new BitSet() : withdrawnCohorts,
                        silent.clone().setEverConnected(false))
                .thenCombine(
                        reader.queryCohorts(
                                withdrawnCohorts,
                                silent.clone().setEverConnected(true).setLimit(RobotStatusReader.MAX_PAGE_SIZE)),
                        (neverConnected, page) -> neverConnected.getMatchCount()
                                + (int) page.getRobotsList().stream()
                                        .filter(this::holdsNoLease)
                                        .count());
    }

    private boolean holdsNoLease(RobotStatusPage.Robot robot) {
        return !robot.getConnected() && getSilenceMillis(robot) >= leaseExpiryMillis && !mayKeepModel(robot);
    }

    /** Returns whether the end of a lease may leave the robot on the model. */
    private boolean mayKeepModel(RobotStatusPage.Robot robot) {
        return robot.hasStatus() ? robot.getStatus().getKnownGoodModelId() == modelId : statusesMayBeLost;
    }

    private RobotStatusQuery.Builder createQuery() {
        return RobotStatusQuery.newBuilder()
                .setLimit(RolloutProgress.MAX_LISTED_ROBOTS)
                .addAllExcludedRobotIds(revokedRobotIds)
                .addAllExcludedRobotIds(siteCacheIds);
    }

    private RobotStatusQuery.Builder selectUnconfirmed(RobotStatusQuery.Builder query) {
        // A rollback without cohorts would apply to all of them.
        withdrawals.stream()
                .filter(withdrawal -> !withdrawal.cohortIds().isEmpty())
                .forEach(withdrawal -> query.addUnconfirmedRollbacks(RobotStatusQuery.Rollback.newBuilder()
                        .addAllCohortIds(Cohorts.toList(withdrawal.cohortIds()))
                        .setStamp(withdrawal.stamp())
                        .setModelId(modelId)));
        return query;
    }

    /** Judges each robot by its most recent row. A retired one that has never connected is omitted. */
    private Stream<RobotStatusPage.Robot> selectUnconfirmedDepartures(RobotStatusPage page) {
        Map<Integer, RobotStatusPage.Robot> latestRows = new TreeMap<>();
        page.getRobotsList().stream()
                .filter(row -> row.hasStatus() || statusesMayBeLost || !isRetired(row.getRobotId()))
                .forEach(row -> latestRows.merge(
                        row.getRobotId(),
                        row,
                        BinaryOperator.minBy(Comparator.comparingLong(RevertCheck::getSilenceMillis))));
        return latestRows.values().stream().flatMap(row -> {
            DepartedRobot robot = Objects.requireNonNull(departedRobots.get(row.getRobotId()));
            RobotStatus status = row.getStatus();
            boolean confirmed = !row.getDuplicated()
                    && !Stamps.isOlder(status.getConfirmedStamp(), robot.stamp())
                    && status.getRunningModelId() != modelId
                    && status.getKnownGoodModelId() != modelId;
            return confirmed
                    ? Stream.empty()
                    : Stream.of(row.toBuilder()
                            .setCohortId(
                                    isRetired(robot.robotId())
                                            ? robot.formerCohortId()
                                            : table.getRobotCohortIds(robot.robotId()))
                            .build());
        });
    }

    /** Returns the moved robots that are out of service, other than those that the query of the withdrawn cohorts finds. */
    private List<RobotStatusPage.Robot> selectStoppedDepartures(RobotStatusPage page) {
        return page.getRobotsList().stream()
                .filter(row -> row.getConnected()
                        && row.getStatus().getCondition() == RobotStatus.Condition.CONDITION_OUT_OF_SERVICE
                        && !isRetired(row.getRobotId())
                        && row.getCohortId() == table.getRobotCohortIds(row.getRobotId())
                        && !withdrawnCohorts.get(row.getCohortId()))
                .toList();
    }

    private Robots describeDepartures(List<RobotStatusPage.Robot> robots) {
        return new Robots(
                robots.size(),
                robots.stream()
                        .limit(RolloutProgress.MAX_LISTED_ROBOTS)
                        .map(robot -> isRetired(robot.getRobotId())
                                ? reader.describeRobot(robot, "retired")
                                : reader.describeRobot(robot))
                        .toList());
    }

    private boolean isRetired(int robotId) {
        return table.getRobotCohortIds(robotId) == Cohorts.RETIRED;
    }

    private static long getSilenceMillis(RobotStatusPage.Robot robot) {
        return robot.hasLastSeenAgeMillis() ? robot.getLastSeenAgeMillis() : Long.MAX_VALUE;
    }

    private static Robots describePage(
            RobotStatusPage page, Function<RobotStatusPage.Robot, RolloutProgress.DivergentRobot> description) {
        return new Robots(
                page.getMatchCount(),
                page.getRobotsList().stream()
                        .limit(RolloutProgress.MAX_LISTED_ROBOTS)
                        .map(description)
                        .toList());
    }

    private static List<Integer> findRevokedRobots(ControllerState state) {
        Set<String> names = new HashSet<>(state.getRevocations().getRobotNamesList());
        FleetTable table = state.getInventory().getTable();
        return IntStream.range(0, names.isEmpty() ? 0 : table.getRobotNamesCount())
                .filter(robotId -> names.contains(table.getRobotNames(robotId)))
                .boxed()
                .toList();
    }
}
