package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.COHORTS_PER_SITE;
import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.history.FleetHistory;
import dev.koru.count.history.HistoryRow;
import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.BuiltInMetrics;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stated limit and a metric whose events are too rare to certify it. */
class StatedLimitTest {
    private static final double DAILY_ROBOT_HOURS = 24 * SimulatedFleet.ROBOTS_PER_COHORT;
    private static final int DAILY_SAFETY_STOP_COUNT = 2;

    @ParameterizedTest
    @CsvSource({"1, 1, 1", "2, 1, 1", "3, 1, 1", "1, 5, 0", "2, 5, 0", "3, 5, 0"})
    void holdsWhileARareMetricPointsBeyondTheLimit(long seed, double ratio, int expectedStageIndex) {
        SimulatedFleet fleet = new SimulatedFleet(4, seed);
        fleet.gate.importHistory(FleetHistory.fromRows(IntStream.range(0, 4 * COHORTS_PER_SITE * 7)
                .mapToObj(row -> new HistoryRow(
                        row / 7,
                        -(row % 7) * FleetHistory.DAY_MILLIS,
                        3600 * DAILY_ROBOT_HOURS,
                        Math.round(fleet.hourlyTakeoverCount * DAILY_ROBOT_HOURS),
                        0,
                        DAILY_SAFETY_STOP_COUNT,
                        0,
                        0,
                        0))
                .toList()));
        fleet.setBehavior(robot -> robot.hourlySafetyStopCount =
                DAILY_SAFETY_STOP_COUNT / DAILY_ROBOT_HOURS * (robot.onCandidate ? ratio : 1));
        GateSpec.Stage.Builder stage = GateSpec.Stage.newBuilder()
                .setFraction(0.25)
                .setSoakMillis(Duration.ofHours(5).toMillis())
                .setFleetLimit(2);
        fleet.start(createSpec(0.5)
                .addStages(0, stage)
                .addMetrics(BuiltInMetrics.ALL.get(BuiltInMetrics.TAKEOVER))
                .addMetrics(BuiltInMetrics.ALL.get(BuiltInMetrics.SAFETY_STOP))
                .setProbesOff(true));
        fleet.runUntil(() -> fleet.gate.getSaved().stageIndex() > 0, Duration.ofHours(6));
        assertThat(fleet.gate.getSaved().stageIndex()).isEqualTo(expectedStageIndex);
    }
}
