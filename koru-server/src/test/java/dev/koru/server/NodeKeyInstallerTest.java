package dev.koru.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.NodeKeys;
import dev.koru.protocol.wire.NodeTrustState;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeKeyInstallerTest {
    private static final int TRUST_VERSION = 2;
    private static final NodeKeys KEYS = NodeKeys.newBuilder()
            .addRobotAuthorities(NodeKeys.Key.getDefaultInstance())
            .build();

    private final Simulation simulation = new Simulation(1);
    private final List<String> nodeNames = new ArrayList<>();
    private final Set<String> namesWithKeys = new HashSet<>();

    @ParameterizedTest
    @ValueSource(ints = {0, 1500, 8000})
    void confirmsManySlowNodesInTheTimeOfOne(int responseDelayMillis) {
        for (int index = 0; index < 30; index++) {
            startNode("node-" + index, responseDelayMillis, 0);
        }

        assertThat(installKeys()).isEmpty();
        assertThat(namesWithKeys).containsExactlyInAnyOrderElementsOf(nodeNames);
        assertThat(simulation.getTimeMillis()).isLessThan(2 * responseDelayMillis + 1000);
    }

    @Test
    void namesOnlyTheNodesThatLackTheirKeys() {
        startNode("paused", 0, 0).pause();
        startNode("killed", 0, 0).kill();
        startNode("outdated", 0, Long.MAX_VALUE);
        startNode("lagging", 0, 8000);
        startNode("slow-and-lagging", 9000, 5000);
        startNode("prompt", 0, 0);

        assertThat(installKeys()).containsExactly("paused", "killed", "outdated");
        assertThat(namesWithKeys).containsExactlyInAnyOrder("lagging", "slow-and-lagging", "prompt");
    }

    private List<String> installKeys() {
        Environment operator = simulation.addMachine("operator").start();
        NodeKeyInstaller installer = new NodeKeyInstaller(
                operator.getNetwork(),
                name -> Optional.of(new NodeAddress(name, name, 0)),
                operator.createEventLoop("installer"),
                TRUST_VERSION,
                name -> KEYS);
        return simulation.awaitResult(installer.installKeys(nodeNames), Duration.ofMinutes(1));
    }

    /** The node has {@code TRUST_VERSION} from the simulation time {@code versionMillis}. */
    private SimulatedMachine startNode(String name, int responseDelayMillis, long versionMillis) {
        nodeNames.add(name);
        SimulatedMachine machine = simulation.addMachine(name);
        Environment environment = machine.start();
        EventLoop eventLoop = environment.createEventLoop("node");
        environment
                .getNetwork()
                .listen(
                        Services.CONTROLLER,
                        List.of(eventLoop),
                        connection -> new ConnectionListener<ControllerRequest>() {
                            @Override
                            public void onMessage(ControllerRequest request) {
                                if (request.getNodeKeys().equals(KEYS)) {
                                    namesWithKeys.add(name);
                                }
                                ControllerResponse response = ControllerResponse.newBuilder()
                                        .setTrustState(NodeTrustState.newBuilder()
                                                .setTrustVersion(
                                                        simulation.getTimeMillis() >= versionMillis ? TRUST_VERSION : 1)
                                                .setHasCurrentKeys(namesWithKeys.contains(name)))
                                        .build();
                                eventLoop.schedule(
                                        Duration.ofMillis(responseDelayMillis), () -> connection.send(response));
                            }

                            @Override
                            public void onClose(String reason) {}
                        });
        return machine;
    }
}
