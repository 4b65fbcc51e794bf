package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What operators see across a promotion and a probe, against what the robots reported. */
class WatchEvidenceTest {
    private static final int HOURLY_TAKEOVER_COUNT = 5;

    /** The reports of one model in one second. */
    private record Totals(int workingSeconds, int takeoverCount) {
        Totals add(Totals other) {
            return new Totals(workingSeconds + other.workingSeconds, takeoverCount + other.takeoverCount);
        }
    }

    private final NavigableMap<Long, Totals> candidateTotals = new TreeMap<>();
    private final NavigableMap<Long, Totals> oldModelTotals = new TreeMap<>();
    private SimulatedFleet fleet;

    @ParameterizedTest
    @CsvSource({"1, 7, 1", "2, 7, 7", "3, 4, 1", "4, 3, 3"})
    void chartAgreesWithTheReports(long seed, int candidateFactor, int oldModelFactor) {
        promoteCandidate(seed, createSpec(0.5));
        fleet.runFor(Duration.ofSeconds(100));
        fleet.setBehavior(robot -> robot.takeoverFactor = robot.onCandidate ? candidateFactor : oldModelFactor);

        for (int step = 0; step < 40 && fleet.listRollbacks().isEmpty(); step++) {
            fleet.runFor(Duration.ofSeconds(20));
            assertChart();
        }

        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED)).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {5, 6})
    void chartAgreesWithTheReportsAcrossAShiftChange(long seed) {
        promoteCandidate(seed, createSpec(0.5));
        fleet.runFor(Duration.ofMinutes(10));
        fleet.setBehavior(robot -> robot.working &= robot.robotId % 4 == 0);
        fleet.runFor(Duration.ofMinutes(15));

        assertChart();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void ratioOfAnUnaffectedMetricIgnoresTheRobotsThatSwitchedLate(long seed) {
        // A chance probe would add its cohorts to the old model's few robots.
        promoteCandidate(seed, createSpec(0.5).setProbesOff(true));
        long endMillis = fleet.nowMillis + 20_000;
        fleet.setBehavior(robot -> robot.onCandidate &= fleet.nowMillis > endMillis || robot.robotId % 3 > 0);
        fleet.runFor(Duration.ofMinutes(8));

        Evidence row = findTakeoverRow();
        assertThat(row.getControl().getExpectedCount()).isBetween(3.0, 20.0);
        assertThat(row.getRatio()).isCloseTo(1, withinPercentage(15));
    }

    private void promoteCandidate(long seed, GateSpec.Builder spec) {
        fleet = new SimulatedFleet(8, seed);
        fleet.hourlyTakeoverCount = HOURLY_TAKEOVER_COUNT;
        fleet.reportObserver = (robot, takeoverCount) -> (robot.onCandidate ? candidateTotals : oldModelTotals)
                .merge(fleet.nowMillis, new Totals(robot.working ? 1 : 0, takeoverCount), Totals::add);
        fleet.importHistory(age -> 1);
        fleet.start(spec);
        fleet.awaitPromotion(Duration.ofHours(2));
    }

    private void assertChart() {
        assertThat(findTakeoverRow().getSeriesList()).hasSizeGreaterThan(4).allSatisfy(point -> {
            assertLine(point, candidateTotals, point.hasCanaryRatio(), point.getCanaryRatio());
            assertLine(point, oldModelTotals, point.hasControlRatio(), point.getControlRatio());
        });
    }

    private void assertLine(Evidence.Point point, NavigableMap<Long, Totals> reports, boolean drawn, double ratio) {
        long endMillis = point.getEndMillis() == fleet.nowMillis ? Long.MAX_VALUE : point.getEndMillis();
        Totals sum = reports.subMap(point.getStartMillis(), endMillis).values().stream()
                .reduce(new Totals(0, 0), Totals::add);
        double expectedCount = sum.workingSeconds() * HOURLY_TAKEOVER_COUNT / 3600.0;
        if (expectedCount == 0) {
            assertThat(drawn).as("a line without robots").isFalse();
        } else if (expectedCount > 3 && sum.takeoverCount() > 3) {
            // The gate gets a report up to a second later, which moves it across either end of a point.
            double tolerance = 0.2 + 2000.0 / (double) (point.getEndMillis() - point.getStartMillis());
            assertThat(ratio).isCloseTo(sum.takeoverCount() / expectedCount, withinPercentage(100 * tolerance));
        }
    }

    private Evidence findTakeoverRow() {
        return fleet.gate.explain().evidence().stream()
                .filter(row -> row.getMetricId() == BuiltInMetrics.TAKEOVER
                        && row.getScope().getKind() == Scope.Kind.KIND_FLEET)
                .findFirst()
                .orElseThrow();
    }
}
