package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.gate.detector.incident.FloodCounts;
import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** One cohort of 12 robots, with one takeover per robot-hour, floods because of the candidate or of a local shock. */
class FloodReversalTest {
    private static final int SEED_COUNT = 21;

    private record Trial(SimulatedFleet fleet, int cohortId) {
        static Trial startStage(long seed, GateSpec.Builder spec) {
            SimulatedFleet fleet = createFleet(seed);
            fleet.start(spec);
            return new Trial(fleet, fleet.listCandidateCohortIds().get(1));
        }

        static Trial startStage(long seed, int onsetSeconds) {
            Trial trial = startStage(seed, createSpec(0.1, 0.5));
            trial.fleet.runFor(Duration.ofSeconds(onsetSeconds));
            return trial;
        }

        static Trial startWatch(long seed) {
            SimulatedFleet fleet = createFleet(seed);
            fleet.startWatch(createSpec());
            return new Trial(fleet, 7);
        }

        private static SimulatedFleet createFleet(long seed) {
            SimulatedFleet fleet = new SimulatedFleet(4, seed);
            fleet.hourlyTakeoverCount = 1;
            fleet.importHistory(age -> 1);
            return fleet;
        }

        boolean isOnCandidate() {
            return fleet.gate.isOnCandidate(cohortId);
        }

        Trial startHarm(double factor) {
            fleet.setBehavior(multiplyTakeovers(factor, robot -> robot.cohort.id() == cohortId));
            return this;
        }

        /** Multiplies the takeovers of the cohort on both models, and those of all controls if {@code includesControls}. */
        Trial startShock(double factor, boolean includesControls) {
            List<Integer> canaryIds = fleet.listCandidateCohortIds();
            fleet.setBehavior(robot -> robot.takeoverFactor =
                    robot.cohort.id() == cohortId || (includesControls && !canaryIds.contains(robot.cohort.id()))
                            ? factor
                            : 1);
            return this;
        }

        /** Returns the seconds for which the cohort is assigned the candidate until its rollback, or within two hours. */
        long measureExposureSeconds() {
            long seconds = 0;
            for (int second = 0; second < 7200 && fleet.listRollbacks().isEmpty(); second++) {
                seconds += fleet.gate.isOnCandidate(cohortId) ? 1 : 0;
                fleet.runFor(Duration.ofSeconds(1));
            }
            return fleet.listRollbacks().isEmpty() ? Long.MAX_VALUE : seconds;
        }

        /** Returns whether a rise on both models rolls anything back. */
        boolean isRolledBackByShock(double factor, Duration duration) {
            startShock(factor, false);
            fleet.runFor(duration);
            fleet.setBehavior(robot -> {});
            fleet.runFor(Duration.ofMinutes(15));
            return !fleet.listRollbacks().isEmpty();
        }

        /** Gives the cohort's robots x300 for 55 s after each switch to the candidate. */
        Trial startBadFirstMinute() {
            fleet.setBehavior(multiplyTakeovers(
                    300, robot -> robot.cohort.id() == cohortId && robot.secondsSinceAssignment < 55));
            return this;
        }
    }

    @ParameterizedTest
    @CsvSource({"300, 0", "300, 120", "600, 0", "600, 120", "1000, 0", "1000, 120", "3600, 120"})
    void keepsAFloodingCanaryOnTheCandidateForAtMostThirtySecondsInAll(double factor, int onsetSeconds) {
        double[] seconds = measureSorted(
                seed -> Trial.startStage(seed, onsetSeconds).startHarm(factor).measureExposureSeconds());

        assertThat(seconds[SEED_COUNT * 3 / 4]).isLessThanOrEqualTo(30);
        assertThat(seconds[SEED_COUNT - 1]).isLessThanOrEqualTo(120);
    }

    @Test
    void exposesACanaryNoLongerToMoreHarm() {
        List<Double> medians = LongStream.of(30, 100, 300, 1000, 3600)
                .mapToObj(factor -> measureSorted(seed ->
                        Trial.startStage(seed, 120).startHarm((double) factor).measureExposureSeconds())[
                        SEED_COUNT / 2])
                .toList();

        assertThat(medians).isSortedAccordingTo((first, second) -> Double.compare(second, first));
    }

