package dev.koru.agent.fencing;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.SimulatedRobot.NORMAL_REPORT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.SingleRobotFixture;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.LocalGuard;
import dev.koru.protocol.wire.RobotStatus.Condition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalGuardTest extends SingleRobotFixture {
    private static final HealthReport COLLISION =
            NORMAL_REPORT.withReadings(List.of(MetricReading.ofCount("collision_count", 3)));

    @Test
    void holdsAFloodingModelAfterARebootWithoutAConnection() {
        promoteCandidate();
        publishGuard("collision_count");
        robot.disconnect();
        robot.cyclePower();
        cluster.runSeconds(1);

        robot.submitReports(COLLISION, 11);

        robot.waitForModel(MODEL_A, 1);
        assertThat(robot.agent.getStatus().getCause())
                .isEqualTo("a local guard counted 2 incidents of collision_count within 600 s");
        assertThat(robot.agent.listHolds()).allMatch(Hold::getFlooded);
        robot.submitReports(COLLISION, 100);
        assertThat(robot.agent.listHolds()).extracting(Hold::getDigest).containsExactly(MODEL_B.getDigest());
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "29, 0", "30, 1", "600, 1", "601, 0"})
    void countsDebouncedEventsWithinTheWindow(int gapSeconds, int expectedHoldCount) {
        activateCandidate();
        publishGuard("takeover");
        HealthReport takeover = new HealthReport(1000, true, 0, 0, 1, 0, 1);

        robot.submitReports(takeover, 1);
        robot.submitReports(COLLISION, gapSeconds - 1);
        robot.submitReports(takeover, 1);

        assertThat(robot.agent.listHolds()).hasSize(expectedHoldCount).noneMatch(Hold::getFlooded);
    }

    @ParameterizedTest
    @CsvSource({
        "2, 1, 7, 14 events of collision_count within 20 s",
        "500, 1, 5, 15 events of collision_count within 20 s",
        "1, 4, 84, 84 events of collision_count within 600 s",
        "1, 20, 58, 20 incidents of collision_count within 2400 s",
        "1, 120, 20, 20 incidents of collision_count within 2400 s"
    })
    void defaultGuardWithoutAHistoryHoldsLastingHarm(
            int eventCount, int gapSeconds, int expectedReportCount, String expectedCause) {
        promoteCandidate();
        publishGuard(LocalGuard.newBuilder()
                .setMetric("collision_count")
                .setCount(20)
                .setWindowSeconds(2400)
                .setFloodEventCount(14));
        robot.disconnect();
        HealthReport report = NORMAL_REPORT.withReadings(List.of(MetricReading.ofCount("collision_count", eventCount)));

        for (int index = 0; index < expectedReportCount; index++) {
            assertThat(robot.agent.listHolds()).isEmpty();
            robot.submitReports(report, 1);
            robot.submitReports(NORMAL_REPORT, gapSeconds - 1);
        }

        robot.waitForModel(MODEL_A, 1);
        assertThat(robot.agent.getStatus().getCause()).isEqualTo("a local guard counted " + expectedCause);
    }

    @Test
    void ignoresTheEventsOfAnotherModel() {
        cluster.granting = false;
        publishCandidate();
        publishGuard("collision_count");

        robot.submitReports(COLLISION, 100);

        assertThat(robot.agent.listHolds()).isEmpty();
    }

    @Test
    void countsAnewAfterARelease() {
        promoteCandidate();
        publishGuard("collision_count");
        robot.submitReports(COLLISION, 11);
        cluster.publishState(cluster.directive.getDesired().toBuilder()
                .addReleasedHoldIds(robot.agent.listHolds().get(0).getHoldId())
                .build());
        cluster.runSeconds(60);

        robot.submitReports(COLLISION, 1);
        assertThat(robot.control.getRunningDigest()).isEqualTo(MODEL_B.getDigest());
        robot.submitReports(COLLISION, 10);
        robot.waitForModel(MODEL_A, 1);
    }

    @Test
    void secondFailureOfAPromotedModelHoldsIt() {
        promoteCandidate();
        publishGuard("crash");
        robot.disconnect();

        robot.control.crash();
        robot.waitForModel(MODEL_B, 20);
        robot.control.crash();

        robot.waitForModel(MODEL_A, 1);
        cluster.runSeconds(700);
        assertThat(robot.control.getRunningDigest()).isEqualTo(MODEL_A.getDigest());
        robot.assertCondition(Condition.CONDITION_HELD);
    }

    @Test
    void exhaustedCandidateNeedsNoHold() {
        activateCandidate();
        publishGuard("crash");

        robot.control.crash();
        robot.waitForModel(MODEL_B, 20);
        robot.control.crash();
        cluster.runSeconds(1);

        robot.assertCondition(Condition.CONDITION_RETRIES_EXHAUSTED);
        assertThat(robot.agent.listHolds()).isEmpty();
    }

    private void publishGuard(String metric) {
        publishGuard(LocalGuard.newBuilder().setMetric(metric).setCount(2).setWindowSeconds(600));
    }

    private void publishGuard(LocalGuard.Builder guard) {
        cluster.publishState(cluster.directive.getDesired().toBuilder()
                .addLocalGuards(guard.setDigest(MODEL_B.getDigest()))
                .build());
        cluster.runSeconds(1);
    }
}
