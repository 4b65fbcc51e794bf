package dev.koru.agent.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.testkit.Simulation;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayPlannerTest {
    private static final NodeAddress NEAREST = new NodeAddress("", "nearest", 7000);
    private static final NodeAddress NEAR = new NodeAddress("", "near", 7000);
    private static final NodeAddress FAR = new NodeAddress("", "far", 7000);

    /** The first choice is then any address, and the robot swapped its two connections without end. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void nearerGatewayIsBetterIfTheRobotHasNoAddressInTheNearestRegion(long seed) {
        EventLoop eventLoop = new Simulation(seed).addMachine("robot").start().createEventLoop("agent");
        GatewayRotation rotation = new GatewayRotation(seed);
        rotation.updateAddresses(() -> List.of(NEAR, FAR));
        RegionTable regions = new RegionTable(eventLoop);
        GatewayPlanner planner = new GatewayPlanner(eventLoop, new SplittableRandom(seed), rotation, regions);
        ClusterAddresses.Builder addresses = ClusterAddresses.newBuilder();
        for (NodeAddress address : List.of(NEAREST, NEAR, FAR)) {
            addresses
                    .addGatewaysBuilder()
                    .setHost(address.host())
                    .setBasePort(address.basePort())
                    .setRegion(address.host());
        }
        planner.acceptAddresses(addresses.build());
        for (int sample = 0; sample < 4; sample++) {
            regions.recordRoundTrip(NEAREST, 20);
            regions.recordRoundTrip(NEAR, 100);
            regions.recordRoundTrip(FAR, 200);
        }

        assertThat(planner.isBetter(NEAR, FAR)).isTrue();
        assertThat(planner.isBetter(FAR, NEAR)).isFalse();
    }
}
