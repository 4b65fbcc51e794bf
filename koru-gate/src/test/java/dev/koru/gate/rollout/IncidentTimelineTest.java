package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IncidentTimelineTest {
    @ParameterizedTest
    @CsvSource({"10, 1", "25, 2", "25, 3", "25, 4", "60, 5", "60, 6", "100, 7", "25, 8"})
    void chartsAStepAtItsOnset(int ratio, long seed) {
        SimulatedFleet fleet = startShadowRollout(seed);
        long onsetMillis = fleet.nowMillis;
        fleet.setBehavior(multiplyTakeovers(ratio));
        fleet.runFor(Duration.ofMinutes(10));

        Evidence evidence = findTakeoverEvidence(fleet);
        assertThat(evidence.getOnsetMillis()).isCloseTo(onsetMillis, within(10_000L));
        assertStep(evidence, onsetMillis, ratio);
    }

    @Test
    void chartsAFloodThatTheDebounceDrops() {
        SimulatedFleet fleet = startShadowRollout(8);
        long onsetMillis = fleet.nowMillis;
        fleet.setBehavior(multiplyTakeovers(300));
        fleet.runFor(Duration.ofMinutes(5));
        assertStep(findTakeoverEvidence(fleet), onsetMillis, 300);
    }

    @ParameterizedTest
    @CsvSource({"300, 8", "300, 9", "200, 10", "1000, 11"})
    void keepsTheOnsetOfAFloodThatTheDebounceDrops(int ratio, long seed) {
        SimulatedFleet fleet = startShadowRollout(seed);
        long onsetMillis = fleet.nowMillis;
        fleet.setBehavior(multiplyTakeovers(ratio));
        for (int minutes = 2; minutes <= 10; minutes += 2) {
            fleet.runFor(Duration.ofMinutes(2));
            assertThat(findTakeoverEvidence(fleet).getOnsetMillis())
                    .as("after %d minutes", minutes)
                    .isCloseTo(onsetMillis, within(30_000L));
        }
    }

    @Test
    void namesNoOnsetThatTheRawLogHasDropped() {
        SimulatedFleet fleet = startShadowRollout(12);
        fleet.setBehavior(multiplyTakeovers(1000));
        fleet.runFor(Duration.ofMinutes(60));

        assertThat(findTakeoverEvidence(fleet).hasOnsetMillis()).isFalse();
    }

    private static void assertStep(Evidence evidence, long onsetMillis, int ratio) {
        List<Evidence.Point> harmedPoints = evidence.getSeriesList().stream()
                .filter(point -> point.getStartMillis() >= onsetMillis)
                .toList();
        assertThat(harmedPoints)
                .hasSizeGreaterThan(4)
                .allSatisfy(point -> assertThat(point.getCanaryRatio()).isCloseTo(ratio, withinPercentage(30)));
        assertThat(evidence.getSeriesList().stream()
                        .mapToDouble(Evidence.Point::getControlRatio)
                        .average()
                        .orElseThrow())
                .isCloseTo(1, withinPercentage(15));
    }

    @Test
    void keepsTheOnsetAndTheBaselineDespiteOneRobotsBurst() {
        SimulatedFleet fleet = startShadowRollout(9);
        // The first robots of two cohorts, one in each arm.
        int canaryId = fleet.listCandidateCohortIds().get(0);
        int controlId = IntStream.iterate(0, id -> id + 1)
                .filter(id -> !fleet.listCandidateCohortIds().contains(id))
                .findFirst()
                .orElseThrow();
        List<Integer> robotIds =
                List.of(canaryId * SimulatedFleet.ROBOTS_PER_COHORT, controlId * SimulatedFleet.ROBOTS_PER_COHORT);
        fleet.setBehavior(robot -> robot.takeoverFactor *= robotIds.contains(robot.robotId) ? 600 : 1);
        fleet.runFor(Duration.ofMinutes(30));
        long onsetMillis = fleet.nowMillis;
        fleet.setBehavior(multiplyTakeovers(10));
        fleet.runFor(Duration.ofMinutes(10));

        Evidence evidence = findTakeoverEvidence(fleet);
        assertThat(evidence.getOnsetMillis()).isCloseTo(onsetMillis, within(10_000L));
        assertThat(evidence.getSeries(evidence.getSeriesCount() - 2).getCanaryRatio())
                .isCloseTo(10, withinPercentage(30));
    }

    private static SimulatedFleet startShadowRollout(long seed) {
        SimulatedFleet fleet = new SimulatedFleet(8, seed);
        fleet.hourlyTakeoverCount = 6;
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.5).setShadow(true));
        fleet.gate.setAdvanceAllowed(false);
        fleet.runFor(Duration.ofMinutes(20));
        return fleet;
    }

    private static Evidence findTakeoverEvidence(SimulatedFleet fleet) {
        return fleet.gate.explain().evidence().stream()
                .filter(row -> row.getMetricId() == BuiltInMetrics.TAKEOVER && row.getSeriesCount() > 0)
                .findFirst()
                .orElseThrow();
    }
}
