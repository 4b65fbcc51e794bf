package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.gate.design.GateCohort;
import dev.koru.gate.detector.incident.CusumDetector;
import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A confirmation of harm that coincides with the end of the watch, a refused step, an import, another probe or another rollout. */
class InterruptedConfirmationTest {
    private static final Duration CUT_TIMEOUT = Duration.ofSeconds(5);
    private static final int FLOODING_COHORT_ID = 7;

    /** The watch has lasted ten minutes when the harm begins. */
    private static final long SHORT_WATCH_MILLIS = 620_000;

    @Test
    void rollsBackGrossHarmThatBeginsJustBeforeTheEndOfTheWatch() {
        SimulatedFleet fleet = startWatch(createSpec().setWatchMillis(SHORT_WATCH_MILLIS));

        fleet.setBehavior(
                robot -> robot.takeoverFactor = robot.onCandidate || robot.secondsSinceAssignment < 30 ? 15 : 1);

        assertThat(fleet.awaitRollback(Duration.ofSeconds(70)).getEvidence().getRule())
                .isEqualTo(Evidence.Rule.RULE_GROSS_HARM);
    }

    @Test
    void endsTheWatchAfterTheConfirmationOfASurge() {
        SimulatedFleet fleet = startWatch(createSpec().setWatchMillis(SHORT_WATCH_MILLIS));

        fleet.setBehavior(robot -> robot.takeoverFactor = 12);

        assertThat(fleet.runUntil(fleet.gate::hasEnded, Duration.ofSeconds(70))).isTrue();
        fleet.assertNoRollback();
        assertThat(fleet.listCandidateCohortIds()).hasSize(72);
    }

