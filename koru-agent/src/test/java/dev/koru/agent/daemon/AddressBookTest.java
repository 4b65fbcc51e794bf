package dev.koru.agent.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.SimulatedRobot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AddressBookTest {
    private final FakeCluster cluster = new FakeCluster(4);
    private final SimulatedRobot robot = new SimulatedRobot(cluster, "robot");

    @Test
    void triesEveryAddressOfAName() {
        cluster.gateways.get(0).machine.pause();
        cluster.gateways.get(1).machine.kill();

        startRobot("gateways.example");

        assertThat(robot.getGateway()).isSameAs(cluster.gateways.get(2));
    }

    @Test
    void usesADiscoveredGatewayAfterARestart() {
        publishGateways(List.of("gateway2"));
        startRobot("gateway0");
        cluster.gateways.get(0).machine.kill();

        startRobot("gateway0");

        assertThat(robot.getGateway()).isSameAs(cluster.gateways.get(2));
    }

    @Test
    void unreachableDiscoveredGatewaysDoNotHideTheConfiguredOne() {
        List<String> hosts = IntStream.range(0, 50)
                .mapToObj(index ->
                        cluster.simulation.addMachine("internal" + index).getName())
                .toList();
        cluster.simulation.getNetwork().partition(List.of("robot"), hosts);
        publishGateways(hosts);
        for (int bootIndex = 0; bootIndex < 10; bootIndex++) {
            startRobot("gateway0");

            assertThat(robot.getGateway()).isSameAs(cluster.gateways.get(0));
        }
    }

    private void publishGateways(List<String> hosts) {
        hosts.forEach(
                host -> cluster.addresses.addGatewaysBuilder().setHost(host).setBasePort(7400));
    }

    private void startRobot(String configuredHost) {
        robot.gatewaySourceFactory = (eventLoop, storage) -> {
            AddressBook addresses = new AddressBook(
                    DaemonConfig.createDefault(List.of(configuredHost + ":7400"), List.of(), null),
                    eventLoop,
                    eventLoop,
                    address -> address.host().equals("gateways.example") ? cluster.listGatewayNames() : List.of());
            addresses.useStorage(storage);
            return addresses;
        };
        robot.start();
        cluster.runSeconds(2);
    }
}
