package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.count.FleetCounts;
import dev.koru.gate.state.Conditions;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A promoted model on 864 robots, whose takeovers jump at every site. */
class GrossHarmConfirmationTest {
    private static final Duration CUT_TIMEOUT = Duration.ofSeconds(5);

    private final SimulatedFleet fleet = new SimulatedFleet(12, 6);

    GrossHarmConfirmationTest() {
        fleet.importHistory(age -> 1);
        fleet.startWatch(createSpec());
    }

    /** For three seconds, the gate learns of a robot's switch only from its events, as it can during an outage of the partitions. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void rollsBackAlthoughEventsOnTheOldModelPrecedeItsWorkingTime(long seed) {
        SimulatedFleet busyFleet = new SimulatedFleet(7, seed);
        busyFleet.hourlyTakeoverCount = 30;
        busyFleet.switchSeconds = 0;
        busyFleet.importHistory(age -> 1);
        busyFleet.startWatch(SimulatedFleet.createSpec());
        SplittableRandom random = new SplittableRandom(seed);

        busyFleet.setBehavior(robot -> {
            robot.takeoverFactor = robot.onCandidate ? 18 : 1;
            if (!robot.onCandidate && robot.secondsSinceAssignment <= 3) {
                robot.reporting = random.nextDouble() < 30.0 / 3600;
                robot.takeoverFactor = 3600;
            }
        });

        assertThat(busyFleet.awaitRollback(Duration.ofSeconds(30)).getEvidence().getRule())
                .isEqualTo(Evidence.Rule.RULE_GROSS_HARM);
    }

    @ParameterizedTest
    @ValueSource(doubles = {8, 12, 16})
    void keepsAGoodModelThroughASurgeOnBothModels(double factor) {
        fleet.setBehavior(robot -> robot.takeoverFactor = factor);
        fleet.runFor(Duration.ofMinutes(10));
        fleet.setBehavior(robot -> {});
        fleet.runFor(Duration.ofMinutes(30));
        fleet.assertNoRollback();
    }

    @ParameterizedTest
    @CsvSource({"30, 600", "60, 30", "60, 600", "900, 3600"})
    void keepsAGoodModelThroughAnOverwhelmingSurge(double factor, int seconds) {
        fleet.setBehavior(robot -> robot.takeoverFactor = factor);
        fleet.runFor(Duration.ofSeconds(seconds));
        assertThat(fleet.listCandidateCohortIds()).isEmpty();

        fleet.setBehavior(robot -> {});
        fleet.runFor(Duration.ofMinutes(30));

        fleet.assertNoRollback();
        assertThat(fleet.listCandidateCohortIds()).hasSize(72);
    }

    @ParameterizedTest
    @CsvSource({"60, 60, false", "60, 3600, false", "900, 600, false", "60, 600, true"})
    void returnsAFewCohortsOnceToOverwhelmingHarmThatOutlastsTheSwitch(
            double factor, int carryOverSeconds, boolean restartsControllers) {
        startHarm(factor, carryOverSeconds);
        if (restartsControllers) {
            fleet.gate.failOver();
        }

        assertThat(fleet.runUntil(
                        () -> !fleet.listCandidateCohortIds().isEmpty(), Duration.ofSeconds(carryOverSeconds + 300)))
                .isTrue();

        assertThat(fleet.listCandidateCohortIds()).hasSize(4);
        assertThat(fleet.awaitRollback(Duration.ofSeconds(10)).getCohortIdsList())
                .isEmpty();
    }

    @Test
    void takesTheCohortsOfOtherProbesOffOverwhelmingHarm() {
        fleet.setBehavior(multiplyTakeovers(8, robot -> robot.cohort.siteId() == 0));
        fleet.awaitReturn(SimulatedFleet.listSiteCohortIds(0), Duration.ofMinutes(10), Duration.ofMinutes(2));

        startHarm(60, 600);

        assertThat(fleet.runUntil(() -> !fleet.listCandidateCohortIds().isEmpty(), Duration.ofMinutes(10)))
                .isFalse();
    }

    /** It ends with the probe's switch, as harm does. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void keepsAGoodModelAfterASurgeOfFiveSeconds() {
        fleet.setBehavior(robot -> robot.takeoverFactor = 60);
        fleet.runFor(Duration.ofSeconds(5));
        fleet.setBehavior(robot -> {});
        fleet.runFor(Duration.ofMinutes(1));

        assertAll(fleet::assertNoRollback);
    }

    /** It conflicts with {@link #rollsBackTheSecondOverwhelmingRiseAtOnce}, because both rises begin with the same reports. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void keepsAGoodModelThroughASecondOverwhelmingSurge() {
        keepsAGoodModelThroughAnOverwhelmingSurge(60, 120);

        fleet.setBehavior(robot -> robot.takeoverFactor = 60);
        fleet.runFor(Duration.ofMinutes(2));

        assertAll(fleet::assertNoRollback);
    }

    /** No return of a minute shows harm that also needs time to build up. */
    @Test
    void rollsBackTheSecondOverwhelmingRiseAtOnce() {
        startHarm(60, 120);
        fleet.runFor(Duration.ofMinutes(2));
        fleet.setBehavior(robot -> {});
        fleet.runFor(Duration.ofMinutes(30));
        fleet.assertNoRollback();

        fleet.setBehavior(robot -> robot.takeoverFactor = 60);

        assertThat(fleet.awaitRollback(CUT_TIMEOUT).getCohortIdsList()).isEmpty();
    }

