package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.ROBOTS_PER_COHORT;
import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.count.FleetCounts;
import dev.koru.count.proto.CountUpdate;
import dev.koru.gate.proto.GateSpec;
import dev.koru.gate.state.Conditions;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restart of all controllers passes no stage that would have held, and does not keep a good model from passing. */
class RestartedHoldsTest {
    private static final Conditions FRESH_DATA = new Conditions(0, true, false, false, Set.of());
    private static final Duration SOAK = Duration.ofMinutes(10);
    private static final Duration HOLD_DURATION = Duration.ofMinutes(25);

    /** What holds the first stage without rolling it back. */
    enum Harm {
        SILENT_CANARY,
        FLOODED_CANARY,
        SAFETY_STOPS_IN_A_CANARY,
        TAKEOVERS_IN_THE_FLEET,
        MEASURED_VALUE
    }

    static Stream<Arguments> listTrials() {
        return Arrays.stream(Harm.values())
                .flatMap(harm -> LongStream.rangeClosed(1, 4).mapToObj(seed -> Arguments.of(harm, seed)));
    }

    @Test
    void leaderThatReturnsReadsTheCountsForThreeSecondsBeforeItAdvances() {
        SimulatedFleet fleet = new SimulatedFleet(6, 1);
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.25, 0.5));
        fleet.gate.setAdvanceAllowed(false);
        fleet.runFor(Duration.ofHours(1));
        FleetCounts counts = new FleetCounts();
        counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
        try (Gate leader = new Gate(fleet.gate.getPlan(), counts, fleet.nowMillis)) {
            leader.restore(fleet.gate.getSaved(), fleet.nowMillis);
            leader.decide(fleet.nowMillis, fleet.gate.getConditions(), 1);
            fleet.runFor(Duration.ofMinutes(1));
            counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
            leader.restore(fleet.gate.getSaved(), fleet.nowMillis);
            leader.observe(fleet.nowMillis);

            assertThat(leader.decide(fleet.nowMillis, FRESH_DATA, 1).filter(GateStep::hasAdvance))
                    .isEmpty();
            leader.restore(fleet.gate.getSaved(), fleet.nowMillis);
            assertThat(leader.decide(fleet.nowMillis + 10_000, FRESH_DATA, 1).filter(GateStep::hasAdvance))
                    .isPresent();
        }
    }

    /** The fleets have the same events, and only the second one's gate restarts. */
    @ParameterizedTest
    @MethodSource("listTrials")
    void holdsAsLongAsWithoutRestarts(Harm harm, long seed) {
        SimulatedFleet steady = startHarm(harm, seed);
        steady.runFor(HOLD_DURATION);
        assertThat(steady.gate.getSaved().stageIndex())
                .as("stage index without restarts")
                .isZero();

        SimulatedFleet restarted = startHarm(harm, seed);
        restarted.runFor(SOAK.minusMinutes(1));
        runWithRestarts(restarted, HOLD_DURATION.minus(SOAK), seed);
        assertThat(restarted.gate.getSaved().stageIndex()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void promotesAGoodModelBetweenRestarts(long seed) {
        SimulatedFleet fleet = new SimulatedFleet(4, seed);
        fleet.importHistory(age -> 1);
        fleet.start(createStagedSpec(0.25, SOAK));
        runWithRestarts(fleet, Duration.ofHours(12), seed);
        fleet.awaitPromotion(Duration.ZERO);
    }

    @Test
    void looksAgainAtTheWorkingShareOnceItsCountsHaveArrived() {
        SimulatedFleet fleet = new SimulatedFleet(4, 1);
        fleet.setBehavior(
                robot -> robot.working &= !robot.onCandidate || (fleet.nowMillis / 1000 + robot.robotId) % 5 < 3);
        fleet.start(createStagedSpec(0.25, SOAK)
                .clearMetrics()
                .addAllMetrics(BuiltInMetrics.ALL)
                .setProbesOff(true));
        fleet.runFor(Duration.ofMinutes(40));
        assertThat(fleet.listHoldKinds()).containsExactly(GateHold.Kind.KIND_INSUFFICIENT_EVIDENCE);

        FleetCounts counts = new FleetCounts();
        CountUpdate update = fleet.gate.getSummaries().createUpdate(0);
        counts.applyUpdate(
                0,
                update.toBuilder()
                        .clearCohorts()
                        .addAllCohorts(update.getCohortsList().stream()
                                .filter(row -> !fleet.gate.isOnCandidate(row.getCohortId()))
                                .toList())
                        .build(),
                fleet.nowMillis);
        assertNoAdvanceWithLateCounts(fleet, counts);
    }

    @Test
    void keepsTheHoldOfAFloodThroughABreak() {
        SimulatedFleet fleet = startHarm(Harm.FLOODED_CANARY, 1);
        fleet.gate.setAdvanceAllowed(false);
        fleet.runFor(Duration.ofMinutes(40));
        int floodedId = fleet.listCandidateCohortIds().get(0);
        fleet.setBehavior(robot -> robot.working = robot.cohort.id() != floodedId);
        fleet.runFor(Duration.ofMinutes(10));
        fleet.gate.failOver();
        fleet.gate.setAdvanceAllowed(true);
        fleet.runFor(Duration.ofMinutes(10));
        assertThat(fleet.gate.getSaved().stageIndex()).isZero();

        fleet.setBehavior(robot -> {});
        assertThat(fleet.runUntil(() -> fleet.gate.getSaved().stageIndex() > 0, Duration.ofHours(2)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsForACanaryThatWentSilentDuringAFailureOfANode(boolean returns) {
        SimulatedFleet fleet = new SimulatedFleet(4, 1);
        fleet.start(createStagedSpec(0.25, SOAK));
        int lostId = fleet.listCandidateCohortIds().get(0);
        fleet.gate.setAdvanceAllowed(false);
        fleet.runFor(Duration.ofMinutes(40));
        fleet.gate.getSummaries().maskSilence(fleet.nowMillis + 20_000);
        fleet.setBehavior(robot -> robot.reporting = robot.cohort.id() != lostId);
        fleet.runFor(Duration.ofSeconds(13));
        assertThat(fleet.listHoldKinds()).containsExactly(GateHold.Kind.KIND_COHORT_LOST);

        fleet.setBehavior(robot -> robot.reporting = returns || robot.cohort.id() != lostId);
        fleet.gate.setAdvanceAllowed(true);
        fleet.runFor(Duration.ofMinutes(1));
        assertThat(fleet.gate.getSaved().stageIndex()).isEqualTo(returns ? 1 : 0);
    }

    @Test
    void keepsTheWarmUpsOfLateRobots() {
        SimulatedFleet fleet = new SimulatedFleet(4, 1);
        fleet.hourlyTakeoverCount = 60;
        fleet.setBehavior(robot -> robot.onCandidate &=
                robot.secondsSinceAssignment > 50 * Math.max(0, robot.robotId % ROBOTS_PER_COHORT - 6));
        fleet.start(createStagedSpec(0.25, Duration.ofMinutes(5)).setWarmUpMillis(60_000));
        fleet.runFor(Duration.ofMinutes(6));
        fleet.gate.failOver();
        fleet.runFor(Duration.ofMinutes(3));
        assertThat(fleet.listHoldKinds()).contains(GateHold.Kind.KIND_WARM_UP);
        assertThat(fleet.gate.getSaved().stageIndex()).isZero();
    }

    /** The rate rule rolls a larger rise back before any deferral. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void probesADeferredSuspicionAfterARestart(long seed) {
        SimulatedFleet fleet = new SimulatedFleet(8, seed);
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.5)
                .addStages(0, GateSpec.Stage.newBuilder().setFraction(0.4).setSoakMillis(7_200_000)));
        fleet.runFor(Duration.ofMinutes(20));
        fleet.setBehavior(SimulatedFleet.multiplyTakeovers(3));
        assertThat(fleet.runUntil(
                        () -> !fleet.gate
                                .getSaved()
                                .records()
                                .getOrDefault("deferrals", ByteString.EMPTY)
                                .isEmpty(),
                        SOAK))
                .isTrue();
        fleet.setBehavior(robot -> {});
        fleet.gate.failOver();
        fleet.steps.clear();

        fleet.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_STARTED, Duration.ofMinutes(30));
    }

    /** Restarts the gate on {@code counts}, to which the complete counts are added after its first checks. */
    private static void assertNoAdvanceWithLateCounts(SimulatedFleet fleet, FleetCounts counts) {
        try (Gate gate = new Gate(fleet.gate.getPlan(), counts, fleet.nowMillis)) {
            gate.restore(fleet.gate.getSaved(), fleet.nowMillis);
            gate.observe(fleet.nowMillis);
            counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
            for (long nowMillis = fleet.nowMillis; nowMillis < fleet.nowMillis + 20_000; nowMillis += 50) {
                assertThat(gate.decide(nowMillis, FRESH_DATA, 1).filter(GateStep::hasAdvance))
                        .isEmpty();
                gate.restore(fleet.gate.getSaved(), nowMillis);
            }
        }
    }

    private static SimulatedFleet startHarm(Harm harm, long seed) {
        SimulatedFleet fleet = new SimulatedFleet(harm == Harm.TAKEOVERS_IN_THE_FLEET ? 10 : 4, seed);
        fleet.hourlyTakeoverCount = harm == Harm.TAKEOVERS_IN_THE_FLEET ? 1 : 4;
        fleet.importHistory(age -> 1);
        fleet.setBehavior(robot -> robot.cycleTime = 1);
        // A probe would hold the stage in place of the rule under test.
        fleet.start(createStagedSpec(0.25, SOAK).setProbesOff(true));
        int canaryId = fleet.listCandidateCohortIds().get(0);
        fleet.setBehavior(robot -> {
            boolean harmed = robot.onCandidate && robot.cohort.id() == canaryId;
            robot.cycleTime = harm == Harm.MEASURED_VALUE && robot.onCandidate ? 1.5 : 1;
            switch (harm) {
                case SILENT_CANARY -> robot.reporting = !harmed || robot.secondsSinceAssignment < 300;
                case FLOODED_CANARY ->
                    robot.takeoverFactor = harmed && robot.robotId % ROBOTS_PER_COHORT < 8 ? 1000 : 1;
                case SAFETY_STOPS_IN_A_CANARY -> robot.hourlySafetyStopCount = harmed ? 26 : 2;
                case TAKEOVERS_IN_THE_FLEET -> robot.takeoverFactor = robot.onCandidate ? 1.6 : 1;
                case MEASURED_VALUE -> {}
            }
        });
        return fleet;
    }

    private static void runWithRestarts(SimulatedFleet fleet, Duration duration, long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        long endMillis = fleet.nowMillis + duration.toMillis();
        while (fleet.nowMillis < endMillis && !fleet.gate.getSaved().promoted()) {
            fleet.gate.failOver();
            fleet.runFor(Duration.ofMillis(Math.min(endMillis - fleet.nowMillis, 1000L * random.nextInt(1, 400))));
        }
    }

    private static GateSpec.Builder createStagedSpec(double fraction, Duration soak) {
        return createSpec(0.5)
                .addStages(0, GateSpec.Stage.newBuilder().setFraction(fraction).setSoakMillis(soak.toMillis()))
                .addAllMetrics(BuiltInMetrics.ALL)
                .addMetrics(SimulatedFleet.CYCLE_TIME);
    }
}
