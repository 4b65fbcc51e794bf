package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.Topology;
import dev.koru.protocol.wire.ViewUpdate;
import org.junit.jupiter.api.Test;

class GatewayGenerationTest {
    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void forwardsNothingOfARobotThatHasSeenALaterGeneration() {
        GatewayFixture.Robot moved = fixture
        .new Robot(
                "control",
                GatewayFixture.createStamp(1).toBuilder().setGeneration(2).build());

        moved.sendEverySecond(1, 5);

        assertThat(fixture.ingestRequests).noneMatch(IngestRequest::hasReportBatch);
        assertThat(moved.getAcknowledgements())
                .isNotEmpty()
                .allMatch(acknowledgement -> acknowledgement.getDegraded() && acknowledgement.getRangesCount() == 0);
    }

    @Test
    void survivesARestoreThatErasesTheCohortOfAConnectedRobot() {
        fixture.connectAgent("control", Hello.newBuilder());

        fixture.publishRestoredView();

        assertThat(fixture.connectAgent("canary", Hello.newBuilder())
                        .getLastUpdate()
                        .getDirective()
                        .getStamp()
                        .getGeneration())
                .isEqualTo(2);
    }

    @Test
    void requiresTheGenerationOfARecoveredPartition() {
        Topology.Builder topology = GatewayFixture.TOPOLOGY.toBuilder();
        topology.getPartitionsBuilder(0).setRecoveredGeneration(7);
        fixture.publishUpdate(ViewUpdate.newBuilder().setTopology(topology));
        fixture.runForMillis(100);
        fixture.ingestRequests.clear();

        fixture.connectRobot("canary").sendEverySecond(1, 2);

        assertThat(fixture.ingestRequests)
                .anyMatch(IngestRequest::hasReportBatch)
                .allMatch(request -> request.getMinGeneration() == 7);
    }
}
