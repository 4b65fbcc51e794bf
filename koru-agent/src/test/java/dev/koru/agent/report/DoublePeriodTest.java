package dev.koru.agent.report;

import static dev.koru.agent.SimulatedRobot.NORMAL_REPORT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.agent.SingleRobotFixture;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.Summary;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test begins directly after a summary with a first takeover, which starts a double period. */
class DoublePeriodTest extends SingleRobotFixture {
    private static final HealthReport TAKEOVER_REPORT = new HealthReport(1000, true, 0, 0, 1, 0, 0);

    @BeforeEach
    void permitDoublePeriod() {
        cluster.summaryPeriodMillis = 2000;
        cluster.permittedAcknowledgementDelayMillis = 2000;
        cluster.permitsDoublePeriod = true;
        robot.submitReports(NORMAL_REPORT, 20);
        robot.submitReports(TAKEOVER_REPORT, 1);
        waitForFrames();
        cluster.frames.clear();
    }

    @Test
    void steadyRobotSendsOneAnsweredFrameWithOneBlockEveryFourSeconds() {
        int handshakeCount = cluster.handshakeCount;
        robot.submitReports(NORMAL_REPORT, 20);
        waitForFrames();

        assertThat(cluster.frames).hasSize(5).allMatch(ReportFrame::getAcknowledgementRequested);
        assertThat(cluster.listSummaries())
                .extracting(Summary::getWorkingMillis)
                .containsOnly(4000);
        assertThat(cluster.listBlocks()).extracting(ReportBlock::getReportCount).containsOnly(4);
        assertThat(cluster.handshakeCount).isEqualTo(handshakeCount);
    }

    @Test
    void reportsAreDurableAfterOnePeriod() {
        AtomicLong savedSequence = new AtomicLong();
        robot.agent.setSaveListener(savedSequence::set);

        robot.submitReports(NORMAL_REPORT, 2);
        cluster.runSeconds(1);

        assertThat(savedSequence).hasValue(robot.agent.getLastSequence());
        assertThat(cluster.frames).isEmpty();
    }

    @Test
    void firstEventLeavesAtOnce() {
        robot.submitReports(NORMAL_REPORT, 2);
        robot.submitReports(new HealthReport(1000, true, 1, 0, 0, 0, 0), 1);
        waitForFrames();

        assertThat(cluster.listSummaries())
                .extracting(Summary::getIntervalMillis, Summary::getStuckCount)
                .containsExactly(tuple(3000, 1));
    }

    @Test
    void repeatedEventWaitsOnlyForTheSinglePeriodAndKeepsThePhase() {
        robot.submitReports(TAKEOVER_REPORT, 1);
        robot.submitReports(NORMAL_REPORT, 7);
        waitForFrames();

        assertIntervals(2000, 2000, 4000);
        assertThat(cluster.frames)
                .extracting(ReportFrame::getAcknowledgementRequested)
                .containsExactly(false, true, true);
    }

    @Test
    void changeOfTheWorkingStateWaitsOnlyForTheSinglePeriod() {
        robot.submitReports(new HealthReport(1000, false, 0, 0, 0, 0, 0), 8);
        waitForFrames();

        assertIntervals(2000, 2000, 4000);
    }

    @Test
    void changedStatusWaitsOnlyForTheSinglePeriod() {
        robot.agent.setInstallation(
                RobotStatus.newBuilder().setAgentVersion("next").build());
        robot.submitReports(NORMAL_REPORT, 2);
        waitForFrames();

        assertThat(cluster.frames)
                .extracting(frame -> frame.getStatus().getAgentVersion())
                .containsExactly("next");
    }

    @Test
    void sendsTheOpenSummaryWhenTheReportsEnd() {
        robot.submitReports(NORMAL_REPORT, 2);
        cluster.runSeconds(4);

        assertIntervals(2000);
    }

    @Test
    void returnsToTheSinglePeriodWhenTheGatewayEndsItsPermission() {
        cluster.permitsDoublePeriod = false;
        robot.submitReports(NORMAL_REPORT, 8);
        waitForFrames();

        assertIntervals(4000, 2000, 2000);
    }

    private void waitForFrames() {
        cluster.simulation.runFor(Duration.ofMillis(20));
    }

    private void assertIntervals(Integer... expectedMillis) {
        assertThat(cluster.listSummaries())
                .extracting(Summary::getIntervalMillis)
                .containsExactly(expectedMillis);
    }
}
