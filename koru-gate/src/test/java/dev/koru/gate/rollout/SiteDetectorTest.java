package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.CountedCohort;
import dev.koru.gate.proto.SiteBaselines;
import dev.koru.gate.site.SiteDetector;
import dev.koru.protocol.BuiltInMetrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One site of 72 robots, with four takeovers per robot-hour and six pick failures in two thirds of its cohorts. */
class SiteDetectorTest {
    private static final int ROBOT_COUNT = SimulatedFleet.COHORTS_PER_SITE * SimulatedFleet.ROBOTS_PER_COHORT;
    private static final long NEVER = Long.MAX_VALUE;

    private final SimulatedFleet fleet = new SimulatedFleet(2, 1);
    private final SiteBaselines baselines;
    private final List<SiteDetector.Harm> harms = new ArrayList<>();

    SiteDetectorTest() {
        fleet.importHistory(age -> 1);
        fleet.start(SimulatedFleet.createSpec(1));
        baselines = fleet.gate.describeSite(0).orElseThrow();
    }

    @Test
    void findsAFloodWithinSecondsAlsoInAFreezeWindow() {
        assertThat(findHarmSeconds(1, robot -> 900, 1, true, Duration.ofMinutes(1)))
                .isLessThan(20);
        assertThat(findHarmSeconds(1, robot -> robot < 12 ? 900 : 1, 1, true, Duration.ofMinutes(1)))
                .isLessThan(20);
    }

    @Test
    void marksOnlyAFloodOfMostRobotsAsOne() {
        findHarmSeconds(1, robot -> 900, 1, false, Duration.ofMinutes(1));
        findHarmSeconds(1, robot -> robot < 12 ? 900 : 1, 1, false, Duration.ofMinutes(1));

        assertThat(harms).extracting(SiteDetector.Harm::flood).containsExactly(true, false);
    }

    @Test
    void findsAFivefoldRiseUnlessTheSiteIsFrozen() {
        assertThat(findHarmSeconds(1, robot -> 5, 1, false, Duration.ofMinutes(10)))
                .isLessThan(300);
        assertThat(findHarmSeconds(1, robot -> 4, 1, true, Duration.ofMinutes(10)))
                .isEqualTo(NEVER);
    }

    @Test
    void findsALastingRiseOfAllMetrics() {
        assertThat(findHarmSeconds(1, robot -> 10, 10, false, Duration.ofHours(1)))
                .isLessThan(1500);
    }

    @Test
    void toleratesAnOutageThatDoublesOneMetricOrAllAndFaultyRobots() {
        assertThat(LongStream.range(0, 20)
                        .filter(seed -> findHarmSeconds(
                                        seed,
                                        robot -> robot < 2 ? 100 : 2,
                                        seed % 2 == 0 ? 1 : 2,
                                        false,
                                        Duration.ofHours(2))
                                != NEVER))
                .hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void hasNoBaselinesInShadowModeOrForAnotherSite() {
        SimulatedFleet shadow = new SimulatedFleet(1, 1);
        shadow.start(SimulatedFleet.createSpec(1).setShadow(true));

        assertThat(shadow.gate.describeSite(0)).isEmpty();
        assertThat(fleet.gate.describeSite(2)).isEmpty();
    }

    private long findHarmSeconds(
            long seed, IntToDoubleFunction takeoverFactors, double failureFactor, boolean frozen, Duration timeout) {
        SplittableRandom random = new SplittableRandom(seed);
        SiteDetector detector = new SiteDetector(
                baselines,
                IntStream.range(0, SimulatedFleet.COHORTS_PER_SITE)
                        .mapToObj(cohort -> new CountedCohort(
                                cohort,
                                CountedCohort.ANY_MODEL,
                                IntStream.range(0, ROBOT_COUNT)
                                        .filter(robot -> robot / SimulatedFleet.ROBOTS_PER_COHORT == cohort)
                                        .boxed()
                                        .toList()))
                        .toList(),
                -12_345);
        IntStream.range(0, ROBOT_COUNT).forEach(robot -> detector.setRobotState(robot, true, true));
        for (long second = 1; second <= timeout.toSeconds(); second++) {
            detector.advanceTime(1000 * second - 12_345);
            for (int robot = 0; robot < ROBOT_COUNT; robot++) {
                if (random.nextDouble(3600) < fleet.hourlyTakeoverCount * takeoverFactors.applyAsDouble(robot)) {
                    detector.addEvent(robot, BuiltInMetrics.TAKEOVER);
                }
                if (robot / SimulatedFleet.ROBOTS_PER_COHORT % 3 != 2 && random.nextDouble(3600) < 6 * failureFactor) {
                    detector.addEvent(robot, BuiltInMetrics.PICK_FAILURE);
                }
            }
            if (detector.detectHarm(frozen).map(harms::add).isPresent()) {
                return second;
            }
        }
        return NEVER;
    }
}
