package dev.koru.agent.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.SimulatedRobot;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A configuration in which several addresses lead to one gateway. */
class GatewayAliasTest {
    private final FakeCluster cluster = new FakeCluster(3);

    @Test
    void keepsItsSessionAndRarelyRetriesWhenAllAddressesAreAliases() {
        startRobot("robot", "gateway0", "gateway0");
        cluster.runSeconds(600);

        assertThat(cluster.helloCount).isEqualTo(1);
        assertThat(cluster.handshakeCount).isEqualTo(2);
    }

    @Test
    void opensItsStandbyOnAnotherGateway() {
        int robotCount = 30;
        for (int index = 0; index < robotCount; index++) {
            startRobot("robot" + index, "gateway0", "gateway0", "gateway1");
        }
        cluster.runSeconds(30);

        assertThat(cluster.helloCount).isEqualTo(2 * robotCount);
    }

    private void startRobot(String name, String... gatewayHosts) {
        SimulatedRobot robot = new SimulatedRobot(cluster, name);
        robot.gatewayHosts = List.of(gatewayHosts);
        robot.start();
    }
}