    @ParameterizedTest
    @ValueSource(doubles = {600, 1800})
    void returnsAPromotedModelToAFloodingCohortForSecondsOnly(double factor) {
        double[] seconds =
                measureSorted(seed -> Trial.startWatch(seed).startHarm(factor).measureExposureSeconds());

        assertThat(seconds[SEED_COUNT / 2]).isLessThanOrEqualTo(45);
    }

    @Test
    void rollsBackAFloodThatOutlastsASwitchByTwoMinutes() {
        double[] seconds = measureSorted(seed -> {
            Trial trial = Trial.startStage(seed, 120);
            trial.fleet.setBehavior(robot -> robot.takeoverFactor =
                    robot.cohort.id() == trial.cohortId && (robot.onCandidate || robot.secondsSinceAssignment < 120)
                            ? 800
                            : 1);
            return trial.measureExposureSeconds();
        });

        assertThat(seconds[SEED_COUNT * 3 / 4]).isLessThanOrEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(doubles = {600, 1800})
    void leavesACanaryOnTheOldModelAndPagesIfItsFloodOutlastsTheSwitchForHours(double factor) {
        for (int seed = 0; seed < 5; seed++) {
            Trial trial = Trial.startStage(seed, 120).startShock(factor, false);

            assertThat(trial.measureExposureSeconds()).isLessThanOrEqualTo(30);
            assertThat(trial.fleet.listRollbacks()).singleElement().satisfies(rollback -> {
                assertThat(rollback.getUndecided()).isTrue();
                assertThat(rollback.getCohortIdsList()).containsExactly(trial.cohortId);
            });
            assertThat(trial.fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_UNDECIDED))
                    .anyMatch(GateStep.Notice::getPage);
        }
    }

    @Test
    void leavesNoCanaryOnTheOldModelForAFloodThatSpreadsToItsControls() {
        Trial trial = Trial.startStage(1, 120).startShock(600, false);
        trial.fleet.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_STARTED, Duration.ofSeconds(30));
        trial.fleet.runFor(Duration.ofMinutes(1));

        trial.startShock(600, true).fleet.runFor(Duration.ofMinutes(35));

