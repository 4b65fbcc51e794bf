package dev.koru.agent.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeGateway;
import dev.koru.agent.SimulatedRobot;
import dev.koru.agent.SingleRobotFixture;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.ReportBlock;
import java.util.List;
import org.junit.jupiter.api.Test;

class SupersededGatewayTest extends SingleRobotFixture {
    @Test
    void robotKeepsTheReportsThatAnEarlierGenerationAcknowledges() {
        Directive superseded = cluster.directive;
        Directive rebuilt = superseded.toBuilder()
                .setStamp(superseded.getStamp().toBuilder().setGeneration(2))
                .build();
        restartGateways(rebuilt);
        List<ReportBlock> sentToSuperseded = restartGateways(superseded);

        List<ReportBlock> sentToRebuilt = restartGateways(rebuilt);

        assertThat(sentToSuperseded).isNotEmpty();
        assertThat(sentToRebuilt.stream()
                        .mapToLong(ReportBlock::getFirstSequence)
                        .min()
                        .orElseThrow())
                .isLessThanOrEqualTo(sentToSuperseded.get(0).getFirstSequence());
    }

    /** Returns the blocks that the gateways receive while they serve {@code directive}. */
    private List<ReportBlock> restartGateways(Directive directive) {
        cluster.directive = directive;
        cluster.frames.clear();
        cluster.gateways.forEach(FakeGateway::start);
        robot.submitReports(SimulatedRobot.NORMAL_REPORT, 30);
        return cluster.listBlocks();
    }
}
