package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RateRuleTest {
    @ParameterizedTest
    @CsvSource({"1, 30, 0, 20", "2, 30, 0, 10", "4, 10, 0, 10", "4, 10, 120, 20"})
    void rollsBackGrossHarmAtAFewSitesWithinSeconds(int siteCount, int factor, int onsetSeconds, int timeoutSeconds) {
        SimulatedFleet fleet = startFleet(siteCount, 10, 0.25);
        fleet.runFor(Duration.ofSeconds(onsetSeconds));
        fleet.setBehavior(multiplyTakeovers(factor));
        GateStep.Rollback rollback = fleet.awaitRollback(Duration.ofSeconds(timeoutSeconds));
        assertThat(rollback.getCohortIdsList()).isEmpty();
        assertThat(rollback.getEvidence().getRule()).isEqualTo(Evidence.Rule.RULE_RATE);
    }

    @ParameterizedTest
    @CsvSource({"false, KIND_SITE", "true, KIND_COHORT"})
    void rollsBackOnlyTheScopeThatExplainsAPooledAlarm(boolean oneCohort, Scope.Kind expectedKind) {
        SimulatedFleet fleet = new SimulatedFleet(20, 3);
        fleet.hourlyTakeoverCount = 0.2;
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.5));
        List<Integer> harmedIds = fleet.listCandidateCohortIds().stream()
                .filter(id -> id / SimulatedFleet.COHORTS_PER_SITE == 7)
                .limit(oneCohort ? 1 : SimulatedFleet.COHORTS_PER_SITE)
                .toList();
        fleet.runFor(Duration.ofSeconds(40));

        fleet.setBehavior(multiplyTakeovers(9000, robot -> harmedIds.contains(robot.cohort.id())));
        GateStep.Rollback rollback = fleet.awaitRollback(Duration.ofSeconds(5));
        fleet.runFor(Duration.ofMinutes(10));

        assertThat(rollback.getEvidence().getScope().getKind()).isEqualTo(expectedKind);
        assertThat(rollback.getCohortIdsList()).containsAll(harmedIds);
        assertThat(fleet.listRollbacks()).containsExactly(rollback);
    }

    @Test
    void rollsBackAFewRobotsThatEachHaveOneEndlessBurst() {
        SimulatedFleet fleet = new SimulatedFleet(4, 3);
        Consumer<RobotSecond> onePerCohort =
                robot -> robot.reporting = robot.robotId % SimulatedFleet.ROBOTS_PER_COHORT == 0;
        fleet.setBehavior(onePerCohort);
        fleet.start(createSpec(0.5));
        fleet.runFor(Duration.ofSeconds(35));
        fleet.setBehavior(onePerCohort.andThen(multiplyTakeovers(900)));
        assertThat(fleet.awaitRollback(Duration.ofSeconds(12)).getCohortIdsList())
                .isEmpty();
    }

    @Test
    void testsFromTheStartOfAStageThatPrecedesTheGate() {
        SimulatedFleet fleet = startFleet(4, 4, 0.05);
        fleet.runFor(Duration.ofSeconds(1));
        fleet.gate.failOver();
        fleet.setBehavior(multiplyTakeovers(3.5));
        assertThat(fleet.awaitRollback(Duration.ofMinutes(10)).getEvidence().getRule())
                .isEqualTo(Evidence.Rule.RULE_RATE);
    }

    @ParameterizedTest
    @ValueSource(doubles = {5, 30, 1000})
    void ignoresARiseThatTheControlsShare(double factor) {
        SimulatedFleet fleet = startFleet(2, 10, 0.25);
        fleet.setBehavior(robot -> robot.takeoverFactor = factor);
        fleet.runFor(Duration.ofMinutes(10));
        fleet.assertNoRollback();
    }

    @Test
    void ignoresAFloodOfEventsAtTheSiteOfTheOnlyCanary() {
        SimulatedFleet fleet = startFleet(16, 1, 0.01);
        int siteId = fleet.listCandidateCohortIds().get(0) / SimulatedFleet.COHORTS_PER_SITE;
        fleet.runFor(Duration.ofSeconds(2));
        fleet.setBehavior(robot -> robot.takeoverFactor = robot.cohort.siteId() == siteId ? 3600 : 1);
        fleet.runFor(Duration.ofMinutes(5));
        fleet.assertNoRollback();
    }

    @Test
    void ignoresAnObstructionOfThreeRobotsInTheOnlyCanary() {
        SimulatedFleet fleet = startFleet(4, 0.2, 0.01);
        fleet.setBehavior(multiplyTakeovers(300, robot -> robot.robotId % SimulatedFleet.ROBOTS_PER_COHORT < 3));
        fleet.runFor(Duration.ofMinutes(10));
        fleet.assertNoRollback();
    }

    @Test
    void ignoresAShockInTheOnlyCanary() {
        SimulatedFleet fleet = startFleet(4, 4, 0.01);
        fleet.setBehavior(multiplyTakeovers(3));
        fleet.runFor(Duration.ofMinutes(10));
        fleet.assertNoRollback();
    }

    @Test
    void doesNotPassTheFirstStageWhileOneTaskIsWorseAndTheOthersAreBetter() {
        SimulatedFleet fleet = startFleet(20, 4, 0.05);
        int taskIndex = fleet.listCandidateCohortIds().get(0) % 3;
        fleet.setBehavior(multiplyTakeovers(0.5)
                .andThen(multiplyTakeovers(6, robot -> robot.cohort.id() % 3 == taskIndex)));
        fleet.runFor(Duration.ofMinutes(11));
        assertThat(fleet.gate.getSaved().stageIndex()).isZero();
    }

    @Test
    void doesNotPromoteHarmThatEachSwitchHidesForHalfAnHour() {
        SimulatedFleet fleet = new SimulatedFleet(20, 3);
        fleet.hourlyTakeoverCount = 10;
        fleet.importHistory(age -> 1);
        fleet.setBehavior(multiplyTakeovers(1.5, robot -> robot.secondsSinceAssignment > 1800));
        fleet.start(createSpec());
        fleet.awaitRollback(Duration.ofMinutes(90));
        assertThat(fleet.gate.getSaved().stageIndex()).isLessThan(3);
    }

    private static SimulatedFleet startFleet(int siteCount, double hourlyTakeoverCount, double fraction) {
        SimulatedFleet fleet = new SimulatedFleet(siteCount, 3);
        fleet.hourlyTakeoverCount = hourlyTakeoverCount;
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(fraction, 0.5));
        return fleet;
    }
}