        trial.fleet.assertNoRollback();
    }

    @ParameterizedTest
    @CsvSource({"300, 60", "300, 180", "600, 60", "600, 900", "3600, 180"})
    void keepsAGoodModelAfterAShockThatFloodsACanary(double factor, int seconds) {
        assertThat(LongStream.range(0, SEED_COUNT)
                        .filter(seed ->
                                Trial.startStage(seed, 120).isRolledBackByShock(factor, Duration.ofSeconds(seconds))))
                .isEmpty();
    }

    /** The shock ends about when the probe takes the robots off the candidate, as harm does. */
    @ParameterizedTest
    @CsvSource({"300, 20", "400, 20", "600, 10", "600, 30", "3600, 5"})
    void keepsAGoodModelAfterAShortShockInACanary(double factor, int seconds) {
        keepsAGoodModelAfterAShockThatFloodsACanary(factor, seconds);
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 300, 600, 900})
    void keepsAGoodModelThroughPeriodicShocksInACanary(int periodSeconds) {
        assertThat(listSeedsRolledBackByPeriodicShocks(periodSeconds)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {180, 1200, 2400})
    void rollsBackAFloodThatNeedsMinutesToBuildUp(int ageSeconds) {
        for (int seed = 0; seed < 5; seed++) {
            Trial trial = Trial.startStage(seed, 0);
            trial.fleet.gate.setAdvanceAllowed(false);
            int[] robotSeconds = new int[1];
            int[] modelAges = new int[SimulatedFleet.ROBOTS_PER_COHORT];
            trial.fleet.setBehavior(robot -> {
                if (robot.cohort.id() != trial.cohortId) {
                    return;
                }
                int index = robot.robotId % modelAges.length;
                modelAges[index] = robot.onCandidate ? modelAges[index] + 1 : 0;
                if (modelAges[index] > ageSeconds) {
                    robot.takeoverFactor = 1800;
                    robotSeconds[0]++;
                }
            });

            assertThat(trial.fleet.awaitRollback(Duration.ofHours(4)).getCohortIdsList())
                    .containsExactly(trial.cohortId);
            assertThat(robotSeconds[0] / SimulatedFleet.ROBOTS_PER_COHORT).isLessThanOrEqualTo(30);
        }
    }

    @Test
    void rollsBackALateFloodIfItsRobotsDoNotObeyTheProbe() {
        Trial trial = Trial.startStage(1, 120).startHarm(3600);
        trial.fleet.switchSeconds = 3600;

        trial.fleet.awaitRollback(Duration.ofSeconds(60));
    }

    @Test
    void rollsBackAFloodAfterOneReturnIfTheRobotsSwitchOneByOne() {
        double[] seconds = measureSorted(seed -> {
            Trial trial = Trial.startStage(seed, 120);
            trial.fleet.setBehavior(robot -> {
                if (robot.cohort.id() == trial.cohortId) {
                    boolean switched = robot.secondsSinceAssignment > 2 + 2 * (robot.robotId % 12);
                    robot.onCandidate = robot.assignedCandidate == switched;
                    robot.takeoverFactor = robot.onCandidate ? 1000 : 1;
                }
            });
            return trial.measureExposureSeconds();
        });

        assertThat(seconds[SEED_COUNT - 1]).isLessThanOrEqualTo(45);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutOffLeaderOrdersARollbackAfterASavedProbeOnlyIfTheFloodHasEnded(boolean shared) {
        Trial trial = Trial.startStage(0, 10);
        SimulatedFleet fleet = (shared ? trial.startShock(3600, false) : trial.startHarm(3600)).fleet;

        assertThat(fleet.runCutOffLeader()).isEqualTo(!shared);
    }

    @Test
    void extendsAReturnDuringWhichTheRobotsAreIdle() {
        Trial trial = Trial.startWatch(1).startHarm(1800);
        trial.fleet.runUntil(() -> !trial.isOnCandidate(), Duration.ofSeconds(30));
        assertThat(trial.fleet.runUntil(trial::isOnCandidate, Duration.ofMinutes(10)))
                .isTrue();
        trial.fleet.setBehavior(robot -> robot.working &= robot.cohort.id() != trial.cohortId);
        trial.fleet.runFor(Duration.ofSeconds(70));
        trial.fleet.setBehavior(robot -> {});
        trial.fleet.runFor(Duration.ofSeconds(5));

        assertThat(trial.startHarm(1800).measureExposureSeconds()).isLessThanOrEqualTo(10);
    }

    @Test
    void continuesTheReversalAfterARestartOfAllControllers() {
        Trial trial = Trial.startWatch(1).startHarm(1800);
        trial.fleet.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_STARTED, Duration.ofSeconds(30));
        trial.fleet.runFor(Duration.ofMinutes(1));

        trial.fleet.gate.failOver();

        assertThat(trial.measureExposureSeconds()).isLessThanOrEqualTo(15);
    }

    @ParameterizedTest
    @ValueSource(doubles = {600, 1800})
    void keepsAPromotedModelOffACohortWhoseFloodOutlastsTheSwitchForHours(double factor) {
        for (int seed = 0; seed < 5; seed++) {
            Trial trial = Trial.startWatch(seed).startShock(factor, false);

            assertThat(trial.fleet.runUntil(() -> !trial.isOnCandidate(), Duration.ofSeconds(30)))
                    .isTrue();
            assertThat(trial.fleet.runUntil(trial::isOnCandidate, Duration.ofHours(3)))
                    .isFalse();
            assertThat(trial.fleet.listNotices(GateStep.Notice.Kind.KIND_ALARM))
                    .anyMatch(notice -> notice.getPage() && notice.getMessage().startsWith("A flood began"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void testsAPromotedModelOnceALastingFloodHasEnded(boolean harmful) {
        Trial trial = Trial.startWatch(1).startShock(1800, false);
        trial.fleet.runFor(Duration.ofHours(1));
        // A mild rise must not end the wait.
        trial.startShock(15, false).fleet.runFor(Duration.ofMinutes(20));

        trial.startHarm(harmful ? 1800 : 1);

        if (harmful) {
            assertThat(trial.measureExposureSeconds()).isLessThanOrEqualTo(10);
        } else {
            trial.fleet.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_CLEARED, Duration.ofHours(6));
            trial.fleet.assertNoRollback();
        }
    }

    @Test
    void leavesAFloodingCohortOnTheOldModelWhenTheWatchEnds() {
        SimulatedFleet fleet = Trial.createFleet(1);
        fleet.startWatch(createSpec().setWatchMillis(Duration.ofMinutes(13).toMillis()));
        Trial trial = new Trial(fleet, 7).startHarm(1800);

        assertThat(fleet.runUntil(fleet.gate::hasEnded, Duration.ofMinutes(4))).isTrue();

        assertThat(trial.isOnCandidate()).isFalse();
    }

    /** The shock ends about when the probe takes the robots off the candidate. */
    @ParameterizedTest
    @ValueSource(ints = {10, 20, 40})
    void keepsAPromotedModelAfterAShortShock(int seconds) {
        assertThat(LongStream.range(0, SEED_COUNT)
                        .filter(seed -> Trial.startWatch(seed).isRolledBackByShock(1000, Duration.ofSeconds(seconds))))
                .isEmpty();
    }

    /** In a busy cohort's usual shock, five incidents fall within seconds now and then, and some of them repeat. */
    @Test
    void takesNoClusterOfRepeatingIncidentsForAFlood() {
        double usualRate = 0.03;

        assertThat(new FloodCounts(10, 5, 8, 12, usualRate, 30).isFlood()).isFalse();
        assertThat(new FloodCounts(10, 5, 8, 12, usualRate, 30).isSpread()).isFalse();
        assertThat(new FloodCounts(40, 20, 5, 5, usualRate, 30).isFlood()).isTrue();
    }

    @Test
    void keepsAGoodModelThatFloodsDuringItsDeclaredWarmUp() {
        Trial trial = Trial.startStage(1, createSpec(0.1, 0.5).setWarmUpMillis(60_000))
                .startBadFirstMinute();

        trial.fleet.runFor(Duration.ofHours(3));

        trial.fleet.assertNoRollback();
        assertThat(trial.fleet.gate.getSaved().stageIndex()).isPositive();
    }

    /** Until its robots have left the candidate, it sends the same reports as a model that keeps flooding. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void keepsAGoodModelThatFloodsForAnUndeclaredFirstMinute() {
        SimulatedFleet fleet = Trial.startStage(1, 0).startBadFirstMinute().fleet;

        boolean cleared = fleet.runUntil(
                () -> !fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_CLEARED)
                        .isEmpty(),
                Duration.ofHours(3));

        assertAll(() -> assertThat(cleared).isTrue(), fleet::assertNoRollback);
    }

    /** It begins with the switch to the candidate and ends with the switch back, as harm does. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void keepsAGoodModelAfterAShortShockInItsFirstMinute() {
        long[] seeds = LongStream.range(0, SEED_COUNT)
                .filter(seed -> Trial.startStage(seed, 20).isRolledBackByShock(600, Duration.ofSeconds(10)))
                .toArray();

        assertAll(() -> assertThat(seeds).isEmpty());
    }

    /** The second shock can coincide with the probe's return to the candidate. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void keepsAGoodModelThroughShocksEverySevenMinutes() {
        long[] seeds = listSeedsRolledBackByPeriodicShocks(420);

        assertAll(() -> assertThat(seeds).isEmpty());
    }

    /** The rate rule takes a rise of two canaries at different sites for harm. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void keepsAGoodModelAfterStrongShocksInTwoCanariesAtOnce() {
        long[] seeds = LongStream.range(0, SEED_COUNT)
                .filter(seed -> {
                    SimulatedFleet fleet = Trial.startStage(seed, 120).fleet;
                    List<Integer> shockedIds = fleet.listCandidateCohortIds().subList(0, 2);
                    fleet.setBehavior(robot -> robot.takeoverFactor = shockedIds.contains(robot.cohort.id()) ? 30 : 1);
                    return fleet.runUntil(() -> !fleet.listRollbacks().isEmpty(), Duration.ofMinutes(10));
                })
                .toArray();

        assertAll(() -> assertThat(seeds).isEmpty());
    }

    private static long[] listSeedsRolledBackByPeriodicShocks(int periodSeconds) {
        LongStream rolledBackSeeds = LongStream.range(0, SEED_COUNT).filter(seed -> {
            Trial trial = Trial.startStage(seed, 300);
            long startMillis = trial.fleet.nowMillis;
            trial.fleet.gate.setAdvanceAllowed(false);
            trial.fleet.setBehavior(robot -> robot.takeoverFactor = robot.cohort.id() == trial.cohortId
                            && (trial.fleet.nowMillis - startMillis) / 1000 % periodSeconds < 20
                    ? 400
                    : 1);
            trial.fleet.runFor(Duration.ofMinutes(45));
            return !trial.fleet.listRollbacks().isEmpty();
        });

        return rolledBackSeeds.toArray();
    }

    private static double[] measureSorted(LongToDoubleFunction measurement) {
        return LongStream.range(0, SEED_COUNT).mapToDouble(measurement).sorted().toArray();
    }
}
