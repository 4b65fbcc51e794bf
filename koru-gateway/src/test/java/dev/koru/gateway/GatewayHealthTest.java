package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.DegradationReason;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Agents of every release dial other gateways only if theirs says {@code degraded}. */
class GatewayHealthTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final GatewayFixture.Robot robot = fixture.connectRobot("canary");

    @Test
    void keepsItsRobotsWhileTheLeaderReportsThePartitionUnavailable() {
        fixture.stoppedPartitionId = 0;
        fixture.unavailablePartitionIds = List.of(0);
        robot.sendEverySecond(1, 20);
        assertLastReason(DegradationReason.DEGRADATION_REASON_PARTITION_UNAVAILABLE);

        fixture.unavailablePartitionIds = List.of();
        robot.sendEverySecond(21, 22);
        fixture.stoppedPartitionId = -1;
        robot.sendEverySecond(23, 30);

        assertLastReason(DegradationReason.DEGRADATION_REASON_NONE);
        assertThat(robot.getAcknowledgements()).noneMatch(Acknowledgement::getDegraded);
    }

    @Test
    void isDegradedIfThePartitionWorksForOtherGateways() {
        fixture.stoppedPartitionId = 0;
        fixture.unavailablePartitionIds = List.of(1);
        robot.sendEverySecond(1, 8);

        assertLastReason(DegradationReason.DEGRADATION_REASON_PARTITION_UNREACHABLE);
        assertThat(robot.getAcknowledgements()).last().matches(Acknowledgement::getDegraded);
    }

    @Test
    void isDegradedIfItLosesTheMajorityWhileThePartitionIsUnavailable() {
        fixture.stoppedPartitionId = 0;
        fixture.unavailablePartitionIds = List.of(0);
        robot.sendEverySecond(1, 8);
        fixture.hasMajority = false;
        robot.sendEverySecond(9, 11);

        assertLastReason(DegradationReason.DEGRADATION_REASON_NO_MAJORITY);
        assertThat(robot.getAcknowledgements()).last().matches(Acknowledgement::getDegraded);
    }

    private void assertLastReason(DegradationReason expected) {
        assertThat(robot.getAcknowledgements())
                .last()
                .extracting(Acknowledgement::getDegradationReason)
                .isEqualTo(expected);
    }
}
