package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.gate.proto.GateSpec;
import dev.koru.gate.state.Conditions;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep.Notice;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Site 0 loses its uplink, and its reports arrive when that returns. */
class LateHarmTest {

    private final SimulatedFleet fleet = new SimulatedFleet(3, 1);

    LateHarmTest() {
        fleet.hourlyTakeoverCount = 1;
        fleet.importHistory(age -> 1);
    }

    @ParameterizedTest
    @CsvSource({"10, 40, 72, KIND_SITE", "8, 120, 72, KIND_SITE", "3000, 3, 72, KIND_SITE", "30, 60, 12, KIND_COHORT"})
    void pagesAndProbesForHarmThatEndedHoursBeforeItsArrival(
            double factor, int minutes, int robotCount, Scope.Kind scopeKind) {
        fleet.startWatch(SimulatedFleet.createSpec(1));
        runOutage(robot -> {}, Duration.ofMinutes(30));
        runOutage(
                SimulatedFleet.multiplyTakeovers(factor, robot -> robot.robotId < robotCount),
                Duration.ofMinutes(minutes));
        runOutage(robot -> {}, Duration.ofHours(2));
        long arrivalMillis = fleet.nowMillis;
        reconnect();

        assertThat(listPages()).singleElement().satisfies(page -> {
            assertThat(page.getEvidence().getScope().getKind()).isEqualTo(scopeKind);
            assertThat(page.getEvidence().getMetricId()).isEqualTo(BuiltInMetrics.TAKEOVER);
            assertThat(page.getEvidence().getOnsetMillis())
                    .isLessThan(arrivalMillis - Duration.ofHours(2).toMillis());
        });
        assertThat(fleet.listCandidateCohortIds()).doesNotContain(0).contains(SimulatedFleet.COHORTS_PER_SITE);
        assertThat(fleet.listHoldKinds()).containsExactly(GateHold.Kind.KIND_PROBE);
        assertThat(listLateRows()).singleElement().matches(row -> row.getHarmProgress() == 1 && row.getRatio() > 7);
    }

    @Test
    void actsOnceAlthoughTheControllersRestart() {
        fleet.startWatch(SimulatedFleet.createSpec(1));
        runOutage(SimulatedFleet.multiplyTakeovers(20, LateHarmTest::isAtOfflineSite), Duration.ofMinutes(30));
        runOutage(robot -> {}, Duration.ofMinutes(5));
        reconnect();
        fleet.gate.failOver();
        assertThat(fleet.listHoldKinds()).containsExactly(GateHold.Kind.KIND_PROBE);

        fleet.awaitNotice(Notice.Kind.KIND_PROBE_CLEARED, Duration.ofHours(3));
        fleet.gate.failOver();
        fleet.runFor(Duration.ofSeconds(10));

        assertThat(fleet.listNotices(Notice.Kind.KIND_ALARM)).hasSize(1);
        assertThat(fleet.listHoldKinds()).isEmpty();
        assertThat(listLateRows()).singleElement().matches(row -> row.getHarmProgress() == 0);
        fleet.assertNoRollback();
    }

    @Test
    void findsHarmWhoseStepWasRefusedOrThatArrivedBeforeARestart() {
        fleet.startWatch(SimulatedFleet.createSpec(1));
        runOutage(SimulatedFleet.multiplyTakeovers(20, LateHarmTest::isAtOfflineSite), Duration.ofMinutes(30));
        runOutage(robot -> {}, Duration.ofMinutes(5));
        fleet.offline = robot -> false;
        fleet.refuseStepsUntil(
                step -> step.getNoticesList().stream().anyMatch(Notice::getPage), Duration.ofSeconds(10));
        fleet.refuseStepsUntil(
                step -> step.getNoticesList().stream().anyMatch(Notice::getPage), Duration.ofSeconds(10));
        fleet.gate.failOver();
        fleet.runFor(Duration.ofSeconds(5));

        assertThat(listPages()).hasSize(1);
    }

    @Test
    void pagesAndProbesForCriticalEventsAfterThePromotion() {
        fleet.startWatch(SimulatedFleet.createSpec(1)
                .addCriticalEvents(GateSpec.CriticalEvent.newBuilder()
                        .setMetric(BuiltInMetrics.ALL.get(BuiltInMetrics.SAFETY_STOP))
                        .setCount(2)));
        runOutage(robot -> {}, Duration.ofMinutes(5));
        runOutage(robot -> robot.hourlySafetyStopCount = robot.robotId < 2 ? 3600 : 0, Duration.ofSeconds(90));
        runOutage(robot -> {}, Duration.ofSeconds(75));
        reconnect();

        assertThat(listPages())
                .singleElement()
                .matches(page -> page.getMessage().contains("critical events"));
        assertThat(fleet.listCandidateCohortIds()).doesNotContain(0);
        assertThat(fleet.listHoldKinds()).containsExactly(GateHold.Kind.KIND_PROBE);
        assertThat(listLateRows())
                .singleElement()
                .matches(row -> row.getCanary().getRawEventCount() == 180);
    }

