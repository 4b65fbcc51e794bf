package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Data that is incomplete, late or faulty gives no wrong verdict. */
class CountingTest {
    private final SimulatedFleet fleet = new SimulatedFleet(20, 3);

    @Test
    void acceptsTwentyThousandRobotsThatStartTogether() {
        SimulatedFleet large = new SimulatedFleet(300, 4);
        large.switchSeconds = 0;
        large.importHistory(age -> 1);
        large.steps.add(large.gate.start(createSpec(0.5).build(), 1));
        large.runFor(Duration.ofSeconds(20));
        large.gate.forceAdvance();
        large.runFor(Duration.ofSeconds(20));
        large.assertNoRollback();
        assertThat(large.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED)).isEmpty();
    }

    @Test
    void countsATakeoverAfterTheRobotHasHalted() {
        fleet.setBehavior(robot -> {
            robot.working = (fleet.nowMillis / 1000 + robot.robotId) % 20 >= 3;
            robot.takeoverFactor = robot.working ? 0 : robot.onCandidate ? 28 : 7;
        });
        fleet.start(createSpec(0.2, 0.5));
        assertThat(fleet.awaitRollback(Duration.ofMinutes(3)).getEvidence().getMetricName())
                .isEqualTo("takeover");
    }

    @Test
    void judgesAMetricThatTheHistoryLacks() {
        fleet.importHistory(age -> 1);
        fleet.setBehavior(robot -> robot.hourlySafetyStopCount = robot.onCandidate ? 720 : 0);
        fleet.start(createSpec(0.2, 0.5));
        assertThat(fleet.awaitRollback(Duration.ofSeconds(30)).getEvidence().getMetricName())
                .isEqualTo("safety_stop");
    }

    @Test
    void promotesAlthoughTheHistoryLacksAFrequentMetric() {
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.2, 0.5));
        fleet.setBehavior(robot -> robot.hourlySafetyStopCount = 20);
        fleet.awaitPromotion(Duration.ofHours(3));
    }

    @Test
    void findsHarmDespiteAControlWithCumulativeCounters() {
        fleet.start(createSpec(0.2, 0.5));
        int faultyId = IntStream.range(0, 10)
                .filter(id -> !fleet.gate.isOnCandidate(id))
                .findFirst()
                .orElseThrow();
        fleet.setBehavior(
                multiplyTakeovers(3).andThen(robot -> robot.takeoverFactor *= robot.cohort.id() == faultyId ? 1e6 : 1));
        assertThat(fleet.awaitRollback(Duration.ofMinutes(5)).getCohortIdsList())
                .isEmpty();
    }

    @Test
    void rollsNothingBackForASiteWithCumulativeCounters() {
        fleet.startWatch(createSpec());
        fleet.setBehavior(robot -> robot.takeoverFactor = robot.cohort.siteId() == 2 ? 1e6 : 1);
        fleet.runFor(Duration.ofHours(2));
        fleet.assertNoRollback();
    }

    @Test
    void findsHarmInTheWatchDespiteABadDayInTheHistory() {
        fleet.importHistory(age -> age == 2 ? 20 : 1);
        fleet.startWatch(createSpec());
        fleet.setBehavior(multiplyTakeovers(3));
        assertThat(fleet.awaitRollback(Duration.ofMinutes(15)).getCohortIdsList())
                .isEmpty();
    }

    @Test
    void ignoresTheBurstAfterAStall() {
        fleet.startWatch(createSpec());
        for (int seconds : new int[] {5, 20, 50, 90}) {
            fleet.stalled = true;
            fleet.runFor(Duration.ofSeconds(seconds));
            fleet.stalled = false;
            fleet.runFor(Duration.ofMinutes(10));
        }
        fleet.assertNoRollback();
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED)).isEmpty();
    }

    @Test
    void findsHarmWhileRobotsReplayHoursOfReports() {
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.5));
        fleet.runFor(Duration.ofSeconds(90));
        replayThreeHours(4);
        fleet.setBehavior(multiplyTakeovers(10));

        assertThat(fleet.awaitRollback(Duration.ofSeconds(10)).getCohortIdsList())
                .isEmpty();
    }

    @Test
    void takesNoReplayForASuddenRise() {
        fleet.hourlyTakeoverCount = 1;
        fleet.importHistory(age -> 1);
        fleet.startWatch(createSpec());

        replayThreeHours(36);
        fleet.runFor(Duration.ofMinutes(20));

        fleet.assertNoRollback();
        // The rise is late harm at each of the five sites, which pages and starts probes.
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_ALARM))
                .hasSize(5)
                .allMatch(page -> page.getEvidence().getRule() == Evidence.Rule.RULE_LATE_HARM);
        GateStep firstStep = fleet.steps.stream()
                .filter(step -> !selectEvidence(step, GateStep.Notice.Kind.KIND_PROBE_STARTED)
                        .isEmpty())
                .findFirst()
                .orElseThrow();
        assertThat(selectEvidence(firstStep, GateStep.Notice.Kind.KIND_PROBE_STARTED))
                .allMatch(probe -> probe.getMetricId() == BuiltInMetrics.TAKEOVER)
                .extracting(Evidence::getScope)
                .hasSize(5)
                .containsExactlyElementsOf(selectEvidence(firstStep, GateStep.Notice.Kind.KIND_ALARM).stream()
                        .map(Evidence::getScope)
                        .toList());
    }

    @Test
    void liveDetectorsTakeNoReplayForASuddenRise() {
        fleet.hourlyTakeoverCount = 1;
        fleet.importHistory(age -> 1);
        fleet.startWatch(createSpec());
        fleet.gate.getSummaries().setLateCounting(false);

        replayThreeHours(36);
        fleet.runFor(Duration.ofMinutes(20));

        fleet.assertNoRollback();
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void startsNoProbeForAReplayOfAGoodModel(int hourlyTakeoverCount) {
        fleet.hourlyTakeoverCount = 1;
        fleet.importHistory(age -> 1);
        fleet.startWatch(createSpec());

        replayThreeHours(hourlyTakeoverCount);
        fleet.runFor(Duration.ofMinutes(20));

        fleet.assertNoRollback();
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED)).isEmpty();
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_ALARM)).isEmpty();
    }

    @Test
    void startsNoProbeForAReplayedBacklog() {
        fleet.hourlyTakeoverCount = 1;
        fleet.importHistory(age -> 1);
        fleet.startWatch(createSpec());

        for (int ageSeconds : new int[] {55, 20}) {
            for (int robotId = 0; robotId < SimulatedFleet.ROBOTS_PER_COHORT; robotId++) {
                replaySecond(robotId, ageSeconds, 1);
            }
        }
        fleet.runFor(Duration.ofMinutes(30));

        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED)).isEmpty();
    }

    @Test
    void rollsBackGrossHarmWhileTheControlsIdle() {
        fleet.start(createSpec(0.2, 0.5));
        fleet.setBehavior(multiplyTakeovers(167).andThen(robot -> robot.working &= robot.onCandidate));
        assertThat(fleet.awaitRollback(Duration.ofSeconds(10)).getCohortIdsList())
                .isEmpty();
    }

    @Test
    void takesHarmOffOneCanaryWhoseControlsAnotherRolloutTook() {
        fleet.start(createSpec());
        BitSet controls = new BitSet();
        IntStream.range(0, 120).filter(id -> !fleet.gate.isOnCandidate(id)).forEach(controls::set);
        fleet.gate.setExcludedCohorts(controls);
        fleet.setBehavior(multiplyTakeovers(167));
        assertThat(fleet.runUntil(() -> fleet.listCandidateCohortIds().isEmpty(), Duration.ofMinutes(3)))
                .isTrue();
        assertThat(fleet.awaitRollback(Duration.ofHours(2)).getCohortIdsList()).isEmpty();
    }

    @Test
    void ignoresAGrossRiseThatTheControlsShare() {
        fleet.start(createSpec(0.5));
        fleet.runFor(Duration.ofMinutes(5));
        fleet.setBehavior(robot -> robot.takeoverFactor = 20);
        fleet.runFor(Duration.ofSeconds(60));
        fleet.assertNoRollback();
    }

    @Test
    void startsNoPooledProbeForARiseThatTheControlsShare() {
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.5));
        fleet.setBehavior(robot -> robot.takeoverFactor = 2.5);
        fleet.runFor(Duration.ofMinutes(5));
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED)).isEmpty();
    }

    @Test
    void startsNoSiteProbeForARiseThatItsControlsShare() {
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.5));
        fleet.setBehavior(robot -> robot.takeoverFactor = robot.cohort.siteId() == 2 ? 5 : 1);
        fleet.runFor(Duration.ofMinutes(29));
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED))
                .noneMatch(notice -> notice.getCohortIdsCount() > 1);
    }

    @Test
    void letsTheStageDecideALateOnsetBeforeAProbeStarts() {
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.5));
        fleet.runFor(Duration.ofSeconds(90));
        fleet.setBehavior(multiplyTakeovers(4));
        assertThat(fleet.awaitRollback(Duration.ofMinutes(1)).getEvidence().getRule())
                .isIn(Evidence.Rule.RULE_LOOK, Evidence.Rule.RULE_RATE);
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED)).isEmpty();
    }

    @Test
    void judgesFailuresPerAttempt() {
        fleet.setBehavior(robot -> robot.hourlyPickCount *= robot.onCandidate ? 1.4 : 1);
        fleet.start(createSpec(0.2, 0.5));
        fleet.awaitPromotion(Duration.ofHours(3));
    }

    @Test
    void stopsAtTheStatedNumberOfCriticalEventsHoweverLateTheyArrive() {
        fleet.start(createSpec(1)
                .addCriticalEvents(GateSpec.CriticalEvent.newBuilder()
                        .setMetric(SimulatedFleet.COLLISION)
                        .setCount(2)));
        long canaryMillis = fleet.nowMillis + 30_000;
        fleet.runFor(Duration.ofMinutes(1));
        postCollision(canaryMillis, SimulatedFleet.CANDIDATE_MODEL_ID);
        postCollision(canaryMillis, SimulatedFleet.OLD_MODEL_ID);
        fleet.gate.failOver();
        fleet.awaitPromotion(Duration.ofHours(1));
        fleet.runFor(Duration.ofMinutes(1));
        postCollision(fleet.nowMillis, SimulatedFleet.CANDIDATE_MODEL_ID);
        fleet.assertNoRollback();
        postCollision(canaryMillis, SimulatedFleet.CANDIDATE_MODEL_ID);
        Evidence evidence = fleet.awaitRollback(Duration.ZERO).getEvidence();
        assertThat(evidence.getRule()).isEqualTo(Evidence.Rule.RULE_CRITICAL_EVENT);
        assertThat(evidence.getCanary().getRawEventCount()).isEqualTo(2);

        fleet.start(createSpec(1)
                .addCriticalEvents(GateSpec.CriticalEvent.newBuilder()
                        .setMetric(SimulatedFleet.COLLISION)
                        .setCount(1)));
        fleet.runFor(Duration.ofMinutes(1));
        fleet.assertNoRollback();
    }

    /** Sends the reports of five sites that are between 10 s and three hours old. */
    private static List<Evidence> selectEvidence(GateStep step, GateStep.Notice.Kind kind) {
        return step.getNoticesList().stream()
                .filter(notice -> notice.getKind() == kind)
                .map(GateStep.Notice::getEvidence)
                .toList();
    }

    private void replayThreeHours(int hourlyTakeoverCount) {
        for (int robotId = 0; robotId < 360; robotId++) {
            for (int ageSeconds = 11; ageSeconds <= 3 * 3600; ageSeconds++) {
                replaySecond(
                        robotId, ageSeconds, (ageSeconds + 7 * robotId) % (3600 / hourlyTakeoverCount) == 0 ? 1 : 0);
            }
        }
    }

    private void replaySecond(int robotId, int ageSeconds, int takeoverCount) {
        long modelId = fleet.gate.isOnCandidate(robotId / SimulatedFleet.ROBOTS_PER_COHORT)
                ? SimulatedFleet.CANDIDATE_MODEL_ID
                : SimulatedFleet.OLD_MODEL_ID;
        fleet.gate
                .getSummaries()
                .addSummary(
                        robotId,
                        modelId,
                        fleet.nowMillis - 1000L * ageSeconds,
                        1000,
                        1000,
                        takeoverCount,
                        0,
                        0,
                        0,
                        0,
                        0);
    }

    private void postCollision(long occurredMillis, long modelId) {
        fleet.gate.getSummaries().addIncident(5, SimulatedFleet.COLLISION.getId(), occurredMillis, modelId, 1);
        fleet.runFor(Duration.ofSeconds(1));
    }
}
