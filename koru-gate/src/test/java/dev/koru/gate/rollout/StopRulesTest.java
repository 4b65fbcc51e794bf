package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.PartitionCounter;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Robots that restart or shut down because of the candidate, and those that do so for other reasons. */
class StopRulesTest {
    private static final int SITE_COUNT = 4;
    private static final int COHORT_COUNT = SITE_COUNT * SimulatedFleet.COHORTS_PER_SITE;

    private final SimulatedFleet fleet = new SimulatedFleet(SITE_COUNT, 3);

    /** More canaries raise a detector's alarm with their first restarts, and its probe takes them off the candidate. */
    @ParameterizedTest
    @CsvSource({"0.01, 3", "0.1, 10", "0.5, 10"})
    void rollsBackCanariesThatKeepRestarting(double fraction, int timeoutMinutes) {
        fleet.start(createSpec(fraction));

        fleet.setBehavior(restartPeriodically(80, robot -> robot.onCandidate));

        fleet.runUntil(fleet.gate::hasEnded, Duration.ofMinutes(timeoutMinutes));
        assertThat(fleet.gate.hasEnded()).isTrue();
    }

    @Test
    void rollsBackOneCanaryThatRestartsBesideItsControls() {
        fleet.start(createSpec(0.5));
        int cohortId = fleet.listCandidateCohortIds().get(0);

        fleet.setBehavior(restartPeriodically(80, robot -> robot.onCandidate && robot.cohort.id() == cohortId));

        GateStep.Rollback rollback = fleet.awaitRollback(Duration.ofMinutes(3));
        assertThat(rollback.getCohortIdsList()).containsExactly(cohortId);
        assertThat(rollback.getEvidence().getRule()).isEqualTo(Evidence.Rule.RULE_CRASH);
    }

    @ParameterizedTest
    @CsvSource({"0.5, 0", "0.5, 4", "1, 0", "1, 4"})
    void keepsTheModelIfRobotsRestartOnBothModels(double fraction, int lastSiteId) {
        fleet.start(createSpec(fraction));
        fleet.runFor(Duration.ofMinutes(1));

        fleet.setBehavior(restartPeriodically(200, robot -> robot.cohort.siteId() <= lastSiteId));
        fleet.runFor(Duration.ofHours(1));

        fleet.assertNoRollback();
    }

