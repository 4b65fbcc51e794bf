package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.gate.count.FleetCounts;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.GateStep.Notice.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Harm after the promotion that is small, builds up slowly, or coincides with a probe. */
class WatchEscapesTest {
    private static final List<Integer> SITE_COHORT_IDS = List.of(6, 7, 8, 9, 10, 11);

    private final SimulatedFleet fleet = new SimulatedFleet(6, 4);

    WatchEscapesTest() {
        fleet.importHistory(age -> 1);
        fleet.startWatch(createSpec());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7})
    void rollsBackARiseOfAboutAHalfInTheFleet(int robotsPerHarmedRobot) {
        fleet.setBehavior(
                multiplyTakeovers(1 + 0.5 * robotsPerHarmedRobot, robot -> robot.robotId % robotsPerHarmedRobot == 0));

        assertThat(fleet.awaitRollback(Duration.ofHours(6)).getCohortIdsList()).isEmpty();
    }

    /** An import that extends the watch replaces the gate in the same way. Without that, the rise is rolled back. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void rollsBackARiseOfAHalfAlthoughTheGateIsRecreatedEveryTenMinutes() {
        fleet.setBehavior(multiplyTakeovers(1.5, robot -> true));

        for (int minutes = 0; minutes < 360 && fleet.listRollbacks().isEmpty(); minutes += 10) {
            fleet.gate.failOver();
            fleet.runUntil(() -> !fleet.listRollbacks().isEmpty(), Duration.ofMinutes(10));
        }

        assertAll(() -> assertThat(fleet.listRollbacks()).isNotEmpty());
    }

    @Test
    void probesAMildRiseOfBothModelsOnceInSixHours() {
        fleet.setBehavior(robot -> robot.takeoverFactor = 1.5);

        fleet.runFor(Duration.ofHours(7));

        fleet.assertNoRollback();
        assertThat(listProbeStarts("takeover"))
                .filteredOn(notice -> notice.getCohortIdsCount() > SimulatedFleet.COHORTS_PER_SITE)
                .hasSize(1);
    }

    @Test
    void probeOfAMildRiseRestartsNoneOfTheOldestCohorts() {
        SimulatedFleet staged = new SimulatedFleet(6, 4);
        staged.importHistory(age -> 1);
        staged.start(createSpec(0.2));
        List<Integer> oldestIds = staged.listCandidateCohortIds();
        staged.runFor(Duration.ofMinutes(1));
        staged.gate.forceAdvance();

        staged.setBehavior(robot -> robot.takeoverFactor = 1.4);
        staged.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofHours(3));

        assertThat(staged.listNotices(Kind.KIND_PROBE_STARTED).get(0).getCohortIdsList())
                .hasSize(27)
                .doesNotContainAnyElementsOf(oldestIds);
    }

    @Test
    void largeRiseEndsTheProbeOfAMildOne() {
        fleet.setBehavior(robot -> robot.takeoverFactor = 1.5);
        fleet.runUntil(() -> !listProbeStarts("takeover").isEmpty(), Duration.ofHours(3));
        fleet.runFor(Duration.ofMinutes(1));

        fleet.setBehavior(robot -> robot.pickFailureShare *= robot.onCandidate ? 4 : 1);

        assertThat(fleet.awaitRollback(Duration.ofMinutes(25)).getEvidence().getMetricName())
                .isEqualTo("pick_failure");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revertsALeakAtOneSiteOnlyIfTheOldModelLacksIt(boolean shared) {
        fleet.setBehavior(robot -> robot.takeoverFactor = robot.cohort.siteId() == 1
                        && (shared || robot.onCandidate)
                        && robot.secondsSinceAssignment > Duration.ofHours(5).toSeconds()
                ? 5
                : 1);

        fleet.runUntil(() -> !fleet.listRollbacks().isEmpty(), Duration.ofDays(2));

        assertThat(fleet.listRollbacks().stream().flatMap(rollback -> rollback.getCohortIdsList().stream()))
                .containsExactlyElementsOf(shared ? List.of() : SITE_COHORT_IDS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollsBackASiteThatWorksHalfOfTheTimeOnlyIfTheOldModelWorksMore(boolean shared) {
        fleet.runFor(Duration.ofMinutes(20));
        fleet.setBehavior(robot -> robot.working &= robot.cohort.siteId() != 1
                || !(shared || robot.onCandidate)
                || (fleet.nowMillis / 1000 + 5L * robot.robotId) % 60 < 30);

        fleet.runFor(Duration.ofHours(7));

        assertThat(fleet.listRollbacks().stream().flatMap(rollback -> rollback.getCohortIdsList().stream()))
                .containsExactlyElementsOf(shared ? List.of() : SITE_COHORT_IDS);
    }

    @Test
    void floodOfAnotherMetricTakesItsCohortsFromAProbe() {
        Consumer<RobotSecond> rise = robot -> robot.takeoverFactor = robot.cohort.siteId() == 1 ? 3 : 1;
        fleet.setBehavior(rise);
        fleet.runUntil(() -> !listProbeStarts("takeover").isEmpty(), Duration.ofHours(1));
        fleet.runFor(Duration.ofMinutes(2));

        fleet.setBehavior(rise.andThen(
                robot -> robot.hourlySafetyStopCount = robot.onCandidate && robot.cohort.siteId() == 1 ? 1800 : 0));
        fleet.runFor(Duration.ofSeconds(30));

        assertThat(fleet.listCandidateCohortIds()).doesNotContainAnyElementsOf(SITE_COHORT_IDS);
    }

    @Test
    void newLeaderDoesNotRepeatTheWashoutOfAProbe() {
        FleetCounts counts = new FleetCounts();
        Gate follower = new Gate(fleet.gate.getPlan(), counts, fleet.nowMillis);
        fleet.setBehavior(multiplyTakeovers(5, robot -> robot.cohort.siteId() == 1));
        fleet.runUntil(() -> !listProbeStarts("takeover").isEmpty(), Duration.ofHours(1));
        int stepCount = fleet.steps.size();
        fleet.runUntil(() -> fleet.steps.size() > stepCount, Duration.ofMinutes(1));
        follower.restore(fleet.gate.getSaved(), fleet.nowMillis);

        Optional<GateStep> step = Optional.empty();
        for (int second = 0; second < 70 && step.isEmpty(); second++) {
            fleet.runFor(Duration.ofSeconds(1));
            counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
            if (second < 50) {
                follower.observe(fleet.nowMillis);
            } else {
                step = follower.decide(fleet.nowMillis, fleet.gate.getConditions(), 1);
            }
        }

        assertThat(step.stream().flatMap(found -> found.getRecordsMap().keySet().stream()))
                .anyMatch(key -> key.startsWith(Probe.KEY_PREFIX) && Gate.isOriginKey(key));
    }

    private List<GateStep.Notice> listProbeStarts(String metricName) {
        return fleet.listNotices(Kind.KIND_PROBE_STARTED).stream()
                .filter(notice -> notice.getEvidence().getRule() == Evidence.Rule.RULE_DETECTOR
                        && notice.getEvidence().getMetricName().equals(metricName))
                .toList();
    }
}
