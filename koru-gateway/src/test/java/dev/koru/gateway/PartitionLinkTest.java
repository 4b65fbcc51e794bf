package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.IngestRequest;
import org.junit.jupiter.api.Test;

class PartitionLinkTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final GatewayFixture.Robot robot = fixture.connectRobot("canary");

    @Test
    void sendsFewerBatchesToEachOfManyPartitions() {
        fixture.publishPartitionCount(16);
        fixture.runForMillis(1000);
        fixture.ingestRequests.clear();

        for (int sequence = 1; sequence <= 20; sequence++) {
            robot.sendFrame(GatewayFixture.Robot.createFrame(sequence));
            fixture.runForMillis(100);
        }

        assertThat(fixture.ingestRequests)
                .filteredOn(IngestRequest::hasReportBatch)
                .hasSizeBetween(3, 5);
        assertThat(fixture.ingestRequests)
                .filteredOn(IngestRequest::hasSummaryBatch)
                .hasSizeBetween(16 * 18, 16 * 25);
        fixture.runForMillis(2000);
        assertThat(robot.getAcknowledgements())
                .flatMap(Acknowledgement::getRangesList)
                .hasSize(20);
    }

    @Test
    void sendsWaitingReportsAtOnceAfterASplit() {
        for (int splitCount = 1; splitCount <= 4; splitCount++) {
            robot.sendFrame(GatewayFixture.Robot.createFrame(splitCount));
            fixture.runForMillis(5);
            fixture.publishPartitionCount(1 << splitCount);
            fixture.runForMillis(splitCount == 1 ? 100 : 10);

            assertThat(fixture.ingestRequests)
                    .filteredOn(IngestRequest::hasReportBatch)
                    .hasSize(splitCount);
        }
    }
}
