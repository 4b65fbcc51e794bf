package dev.koru.agent.link;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.FakeGateway;
import dev.koru.agent.SimulatedRobot;
import dev.koru.protocol.wire.Directive;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A robot that reaches three gateways only through balancers, which use the healthy ones in turn. */
class LoadBalancerTest {
    private final FakeCluster cluster = new FakeCluster(1);
    private final SimulatedRobot robot = new SimulatedRobot(cluster, "robot");
    private int connectionCount;

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true"})
    void robotWhoseGatewaysAreCutOffGetsTheRollbackFromAnother(int balancerCount, boolean discoversNodes) {
        List<NodeAddress> balancers =
                List.of(createAddress("balancer0"), createAddress("balancer1")).subList(0, balancerCount);
        robot.networkWrapper = this::addBalancers;
        robot.gatewaySourceFactory = (eventLoop, storage) -> new GatewaySource() {
            @Override
            public List<NodeAddress> listConfiguredGateways() {
                return balancers;
            }

            @Override
            public List<NodeAddress> listDiscoveredGateways() {
                return discoversNodes ? List.of(createAddress("internal0"), createAddress("internal1")) : List.of();
            }
        };
        cluster.publishState(FakeCluster.createStableState(MODEL_B).toBuilder()
                .addFallbacks(MODEL_A)
                .build());
        robot.start();
        cluster.runSeconds(60);
        robot.assertSwitches(MODEL_A, MODEL_B);

        cluster.gateways.subList(0, 2).forEach(gateway -> gateway.degraded = true);
        Directive.Builder rollback =
                cluster.directive.toBuilder().setDesired(FakeCluster.createStableState(MODEL_A, MODEL_B));
        rollback.getStampBuilder().setIndex(100);
        // Only a new connection gets it.
        cluster.directive = rollback.build();

        robot.waitForModel(MODEL_A, 30);
    }

    @Test
    void robotReplacesItsStandbyAfterASearchThatRepeatedItsAddresses() {
        List<FakeGateway> gateways = cluster.gateways.subList(0, 2);
        robot.gatewaySourceFactory = (eventLoop, storage) -> () -> gateways.stream()
                .map(gateway -> createAddress(gateway.machine.getName()))
                .toList();
        robot.start();
        cluster.runSeconds(30);
        gateways.forEach(gateway -> gateway.degraded = true);
        cluster.runSeconds(120);
        gateways.forEach(gateway -> gateway.degraded = false);
        cluster.runSeconds(30);

        robot.getGateway().rejectConnections();
        cluster.runSeconds(60);

        assertThat(gateways.stream().mapToInt(FakeGateway::getStandbyCount).sum())
                .isEqualTo(1);
    }

    private Network addBalancers(Network network) {
        return (Network) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Network.class}, (proxy, method, arguments) -> {
                    if (arguments[1] instanceof NodeAddress address
                            && address.host().startsWith("balancer")) {
                        List<FakeGateway> healthy = cluster.gateways.stream()
                                .filter(gateway -> !gateway.degraded)
                                .toList();
                        arguments[1] = createAddress(healthy.get(connectionCount++ % healthy.size())
                                .machine
                                .getName());
                    }
                    return method.invoke(network, arguments);
                });
    }

    private static NodeAddress createAddress(String host) {
        return new NodeAddress("", host, 0);
    }
}
