package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.cluster.NodeContext;
import dev.koru.cluster.NodeDirectory;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.ModelChunk;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.protocol.wire.ViewUpdate;
import dev.koru.runtime.Connection;
import dev.koru.runtime.Environment;
import dev.koru.runtime.NodeAddress;
import dev.koru.testkit.Simulation;
import dev.koru.transfer.ModelServices;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ModelCacheTest {
    @Test
    void doesNotDownloadAModelThatLeftTheView() throws IOException {
        Simulation simulation = new Simulation(1);
        List<Object> requests = new ArrayList<>();
        Environment server = simulation.addMachine("server").start();
        server.getNetwork()
                .listen(
                        ModelServices.NODE_MODELS,
                        List.of(server.createEventLoop("server")),
                        connection -> GatewayFixture.createListener(requests::add));
        ModelCache cache = new ModelCache(new NodeContext(
                simulation.addMachine("gateway").start(),
                "cluster",
                "gateway",
                new NodeDirectory(GatewayFixture.TOPOLOGY),
                GatewayFixture.NODE_CREDENTIALS));

        cache.onMiss(ModelChunkRequest.newBuilder()
                .setDigest(GatewayFixture.CANDIDATE)
                .build());
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(requests).isEmpty();
    }

    @Test
    void tellsASiteCacheTheAddressesAndTheReleaseOfAFile() {
        GatewayFixture fixture = new GatewayFixture();
        String fileDigest = "f".repeat(64);
        Assignments.Builder assignments = GatewayFixture.createAssignments(true).toBuilder();
        assignments.getStatesBuilder(0).getCandidateBuilder().addFilesBuilder().setDigest(fileDigest);
        fixture.publishUpdate(ViewUpdate.newBuilder().setAssignments(assignments));
        List<ModelChunk> responses = new ArrayList<>();
        Environment cache = fixture.simulation.addMachine("control").start();
        Connection<ModelChunkRequest> connection = cache.getNetwork()
                .connect(
                        ModelServices.ROBOT_MODELS,
                        new NodeAddress("gateway", "gateway", 0),
                        cache.createEventLoop("cache"),
                        GatewayFixture.createListener(responses::add));
        fixture.runForMillis(100);
        ModelChunkRequest.Builder request = ModelChunkRequest.newBuilder().setDigest("0".repeat(64));

        connection.send(request.setAddressListId(0).build());
        fixture.runForMillis(100);
        ClusterAddresses addresses = responses.get(0).getAddresses();
        connection.send(request.setAddressListId(addresses.getListId())
                .setDigest(fileDigest)
                .setReaderName("canary")
                .build());
        fixture.runForMillis(100);

        assertThat(addresses.getGatewaysList())
                .extracting(ClusterAddresses.Address::getName)
                .containsExactly("gateway");
        assertThat(responses.get(1).getModelDigest()).isEqualTo(GatewayFixture.CANDIDATE);
        assertThat(responses.get(1).hasAddresses()).isFalse();
    }
}