    @Test
    void rollsBackAnOverwhelmingRiseThatLastsForADay() {
        startHarm(60, 200_000);

        assertThat(fleet.runUntil(() -> !fleet.listCandidateCohortIds().isEmpty(), Duration.ofMinutes(5)))
                .isFalse();

        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_ALARM)).anyMatch(GateStep.Notice::getPage);
        fleet.nowMillis += Duration.ofDays(1).toMillis();
        assertThat(fleet.awaitRollback(CUT_TIMEOUT).getCohortIdsList()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void keepsAGoodModelIfAPartitionIsStaleAtTheEndOfTheMinute(int freshPartitionId) {
        fleet.setBehavior(robot -> robot.takeoverFactor = 12);
        fleet.runFor(Duration.ofSeconds(55));

        fleet.gate.setConditions(new Conditions(6000, true, false, false, Set.of(), Set.of(freshPartitionId), true));
        fleet.runFor(Duration.ofSeconds(20));

        fleet.assertNoRollback();
    }

    @Test
    void rollsBackIfNoDataFollowsTheSwitch() {
        startHarm(15, 0);

        fleet.stalled = true;
        fleet.gate.setConditions(new Conditions(Long.MAX_VALUE, true, false, false, Set.of()));

        assertThat(fleet.awaitRollback(Duration.ofSeconds(65)).getCohortIdsList())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void rollsBackHarmThatEndsSoonAfterTheSwitch(int carryOverSeconds) {
        fleet.setBehavior(robot ->
                robot.takeoverFactor = robot.onCandidate || robot.secondsSinceAssignment < carryOverSeconds ? 15 : 1);
        assertThat(fleet.runUntil(() -> fleet.listCandidateCohortIds().isEmpty(), CUT_TIMEOUT))
                .isTrue();
        fleet.runUntil(
                () -> fleet.gate.hasEnded() || !fleet.listCandidateCohortIds().isEmpty(), Duration.ofSeconds(65));
        assertThat(fleet.listRollbacks())
                .extracting(rollback -> rollback.getEvidence().getRule())
                .containsExactly(Evidence.Rule.RULE_GROSS_HARM);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newLeaderRollsBackOnlyIfTheRiseHasEnded(boolean shared) {
        FleetCounts counts = new FleetCounts();
        counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
        Gate successor = new Gate(fleet.gate.getPlan(), counts, fleet.nowMillis);
        successor.restore(fleet.gate.getSaved(), fleet.nowMillis);
        fleet.setBehavior(robot -> robot.takeoverFactor = shared || robot.onCandidate ? 12 : 1);
        boolean rolledBack = false;

        for (int second = 0; second < 50 && !rolledBack; second++) {
            fleet.runFor(Duration.ofSeconds(1));
            counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
            successor.observe(fleet.nowMillis);
            if (!fleet.gate.hasEnded()) {
                successor.restore(fleet.gate.getSaved(), fleet.nowMillis);
            }
            rolledBack = second >= 8
                    && successor.decide(fleet.nowMillis, fleet.gate.getConditions(), 1).stream()
                            .anyMatch(step -> step.getRollbacksCount() > 0);
        }

        assertThat(rolledBack).isEqualTo(!shared);
    }

    @ParameterizedTest
    @CsvSource({"14, true, 2, false", "60, true, 2, false", "14, false, 2, true", "14, false, 3600, true"})
    void cutOffLeaderOrdersARollbackAfterASavedProbeOnlyOnEvidence(
            double factor, boolean shared, int switchSeconds, boolean expectsOrder) {
        fleet.switchSeconds = switchSeconds;
        fleet.setBehavior(robot -> {
            robot.working = true;
            robot.takeoverFactor = shared || robot.onCandidate ? factor : 1;
        });

        assertThat(fleet.runCutOffLeader()).isEqualTo(expectsOrder);
    }

    @Test
    void rollsBackIfNoRobotObeysTheProbe() {
        fleet.switchSeconds = 3600;
        fleet.setBehavior(robot -> robot.working = true);
        fleet.runFor(Duration.ofMinutes(5));
        fleet.setBehavior(multiplyTakeovers(15).andThen(robot -> robot.working = true));
        assertThat(fleet.awaitRollback(Duration.ofSeconds(70)).getCohortIdsList())
                .isEmpty();
    }

    @Test
    void ordersTheRollbackIfTheProbeCannotBeSaved() {
        FleetCounts counts = new FleetCounts();
        counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
        Gate leader = new Gate(fleet.gate.getPlan(), counts, fleet.nowMillis);
        leader.restore(fleet.gate.getSaved(), fleet.nowMillis);
        fleet.setBehavior(multiplyTakeovers(15));
        Optional<GateStep> step = Optional.empty();
        for (int second = 0; second < CUT_TIMEOUT.toSeconds() && step.isEmpty(); second++) {
            fleet.runFor(Duration.ofSeconds(1));
            counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
            step = leader.decide(fleet.nowMillis, fleet.gate.getConditions(), 1);
        }
        assertThat(step.orElseThrow().getRollbacksList()).isEmpty();

        leader.observe(fleet.nowMillis + 100);
        assertThat(leader.listRollbacks(fleet.nowMillis + 100)).isEmpty();
        leader.observe(fleet.nowMillis + 1500);
        assertThat(leader.listRollbacks(fleet.nowMillis + 500)).isNotEmpty();
    }

    /** Returns once every cohort has left the candidate. */
    private void startHarm(double factor, int carryOverSeconds) {
        fleet.setBehavior(robot -> robot.takeoverFactor =
                robot.onCandidate || robot.secondsSinceAssignment < carryOverSeconds ? factor : 1);
        assertThat(fleet.runUntil(() -> fleet.listCandidateCohortIds().isEmpty(), CUT_TIMEOUT))
                .isTrue();
    }
}
