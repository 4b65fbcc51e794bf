package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.COHORTS_PER_SITE;
import static dev.koru.gate.rollout.SimulatedFleet.ROBOTS_PER_COHORT;
import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.PartitionCounter;
import dev.koru.gate.proto.GateSpec;
import dev.koru.gate.state.CohortHold;
import dev.koru.gate.state.Conditions;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.HoldLimits;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep.Notice.Kind;
import dev.koru.protocol.wire.Hold;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RobotHoldTest {
    private static final int SITE_ROBOT_COUNT = COHORTS_PER_SITE * ROBOTS_PER_COHORT;

    private final SimulatedFleet fleet = new SimulatedFleet(4, 1);
    private final Set<Integer> heldRobotIds = new TreeSet<>();
    private final Map<Integer, Integer> harmedSecondsByRobotId = new HashMap<>();
    private Hold.Source source = Hold.Source.SOURCE_LOCAL_GUARD;
    private int metricId = BuiltInMetrics.TAKEOVER;
    private boolean flooded;
    private int rateRatio = 5;
    private int readStepCount;

    @ParameterizedTest
    @EnumSource(names = {"SOURCE_LOCAL_GUARD", "SOURCE_SITE_COMMAND", "SOURCE_SITE_DETECTOR"})
    void goodModelReturnsOnceItsProbeHasCleared(Hold.Source holdSource) {
        source = holdSource;
        startWatch(createSpec(), robot -> {});
        holdRobots(RobotHoldTest::isAtFirstSite);

        fleet.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofSeconds(10));
        assertThat(heldRobotIds).hasSize(SITE_ROBOT_COUNT);
        fleet.gate.failOver();
        fleet.awaitNotice(Kind.KIND_PROBE_CLEARED, Duration.ofHours(1));
        fleet.runFor(Duration.ofSeconds(5));

        assertThat(fleet.listNotices(Kind.KIND_PROBE_STARTED).get(0).getCohortIdsList())
                .hasSize(COHORTS_PER_SITE);
        assertThat(heldRobotIds).isEmpty();
        fleet.assertNoRollback();
    }

    /** Without events no return ends early, and with a history of none no return expects any. */
    @ParameterizedTest
    @CsvSource({
        "SOURCE_SITE_COMMAND, false, true, 16",
        "SOURCE_SITE_COMMAND, false, false, 16",
        "SOURCE_LOCAL_GUARD, false, true, 12",
        "SOURCE_SITE_DETECTOR, false, true, 12",
        "SOURCE_LOCAL_GUARD, true, true, 21",
        "SOURCE_SITE_DETECTOR, true, false, 21"
    })
    void goodModelReturnsToASiteWithoutEvents(
            Hold.Source holdSource, boolean holdFlooded, boolean hasHistory, int timeoutMinutes) {
        source = holdSource;
        flooded = holdFlooded;
        rateRatio = HoldLimits.MAX_RATE_RATIO;
        startQuietWatch(hasHistory);
        holdRobots(RobotHoldTest::isAtFirstSite);

        fleet.awaitNotice(Kind.KIND_PROBE_CLEARED, Duration.ofMinutes(timeoutMinutes));
        fleet.runFor(Duration.ofMinutes(30));

        assertThat(heldRobotIds).isEmpty();
        assertThat(fleet.listCandidateCohortIds()).hasSize(4 * COHORTS_PER_SITE);
        assertThat(fleet.listNotices(Kind.KIND_PROBE_STARTED)).hasSize(1);
    }

    @Test
    void newLeaderRepeatsTheScreeningReturn() {
        source = Hold.Source.SOURCE_SITE_COMMAND;
        startQuietWatch(true);
        holdRobots(RobotHoldTest::isAtFirstSite);
        fleet.awaitReturn(SimulatedFleet.listSiteCohortIds(0));
        fleet.runFor(Duration.ofMinutes(3));

        fleet.gate.failOver();

        fleet.awaitNotice(Kind.KIND_PROBE_CLEARED, Duration.ofMinutes(12));
    }

    @Test
    void screeningReturnClearsNothingWhileTheRobotsAreIdle() {
        source = Hold.Source.SOURCE_SITE_COMMAND;
        startQuietWatch(true);
        holdRobots(RobotHoldTest::isAtFirstSite);
        setBehavior(robot -> robot.working &= !isAtFirstSite(robot.robotId));

        fleet.runFor(Duration.ofMinutes(30));

        assertThat(fleet.listNotices(Kind.KIND_PROBE_CLEARED))
                .noneMatch(notice -> notice.getCohortIdsList().contains(0));
    }

    @Test
    void screeningReturnEndsAtAFloodBeforeItReachesEveryCohort() {
        source = Hold.Source.SOURCE_SITE_COMMAND;
        startWatch(createSpec(), robot -> {});
        holdRobots(RobotHoldTest::isAtFirstSite);
        setBehavior(SimulatedFleet.multiplyTakeovers(900, robot -> isAtFirstSite(robot.robotId)));
        fleet.awaitReturn(SimulatedFleet.listSiteCohortIds(0));

        assertThat(fleet.runUntil(() -> !fleet.gate.isOnCandidate(0), Duration.ofSeconds(6)))
                .isTrue();
        assertThat(heldRobotIds).hasSizeGreaterThanOrEqualTo(SITE_ROBOT_COUNT - 2 * ROBOTS_PER_COHORT);
        fleet.awaitRollback(Duration.ofHours(2));
        assertThat(fleet.listNotices(Kind.KIND_PROBE_CLEARED)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void operatorsReleaseEndsTheProbe(boolean afterReturn) {
        startWatch(createSpec(), robot -> {});
        holdRobots(RobotHoldTest::isAtFirstSite);
        fleet.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofSeconds(10));
        assertThat(fleet.runUntil(() -> !afterReturn || heldRobotIds.size() < SITE_ROBOT_COUNT, Duration.ofHours(1)))
                .isTrue();

        dismissCohorts(COHORTS_PER_SITE);
        fleet.gate.failOver();
        fleet.runFor(Duration.ofSeconds(3));
        assertThat(fleet.listCandidateCohortIds()).hasSize(4 * COHORTS_PER_SITE);

        fleet.runFor(Duration.ofMinutes(10));
        assertThat(fleet.listNotices(Kind.KIND_PROBE_STARTED)).hasSize(1);
        assertThat(fleet.listNotices(Kind.KIND_PROBE_UNDECIDED))
                .singleElement()
                .matches(notice -> !notice.getPage() && notice.getCohortIdsCount() == COHORTS_PER_SITE);
    }

    @Test
    void operatorsReleaseEndsTheProbeOnlyAfterAFreeze() {
        startWatch(createSpec(), robot -> {});
        holdRobots(RobotHoldTest::isAtFirstSite);
        fleet.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofSeconds(10));
        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of(0)));

        dismissCohorts(COHORTS_PER_SITE);
        fleet.runFor(Duration.ofMinutes(1));
        assertThat(fleet.listNotices(Kind.KIND_PROBE_UNDECIDED)).isEmpty();

        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of()));
        fleet.awaitNotice(Kind.KIND_PROBE_UNDECIDED, Duration.ofSeconds(3));
        assertThat(fleet.listCandidateCohortIds()).hasSize(4 * COHORTS_PER_SITE);
    }

    @Test
    void probeContinuesWithTheCohortsThatNoOperatorHasReleased() {
        startWatch(createSpec(), robot -> {});
        holdRobots(RobotHoldTest::isAtFirstSite);
        setBehavior(robot -> harmUntilHeld(
                robot, robotId -> robotId >= ROBOTS_PER_COHORT && isAtFirstSite(robotId), robot.onCandidate));
        fleet.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofSeconds(10));

        dismissCohorts(1);
        fleet.runFor(Duration.ofSeconds(3));

        assertThat(fleet.listCandidateCohortIds()).contains(0).doesNotContain(1);
        fleet.awaitRollback(Duration.ofHours(2));
    }

    @Test
    void watchEndsOnlyAfterTheProbeOfAHold() {
        startWatch(createSpec().setWatchMillis(Duration.ofMinutes(30).toMillis()), robot -> {});
        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of(0)));
        holdRobots(RobotHoldTest::isAtFirstSite);
        fleet.runFor(Duration.ofMinutes(31));
        assertThat(fleet.gate.hasEnded()).isFalse();

        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of()));

        assertThat(fleet.runUntil(fleet.gate::hasEnded, Duration.ofHours(1))).isTrue();
        fleet.runFor(Duration.ofSeconds(1));
        assertThat(heldRobotIds).isEmpty();
    }

    /** The guards end each return's flood after 10 s, long before the probe's washout ends. */
    @ParameterizedTest
    @ValueSource(ints = {BuiltInMetrics.TAKEOVER, BuiltInMetrics.CRASH})
    void probeProvesHarmThatTheGuardsCutShort(int harmedMetricId) {
        metricId = harmedMetricId;
        startWatch(createSpec(), robot -> {});
        holdRobots(RobotHoldTest::isAtFirstSite);
        setBehavior(robot -> harmUntilHeld(robot, RobotHoldTest::isAtFirstSite, robot.onCandidate));

        assertThat(fleet.awaitRollback(Duration.ofHours(2)).getCohortIdsList())
                .isNotEmpty()
                .allMatch(cohortId -> cohortId < COHORTS_PER_SITE);
        assertThat(fleet.listNotices(Kind.KIND_PROBE_CLEARED)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void floodThatGuardsHaveSeenGetsAReversal(boolean harmful) {
        flooded = true;
        startWatch(createSpec(), robot -> {});
        holdRobots(RobotHoldTest::isAtFirstSite);
        setBehavior(robot -> harmUntilHeld(robot, RobotHoldTest::isAtFirstSite, harmful && robot.onCandidate));

        if (harmful) {
            assertThat(fleet.awaitRollback(Duration.ofMinutes(11)).getEvidence().getRule())
                    .isEqualTo(Evidence.Rule.RULE_RATE);
        } else {
            fleet.awaitNotice(Kind.KIND_PROBE_CLEARED, Duration.ofMinutes(30));
            fleet.assertNoRollback();
        }
    }

    @Test
    void threeRobotsThatFloodAgainEndTheReturn() {
        flooded = true;
        startWatch(createSpec(), robot -> {});
        holdRobots(robotId -> robotId < ROBOTS_PER_COHORT);
        setBehavior(robot -> harmUntilHeld(robot, robotId -> robotId < 3, robot.onCandidate));

        assertThat(fleet.awaitRollback(Duration.ofMinutes(11)).getEvidence().getRule())
                .isEqualTo(Evidence.Rule.RULE_COHORT);
    }

    @Test
    void returnDoesNotWaitForRobotsThatHoldAgainWithoutEvents() {
        flooded = true;
        startWatch(createSpec(), robot -> {});
        holdRobots(robotId -> robotId < ROBOTS_PER_COHORT);
        setBehavior(robot -> {
            if (robot.onCandidate && robot.robotId < ROBOTS_PER_COHORT) {
                holdRobots(robotId -> robotId == robot.robotId);
            }
        });

        fleet.runFor(Duration.ofMinutes(60));

        assertThat(fleet.steps)
                .filteredOn(step -> step.getReleasedHoldCohortIdsCount() > 0)
                .hasSizeGreaterThan(1);
        fleet.assertNoRollback();
    }

    @Test
    void healthyRobotsDoNotReturnTheOnesThatEachReturnHarms() {
        IntPredicate harmed = robotId -> robotId >= ROBOTS_PER_COHORT && robotId < ROBOTS_PER_COHORT + 2;
        startWatch(createSpec(), robot -> {});
        holdRobots(harmed);
        setBehavior(robot -> harmUntilHeld(robot, harmed, robot.onCandidate));

        fleet.runFor(Duration.ofHours(3));

        assertThat(fleet.listNotices(Kind.KIND_PROBE_CLEARED))
                .noneMatch(notice -> notice.getCohortIdsList().contains(1));
    }

    @Test
    void faultyRobotCausesNoRollbackAndFewProbes() {
        IntPredicate faulty = robotId -> robotId == ROBOTS_PER_COHORT;
        startWatch(createSpec(), robot -> harmUntilHeld(robot, faulty, true));

        fleet.runFor(Duration.ofHours(8));

        fleet.assertNoRollback();
        assertThat(fleet.listNotices(Kind.KIND_PROBE_STARTED))
                .filteredOn(notice -> notice.getMessage().startsWith("Robots are held"))
                .hasSizeBetween(1, 5);
    }

    @Test
    void holdsAtManySitesShareOneProbe() {
        startWatch(createSpec(), robot -> {});
        holdRobots(robotId -> robotId % SITE_ROBOT_COUNT == 0);

        fleet.runFor(Duration.ofSeconds(10));

        assertThat(fleet.listNotices(Kind.KIND_PROBE_STARTED))
                .singleElement()
                .satisfies(notice -> assertThat(notice.getCohortIdsCount()).isEqualTo(4 * COHORTS_PER_SITE));
    }

    @Test
    void holdWaitsForTheEndOfAFreeze() {
        startWatch(createSpec(), robot -> {});
        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of(0)));
        holdRobots(RobotHoldTest::isAtFirstSite);
        fleet.runFor(Duration.ofMinutes(10));
        assertThat(heldRobotIds).hasSize(SITE_ROBOT_COUNT);

        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of()));
        fleet.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofSeconds(10));
    }

    @Test
    void holdThatNoProbeCanTestKeepsTheStageFromPassing() {
        metricId = CohortHold.UNKNOWN_METRIC_ID;
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.25));
        setBehavior(robot -> {});
        int canaryRobotId = ROBOTS_PER_COHORT * fleet.listCandidateCohortIds().get(0);
        holdRobots(robotId -> robotId == canaryRobotId);

        assertThat(fleet.runUntil(
                        () -> fleet.listHoldKinds().equals(List.of(GateHold.Kind.KIND_WARNING)), Duration.ofHours(12)))
                .isTrue();
        fleet.runFor(Duration.ofMinutes(1));
        assertThat(fleet.gate.getSaved().stageIndex()).isZero();

        heldRobotIds.clear();
        reportHolds();
        assertThat(fleet.runUntil(() -> fleet.gate.getSaved().stageIndex() == 1, Duration.ofHours(1)))
                .isTrue();
    }

    private static boolean isAtFirstSite(int robotId) {
        return robotId < SITE_ROBOT_COUNT;
    }

    private void startWatch(GateSpec.Builder spec, Consumer<RobotSecond> behavior) {
        fleet.importHistory(age -> 1);
        fleet.startWatch(spec);
        setBehavior(behavior);
    }

    private void startQuietWatch(boolean hasHistory) {
        fleet.hourlyTakeoverCount = 0;
        if (hasHistory) {
            fleet.importHistory(age -> 1);
        }
        Consumer<RobotSecond> behavior = robot -> {
            robot.hourlySafetyStopCount = 0;
            robot.pickFailureShare = 0;
        };
        setBehavior(behavior);
        fleet.startWatch(createSpec());
    }

    private void setBehavior(Consumer<RobotSecond> behavior) {
        fleet.setBehavior(robot -> {
            for (; readStepCount < fleet.steps.size(); readStepCount++) {
                List<Integer> releasedIds = fleet.steps.get(readStepCount).getReleasedHoldCohortIdsList();
                heldRobotIds.removeIf(robotId -> releasedIds.contains(robotId / ROBOTS_PER_COHORT));
            }
            robot.onCandidate &= !heldRobotIds.contains(robot.robotId);
            behavior.accept(robot);
        });
    }

    /** Floods, or crashes at the start and 10 s later. Either makes the robot's guard fire. */
    private void harmUntilHeld(RobotSecond robot, IntPredicate robots, boolean harmed) {
        if (!robots.test(robot.robotId) || !harmed) {
            return;
        }
        int seconds = robot.onCandidate ? harmedSecondsByRobotId.merge(robot.robotId, 1, Integer::sum) : 0;
        if (metricId != BuiltInMetrics.CRASH) {
            robot.takeoverFactor = 900;
        } else if (seconds % 10 == 1) {
            robot.flags = PartitionCounter.CRASHED;
        }
        if (seconds > 10) {
            harmedSecondsByRobotId.remove(robot.robotId);
            holdRobots(robotId -> robotId == robot.robotId);
        }
    }

    private void holdRobots(IntPredicate robots) {
        IntStream.range(0, 4 * SITE_ROBOT_COUNT).filter(robots).forEach(heldRobotIds::add);
        reportHolds();
    }

    private void dismissCohorts(int cohortCount) {
        heldRobotIds.removeIf(robotId -> robotId < cohortCount * ROBOTS_PER_COHORT);
        reportHolds();
        fleet.gate.setDismissedCohorts(IntStream.range(0, cohortCount).boxed().toList());
    }

    private void reportHolds() {
        OptionalInt metric = source == Hold.Source.SOURCE_SITE_COMMAND ? OptionalInt.empty() : OptionalInt.of(metricId);
        fleet.gate.setHolds(heldRobotIds.stream()
                .collect(Collectors.groupingBy(robotId -> robotId / ROBOTS_PER_COHORT, Collectors.summingInt(id -> 1)))
                .entrySet()
                .stream()
                .map(cohort -> new CohortHold(cohort.getKey(), cohort.getValue(), source, metric, flooded, rateRatio))
                .toList());
    }
}