    @Test
    void holdsTheStageUntilAnOverrideIfNoProbeCanTestTheHarm() {
        fleet.start(SimulatedFleet.createSpec(1).setProbesOff(true));
        fleet.gate.setAdvanceAllowed(false);
        fleet.runFor(Duration.ofMinutes(1));
        runOutage(robot -> {}, Duration.ofMinutes(5));
        runOutage(SimulatedFleet.multiplyTakeovers(20, LateHarmTest::isAtOfflineSite), Duration.ofMinutes(30));
        runOutage(robot -> {}, Duration.ofMinutes(5));
        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of()));
        reconnect();
        fleet.runFor(Duration.ofMinutes(30));

        assertThat(listPages()).hasSize(1);
        assertThat(fleet.gate.getSaved().promoted()).isFalse();
        assertThat(fleet.listHoldKinds()).containsExactly(GateHold.Kind.KIND_WARNING);

        fleet.gate.forceAdvance();
        assertThat(fleet.listHoldKinds()).isEmpty();
    }

    @Test
    void ignoresAnOutageThatDoublesTheIncidentsAndHasAShockAndFaultyRobots() {
        fleet.startWatch(SimulatedFleet.createSpec(1));
        Consumer<RobotSecond> doubled = SimulatedFleet.multiplyTakeovers(2, LateHarmTest::isAtOfflineSite)
                .andThen(SimulatedFleet.multiplyTakeovers(200, robot -> robot.robotId < 3));
        runOutage(doubled, Duration.ofHours(2));
        runOutage(
                doubled.andThen(SimulatedFleet.multiplyTakeovers(3, LateHarmTest::isAtOfflineSite)),
                Duration.ofMinutes(10));
        runOutage(doubled, Duration.ofHours(1));
        reconnect();

        assertThat(listPages()).isEmpty();
        assertThat(listLateRows()).isEmpty();
    }

    /** A lasting change of the site, one of a cohort, and two shocks at once. */
    @ParameterizedTest
    @CsvSource({"3, 180, 72, false", "3, 180, 72, true", "5, 180, 12, false", "5, 180, 12, true", "20, 10, 72, true"})
    void ignoresAnOutageThatCoincidesWithAnotherRise(double factor, int minutes, int robotCount, boolean allMetrics) {
        fleet.startWatch(SimulatedFleet.createSpec(1));
        runOutage(robot -> {}, Duration.ofMinutes(5));
        runOutage(
                robot -> {
                    double outageFactor = isAtOfflineSite(robot) ? 2 : 1;
                    double riseFactor = robot.robotId < robotCount ? factor : 1;
                    robot.takeoverFactor = outageFactor * riseFactor;
                    robot.pickFailureShare *= outageFactor * (allMetrics ? riseFactor : 1);
                },
                Duration.ofMinutes(minutes));
        runOutage(robot -> {}, Duration.ofMinutes(5));
        reconnect();

        assertThat(listLateRows()).isEmpty();
    }

    @Test
    void ignoresARiseThatTheOldModelSharesAtTheSite() {
        fleet.start(SimulatedFleet.createSpec(0.5));
        fleet.gate.setAdvanceAllowed(false);
        fleet.runFor(Duration.ofMinutes(1));
        runOutage(robot -> {}, Duration.ofMinutes(5));
        runOutage(robot -> robot.takeoverFactor = isAtOfflineSite(robot) ? 30 : 1, Duration.ofMinutes(30));
        runOutage(robot -> {}, Duration.ofMinutes(5));
        reconnect();

        assertThat(listLateRows()).isEmpty();
    }

    private static boolean isAtOfflineSite(RobotSecond robot) {
        return robot.cohort.siteId() == 0;
    }

    private void runOutage(Consumer<RobotSecond> behavior, Duration duration) {
        fleet.offline = LateHarmTest::isAtOfflineSite;
        fleet.setBehavior(behavior);
        fleet.runFor(duration);
    }

    private void reconnect() {
        fleet.steps.clear();
        fleet.setBehavior(robot -> {});
        fleet.offline = robot -> false;
        fleet.runFor(Duration.ofSeconds(5));
    }

    private List<Notice> listPages() {
        return fleet.listNotices(Notice.Kind.KIND_ALARM).stream()
                .filter(notice -> notice.getPage() && notice.getEvidence().getRule() == Evidence.Rule.RULE_LATE_HARM)
                .toList();
    }

    private List<Evidence> listLateRows() {
        return fleet.gate.explain().evidence().stream()
                .filter(row -> row.getRule() == Evidence.Rule.RULE_LATE_HARM)
                .toList();
    }
}
