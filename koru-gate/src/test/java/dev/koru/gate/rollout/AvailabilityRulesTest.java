package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.PartitionCounter;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AvailabilityRulesTest {
    private final SimulatedFleet fleet = new SimulatedFleet(10, 5);

    @Test
    void rollsBackWhenTheCanariesGoSilent() {
        fleet.setBehavior(robot -> robot.reporting = !robot.onCandidate || robot.secondsSinceAssignment < 30);
        fleet.start(createSpec(0.1, 0.5));
        assertWholeRollback(Duration.ofSeconds(70), "silence");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void judgesASilenceThatOutlastsAFailureOfAGateway(boolean onlyCanaries) {
        fleet.start(createSpec(0.1, 0.5));
        fleet.runFor(Duration.ofMinutes(1));
        fleet.gate.getSummaries().maskSilence(fleet.nowMillis + 20_000);

        fleet.setBehavior(robot -> robot.reporting = onlyCanaries && !robot.onCandidate);
        fleet.runFor(Duration.ofMinutes(1));

        assertThat(fleet.listRollbacks()).hasSize(onlyCanaries ? 1 : 0);
    }

    @Test
    void ignoresSilencesThatPrecedeTheSwitchWhileTheCanariesPause() {
        // An identical fleet reveals the draw in advance.
        SimulatedFleet twin = new SimulatedFleet(15, 5);
        twin.runFor(Duration.ofSeconds(304));
        twin.gate.start(createSpec(0.2, 0.5).build(), 1);
        SimulatedFleet paused = new SimulatedFleet(15, 5);
        paused.runFor(Duration.ofMinutes(5));
        paused.setBehavior(robot -> {
            int index = robot.robotId % SimulatedFleet.ROBOTS_PER_COHORT;
            robot.reporting = index != 0 || !twin.gate.isOnCandidate(robot.cohort.id());
            robot.working &= index == 1 || !robot.assignedCandidate || robot.secondsSinceAssignment > 10;
        });
        paused.runFor(Duration.ofSeconds(4));

        paused.gate.start(twin.gate.getPlan());
        assertThat(paused.listCandidateCohortIds()).isEqualTo(twin.listCandidateCohortIds());
        paused.runFor(Duration.ofMinutes(1));

        paused.assertNoRollback();
    }

    @Test
    void rollsBackOneCohortThatStaysSilentAfterItsSwitch() {
        fleet.start(createSpec(0.1, 0.5));
        int lostId = fleet.listCandidateCohortIds().get(1);
        fleet.setBehavior(robot -> robot.reporting = robot.cohort.id() != lostId || robot.secondsSinceAssignment < 30);
        fleet.runFor(Duration.ofMinutes(9));
        assertThat(fleet.listHoldKinds()).contains(GateHold.Kind.KIND_COHORT_LOST);
        fleet.assertNoRollback();
        assertThat(fleet.awaitRollback(Duration.ofMinutes(2)).getCohortIdsList())
                .containsExactly(lostId);
    }

    @Test
    void rollsBackASilentCohortDuringTheOutageOfAnotherSite() {
        fleet.start(createSpec(0.1, 0.5));
        int lostId = fleet.listCandidateCohortIds().get(1);

        fleet.setBehavior(robot -> robot.reporting =
                robot.cohort.siteId() != 9 && (robot.cohort.id() != lostId || robot.secondsSinceAssignment < 30));

        assertThat(fleet.awaitRollback(Duration.ofMinutes(11)).getCohortIdsList())
                .containsExactly(lostId);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 15})
    void probesASilentSiteWithoutControlsOnlyIfTheLossFollowsASwitch(int delayMinutes) {
        fleet.start(createSpec(1));
        fleet.runFor(Duration.ofMinutes(delayMinutes));

        fleet.setBehavior(robot -> robot.reporting = robot.cohort.siteId() != 1);
        fleet.runFor(Duration.ofMinutes(11));

        fleet.assertNoRollback();
        assertThat(fleet.listCandidateCohortIds()).hasSize(delayMinutes == 1 ? 54 : 60);
    }

    @Test
    void rollsBackASiteThatGoesSilentInEachPeriodOfItsProbe() {
        fleet.setBehavior(robot -> robot.reporting =
                robot.cohort.siteId() != 1 || !robot.onCandidate || robot.secondsSinceAssignment < 30);
        fleet.start(createSpec(1));

        assertThat(fleet.awaitRollback(Duration.ofHours(2)).getCohortIdsList()).containsExactly(6, 7, 8, 9, 10, 11);
    }

    @Test
    void returnsACohortThatGoesSilentInItsProbeToTheOldModel() {
        fleet.setBehavior(robot ->
                robot.reporting = robot.cohort.id() != 7 || !robot.onCandidate || robot.secondsSinceAssignment < 30);
        fleet.start(createSpec(1));
        assertThat(fleet.runUntil(() -> !fleet.gate.isOnCandidate(7), Duration.ofMinutes(11)))
                .isTrue();
        assertThat(fleet.runUntil(() -> fleet.gate.isOnCandidate(7), Duration.ofHours(2)))
                .isTrue();

        assertThat(fleet.runUntil(() -> !fleet.gate.isOnCandidate(7), Duration.ofHours(1)))
                .isTrue();
    }

    @Test
    void probesAPromptLossIfControlsHaveOutagesToo() {
        fleet.start(createSpec(0.02, 0.2, 0.5));
        fleet.gate.setAdvanceAllowed(false);
        int controlId = fleet.listCandidateCohortIds().get(0) ^ 1;
        fleet.setBehavior(robot -> robot.reporting = robot.cohort.id() != controlId);
        fleet.runFor(Duration.ofMinutes(15));
        fleet.setBehavior(robot -> {});
        fleet.runFor(Duration.ofMinutes(1));
        int lostId = fleet.gate.forceAdvance().getAdvance().getAddedCohortIds(0);
        fleet.runFor(Duration.ofSeconds(30));

        fleet.setBehavior(robot -> robot.reporting = robot.cohort.id() != lostId);
        fleet.runFor(Duration.ofMinutes(11));

        fleet.assertNoRollback();
        assertThat(fleet.listCandidateCohortIds()).doesNotContain(lostId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void probesAScopeAgainOnlyForALongerLoss(boolean wholeFleet) {
        fleet.startWatch(createSpec());
        Consumer<RobotSecond> outage = robot -> robot.reporting = !wholeFleet && robot.cohort.id() != 7;
        fleet.setBehavior(outage);
        fleet.runFor(Duration.ofMinutes(20));
        assertThat(fleet.gate.isOnCandidate(7)).isFalse();
        fleet.setBehavior(robot -> {});
        for (int hour = 0; hour < 50 && !fleet.gate.explain().probes().isEmpty(); hour++) {
            fleet.runFor(Duration.ofHours(1));
        }
        fleet.runFor(Duration.ofMinutes(5));

        fleet.setBehavior(outage);

        assertThat(fleet.runUntil(() -> !fleet.gate.isOnCandidate(7), Duration.ofMinutes(25)))
                .isFalse();
        assertThat(fleet.runUntil(() -> !fleet.gate.isOnCandidate(7), Duration.ofMinutes(10)))
                .isTrue();
    }

    @Test
    void probesACohortWhoseAccessPointFailsMinutesAfterItsSwitch() {
        fleet.start(createSpec(0.1, 0.5));
        int lostId = fleet.listCandidateCohortIds().get(1);
        fleet.runFor(Duration.ofMinutes(5));

        fleet.setBehavior(robot -> robot.reporting = robot.cohort.id() != lostId);
        fleet.runFor(Duration.ofMinutes(15));

        fleet.assertNoRollback();
        assertThat(fleet.listCandidateCohortIds()).doesNotContain(lostId);
    }

    @Test
    void rollsBackOneCohortThatGoesSilentMinutesAfterEachSwitch() {
        fleet.start(createSpec(0.1, 0.5));
        int lostId = fleet.listCandidateCohortIds().get(1);

        fleet.setBehavior(robot -> robot.reporting =
                robot.cohort.id() != lostId || !robot.onCandidate || robot.secondsSinceAssignment < 240);

        assertThat(fleet.awaitRollback(Duration.ofHours(1)).getCohortIdsList()).containsExactly(lostId);
    }

    /** The lease returns a silent robot to the old model after 120 s. It then reports, and gets the candidate again. */
    @ParameterizedTest
    @ValueSource(doubles = {0.01, 1})
    void rollsBackAModelThatTakesTheLinkDownAfterEachLeaseExpiry(double fraction) {
        fleet.setBehavior(robot -> {
            long phaseSeconds = robot.secondsSinceAssignment % 130;
            robot.reporting = !robot.onCandidate || phaseSeconds < 10;
        });
        fleet.start(createSpec(fraction));
        assertWholeRollback(Duration.ofMinutes(15), "silence");
        assertThat(fleet.gate.getSaved().promoted()).isFalse();
    }

    @Test
    void onlyProbesACohortWhoseOneRobotKeepsLosingItsLink() {
        Predicate<RobotSecond> present = robot -> robot.robotId % SimulatedFleet.ROBOTS_PER_COHORT == 0;
        fleet.setBehavior(robot -> robot.reporting = present.test(robot));
        fleet.start(createSpec(0.1, 0.5));
        int cohortId = fleet.listCandidateCohortIds().get(1);
        fleet.runFor(Duration.ofMinutes(3));

        fleet.setBehavior(robot -> robot.reporting =
                present.test(robot) && (robot.cohort.id() != cohortId || fleet.nowMillis / 1000 % 170 < 30));
        fleet.runUntil(() -> !fleet.gate.isOnCandidate(cohortId), Duration.ofMinutes(15));

        fleet.assertNoRollback();
        assertThat(fleet.listCandidateCohortIds()).doesNotContain(cohortId);
    }

    @Test
    void doesNotJoinShortLossesIntoALastingOne() {
        fleet.start(createSpec(0.1, 0.5));
        int cohortId = fleet.listCandidateCohortIds().get(1);
        fleet.setBehavior(robot -> robot.reporting = robot.cohort.id() != cohortId
                || (robot.secondsSinceAssignment > 130 && robot.secondsSinceAssignment % 100 < 50)
                || robot.secondsSinceAssignment < 10);
        fleet.runFor(Duration.ofMinutes(15));
        assertThat(fleet.listRollbacks())
                .noneMatch(rollback -> rollback.getEvidence().getRule() == Evidence.Rule.RULE_SILENCE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void usesAFewCohortsOnTheOldModelToTellHarmFromAnOutage(boolean outage) {
        fleet.startWatch(createSpec());
        BitSet excluded = new BitSet();
        IntStream.range(0, 4).forEach(site -> excluded.set(site * SimulatedFleet.COHORTS_PER_SITE + 1));
        fleet.gate.setExcludedCohorts(excluded);
        fleet.runFor(Duration.ofMinutes(1));
        fleet.setBehavior(robot -> robot.reporting = !outage && excluded.get(robot.cohort.id()));
        fleet.runFor(Duration.ofMinutes(1));
        assertThat(fleet.listRollbacks()).hasSize(outage ? 0 : 1);
    }

    @Test
    void rollsBackAModelWhoseIncidentsCutTheLink() {
        fleet.setBehavior(robot ->
                robot.reporting = !robot.onCandidate || (fleet.nowMillis / 1000 + 37L * robot.robotId) % 450 >= 20);
        fleet.start(createSpec(0.2, 0.5));
        assertWholeRollback(Duration.ofMinutes(5), "silence");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, PartitionCounter.STOPPED})
    void doesNotPromoteAFleetThatIsSilentOrSwitchedOff(int lastFlags) {
        fleet.start(createSpec(1));
        fleet.runFor(Duration.ofMinutes(25));
        stopRobots(robot -> true, lastFlags);
        fleet.runFor(Duration.ofMinutes(11));
        assertThat(fleet.listCandidateCohortIds().isEmpty()).isEqualTo(lastFlags == 0);
        fleet.runFor(Duration.ofHours(30));
        assertThat(fleet.gate.getSaved().promoted()).isFalse();
        assertThat(fleet.listCandidateCohortIds().isEmpty()).isEqualTo(lastFlags == 0);
        assertThat(fleet.listHoldKinds())
                .contains(lastFlags == 0 ? GateHold.Kind.KIND_PROBE : GateHold.Kind.KIND_NOT_ON_CANDIDATE);
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_ALARM).isEmpty())
                .isEqualTo(lastFlags == PartitionCounter.STOPPED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, PartitionCounter.STOPPED})
    void rollsNothingBackAtTheEndOfATasksShift(int lastFlags) {
        fleet.start(createSpec(0.5));
        fleet.runFor(Duration.ofMinutes(2));
        stopRobots(robot -> robot.cohort.task().equals("pack"), lastFlags);
        fleet.runFor(Duration.ofMinutes(30));
        fleet.assertNoRollback();
    }

    @Test
    void rollsNothingBackWhenOnlyTheCanariesStopInOrder() {
        fleet.start(createSpec(0.1, 0.5));
        fleet.runFor(Duration.ofMinutes(2));
        stopRobots(robot -> robot.onCandidate, PartitionCounter.STOPPED);
        fleet.runFor(Duration.ofMinutes(30));
        fleet.assertNoRollback();
        assertThat(fleet.gate.getSaved().stageIndex()).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.01, 0.1, 1})
    void rollsBackAModelThatNeverLoads(double fraction) {
        fleet.setBehavior(robot -> {
            robot.onCandidate = false;
            if (robot.assignedCandidate && robot.secondsSinceAssignment == 2) {
                robot.flags = PartitionCounter.CRASHED;
            }
        });
        fleet.start(createSpec(fraction));
        assertWholeRollback(Duration.ofSeconds(10), "crash");
    }

    @Test
    void pagesIfTheRobotsNeverSwitchAndReportNoFailure() {
        fleet.setBehavior(robot -> robot.onCandidate = false);
        fleet.start(createSpec(0.1, 0.5));
        fleet.awaitNotice(GateStep.Notice.Kind.KIND_ALARM, Duration.ofMinutes(65));
        assertThat(fleet.listHoldKinds()).contains(GateHold.Kind.KIND_NOT_ON_CANDIDATE);
        fleet.assertNoRollback();
    }

    @Test
    void rollsBackACohortThatCrashesRepeatedlyInTheWatch() {
        fleet.startWatch(createSpec());
        fleet.setBehavior(
                robot -> robot.flags = robot.onCandidate && robot.cohort.id() == 7 && fleet.nowMillis % 5000 == 0
                        ? PartitionCounter.CRASHED
                        : 0);
        assertThat(fleet.awaitRollback(Duration.ofSeconds(15)).getCohortIdsList())
                .containsExactly(7);
    }

    @Test
    void rollsBackAModelWhoseAgentDiesWithItEvery75Seconds() {
        fleet.setBehavior(robot -> robot.flags =
                robot.onCandidate && robot.secondsSinceAssignment % 75 == 0 ? PartitionCounter.UNCLEAN_RESTART : 0);
        fleet.start(createSpec(1));
        assertWholeRollback(Duration.ofMinutes(15), "silence");
    }

    private void stopRobots(Predicate<RobotSecond> stopped, int lastFlags) {
        fleet.setBehavior(robot -> robot.flags = stopped.test(robot) ? lastFlags : 0);
        fleet.runFor(Duration.ofSeconds(1));
        fleet.setBehavior(robot -> robot.reporting = !stopped.test(robot));
    }

    private void assertWholeRollback(Duration timeout, String metricName) {
        GateStep.Rollback rollback = fleet.awaitRollback(timeout);
        assertThat(rollback.getCohortIdsList()).isEmpty();
        assertThat(rollback.getEvidence().getMetricName()).isEqualTo(metricName);
    }
}
