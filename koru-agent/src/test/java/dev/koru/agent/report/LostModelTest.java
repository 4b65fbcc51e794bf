package dev.koru.agent.report;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.SingleRobotFixture;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.Summary;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostModelTest extends SingleRobotFixture {
    /** The candidate crashes, and the known-good model runs {@code switchMillis} later. */
    @ParameterizedTest
    @CsvSource({
        "50, 300, 1000, 1, true",
        "5000, 300, 100, 1, true",
        "50, 300, 100, 1, false",
        "50, 300, 1000, 0, false",
        "50, 1500, 1000, 1, false"
    })
    void eventsThatCanHaveCausedACrashCountUnderTheCrashedModel(
            int switchMillis, int delayMillis, int intervalMillis, int takeoverCount, boolean expectedCandidate) {
        activateCandidate();
        robot.switchTime = Duration.ofMillis(switchMillis);
        robot.control.crash();
        cluster.simulation.runFor(Duration.ofMillis(delayMillis));

        robot.agent.submitReport(
                new HealthReport(intervalMillis, true, 0, 0, takeoverCount, 0, 0), robot.eventLoop.getTimeMillis());
        cluster.runSeconds(3);

        long expectedModelId = ModelDigests.toModelId((expectedCandidate ? MODEL_B : MODEL_A).getDigest());
        assertThat(cluster.listSummaries())
                .filteredOn(summary -> summary.getReportCount() > 0)
                .extracting(Summary::getModelId)
                .containsExactly(expectedModelId);
        assertThat(cluster.listBlocks()).extracting(ReportBlock::getModelId).containsExactly(expectedModelId);
    }
}