    @Test
    void onlyProbesACanaryThatRestartsTwiceLongAfterItsSwitch() {
        fleet.start(createSpec(0.5));
        fleet.gate.setAdvanceAllowed(false);
        int cohortId = fleet.listCandidateCohortIds().get(0);
        fleet.runFor(Duration.ofMinutes(29));
        fleet.setBehavior(restartPeriodically(80, robot -> robot.cohort.id() == cohortId));
        fleet.runFor(Duration.ofSeconds(160));
        fleet.setBehavior(robot -> {});

        fleet.runFor(Duration.ofMinutes(30));

        fleet.assertNoRollback();
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED)).isNotEmpty();
    }

    @Test
    void pagesAndAssignsTheOldModelWhenAContinuousFleetShutsDown() {
        fleet.importHistory(age -> 1);
        fleet.startWatch(createSpec());

        fleet.setBehavior(new Shutdowns(robot -> true, Duration.ZERO, Duration.ofDays(1), PartitionCounter.STOPPED));
        fleet.runFor(Duration.ofMinutes(16));

        assertThat(fleet.listCandidateCohortIds()).isEmpty();
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_ALARM)).anyMatch(GateStep.Notice::getPage);
        fleet.assertNoRollback();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheModelAfterAShutdownOrOutageOfBothModels(boolean orderly) {
        fleet.importHistory(age -> 1);
        fleet.startWatch(createSpec());
        int flags = orderly ? PartitionCounter.STOPPED : 0;

        fleet.setBehavior(new Shutdowns(robot -> true, Duration.ofMinutes(90), Duration.ofHours(1), flags));
        fleet.runFor(Duration.ofHours(8));

        fleet.assertNoRollback();
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED)).isNotEmpty();
    }

    /** A candidate may have taken the links down, but a fleet that stays shut down for a day after a page is off on purpose. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheCandidateIfTheWatchEndsDuringAShutdownButNotDuringASilence(boolean orderly) {
        fleet.importHistory(age -> 1);
        fleet.startWatch(createSpec().setWatchMillis(Duration.ofHours(25).toMillis()));
        int flags = orderly ? PartitionCounter.STOPPED : 0;

        fleet.setBehavior(new Shutdowns(robot -> true, Duration.ZERO, Duration.ofDays(3), flags));
        fleet.runUntil(fleet.gate::hasEnded, Duration.ofHours(26));

        assertThat(fleet.gate.hasEnded()).isTrue();
        assertThat(fleet.listCandidateCohortIds()).hasSize(orderly ? COHORT_COUNT : 0);
    }

    /** Two restarts of all agents start a probe of the fleet, whose periods last for half an hour. */
    @Test
    void probesARiseOfTakeoversDuringAProbeOfStops() {
        fleet.importHistory(age -> 1);
        fleet.startWatch(createSpec());
        fleet.setBehavior(
                new Shutdowns(robot -> true, Duration.ofMinutes(30), Duration.ofSeconds(20), PartitionCounter.STOPPED));
        fleet.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_STARTED, Duration.ofMinutes(62));
        fleet.setBehavior(robot -> {});
        fleet.runFor(Duration.ofMinutes(5));
        int siteId = fleet.listCandidateCohortIds().get(0) / SimulatedFleet.COHORTS_PER_SITE;
        int[] harmedIds = fleet.listCandidateCohortIds().stream()
                .filter(id -> id / SimulatedFleet.COHORTS_PER_SITE == siteId)
                .mapToInt(Integer::intValue)
                .toArray();

        fleet.setBehavior(SimulatedFleet.multiplyTakeovers(15, robot -> robot.cohort.siteId() == siteId));

        assertThat(fleet.runUntil(
                        () -> Arrays.stream(harmedIds).noneMatch(fleet.gate::isOnCandidate), Duration.ofMinutes(15)))
                .isTrue();
    }

    @Test
    void ignoresTheNightsOfAFleetWithShifts() {
        fleet.startWatch(createSpec());

        fleet.setBehavior(
                new Shutdowns(robot -> true, Duration.ofHours(2), Duration.ofHours(1), PartitionCounter.STOPPED));
        fleet.runFor(Duration.ofHours(7));

        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED))
                .noneMatch(notice -> notice.getEvidence().getMetricName().equals("silence"));
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_ALARM)).isEmpty();
    }

    @Test
    void takesNoReturnFromAFailedGatewayForTheStartOfAShift() {
        fleet.startWatch(createSpec());
        Shutdowns shifts =
                new Shutdowns(robot -> true, Duration.ofHours(2), Duration.ofMinutes(5), PartitionCounter.STOPPED);
        fleet.setBehavior(shifts);
        fleet.runFor(Duration.ofHours(4));
        fleet.gate.getSummaries().maskSilence(fleet.nowMillis + 20_000);
        fleet.setBehavior(robot -> robot.reporting = false);
        fleet.runFor(Duration.ofSeconds(15));

        fleet.setBehavior(shifts);
        fleet.runFor(Duration.ofMinutes(8));

        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED))
                .noneMatch(notice -> notice.getEvidence().getMetricName().equals("silence"));
    }

    /** Operators or a supervisor start each stopped robot again. */
    @ParameterizedTest
    @CsvSource({"true, 30, 10", "true, 60, 1200", "true, 900, 300", "false, 30, 900"})
    void rollsBackAPromotedModelThatStopsItsRobotsAfterEachReturn(boolean orderly, int upSeconds, int downSeconds) {
        fleet.startWatch(createSpec());

        fleet.setBehavior(new Shutdowns(
                robot -> robot.onCandidate,
                Duration.ofSeconds(upSeconds),
                Duration.ofSeconds(downSeconds),
                orderly ? PartitionCounter.STOPPED : 0));

        fleet.runUntil(fleet.gate::hasEnded, Duration.ofHours(2));
        assertThat(fleet.listRollbacks()).isNotEmpty();
        assertThat(fleet.gate.hasEnded()).isTrue();
    }

    @Test
    void rollsBackASiteWhoseRobotsThePromotedModelShutsDown() {
        fleet.startWatch(createSpec());

        fleet.setBehavior(new Shutdowns(
                robot -> robot.onCandidate && robot.cohort.siteId() == 1,
                Duration.ofMinutes(1),
                Duration.ofMinutes(2),
                PartitionCounter.STOPPED));

        assertThat(fleet.awaitRollback(Duration.ofHours(2)).getCohortIdsList()).containsExactly(6, 7, 8, 9, 10, 11);
    }

    private Consumer<RobotSecond> restartPeriodically(int periodSeconds, Predicate<RobotSecond> filter) {
        long startMillis = fleet.nowMillis;
        return robot -> robot.flags =
                filter.test(robot) && ((fleet.nowMillis - startMillis) / 1000 + robot.robotId % 10) % periodSeconds == 0
                        ? PartitionCounter.UNCLEAN_RESTART
                        : 0;
    }

    /** Stops each robot that has passed {@code filter} for {@code uptime}, and starts it after {@code downtime}. */
    private static final class Shutdowns implements Consumer<RobotSecond> {
        private final Predicate<RobotSecond> filter;
        private final Duration uptime;
        private final Duration downtime;
        private final int lastFlags;
        private final long[] upSeconds = new long[COHORT_COUNT * SimulatedFleet.ROBOTS_PER_COHORT];
        private final long[] remainingDownSeconds = new long[upSeconds.length];

        Shutdowns(Predicate<RobotSecond> filter, Duration uptime, Duration downtime, int lastFlags) {
            this.filter = filter;
            this.uptime = uptime;
            this.downtime = downtime;
            this.lastFlags = lastFlags;
        }

        @Override
        public void accept(RobotSecond robot) {
            int id = robot.robotId;
            if (remainingDownSeconds[id] > 0) {
                remainingDownSeconds[id]--;
                robot.reporting = false;
                return;
            }
            upSeconds[id] = filter.test(robot) ? upSeconds[id] + 1 : 0;
            if (upSeconds[id] > uptime.toSeconds()) {
                upSeconds[id] = 0;
                remainingDownSeconds[id] = downtime.toSeconds();
                robot.flags = lastFlags;
            }
        }
    }
}
