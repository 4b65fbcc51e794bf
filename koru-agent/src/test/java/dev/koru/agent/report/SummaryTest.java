package dev.koru.agent.report;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.createStableState;
import static dev.koru.agent.SimulatedRobot.NORMAL_REPORT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.agent.SingleRobotFixture;
import dev.koru.agent.control.ControlProcess;
import dev.koru.agent.control.ModelAssignment;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.Summary;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SummaryTest extends SingleRobotFixture {
    @Test
    void sendsEachOneSecondReportOnArrivalInOneFrame() {
        robot.submitReports(NORMAL_REPORT, 1);
        deliverFrames();
        cluster.frames.clear();
        robot.submitReports(NORMAL_REPORT, 10);
        deliverFrames();
        assertThat(cluster.frames)
                .hasSize(10)
                .allMatch(frame ->
                        frame.getBlocksCount() == 1 && frame.getSummaries(0).getAgeMillis() == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsOfARestartedAgentHaveTheCandidateWhileItsRevertRuns(boolean revertRunning) {
        activateCandidate();
        cluster.runSeconds(3);
        robot.start(eventLoop -> new ControlProcess() {
            @Override
            public void start(Listener listener) {}

            @Override
            public void applyAssignment(ModelAssignment assignment) {}

            @Override
            public boolean isSwitchPending() {
                return true;
            }

            @Override
            public boolean isPreviousRevertRunning() {
                return revertRunning;
            }

            @Override
            public void stopSafely(String reason) {}
        });

        robot.submitReports(NORMAL_REPORT, 3);
        deliverFrames();

        assertThat(cluster.listBlocks())
                .extracting(ReportBlock::getModelId)
                .containsOnly(ModelDigests.toModelId((revertRunning ? MODEL_B : MODEL_A).getDigest()));
    }

    @Test
    void onlyTheFirstEventOfAStormClosesASummaryEarly() {
        robot.submitReports(new HealthReport(1, true, 0, 0, 1, 0, 0), 3001);
        deliverFrames();
        assertThat(cluster.listSummaries())
                .extracting(Summary::getTakeoverCount)
                .containsExactly(1, 1000, 1000, 1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {2000, 60_000})
    void longerPeriodHalvesTheFramesAndDelaysNoFirstEvent(int requestedPeriodMillis) {
        cluster.summaryPeriodMillis = requestedPeriodMillis;
        cluster.runSeconds(3);
        robot.submitReports(NORMAL_REPORT, 2);
        deliverFrames();
        cluster.frames.clear();

        robot.submitReports(NORMAL_REPORT, 10);
        robot.submitReports(new HealthReport(100, true, 0, 0, 1, 0, 0), 1);
        deliverFrames();

        assertThat(cluster.frames)
                .allMatch(ReportFrame::getAcknowledgementRequested)
                .extracting(frame -> frame.getSummaries(0).getIntervalMillis())
                .containsExactly(2000, 2000, 2000, 2000, 2000, 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {2000, 60_000})
    void acknowledgementDelayHalvesTheRequestsExceptForAFirstEvent(int permittedDelayMillis) {
        cluster.summaryPeriodMillis = 2000;
        cluster.permittedAcknowledgementDelayMillis = permittedDelayMillis;
        robot.submitReports(NORMAL_REPORT, 20);
        robot.submitReports(new HealthReport(100, true, 1, 0, 0, 0, 0), 1);
        deliverFrames();
        cluster.frames.clear();
        int handshakeCount = cluster.handshakeCount;

        robot.submitReports(NORMAL_REPORT, 8);
        robot.submitReports(new HealthReport(100, true, 0, 0, 1, 0, 0), 1);
        deliverFrames();

        assertThat(cluster.frames)
                .extracting(ReportFrame::getAcknowledgementRequested)
                .containsExactly(false, true, false, true, true);
        assertThat(cluster.handshakeCount).isEqualTo(handshakeCount);
    }

    @Test
    void stopSignalHasAStatusThatEndsTheCandidate() {
        activateCandidate();

        robot.agent.stop(() -> {});
        cluster.runSeconds(1);

        assertThat(cluster.frames)
                .filteredOn(frame -> frame.getSummariesList().stream().anyMatch(Summary::getStopped))
                .singleElement()
                .matches(frame -> frame.getStatus().getStopping());
    }

    @Test
    void closesPartialSummaryAfterOneSecond() {
        robot.submitReports(new HealthReport(100, false, 0, 0, 0, 0, 0), 2);
        cluster.runSeconds(1);
        assertThat(cluster.listSummaries())
                .extracting(Summary::getIntervalMillis, Summary::getWorkingMillis)
                .containsExactly(tuple(200, 0));
    }

    @Test
    void modelChangeClosesTheSummaryAndSoDoesTheFirstReportOfACandidate() {
        HealthReport report = new HealthReport(10, true, 0, 0, 0, 0, 1);
        robot.submitReports(report, 3);
        activateCandidate();
        robot.submitReports(report, 2);
        cluster.runSeconds(2);
        assertThat(cluster.listSummaries())
                .extracting(Summary::getModelId, Summary::getPickAttemptCount)
                .containsExactly(
                        tuple(ModelDigests.toModelId(MODEL_A.getDigest()), 3),
                        tuple(ModelDigests.toModelId(MODEL_B.getDigest()), 1),
                        tuple(ModelDigests.toModelId(MODEL_B.getDigest()), 1));
    }

    @Test
    void revertAddsNoFrameAndKeepsThePhaseOfTheNextOne() {
        activateCandidate();
        HealthReport report = new HealthReport(100, true, 0, 0, 0, 0, 1);
        robot.submitReports(report, 23);
        cluster.frames.clear();
        cluster.publishState(createStableState(MODEL_A, MODEL_B));
        robot.submitReports(report, 7);
        deliverFrames();
        assertThat(cluster.frames)
                .extracting(ReportFrame::getSummariesCount, ReportFrame::hasStatus)
                .containsExactly(tuple(2, true));
    }

    @Test
    void floodingControlProcessStaysWithinTheGatewayLimits() {
        for (int index = 0; index < 60_000; index++) {
            robot.agent.submitReport(NORMAL_REPORT);
            cluster.simulation.runFor(Duration.ofMillis(1));
        }
        assertThat(cluster.frames).hasSizeLessThan(60 * RobotLimits.MAX_MESSAGES_PER_SECOND);
        assertThat(cluster.listSummaries()).hasSizeLessThan(60 * RobotLimits.MAX_SUMMARIES_PER_SECOND);
    }

    private void deliverFrames() {
        cluster.simulation.runFor(Duration.ofMillis(2));
    }
}
