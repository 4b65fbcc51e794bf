package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.koru.count.FleetCounts;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an explanation shows of events that the debounce drops. */
class FloodEvidenceTest {
    /** The debounce drops so much of these rises that the controls' counted events do not show them. */
    @ParameterizedTest
    @CsvSource({"1, 25, 40", "2, 25, 40", "1, 60, 12", "2, 60, 20"})
    void riseOnBothModelsAtOneSiteKeepsTheScaleOfTheChart(long seed, int hourlyTakeoverCount, int factor) {
        assertThat(chartSiteRise(seed, hourlyTakeoverCount, factor)).isCloseTo(factor, withinPercentage(30));
    }

    /** Multiplies one site's takeovers on both models by {@code factor}, and returns the mean of the controls' line since then. */
    private static double chartSiteRise(long seed, int hourlyTakeoverCount, int factor) {
        SimulatedFleet fleet = new SimulatedFleet(4, seed);
        fleet.hourlyTakeoverCount = hourlyTakeoverCount;
        fleet.importHistory(age -> 1);
        fleet.runFor(Duration.ofSeconds(3));
        fleet.gate.start(SimulatedFleet.createSpec(0.5).build(), seed);
        while (!fleet.gate.getSaved().promoted()) {
            fleet.gate.forceAdvance();
        }
        fleet.runFor(Duration.ofSeconds(80));
        long onsetMillis = fleet.nowMillis;

        fleet.setBehavior(
                robot -> robot.takeoverFactor = robot.cohort.id() < SimulatedFleet.COHORTS_PER_SITE ? factor : 1);
        fleet.runFor(Duration.ofMinutes(1));

        return fleet.gate.explain().probes().get(0).evidence().getSeriesList().stream()
                .filter(point -> point.getStartMillis() > onsetMillis && point.hasControlRatio())
                .mapToDouble(Evidence.Point::getControlRatio)
                .average()
                .orElseThrow();
    }

    @Test
    void riseThatMovesTheBaselineKeepsTheScaleOfTheChart() {
        double meanRatio = chartCommonRise(startShadowRollout(7, 2), 300);

        assertThat(meanRatio).isCloseTo(300, withinPercentage(30));
    }

    @Test
    void restartedGateNamesTheSiteOfAFloodingRobot() {
        SimulatedFleet fleet = startShadowRollout(1, 0.1);
        int harmedId = fleet.listCandidateCohortIds().get(0);
        fleet.setBehavior(SimulatedFleet.multiplyTakeovers(
                36_000, robot -> robot.robotId == harmedId * SimulatedFleet.ROBOTS_PER_COHORT));
        fleet.runFor(Duration.ofMinutes(1));
        assertThat(findTakeoverRow(fleet.gate.explain().evidence()).getWorstSitesList())
                .anyMatch(site -> site.getScope().getId() == harmedId / SimulatedFleet.COHORTS_PER_SITE);

        FleetCounts counts = new FleetCounts();
        counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
        try (Gate restarted = new Gate(fleet.gate.getPlan(), counts, fleet.nowMillis)) {
            restarted.restore(fleet.gate.getSaved(), fleet.nowMillis);
            for (int second = 0; second < 30; second++) {
                restarted.observe(fleet.nowMillis);
                fleet.runFor(Duration.ofSeconds(1));
                counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
            }

            Evidence row = findTakeoverRow(restarted
                    .explain(fleet.nowMillis, fleet.gate.getConditions())
                    .evidence());
            assertThat(row.getWorstSitesList())
                    .anyMatch(site -> site.getScope().getId() == harmedId / SimulatedFleet.COHORTS_PER_SITE);
        }
    }

    /** Multiplies the takeovers on both models by {@code factor}, and returns the mean of the canaries' line since then. */
    private static double chartCommonRise(SimulatedFleet fleet, int factor) {
        fleet.runFor(Duration.ofMinutes(3));
        long onsetMillis = fleet.nowMillis;
        fleet.setBehavior(robot -> robot.takeoverFactor = factor);
        fleet.runFor(Duration.ofMinutes(3));
        return findTakeoverRow(fleet.gate.explain().evidence()).getSeriesList().stream()
                .filter(point -> point.getStartMillis() > onsetMillis && point.hasCanaryRatio())
                .mapToDouble(Evidence.Point::getCanaryRatio)
                .average()
                .orElseThrow();
    }

    private static SimulatedFleet startShadowRollout(long seed, double hourlyTakeoverCount) {
        SimulatedFleet fleet = new SimulatedFleet(4, seed);
        fleet.hourlyTakeoverCount = hourlyTakeoverCount;
        fleet.importHistory(age -> 1);
        fleet.start(SimulatedFleet.createSpec(0.5).setShadow(true));
        fleet.gate.setAdvanceAllowed(false);
        return fleet;
    }

    private static Evidence findTakeoverRow(List<Evidence> rows) {
        return rows.stream()
                .filter(row -> row.getMetricId() == BuiltInMetrics.TAKEOVER
                        && row.getScope().getKind() == Scope.Kind.KIND_FLEET)
                .findFirst()
                .orElseThrow();
    }
}