    @ParameterizedTest
    @ValueSource(longs = {SHORT_WATCH_MILLIS, 720_000})
    void leavesAFloodingCohortOnTheOldModelAtTheEndOfTheWatch(long watchMillis) {
        SimulatedFleet fleet = startWatch(createSpec().setWatchMillis(watchMillis));
        startFlood(fleet);

        assertThat(fleet.runUntil(fleet.gate::hasEnded, Duration.ofMinutes(3))).isTrue();

        assertThat(fleet.listCandidateCohortIds()).hasSize(71).doesNotContain(FLOODING_COHORT_ID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsTheProbeOfGrossHarmAfterARefusedStep(boolean shared) {
        SimulatedFleet fleet = startWatch(createSpec());
        fleet.setBehavior(robot -> robot.takeoverFactor = shared || robot.onCandidate ? 12 : 1);
        fleet.refuseStepsUntil(step -> step.getOldArmCohortIdsCount() == 72, CUT_TIMEOUT);

        fleet.runFor(Duration.ofSeconds(1));

        assertThat(fleet.listCandidateCohortIds()).isEmpty();
        fleet.runFor(Duration.ofSeconds(70));
        assertThat(fleet.listRollbacks()).hasSize(shared ? 0 : 1);
    }

    @Test
    void rollsBackGrossHarmIfTheRepeatedProbeIsRefusedToo() {
        SimulatedFleet fleet = startWatch(createSpec());
        fleet.setBehavior(multiplyTakeovers(12));
        fleet.refuseStepsUntil(step -> step.getOldArmCohortIdsCount() == 72, CUT_TIMEOUT);

        fleet.refuseStepsUntil(step -> step.getRollbacksCount() > 0, Duration.ofSeconds(2));
    }

    @ParameterizedTest
    @CsvSource({"600, false", "600, true", "3600, true"})
    void repeatsTheProbeOfAFloodingCanaryAfterARefusedStep(double factor, boolean shared) {
        SimulatedFleet fleet = new SimulatedFleet(4, 0);
        fleet.hourlyTakeoverCount = 1;
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.1, 0.5));
        fleet.runFor(Duration.ofSeconds(10));
        int cohortId = fleet.listCandidateCohortIds().get(1);
        fleet.setBehavior(robot ->
                robot.takeoverFactor = robot.cohort.id() == cohortId && (shared || robot.onCandidate) ? factor : 1);
        fleet.refuseStepsUntil(step -> step.getOldArmCohortIdsList().contains(cohortId), Duration.ofSeconds(30));

        fleet.runFor(Duration.ofSeconds(1));

        assertThat(fleet.listCandidateCohortIds()).doesNotContain(cohortId);
        fleet.runFor(Duration.ofSeconds(70));
        assertThat(fleet.listRollbacks()).hasSize(shared ? 0 : 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesTheCandidateArmOfALocalProbeOffGrossHarm(boolean shared) {
        SimulatedFleet fleet = startWatch(createSpec());
        fleet.setBehavior(multiplyTakeovers(8, robot -> robot.cohort.siteId() == 0));
        fleet.awaitReturn(SimulatedFleet.listSiteCohortIds(0), Duration.ofMinutes(10), Duration.ofMinutes(2));

        fleet.setBehavior(robot ->
                robot.takeoverFactor = shared || robot.onCandidate || robot.secondsSinceAssignment < 30 ? 12 : 1);

        fleet.runUntil(() -> !fleet.gate.isOnCandidate(71), Duration.ofSeconds(10));
        assertThat(fleet.listCandidateCohortIds()).isEmpty();
        fleet.runFor(Duration.ofSeconds(70));
        if (shared) {
            fleet.assertNoRollback();
            fleet.setBehavior(multiplyTakeovers(8, robot -> robot.cohort.siteId() == 0));
        }
        assertThat(fleet.awaitRollback(Duration.ofHours(2)).getCohortIdsList())
                .isEqualTo(shared ? List.of(0, 1, 2, 3, 4, 5) : List.of());
    }

    @Test
    void drawsNoFirstPeriodOfALocalProbeDuringAConfirmationOfGrossHarm() {
        SimulatedFleet fleet = startWatch(createSpec());
        fleet.setBehavior(multiplyTakeovers(8, robot -> robot.cohort.siteId() == 0));
        fleet.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_STARTED, Duration.ofMinutes(10));
        fleet.runFor(Duration.ofSeconds(5));
        fleet.setBehavior(
                robot -> robot.takeoverFactor = robot.onCandidate || robot.secondsSinceAssignment < 45 ? 12 : 1);
        assertThat(fleet.runUntil(() -> fleet.listCandidateCohortIds().isEmpty(), Duration.ofSeconds(10)))
                .isTrue();

        fleet.runUntil(
                () -> fleet.gate.hasEnded() || !fleet.listCandidateCohortIds().isEmpty(), Duration.ofSeconds(55));

        assertThat(fleet.listCandidateCohortIds()).isEmpty();
    }

    @Test
    void rollsBackGrossHarmSoonAfterTheHarmOfALaterRollout() {
        SimulatedFleet fleet = startWatch(createSpec());
        BitSet takenIds = new BitSet();
        takenIds.set(0, 36);
        fleet.gate.setExcludedCohorts(takenIds);
        fleet.setBehavior(robot -> robot.takeoverFactor = robot.onCandidate ? 1 : 10);
        fleet.runFor(
                Duration.ofMillis(2 * CusumDetector.WINDOW_MILLIS - fleet.nowMillis % CusumDetector.WINDOW_MILLIS));
        fleet.gate.setExcludedCohorts(new BitSet());
        fleet.setBehavior(robot -> {});
        fleet.runFor(Duration.ofMinutes(1));

        fleet.setBehavior(multiplyTakeovers(12));

        assertThat(fleet.awaitRollback(Duration.ofSeconds(30)).getEvidence().getRule())
                .isEqualTo(Evidence.Rule.RULE_GROSS_HARM);
    }

    /** The cohort runs the promoted model for a moment whenever the later rollout releases it, which is no return of the probe. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "1, true", "5, true"})
    void judgesAFloodOnlyOnItsOwnReturnIfALaterRolloutTakesTheCohort(int exclusionCount, boolean harmful) {
        SimulatedFleet fleet = startWatch(createSpec());
        fleet.switchSeconds = 0;
        startFlood(fleet);
        BitSet takenIds = new BitSet();
        takenIds.set(FLOODING_COHORT_ID);
        for (int exclusion = 0; exclusion < exclusionCount; exclusion++) {
            fleet.setBehavior(robot -> {});
            fleet.runFor(Duration.ofSeconds(100));
            fleet.gate.setExcludedCohorts(takenIds);
            // The flood of the later model outlasts its switch.
            fleet.setBehavior(robot -> robot.takeoverFactor = robot.cohort.id() == FLOODING_COHORT_ID ? 900 : 1);
            fleet.runFor(Duration.ofSeconds(10));
            fleet.gate.setExcludedCohorts(new BitSet());
            fleet.runFor(Duration.ofSeconds(20));
            assertThat(fleet.gate.isOnCandidate(FLOODING_COHORT_ID)).isFalse();
        }

        fleet.setBehavior(multiplyTakeovers(harmful ? 900 : 1, robot -> robot.cohort.id() == FLOODING_COHORT_ID));
        fleet.runFor(Duration.ofMinutes(15));

        assertThat(fleet.listRollbacks())
                .flatExtracting(GateStep.Rollback::getCohortIdsList)
                .isEqualTo(harmful ? List.of(FLOODING_COHORT_ID) : List.of());
    }

    /** The interval of 240 s is shorter than the quiet time that precedes a return. */
    @ParameterizedTest
    @ValueSource(ints = {10, 240})
    void finishesTheReversalOfAFloodAlthoughImportsExtendTheWatch(int importIntervalSeconds) {
        SimulatedFleet fleet = startWatch(createSpec());
        startFlood(fleet);
        int exposedSeconds = 0;

        for (int second = 1; second <= 900 && fleet.listRollbacks().isEmpty(); second++) {
            fleet.runFor(Duration.ofSeconds(1));
            exposedSeconds += fleet.gate.isOnCandidate(FLOODING_COHORT_ID) ? 1 : 0;
            if (second % importIntervalSeconds == 0) {
                fleet.gate.extendWatch(List.of(new GateCohort(100 + second, 20 + second, "a", "pick", 1)));
            }
        }

        assertThat(fleet.listRollbacks())
                .flatExtracting(GateStep.Rollback::getCohortIdsList)
                .containsExactly(FLOODING_COHORT_ID);
        assertThat(exposedSeconds).isLessThanOrEqualTo(15);
    }

    private static SimulatedFleet startWatch(GateSpec.Builder spec) {
        SimulatedFleet fleet = new SimulatedFleet(12, 6);
        fleet.importHistory(age -> 1);
        fleet.startWatch(spec);
        return fleet;
    }

    /** Returns once a probe has taken the cohort off the candidate. */
    private static void startFlood(SimulatedFleet fleet) {
        fleet.setBehavior(multiplyTakeovers(900, robot -> robot.cohort.id() == FLOODING_COHORT_ID));
        assertThat(fleet.runUntil(() -> !fleet.gate.isOnCandidate(FLOODING_COHORT_ID), Duration.ofSeconds(18)))
                .isTrue();
    }
}
