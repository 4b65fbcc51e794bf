package dev.koru.controller.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.cluster.ClusterView;
import dev.koru.cluster.ControllerClient;
import dev.koru.cluster.NodeContext;
import dev.koru.cluster.NodeDirectory;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.Topology;
import dev.koru.protocol.wire.ViewUpdate;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.Environment;
import dev.koru.security.ClusterAuthority;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PublishedViewTest {
    private final Simulation simulation = new Simulation(1);
    private final List<Connection<ControllerResponse>> connections = new ArrayList<>();
    private final List<ClusterView> receivedViews = new ArrayList<>();

    @Test
    void subscriberParsesALargeViewOnceAndThenFollowsAnyReplica() {
        startSubscriber(Topology.newBuilder()
                .addNodes(startReplica("first"))
                .addNodes(startReplica("second"))
                .build());
        ClusterView large = createView(1, 50_000);
        ClusterView next = createView(2, 100_000);
        List<ControllerResponse> chunks = new PublishedView(large).getUpdate(ClusterView.EMPTY);

        sendResponses(0, chunks);
        sendResponses(1, chunks.stream().map(PublishedViewTest::makeUnparsable).toList());
        sendResponses(1, new PublishedView(next).getUpdate(large));

        assertThat(receivedViews.equals(List.of(large, next)))
                .as("both views arrived")
                .isTrue();
    }

    private Topology.Node.Builder startReplica(String name) {
        Environment environment = simulation.addMachine(name).start();
        environment.getNetwork().listen(Services.CONTROLLER, List.of(environment.createEventLoop(name)), connection -> {
            connections.add(connection);
            return new ConnectionListener<>() {
                @Override
                public void onMessage(ControllerRequest request) {}

                @Override
                public void onClose(String reason) {}
            };
        });
        return Topology.Node.newBuilder().setName(name).setHost(name).setController(true);
    }

    private void startSubscriber(Topology topology) {
        Environment environment = simulation.addMachine("subscriber").start();
        NodeContext context = new NodeContext(
                environment,
                "cluster",
                "subscriber",
                new NodeDirectory(topology),
                ClusterAuthority.create().issueNodeCredentials("subscriber", "subscriber"));
        new ControllerClient(context, environment.createEventLoop("subscriber"), receivedViews::add).start();
        simulation.runFor(Duration.ofSeconds(1));
    }

    private void sendResponses(int replicaIndex, List<ControllerResponse> responses) {
        responses.forEach(connections.get(replicaIndex)::send);
        simulation.runFor(Duration.ofSeconds(1));
    }

    private static ControllerResponse makeUnparsable(ControllerResponse response) {
        return ControllerResponse.newBuilder()
                .setChunk(response.getChunk().toBuilder().setData(ByteString.copyFrom(new byte[1])))
                .build();
    }

    private static ClusterView createView(long index, int robotCount) {
        FleetTable.Builder fleet = FleetTable.newBuilder();
        IntStream.range(0, robotCount)
                .forEach(id -> fleet.addRobotNames("robot-" + id).addRobotCohortIds(0));
        return ClusterView.EMPTY.applyUpdate(ViewUpdate.newBuilder()
                .setStamp(Stamp.newBuilder().setGeneration(1).setIndex(index))
                .setFleet(fleet)
                .build());
    }
}
