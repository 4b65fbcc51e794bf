package dev.koru.gate.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.koru.gate.Metric;
import dev.koru.gate.Scope;
import dev.koru.gate.TestFleet;
import dev.koru.gate.TestRollout;
import dev.koru.gate.plan.GatePlan;
import dev.koru.gate.plan.GatePlanner;
import dev.koru.gate.plan.StageSpec;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AdvanceTest {
    private static final TestFleet FLEET = new TestFleet(8, 4, 60);
    private static final StageSpec FIRST_STAGE = StageSpec.ofFraction(0.25).withLimits(1.5, 2);

    private final TestRollout rollout = new TestRollout(
            FLEET,
            List.of(
                    FIRST_STAGE,
                    StageSpec.ofAllButHoldback().withLimits(1.5, 2),
                    StageSpec.ofAll().withSoak(Duration.ofSeconds(30))),
            2);

    @Test
    void goodModelPassesEveryStageAndTheSoak() {
        assertThat(rollout.runUntilDecision(900)).isInstanceOf(Verdict.Advance.class);
        rollout.startStage(1);
        assertThat(listKinds(rollout.gate.evaluate(TestRollout.FRESH)))
                .contains(HoldReason.Kind.STALE_DATA, HoldReason.Kind.INSUFFICIENT_EVIDENCE);
        assertThat(rollout.runUntilDecision(900)).isInstanceOf(Verdict.Advance.class);
        rollout.startStage(2);

        assertThat(listKinds(rollout.runUntilDecision(29))).containsExactly(HoldReason.Kind.SOAK);
        assertThat(rollout.runUntilDecision(1)).isInstanceOf(Verdict.Advance.class);
    }

    @Test
    void staleOrPartialDataNeverAdvancesButStillRollsBack() {
        assertThat(rollout.runUntilDecision(900)).isInstanceOf(Verdict.Advance.class);
        DataFreshness stale = new DataFreshness(TestRollout.PARTITION_COUNT, 5001);
        DataFreshness partial = new DataFreshness(TestRollout.PARTITION_COUNT + 1, 0);
        assertThat(listKinds(rollout.gate.evaluate(stale))).containsExactly(HoldReason.Kind.STALE_DATA);
        assertThat(listKinds(rollout.gate.evaluate(partial))).containsExactly(HoldReason.Kind.STALE_DATA);

        rollout.multiplyTakeovers(rollout::isCanary, 10);
        rollout.runUntilAlarm(30);

        assertThat(rollout.gate.evaluate(stale)).isInstanceOf(Verdict.RollBack.class);
        assertThat(rollout.gate.evaluate(partial)).isInstanceOf(Verdict.RollBack.class);
    }

    @Test
    void modelAtTheLimitDoesNotPass() {
        for (int seed = 0; seed < 10; seed++) {
            TestRollout trial = new TestRollout(FLEET, List.of(FIRST_STAGE), seed);
            trial.multiplyTakeovers(trial::isCanary, 1.5);

            assertThat(trial.runUntilDecision(1800)).as("seed %d", seed).isInstanceOf(Verdict.RollBack.class);
        }
    }

    @Test
    void stageWithNoAdvanceTestAndNoSoakHolds() {
        TestRollout trial = new TestRollout(new TestFleet(8, 4, 0), List.of(FIRST_STAGE), 2);

        assertThat(listKinds(trial.runUntilDecision(60))).containsExactly(HoldReason.Kind.INSUFFICIENT_EVIDENCE);
        assertThat(trial.plan.computeEstimates(trial.fleet.createHistory()).notes())
                .anyMatch(note -> note.contains("min_soak_seconds"));
    }

    @Test
    void stageWithNoAdvanceTestPassesAfterItsSoak() {
        TestRollout trial =
                new TestRollout(new TestFleet(8, 4, 0), List.of(FIRST_STAGE.withSoak(Duration.ofSeconds(30))), 2);

        assertThat(listKinds(trial.runUntilDecision(20))).containsExactly(HoldReason.Kind.SOAK);
        assertThat(trial.runUntilDecision(20)).isInstanceOf(Verdict.Advance.class);
    }

    @Test
    void canariesThatWorkLessHoldTheStage() {
        rollout.idleRobots = robotId -> robotId % 2 == 0 && rollout.isCanary(robotId / TestFleet.COHORT_SIZE);

        assertThat(listKinds(rollout.runUntilDecision(1800))).containsExactly(HoldReason.Kind.LOW_WORKING_TIME);
    }

    @Test
    void metricThatIsNotGatedNeitherRollsBackNorHolds() {
        GatePlan plan = new GatePlanner(FLEET.listCohorts(), FLEET.createHistory())
                .drawPlan(List.of(FIRST_STAGE), Set.of(Metric.STUCK), false, 1);
        TestRollout trial = new TestRollout(FLEET, plan, 1);
        trial.multiplyTakeovers(trial::isCanary, 10);

        assertThat(trial.runUntilDecision(900)).isInstanceOf(Verdict.Advance.class);
    }

    @Test
    void soakOnTheOldModelDoesNotPromote() {
        rollout.startStage(2);
        rollout.runUntilAlarm(5);
        rollout.revertedRobots = robotId -> true;
        assertThat(listKinds(rollout.runUntilDecision(60))).containsExactly(HoldReason.Kind.INSUFFICIENT_EVIDENCE);

        rollout.revertedRobots = robotId -> false;

        assertThat(rollout.runUntilDecision(60)).isInstanceOf(Verdict.Advance.class);
    }

    @Test
    void holdNamesTheSlowestTest() {
        Verdict.Hold hold = (Verdict.Hold) rollout.runUntilDecision(5);

        assertThat(hold.reasons())
                .singleElement()
                .extracting(HoldReason::message)
                .asString()
                .matches("20 tests need more events.* is below [0-9.]+");
    }

    @Test
    void explanationCoversEveryPooledScopeAndMetric() {
        rollout.runUntilAlarm(120);

        Explanation explanation = rollout.gate.explain(TestRollout.FRESH);

        assertThat(explanation.evidence()).hasSize(5 * Metric.COUNT);
        Evidence takeovers = explanation.evidence().get(0);
        assertThat(takeovers.scope()).isEqualTo(Scope.FLEET);
        assertThat(takeovers.controlCohortCount()).isEqualTo(24);
        assertThat(takeovers.canaryEventCount() / takeovers.canaryRobotHours()).isCloseTo(60, within(15.0));
        assertThat(takeovers.controlEventCount() / takeovers.controlRobotHours())
                .isCloseTo(60, within(10.0));
        assertThat(1.0).isBetween(takeovers.rateRatioLower(), takeovers.rateRatioUpper());
    }

    private static List<HoldReason.Kind> listKinds(Verdict verdict) {
        assertThat(verdict).isInstanceOf(Verdict.Hold.class);
        return ((Verdict.Hold) verdict).reasons().stream().map(HoldReason::kind).toList();
    }
}
