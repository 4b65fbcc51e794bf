package dev.koru.gate.decision;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.gate.Metric;
import dev.koru.gate.Scope;
import dev.koru.gate.TestFleet;
import dev.koru.gate.TestRollout;
import dev.koru.gate.history.HistoryTotals;
import dev.koru.gate.plan.StageSpec;
import dev.koru.gate.proto.CohortDay;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class RollbackTest {
    private static final TestFleet FLEET = new TestFleet(16, 6, 6);
    private static final List<StageSpec> STAGES =
            List.of(StageSpec.ofFraction(1 / 6.0), StageSpec.ofAll().withSoak(Duration.ofHours(1)));

    private final TestRollout rollout = new TestRollout(FLEET, STAGES, 1);
    private final int firstCanary = rollout.plan.getCanaryCohortIds(0).get(0);

    @Test
    void fleetWideHarmRollsBackWithItsEvidence() {
        rollout.multiplyTakeovers(rollout::isCanary, 10);

        Evidence evidence = awaitRollback(20);

        assertThat(evidence.metric()).isEqualTo(Metric.TAKEOVER);
        assertThat(evidence.rateRatioLower()).isBetween(1.0, 10.0);
        assertThat(evidence.rateRatioUpper()).isGreaterThan(10);
        assertThat(evidence.summary()).startsWith("takeover in ").contains(evidence.canaryEventCount() + " events in ");
    }

    @Test
    void lateHarmIsNotHiddenByTheHealthyTimeBeforeIt() {
        rollout.runUntilAlarm(1800);
        assertThat(rollout.gate.hasAlarm()).isFalse();
        rollout.multiplyTakeovers(rollout::isCanary, 10);

        assertThat(awaitRollback(30).summary()).startsWith("takeover").endsWith("the latest events suggest about 9.5");
    }

    @Test
    void harmToOneTaskIsCaughtWhileTheOtherImproves() {
        rollout.effect =
                (robotId, cohortId, metric) -> !rollout.isCanary(cohortId) ? 1 : isPicking(cohortId) ? 1.9 : 0.1;

        assertThat(awaitRollback(900).scope()).isEqualTo(Scope.ofTask("pick"));
    }

    @Test
    void harmIsCaughtWhileFewRobotsOfACohortWork() {
        rollout.idleRobots = robotId -> robotId % TestFleet.COHORT_SIZE > 2;
        rollout.multiplyTakeovers(cohortId -> cohortId == firstCanary, 100);

        assertThat(awaitCohortRollback(900).metric()).isEqualTo(Metric.TAKEOVER);
    }

    @Test
    void surgeInBothArmsRaisesNoAlarm() {
        rollout.effect = (robotId, cohortId, metric) -> 8;

        rollout.runUntilAlarm(600);

        assertThat(rollout.gate.hasAlarm()).isFalse();
    }

    @Test
    void oneFaultyRobotRaisesNoAlarm() {
        rollout.effect = (robotId, cohortId, metric) -> robotId == firstCanary * TestFleet.COHORT_SIZE ? 50 : 1;

        rollout.runUntilAlarm(1800);

        assertThat(rollout.gate.hasAlarm()).isFalse();
    }

    @Test
    void pickFailuresAreComparedPerAttempt() {
        rollout.pickAttemptsByRobot = robotId -> rollout.isCanary(robotId / TestFleet.COHORT_SIZE) ? 3 : 1;
        rollout.effect =
                (robotId, cohortId, metric) -> metric == Metric.PICK_FAILURE && rollout.isCanary(cohortId) ? 3 : 1;
        rollout.runUntilAlarm(600);
        assertThat(rollout.gate.hasAlarm()).isFalse();

        rollout.pickAttemptsByRobot = robotId -> 1;

        assertThat(awaitRollback(600).metric()).isEqualTo(Metric.PICK_FAILURE);
    }

    @Test
    void cohortThatStaysBadOnTheOldModelHasALocalCause() {
        rollout.multiplyTakeovers(cohortId -> cohortId == firstCanary, 10);
        assertThat(awaitCohortRollback(900).metric()).isEqualTo(Metric.TAKEOVER);

        assertThat(followUpAfterRollback()).isEqualTo(FollowUp.Cause.LOCAL);
    }

    @Test
    void cohortThatRecoversOnTheOldModelHasNoLocalCause() {
        rollout.multiplyTakeovers(cohortId -> cohortId == firstCanary && rollout.isCanary(cohortId), 10);
        awaitCohortRollback(900);

        assertThat(followUpAfterRollback()).isEqualTo(FollowUp.Cause.MODEL_OR_TRANSIENT);
    }

    @Test
    void alarmOfTheOnlyCanaryRollsBackTheRollout() {
        TestRollout small = new TestRollout(new TestFleet(1, 4, 6), StageSpec.DEFAULTS, 1);
        small.runUntilAlarm(5);
        small.silentCohorts = small::isCanary;

        assertThat(small.runUntilAlarm(700)).isInstanceOf(Verdict.RollBack.class);
    }

    @Test
    void silenceOfOneTaskRollsBack() {
        rollout.runUntilAlarm(5);
        rollout.silentCohorts = cohortId -> rollout.isCanary(cohortId) && isPicking(cohortId);

        assertThat(awaitRollback(35).metric()).isEqualTo(Metric.SILENCE);
    }

    @Test
    void maskedSilenceIsNoEvidence() {
        rollout.runUntilAlarm(5);
        rollout.silentCohorts = rollout::isCanary;
        rollout.monitors.forEach(monitor -> monitor.maskSilence(rollout.getNowMillis() + 20_000));

        assertThat(rollout.runUntilAlarm(700)).isInstanceOf(Verdict.Hold.class);
    }

    @Test
    void outageOfWholeSitesIsNoEvidence() {
        rollout.runUntilAlarm(5);
        rollout.silentCohorts = cohortId -> true;

        assertThat(rollout.runUntilAlarm(700)).isInstanceOf(Verdict.Hold.class);
    }

    @Test
    void silentCohortIsRolledBackOnlyAfterLongerThanAnOutage() {
        rollout.runUntilAlarm(5);
        rollout.silentCohorts = cohortId -> cohortId == firstCanary;

        assertThat(((Verdict.Hold) rollout.runUntilAlarm(400)).reasons())
                .extracting(HoldReason::kind)
                .contains(HoldReason.Kind.COHORT_LOST);
        assertThat(awaitCohortRollback(300).summary())
                .startsWith("silence in cohort")
                .contains("are silent");
    }

    @Test
    void lostCohortHoldsTheStageThroughALaterOutageOfItsControls() {
        rollout.runUntilAlarm(5);
        rollout.silentCohorts = cohortId -> cohortId == firstCanary;
        rollout.runUntilAlarm(60);
        rollout.silentCohorts = cohortId -> true;

        assertThat(((Verdict.Hold) rollout.runUntilAlarm(700)).reasons())
                .extracting(HoldReason::kind)
                .contains(HoldReason.Kind.COHORT_LOST);
    }

    @Test
    void cohortThatWasSilentBeforeItGotTheCandidateIsNotRolledBack() {
        TestRollout growing = new TestRollout(FLEET, List.of(STAGES.get(0), StageSpec.ofAllButHoldback()), 1);
        int silentId = growing.plan.getCanaryCohortIds(1).stream()
                .filter(id -> !growing.isCanary(id))
                .findFirst()
                .orElseThrow();
        growing.runUntilAlarm(5);
        growing.silentCohorts = cohortId -> cohortId == silentId;
        growing.runUntilAlarm(20);
        growing.startStage(1);

        growing.runUntilAlarm(700);

        assertThat(growing.gate.hasAlarm()).isFalse();
    }

    @Test
    void crashesOfOneHardwareRevisionRollBack() {
        rollout.runUntilAlarm(5);
        IntPredicate affected = cohortId -> rollout.isCanary(cohortId)
                && FLEET.getCohort(cohortId).hardwareRevision().equals("r1");
        rollout.crashingRobots = robotId -> affected.test(robotId / TestFleet.COHORT_SIZE);

        assertThat(awaitRollback(1).metric()).isEqualTo(Metric.CRASH);
    }

    @Test
    void cohortThatMostlyCrashedOffTheCandidateIsRolledBack() {
        rollout.runUntilAlarm(600);
        rollout.revertedRobots =
                robotId -> robotId / TestFleet.COHORT_SIZE == firstCanary && robotId % TestFleet.COHORT_SIZE < 7;
        rollout.crashingRobots = rollout.revertedRobots;

        assertThat(awaitCohortRollback(1).metric()).isEqualTo(Metric.CRASH);
    }

    @Test
    void brokenPickCounterOnAControlRaisesNoAlarm() {
        int brokenId = rollout.plan.getHoldbackCohortIds().get(0) * TestFleet.COHORT_SIZE;
        rollout.pickAttemptsByRobot = robotId -> robotId == brokenId ? 100_000 : 1;

        rollout.runUntilAlarm(3600);

        assertThat(rollout.gate.hasAlarm()).isFalse();
        List<CohortDay> days = rollout.monitors.get(0).exportHistory().getDays(brokenId / TestFleet.COHORT_SIZE);
        assertThat(HistoryTotals.computePickAttemptRate(days)).isBetween(1.0, 1.15);
    }

    @Test
    void grossHarmWithoutControlsRollsBackButASurgeOnlyHolds() {
        rollout.startStage(1);
        rollout.multiplyTakeovers(cohortId -> true, 3);
        assertThat(((Verdict.Hold) rollout.runUntilAlarm(600)).reasons())
                .extracting(HoldReason::kind)
                .contains(HoldReason.Kind.WARNING);

        rollout.multiplyTakeovers(cohortId -> true, 10);

        assertThat(awaitRollback(20).summary()).contains("expected from history");
    }

    private static boolean isPicking(int cohortId) {
        return FLEET.getCohort(cohortId).task().equals("pick");
    }

    private Evidence awaitRollback(int maxSeconds) {
        Verdict verdict = rollout.runUntilAlarm(maxSeconds);
        assertThat(verdict).isInstanceOf(Verdict.RollBack.class);
        return ((Verdict.RollBack) verdict).evidence();
    }

    private Evidence awaitCohortRollback(int maxSeconds) {
        Verdict verdict = rollout.runUntilAlarm(maxSeconds);
        assertThat(verdict)
                .isInstanceOfSatisfying(
                        Verdict.RollBackCohort.class,
                        rollback -> assertThat(rollback.cohortId()).isEqualTo(firstCanary));
        return ((Verdict.RollBackCohort) verdict).evidence();
    }

    private FollowUp.Cause followUpAfterRollback() {
        rollout.rollBackCohort(firstCanary);
        Verdict verdict = rollout.runUntilAlarm(3600);
        assertThat(((Verdict.Hold) verdict).reasons().get(0).kind()).isEqualTo(HoldReason.Kind.COHORT_ROLLED_BACK);
        List<FollowUp> followUps = rollout.gate.explain(TestRollout.FRESH).followUps();
        assertThat(followUps).extracting(FollowUp::cohortId).containsExactly(firstCanary);
        return followUps.get(0).cause();
    }
}
