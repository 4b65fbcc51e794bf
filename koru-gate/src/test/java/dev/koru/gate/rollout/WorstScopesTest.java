package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorstScopesTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void throughputNamesOnlyTheHarmedCohortAndItsSite(long seed) {
        SimulatedFleet fleet = new SimulatedFleet(4, seed, id -> "pick");
        fleet.importHistory(age -> 1);
        fleet.runFor(Duration.ofMinutes(10));
        fleet.start(SimulatedFleet.createSpec(0.3).setShadow(true));
        fleet.gate.setAdvanceAllowed(false);
        int harmedId = fleet.listCandidateCohortIds().get(0);
        fleet.setBehavior(
                robot -> robot.pickFailureShare = robot.onCandidate && robot.cohort.id() == harmedId ? 1 : 0.02);

        fleet.runFor(Duration.ofMinutes(3));

        Evidence row = findRow(fleet, BuiltInMetrics.THROUGHPUT);
        assertThat(row.getWorstCohortsList())
                .extracting(worst -> worst.getScope().getId())
                .containsExactly(harmedId);
        assertThat(row.getWorstSitesList())
                .extracting(worst -> worst.getScope().getId())
                .containsExactly(harmedId / SimulatedFleet.COHORTS_PER_SITE);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void takeoversNameTheCohortOfAFloodingRobotFirst(long seed) {
        SimulatedFleet fleet = new SimulatedFleet(8, seed);
        fleet.importHistory(age -> 1);
        fleet.start(SimulatedFleet.createSpec(0.5).setShadow(true));
        fleet.gate.setAdvanceAllowed(false);
        int harmedId = fleet.listCandidateCohortIds().get(0);
        fleet.setBehavior(SimulatedFleet.multiplyTakeovers(
                900, robot -> robot.robotId == harmedId * SimulatedFleet.ROBOTS_PER_COHORT));
        fleet.runFor(Duration.ofMinutes(1));

        assertThat(findRow(fleet, BuiltInMetrics.TAKEOVER)
                        .getWorstCohorts(0)
                        .getScope()
                        .getId())
                .isEqualTo(harmedId);
    }

    private static Evidence findRow(SimulatedFleet fleet, int metricId) {
        return fleet.gate.explain().evidence().stream()
                .filter(row -> row.getMetricId() == metricId && row.getScope().getKind() == Scope.Kind.KIND_FLEET)
                .findFirst()
                .orElseThrow();
    }
}
