package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One canary of 12 robots is far above its controls, because of the candidate or of a local shock. */
class CanaryDetectorTest {
    private static final int SEED_COUNT = 11;

    private record Trial(SimulatedFleet fleet, int canaryId) {
        static Trial startStage(long seed, double hourlyCount, GateSpec.Builder spec) {
            SimulatedFleet fleet = new SimulatedFleet(4, seed);
            fleet.hourlyTakeoverCount = hourlyCount;
            fleet.importHistory(age -> 1);
            fleet.start(spec);
            return new Trial(fleet, fleet.listCandidateCohortIds().get(1));
        }

        Trial startHarm(double factor) {
            fleet.setBehavior(multiplyTakeovers(factor, robot -> robot.cohort.id() == canaryId));
            return this;
        }

        long measureCutSeconds() {
            long startMillis = fleet.nowMillis;
            fleet.runUntil(() -> !fleet.gate.isOnCandidate(canaryId), Duration.ofHours(12));
            return (fleet.nowMillis - startMillis) / 1000;
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.2, 1, 6})
    void takesTenfoldHarmOffTheCandidateWithinSevenEvents(double hourlyCount) {
        long[] delays = LongStream.range(0, SEED_COUNT)
                .map(seed -> Trial.startStage(seed, hourlyCount, createSpec(0.1, 0.5))
                        .startHarm(10)
                        .measureCutSeconds())
                .sorted()
                .toArray();
        double eventsPerSecond = 10 * hourlyCount * SimulatedFleet.ROBOTS_PER_COHORT / 3600;
        assertThat(delays[SEED_COUNT / 2] * eventsPerSecond).isLessThan(7);
    }

    @Test
    void holdsAShortStageWhileItsProbeIsOpen() {
        GateSpec.Builder spec = createSpec(0.5, 1);
        spec.getStagesBuilder(0).setSoakMillis(60_000);
        Trial trial = Trial.startStage(1, 4, spec);
        trial.fleet.gate.setAdvanceAllowed(false);
        trial.fleet.runFor(Duration.ofMinutes(70));
        trial.startHarm(10).measureCutSeconds();
        assertThat(trial.fleet.listHoldKinds()).contains(GateHold.Kind.KIND_PROBE);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void rollsBackAfterOneReturnToTheCandidateAlsoAcrossFailovers(long seed) {
        Trial trial = Trial.startStage(seed, 2, createSpec(0.1, 0.5));
        trial.fleet.runFor(Duration.ofMinutes(10));
        trial.startHarm(12).measureCutSeconds();
        trial.fleet.gate.failOver();
        assertThat(trial.fleet.runUntil(() -> trial.fleet.gate.isOnCandidate(trial.canaryId), Duration.ofMinutes(15)))
                .isTrue();
        trial.fleet.gate.failOver();
        trial.measureCutSeconds();
        assertThat(trial.fleet.listRollbacks())
                .singleElement()
                .satisfies(rollback -> assertThat(rollback.getCohortIdsList()).containsExactly(trial.canaryId));
    }

    /** Random periods would expose the robots to the flood about ten more times. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void rollsBackAFloodThatReturnsWithTheCandidate(long seed) {
        Trial trial = Trial.startStage(seed, 1, createSpec(0.1, 0.5));
        trial.fleet.runFor(Duration.ofMinutes(2));
        trial.startHarm(300).measureCutSeconds();
        trial.fleet.runUntil(
                () -> trial.fleet.gate.isOnCandidate(trial.canaryId)
                        || !trial.fleet.listRollbacks().isEmpty(),
                Duration.ofMinutes(30));
        trial.fleet.runFor(Duration.ofMinutes(2));
        assertThat(trial.fleet.listRollbacks()).hasSize(1);
        assertThat(trial.fleet.gate.isOnCandidate(trial.canaryId)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(doubles = {20, 50})
    void keepsAGoodModelAfterAShockThatBeginsWithTheSwitch(double factor) {
        for (long seed = 0; seed < 3; seed++) {
            Trial trial = Trial.startStage(seed, 1, createSpec(0.1, 0.5));
            trial.fleet.setBehavior(robot -> robot.takeoverFactor = robot.cohort.id() == trial.canaryId ? factor : 1);
            trial.fleet.runFor(Duration.ofMinutes(15));
            trial.fleet.setBehavior(robot -> {});
            trial.fleet.runFor(Duration.ofMinutes(30));
            trial.fleet.assertNoRollback();
            assertThat(trial.fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED))
                    .isNotEmpty();
        }
    }

    /** Each ordinary event lets the distinct filter count the three robots again, so the old model can look quiet. */
    @Test
    void keepsAGoodModelWhileThreeRobotsOfACanaryAreObstructed() {
        for (long seed = 0; seed < 40; seed++) {
            Trial trial = Trial.startStage(seed, 1, createSpec(0.1, 0.5));
            trial.fleet.setBehavior(robot -> robot.takeoverFactor =
                    robot.cohort.id() == trial.canaryId && robot.robotId % SimulatedFleet.ROBOTS_PER_COHORT < 3
                            ? 60
                            : 1);
            trial.fleet.runFor(Duration.ofMinutes(30));
            trial.fleet.assertNoRollback();
        }
    }

    /** {@link FloodReversalTest} has a first minute that floods. */
    @Test
    void keepsAGoodModelWhoseFirstMinuteIsBadInOneCanary() {
        Trial trial = Trial.startStage(1, 1, createSpec(0.1, 0.5));
        trial.fleet.setBehavior(multiplyTakeovers(
                60, robot -> robot.cohort.id() == trial.canaryId && robot.secondsSinceAssignment < 55));
        trial.fleet.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_CLEARED, Duration.ofHours(3));
        trial.fleet.assertNoRollback();
    }
}
