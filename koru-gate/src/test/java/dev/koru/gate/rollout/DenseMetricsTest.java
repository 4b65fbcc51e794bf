package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.CYCLE_TIME;
import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DenseMetricsTest {
    private final SimulatedFleet fleet = new SimulatedFleet(20, 7);

    DenseMetricsTest() {
        fleet.switchSeconds = 10;
    }

    @Test
    void rollsBackHalvedThroughputByDefault() {
        fleet.setBehavior(multiplyPicks(0.5));
        fleet.start(createSpec(0.2, 0.5));
        Evidence evidence = fleet.awaitRollback(Duration.ofSeconds(60)).getEvidence();
        assertThat(evidence.getMetricName()).isEqualTo("throughput");
        assertThat(evidence.getRatio()).isCloseTo(0.5, within(0.15));
        assertThat(evidence.getControl().getValue()).isCloseTo(294, withinPercentage(10));
    }

    @Test
    void promotesAModelWithinTheTolerance() {
        fleet.setBehavior(multiplyPicks(0.98));
        fleet.start(createSpec(0.2, 0.5));
        fleet.awaitPromotion(Duration.ofHours(3));
    }

    @Test
    void rollsBackAModelOnWhichRobotsStopWorking() {
        fleet.setBehavior(robot -> robot.working &= !robot.onCandidate);
        fleet.start(createSpec(0.2, 0.5));
        assertThat(fleet.awaitRollback(Duration.ofSeconds(30)).getEvidence().getMetricName())
                .isEqualTo("working_share");
    }

    @Test
    void toleratesAPauseInWorkAfterTheSwitch() {
        fleet.setBehavior(robot -> robot.working &= !robot.onCandidate || robot.secondsSinceAssignment > 20);
        fleet.start(createSpec(0.2, 0.5));

        fleet.runFor(Duration.ofMinutes(6));

        fleet.assertNoRollback();
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void rollsBackAWorkingShareBeyondItsLimitInTheEarlyStages(int pauseSeconds) {
        SimulatedFleet small = new SimulatedFleet(4, 18);
        small.setBehavior(robot -> robot.working &= robot.secondsSinceAssignment > small.switchSeconds + pauseSeconds
                && (!robot.onCandidate || (small.nowMillis / 1000 + 37L * robot.robotId) % 100 < 65));
        small.start(createSpec());

        small.runUntil(() -> small.gate.hasEnded() || small.gate.getSaved().stageIndex() > 1, Duration.ofHours(4));

        assertThat(small.awaitRollback(Duration.ZERO).getEvidence().getMetricName())
                .isEqualTo("working_share");
    }

    @Test
    void certifiesNoWorkingShareThatOnlyAPauseWouldExcuse() {
        fleet.setBehavior(
                robot -> robot.working &= !robot.onCandidate || (fleet.nowMillis / 1000 + robot.robotId) % 2 == 0);
        fleet.start(createSpec());

        fleet.runFor(Duration.ofSeconds(60));

        assertThat(fleet.gate.listHolds())
                .anyMatch(hold -> hold.getMessage().matches("More data is needed.*working_share.*"));
    }

    @Test
    void takesNoPauseAfterTheSwitchForALossOfThroughput() {
        SimulatedFleet large = new SimulatedFleet(400, 19);
        large.setBehavior(robot -> {
            robot.hourlyPickCount *= 0.35;
            robot.working &= robot.secondsSinceAssignment > large.switchSeconds + 11;
        });
        large.start(createSpec(0.2, 0.5));

        large.runFor(Duration.ofSeconds(100));

        large.assertNoRollback();
    }

    @Test
    void rollsBackASlowerCycleTimeDespiteOutliers() {
        fleet.setBehavior(robot -> robot.cycleTime = robot.onCandidate ? 12 : 10);
        fleet.start(createSpec(0.2, 0.5).addMetrics(CYCLE_TIME));
        assertThat(fleet.awaitRollback(Duration.ofSeconds(60)).getEvidence().getMetricName())
                .isEqualTo("cycle_time");
    }

    @Test
    void probesTheOnlyCanaryOfASmallFleet() {
        SimulatedFleet small = new SimulatedFleet(1, 8);
        small.setBehavior(robot -> robot.cycleTime = robot.onCandidate ? 15 : 10);
        small.start(createSpec().addMetrics(CYCLE_TIME));
        Evidence evidence = small.awaitRollback(Duration.ofMinutes(10)).getEvidence();
        assertThat(evidence.getMetricName()).isEqualTo("cycle_time");
        assertThat(evidence.getRatio()).isCloseTo(1.5, within(0.15));
    }

    @Test
    void holdsTheStageWhenTheCanariesStopSendingAMetric() {
        fleet.setBehavior(
                robot -> robot.cycleTime = robot.onCandidate && robot.secondsSinceAssignment > 200 ? Double.NaN : 10);
        fleet.start(createSpec(0.2, 0.5).addMetrics(CYCLE_TIME));
        fleet.runFor(Duration.ofMinutes(20));
        assertThat(fleet.gate.getSaved().stageIndex()).isZero();
        assertThat(fleet.gate.listHolds())
                .singleElement()
                .matches(hold -> hold.getKind() == GateHold.Kind.KIND_METRIC_MISSING
                        && hold.getMessage().contains("cycle_time"));
    }

    @Test
    void rollsBackThroughputThatHalvesAfterThePromotion() {
        fleet.startWatch(createSpec());
        fleet.setBehavior(multiplyPicks(0.5));
        assertThat(fleet.awaitRollback(Duration.ofMinutes(2)).getEvidence().getMetricName())
                .isEqualTo("throughput");
    }

    @Test
    void rollsBackAModelOnWhichRobotsStopWorkingAfterProbesHaveCleared() {
        SimulatedFleet small = new SimulatedFleet(4, 10);
        small.startWatch(createSpec());
        for (double demand : new double[] {0.55, 0.25}) {
            small.setBehavior(robot -> robot.hourlyPickCount *= demand);
            small.runFor(Duration.ofMinutes(20));
            small.setBehavior(robot -> {});
            small.runFor(Duration.ofMinutes(20));
        }
        assertThat(small.listNotices(GateStep.Notice.Kind.KIND_PROBE_CLEARED))
                .filteredOn(notice -> notice.getEvidence().getScope().getKind() == Scope.Kind.KIND_FLEET)
                .hasSize(2);

        small.setBehavior(robot -> robot.working &= !robot.onCandidate);

        assertThat(small.awaitRollback(Duration.ofMinutes(3)).getEvidence().getMetricName())
                .isEqualTo("working_share");
    }

    @Test
    void rollsBackAModelOnWhichRobotsStopWorkingOneByOne() {
        SimulatedFleet small = new SimulatedFleet(2, 11);
        small.startWatch(createSpec());
        long onsetMillis = small.nowMillis;

        small.setBehavior(robot -> robot.working &=
                !robot.onCandidate || small.nowMillis - onsetMillis < 60_000L * (robot.robotId * 37 % 144));

        assertThat(small.awaitRollback(Duration.ofHours(8)).getEvidence().getMetricName())
                .isEqualTo("working_share");
    }

    @Test
    void rollsBackASlowerCycleTimeAfterThePromotionInAFleetOfFewSites() {
        SimulatedFleet small = new SimulatedFleet(8, 12);
        small.setBehavior(robot -> robot.cycleTime = 10);
        small.startWatch(createSpec().addMetrics(CYCLE_TIME));

        small.setBehavior(robot -> robot.cycleTime = robot.onCandidate ? 13 : 10);

        assertThat(small.awaitRollback(Duration.ofMinutes(5)).getEvidence().getMetricName())
                .isEqualTo("cycle_time");
    }

    @Test
    void startsNoProbeWhenDemandStopsAtOneOfTwoSites() {
        SimulatedFleet small = new SimulatedFleet(2, 13);
        small.startWatch(createSpec());
        small.runFor(Duration.ofMinutes(10));

        small.setBehavior(robot -> robot.hourlyPickCount *= robot.cohort.id() < 6 ? 0.02 : 1);
        small.runFor(Duration.ofMinutes(10));

        assertThat(small.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED))
                .noneMatch(notice -> notice.getEvidence().getMetricName().equals("throughput"));
    }

    @Test
    void rollsBackADoubledMeanThatHasOneValuePerRobotHour() {
        SimulatedFleet small = new SimulatedFleet(10, 14);
        small.setBehavior(robot -> robot.cycleTime =
                (small.nowMillis / 1000 + 997L * robot.robotId) % 3600 > 0 ? Double.NaN : robot.onCandidate ? 20 : 10);
        small.runFor(Duration.ofHours(1));

        small.start(createSpec(0.2, 0.5).addMetrics(CYCLE_TIME));

        assertThat(small.awaitRollback(Duration.ofHours(4)).getEvidence().getMetricName())
                .isEqualTo("cycle_time");
    }

    @Test
    void endsAProbeUndecidedIfTheSuspectedMetricStopsArriving() {
        SimulatedFleet small = new SimulatedFleet(1, 15);
        small.setBehavior(robot -> robot.cycleTime = 10);
        small.startWatch(createSpec().addMetrics(CYCLE_TIME));
        small.steps.clear();
        small.setBehavior(robot -> robot.cycleTime = 20);
        small.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_STARTED, Duration.ofMinutes(2));

        small.setBehavior(robot -> {});

        small.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_UNDECIDED, Duration.ofHours(4));
        assertThat(small.listNotices(GateStep.Notice.Kind.KIND_PROBE_CLEARED)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, SimulatedFleet.COHORTS_PER_SITE})
    void rollsBackThroughputThatHalvesInOneCohortOrSiteAfterThePromotion(int cohortCount) {
        SimulatedFleet small = new SimulatedFleet(4, 9);
        List<Integer> harmedIds = IntStream.range(6, 6 + cohortCount).boxed().toList();
        small.startWatch(createSpec());
        small.setBehavior(
                robot -> robot.hourlyPickCount *= robot.onCandidate && harmedIds.contains(robot.cohort.id()) ? 0.5 : 1);
        GateStep.Rollback rollback = small.awaitRollback(Duration.ofHours(12));
        assertThat(rollback.getEvidence().getMetricName()).isEqualTo("throughput");
        assertThat(rollback.getCohortIdsList()).isEqualTo(harmedIds);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, SimulatedFleet.COHORTS_PER_SITE})
    void rollsBackThroughputThatHalvesInOneCohortOrSiteAtItsSwitch(int cohortCount) {
        SimulatedFleet small = new SimulatedFleet(4, 16);
        List<Integer> harmedIds = IntStream.range(6, 6 + cohortCount).boxed().toList();
        small.setBehavior(
                robot -> robot.hourlyPickCount *= robot.onCandidate && harmedIds.contains(robot.cohort.id()) ? 0.5 : 1);
        small.startWatch(createSpec());

        assertThat(small.awaitRollback(Duration.ofHours(2)).getCohortIdsList()).isEqualTo(harmedIds);
    }

    @Test
    void probesAChangeThatPersistsAfterADipHasUsedTheProbeBudget() {
        SimulatedFleet small = new SimulatedFleet(2, 17);
        small.startWatch(createSpec());
        for (double demand : new double[] {0.55, 0.25}) {
            small.setBehavior(robot -> robot.hourlyPickCount *= demand);
            small.runFor(Duration.ofMinutes(20));
            small.setBehavior(robot -> {});
            small.runFor(Duration.ofMinutes(40));
        }

        small.setBehavior(multiplyPicks(0.45));

        assertThat(small.runUntil(() -> !small.listRollbacks().isEmpty(), Duration.ofMinutes(30)))
                .isFalse();
        assertThat(small.awaitRollback(Duration.ofMinutes(30)).getEvidence().getMetricName())
                .isEqualTo("throughput");
    }

    private static Consumer<RobotSecond> multiplyPicks(double factor) {
        return robot -> robot.hourlyPickCount *= robot.onCandidate ? factor : 1;
    }
}
