package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.COHORTS_PER_SITE;
import static dev.koru.gate.rollout.SimulatedFleet.ROBOTS_PER_COHORT;
import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.PartitionCounter;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FloodRuleTest {
    /** A takeover in every second, at any usual rate. */
    private static final double FLOOD_RATIO = 36_000;

    private static final double[] RATIOS = {2, 5, 10, 30, 100, 300, 1000, FLOOD_RATIO};
    private static final Duration REVERT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration SWEEP_TIMEOUT = Duration.ofMinutes(10);
    private static final long WARM_UP_MILLIS = 30_000;

    enum Phase {
        STAGE,
        STAGE_WITH_WARM_UP,
        WATCH
    }

    enum HarmScope {
        COHORT,
        SITE,
        TASK,
        FLEET
    }

    /** A fleet whose harm has just begun to count. */
    private record Trial(SimulatedFleet fleet, List<Integer> harmedIds) {
        static Trial startHarm(int siteCount, double hourlyCount, Phase phase, HarmScope scope, double ratio) {
            SimulatedFleet fleet = new SimulatedFleet(siteCount, 7);
            fleet.hourlyTakeoverCount = hourlyCount;
            fleet.importHistory(age -> 1);
            if (phase == Phase.WATCH) {
                fleet.startWatch(createSpec(1));
            } else {
                fleet.start(createSpec(0.5).setWarmUpMillis(phase == Phase.STAGE ? 0 : WARM_UP_MILLIS));
                fleet.gate.setAdvanceAllowed(false);
            }
            int firstId = fleet.listCandidateCohortIds().get(0);
            IntPredicate harmed = switch (scope) {
                case COHORT -> id -> id == firstId;
                case SITE -> id -> id / COHORTS_PER_SITE == firstId / COHORTS_PER_SITE;
                case TASK -> id -> id % 3 == firstId % 3;
                case FLEET -> id -> true;
            };
            Trial trial = new Trial(
                    fleet,
                    fleet.listCandidateCohortIds().stream().filter(harmed::test).toList());
            fleet.setBehavior(multiplyTakeovers(ratio, robot -> harmed.test(robot.cohort.id())));
            fleet.runFor(Duration.ofMillis(fleet.gate.getPlan().getSpec().getWarmUpMillis()));
            return trial;
        }

        /** Returns the time until at most half of the harmed cohorts run the candidate, or {@link #SWEEP_TIMEOUT}. */
        Duration measureCutDelay() {
            long startMillis = fleet.nowMillis;
            fleet.runUntil(
                    () -> 2
                                    * harmedIds.stream()
                                            .filter(fleet.gate::isOnCandidate)
                                            .count()
                            <= harmedIds.size(),
                    SWEEP_TIMEOUT);
            return Duration.ofMillis(fleet.nowMillis - startMillis);
        }
    }

    static Stream<Arguments> listSweeps() {
        return Stream.of(1, 3, 20)
                .flatMap(siteCount -> Stream.of(0.1, 6.0, 60.0)
                        .flatMap(hourlyCount -> Arrays.stream(Phase.values())
                                .flatMap(phase -> Arrays.stream(HarmScope.values())
                                        .filter(scope -> siteCount > 1 || scope != HarmScope.SITE)
                                        .map(scope -> Arguments.of(siteCount, hourlyCount, phase, scope)))));
    }

    /** Events are random, so a larger ratio may take twice as long as a smaller one, or the 30 s of a revert. */
    @ParameterizedTest
    @MethodSource("listSweeps")
    void cutsMoreHarmNoLater(int siteCount, double hourlyCount, Phase phase, HarmScope scope) {
        assertMonotonicDelays(siteCount, hourlyCount, phase, scope, RATIOS);
    }

    /** A trial takes seconds at this size, so each rate meets each phase once, and the scopes take turns. */
    @ParameterizedTest
    @CsvSource({
        "0.1, STAGE, FLEET",
        "0.1, STAGE_WITH_WARM_UP, COHORT",
        "0.1, WATCH, SITE",
        "6, STAGE, COHORT",
        "6, STAGE_WITH_WARM_UP, TASK",
        "6, WATCH, FLEET",
        "60, STAGE, SITE",
        "60, STAGE_WITH_WARM_UP, FLEET",
        "60, WATCH, COHORT"
    })
    void cutsMoreHarmNoLaterAt310Sites(double hourlyCount, Phase phase, HarmScope scope) {
        assertMonotonicDelays(310, hourlyCount, phase, scope, 2, 30, 1000, FLOOD_RATIO);
    }

    private static void assertMonotonicDelays(
            int siteCount, double hourlyCount, Phase phase, HarmScope scope, double... ratios) {
        Duration shortestDelay = SWEEP_TIMEOUT;
        for (double ratio : ratios) {
            Duration delay =
                    Trial.startHarm(siteCount, hourlyCount, phase, scope, ratio).measureCutDelay();
            Duration limit = ratio == FLOOD_RATIO
                    ? REVERT_TIMEOUT
                    : Collections.max(List.of(REVERT_TIMEOUT, shortestDelay.multipliedBy(2)));
            assertThat(delay).as("delay at x%s", ratio).isLessThanOrEqualTo(limit);
            shortestDelay = Collections.min(List.of(shortestDelay, delay));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "1, 60, WATCH, COHORT",
        "3, 1, WATCH, SITE",
        "3, 60, WATCH, FLEET",
        "3, 1, STAGE_WITH_WARM_UP, SITE",
        "310, 30, WATCH, SITE"
    })
    void rollsBackAFloodAndNothingElse(int siteCount, double hourlyCount, Phase phase, HarmScope scope) {
        Trial trial = Trial.startHarm(siteCount, hourlyCount, phase, scope, FLOOD_RATIO);
        assertThat(trial.measureCutDelay()).isLessThanOrEqualTo(REVERT_TIMEOUT);
        List<Integer> cohortIds =
                trial.fleet.awaitRollback(Duration.ofMinutes(90)).getCohortIdsList();
        if (scope == HarmScope.FLEET) {
            assertThat(cohortIds).isEmpty();
        } else {
            assertThat(cohortIds)
                    .containsAll(trial.harmedIds)
                    .allMatch(id -> id / COHORTS_PER_SITE == trial.harmedIds.get(0) / COHORTS_PER_SITE);
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 1})
    void rollsBackAFloodThatBeginsInTheWarmUp(double fraction) {
        SimulatedFleet fleet = new SimulatedFleet(4, 1);
        fleet.setBehavior(multiplyTakeovers(FLOOD_RATIO));
        fleet.start(createSpec(fraction).setWarmUpMillis(WARM_UP_MILLIS));
        assertThat(fleet.awaitRollback(REVERT_TIMEOUT.plusMillis(WARM_UP_MILLIS))
                        .getCohortIdsList())
                .isEmpty();
    }

    @Test
    void ignoresAFloodThatEndsWithTheWarmUp() {
        SimulatedFleet fleet = new SimulatedFleet(4, 1);
        fleet.setBehavior(
                multiplyTakeovers(FLOOD_RATIO, robot -> robot.secondsSinceAssignment < WARM_UP_MILLIS / 1000));
        fleet.start(createSpec(0.5).setWarmUpMillis(WARM_UP_MILLIS));
        fleet.runFor(Duration.ofMinutes(5));
        assertNoReaction(fleet);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 60})
    void ignoresOneFloodingRobot(double hourlyCount) {
        SimulatedFleet fleet = new SimulatedFleet(1, 1);
        fleet.hourlyTakeoverCount = hourlyCount;
        fleet.importHistory(age -> 1);
        fleet.startWatch(createSpec(1));
        fleet.setBehavior(multiplyTakeovers(FLOOD_RATIO, robot -> robot.robotId == ROBOTS_PER_COHORT));
        fleet.runFor(Duration.ofMinutes(30));
        assertNoReaction(fleet);
    }

    /** One cohort per site has faulty robots, which flood on any model, also while they do not work. */
    @ParameterizedTest
    @CsvSource({"1, true, false", "1, false, true", "2, true, false", "2, false, false"})
    void keepsTheCandidateWhenOnlyFaultyRobotsRemainAfterAShift(
            int faultyCount, boolean idleRobotsReport, boolean probes) {
        SimulatedFleet fleet = new SimulatedFleet(4, 1);
        fleet.importHistory(age -> 1);
        fleet.startWatch(createSpec(1).setProbesOff(!probes));
        long shiftEndMillis = fleet.nowMillis + Duration.ofMinutes(5).toMillis();
        fleet.setBehavior(robot -> {
            boolean faulty = robot.robotId % (COHORTS_PER_SITE * ROBOTS_PER_COHORT) < faultyCount;
            robot.takeoverFactor = faulty ? FLOOD_RATIO : 1;
            robot.working = fleet.nowMillis < shiftEndMillis + 1000L * (robot.robotId % 60);
            if (!robot.working && !faulty && !idleRobotsReport) {
                robot.flags = PartitionCounter.STOPPED;
            }
        });
        fleet.runFor(Duration.ofMinutes(30));
        assertNoReaction(fleet);
    }

    @Test
    void rollsBackAFloodThatHaltsTheRobots() {
        SimulatedFleet fleet = new SimulatedFleet(4, 1);
        fleet.setBehavior(multiplyTakeovers(FLOOD_RATIO).andThen(robot -> robot.working = !robot.onCandidate));
        fleet.start(createSpec(1).setWarmUpMillis(WARM_UP_MILLIS));
        assertThat(fleet.awaitRollback(REVERT_TIMEOUT.plusMillis(WARM_UP_MILLIS))
                        .getCohortIdsList())
                .isEmpty();
    }

    @Test
    void acceptsAFloodThatBothModelsHave() {
        SimulatedFleet fleet = new SimulatedFleet(4, 1);
        fleet.importHistory(age -> 1);
        fleet.setBehavior(robot -> robot.takeoverFactor = FLOOD_RATIO);
        fleet.start(createSpec(0.5));
        fleet.gate.setAdvanceAllowed(false);
        fleet.runFor(Duration.ofMinutes(5));
        fleet.gate.forceAdvance();
        fleet.runFor(Duration.ofHours(3));
        fleet.assertNoRollback();
        assertThat(fleet.listCandidateCohortIds()).hasSize(4 * COHORTS_PER_SITE);
    }

    @Test
    void holdsTheStageForAFloodThatItCannotProbe() {
        SimulatedFleet fleet = new SimulatedFleet(1, 1);
        fleet.setBehavior(multiplyTakeovers(FLOOD_RATIO));
        fleet.start(createSpec(1).setWarmUpMillis(WARM_UP_MILLIS).setProbesOff(true));
        fleet.runFor(Duration.ofMinutes(40));
        assertThat(fleet.listHoldKinds()).containsExactly(GateHold.Kind.KIND_WARNING);
    }

    /** Each cohort has three robots. Obstructions give them an event every 6 s for 2 minutes, in one cohort after another. */
    @Test
    void ignoresObstructionsOfSmallCohortsThatTheControlsHaveToo() {
        SimulatedFleet fleet = new SimulatedFleet(4, 1);
        fleet.hourlyTakeoverCount = 1;
        fleet.importHistory(age -> 1);
        floodThreeRobots(fleet, 0, 1);
        fleet.start(createSpec(0.5));
        fleet.gate.setAdvanceAllowed(false);
        int canaryId = fleet.listCandidateCohortIds().get(0);
        IntStream controls = IntStream.range(0, 4 * COHORTS_PER_SITE).filter(id -> !fleet.gate.isOnCandidate(id));
        for (int cohortId :
                IntStream.concat(controls.limit(2), IntStream.of(canaryId)).toArray()) {
            floodThreeRobots(fleet, cohortId, 600);
            fleet.runFor(Duration.ofMinutes(2));
        }
        assertNoReaction(fleet);

        floodThreeRobots(fleet, fleet.listCandidateCohortIds().get(5), FLOOD_RATIO);
        fleet.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_STARTED, REVERT_TIMEOUT);
    }

    @Test
    void takesNoFloodsOfALaterRolloutForObstructions() {
        SimulatedFleet fleet = new SimulatedFleet(4, 1);
        fleet.hourlyTakeoverCount = 1;
        fleet.importHistory(age -> 1);
        floodThreeRobots(fleet, 0, 1);
        fleet.startWatch(createSpec());
        BitSet takenIds = new BitSet();
        takenIds.set(0, 2);
        fleet.gate.setExcludedCohorts(takenIds);
        for (int cohortId : takenIds.stream().toArray()) {
            floodThreeRobots(fleet, cohortId, 600);
            fleet.runFor(Duration.ofMinutes(2));
        }

        floodThreeRobots(fleet, 9, 600);

        fleet.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_STARTED, Duration.ofMinutes(2));
    }

    private static void floodThreeRobots(SimulatedFleet fleet, int cohortId, double ratio) {
        fleet.setBehavior(robot -> {
            robot.reporting = robot.robotId % ROBOTS_PER_COHORT < 3;
            robot.takeoverFactor = robot.cohort.id() == cohortId ? ratio : 1;
        });
    }

    private static void assertNoReaction(SimulatedFleet fleet) {
        fleet.assertNoRollback();
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED))
                .filteredOn(notice -> notice.getEvidence().getMetricName().equals("takeover"))
                .isEmpty();
    }
}
