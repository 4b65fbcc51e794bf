package dev.koru.agent.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.SimulatedRobot;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.Summary;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One robot with 100 reports a second. */
class UplinkPriorityTest {
    private static final HealthReport REPORT = new HealthReport(10, true, 0, 0, 0, 0, 1);
    private static final int REPORT_COUNT = 3000;

    private final FakeCluster cluster = new FakeCluster(1, 1);
    private final SimulatedRobot robot = new SimulatedRobot(cluster, "robot");

    @BeforeEach
    void startRobot() {
        cluster.simulation.getNetwork().setLatency(Duration.ofMillis(10));
        robot.start();
        robot.submitReports(REPORT, 500);
    }

    @Test
    void rawReportsYieldToAQueueAndFollowOnceItIsGone() {
        cluster.acknowledgementDelay = () -> Duration.ofMillis(400);
        robot.submitReports(REPORT, 500);
        cluster.frames.clear();
        robot.submitReports(REPORT, REPORT_COUNT);

        assertThat(cluster.listSummaries().stream()
                        .mapToInt(Summary::getReportCount)
                        .sum())
                .isBetween(REPORT_COUNT - 200, REPORT_COUNT + 200);
        assertThat(cluster.listSummaries()).hasSizeBetween(14, 16);
        assertThat(countSentReports()).isLessThan(REPORT_COUNT / 2);

        cluster.acknowledgementDelay = () -> Duration.ZERO;
        cluster.runSeconds(30);
        assertThat(robot.agent.getUnacknowledgedReportCount()).isZero();
    }

    @Test
    void longRoundTripWithoutAQueueHoldsNothingBack() {
        cluster.acknowledgementDelay = () -> Duration.ofMillis(300);
        robot.start();
        cluster.helloDelay = Duration.ofMillis(300);
        robot.submitReports(REPORT, 500);
        cluster.frames.clear();
        robot.submitReports(REPORT, REPORT_COUNT);

        assertThat(countSentReports()).isBetween(REPORT_COUNT - 100, REPORT_COUNT + 100);
    }

    @Test
    void gatewayThatAnswersNoPingIsNotPaced() {
        cluster.answersPings = false;
        cluster.gateways.get(0).start();
        robot.submitReports(REPORT, 1000);
        cluster.frames.clear();
        robot.submitReports(REPORT, REPORT_COUNT);

        assertThat(countSentReports()).isBetween(REPORT_COUNT - 100, REPORT_COUNT + 100);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "400, 3500"})
    void summariesOfAnOutageFollowTheAnswerToAPing(int queueMillis, int maxWaitMillis) {
        robot.disconnect();
        robot.submitReports(REPORT, 1200);
        cluster.frames.clear();
        cluster.acknowledgementDelay = () -> Duration.ofMillis(queueMillis);
        cluster.simulation.getNetwork().heal();
        cluster.simulation.runUntil(
                () -> cluster.frames.stream().anyMatch(ReportFrame::hasStatus), Duration.ofSeconds(20));
        cluster.frames.removeIf(frame -> !frame.hasStatus());
        assertThat(cluster.listSummaries()).isEmpty();
        assertThat(cluster.listBlocks()).isEmpty();

        cluster.simulation.runFor(Duration.ofMillis(100 + maxWaitMillis));

        assertThat(cluster.listSummaries()).hasSizeGreaterThan(10);
    }

    private int countSentReports() {
        return cluster.listBlocks().stream()
                .mapToInt(ReportBlock::getReportCount)
                .sum();
    }
}
