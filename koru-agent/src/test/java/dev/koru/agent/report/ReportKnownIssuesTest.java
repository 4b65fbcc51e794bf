package dev.koru.agent.report;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.agent.SingleRobotFixture;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.ReportBlock;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class ReportKnownIssuesTest extends SingleRobotFixture {
    /** The report's interval of 10 s ends just after the switch, and its takeover preceded the switch. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void takeoverBeforeASwitchCountsForTheOldModel() {
        activateCandidate();
        robot.agent.submitReport(new HealthReport(10_000, true, 0, 0, 1, 0, 0), robot.eventLoop.getTimeMillis());
        cluster.runSeconds(3);

        List<ReportBlock> blocks = cluster.listBlocks();
        assertThat(blocks).hasSize(1);
        assertAll(() -> assertThat(blocks.get(0).getModelId()).isEqualTo(ModelDigests.toModelId(MODEL_A.getDigest())));
    }
}
