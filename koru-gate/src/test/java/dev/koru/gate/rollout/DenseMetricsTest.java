package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.CYCLE_TIME;
import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep;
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

    private static Consumer<RobotSecond> multiplyPicks(double factor) {
        return robot -> robot.hourlyPickCount *= robot.onCandidate ? factor : 1;
    }
}
