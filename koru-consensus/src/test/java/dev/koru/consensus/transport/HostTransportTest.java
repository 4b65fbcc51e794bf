package dev.koru.consensus.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.consensus.wire.Heartbeat;
import dev.koru.consensus.wire.MemberId;
import dev.koru.consensus.wire.RaftMessage;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Port;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostTransportTest implements MessageReceiver {
    private final Simulation simulation = new Simulation(1);
    private final List<RaftMessage> receivedMessages = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "cluster, group, client, 1",
        "foreign, group, client, 0",
        "cluster, unknown, client, 0",
        "cluster, group, forged, 0"
    })
    void deliversOnlyMessagesOfOwnClusterGroupAndAuthenticatedSender(
            String clusterId, String groupName, String senderName, int expectedCount) {
        openTransport("server", "cluster", "group");
        GroupTransport client = openTransport("client", clusterId, groupName);
        client.keepConnected("server");
        simulation.runFor(Duration.ofSeconds(1));

        client.sendMessage(RaftMessage.newBuilder()
                .setSender(MemberId.newBuilder().setNodeName(senderName))
                .setRecipient(MemberId.newBuilder().setNodeName("server"))
                .setHeartbeat(Heartbeat.getDefaultInstance())
                .build());
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(receivedMessages).hasSize(expectedCount);
    }

    @Override
    public void onMessage(RaftMessage message) {
        receivedMessages.add(message);
    }

    @Override
    public void onPeerDisconnected(String nodeName) {}

    private GroupTransport openTransport(String nodeName, String clusterId, String groupName) {
        Environment environment = simulation.addMachine(nodeName).start();
        EventLoop eventLoop = environment.createEventLoop("test");
        HostTransport host = new HostTransport(
                environment.getNetwork(),
                Port.INGEST_RAFT,
                1_000,
                clusterId,
                name -> Optional.of(new NodeAddress(name, name, 0)));
        host.startListening(eventLoop);
        return host.openGroup(groupName, eventLoop, this);
    }
}
