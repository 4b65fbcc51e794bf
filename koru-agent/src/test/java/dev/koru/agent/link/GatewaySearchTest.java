package dev.koru.agent.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.FakeGateway;
import dev.koru.agent.SimulatedRobot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve gateways, of which only the last stays healthy. */
class GatewaySearchTest {
    private static final int GATEWAY_COUNT = 12;
    private static final int ROBOT_COUNT = 40;

    private final FakeCluster cluster = new FakeCluster(3, GATEWAY_COUNT);
    private final FakeGateway lastGateway = cluster.gateways.get(GATEWAY_COUNT - 1);
    private final List<SimulatedRobot> robots = IntStream.range(0, ROBOT_COUNT)
            .mapToObj(index -> new SimulatedRobot(cluster, "robot" + index))
            .toList();

    @BeforeEach
    void degradeGateways() {
        robots.forEach(SimulatedRobot::start);
        cluster.runSeconds(10);
        cluster.gateways.forEach(gateway -> gateway.degraded = gateway != lastGateway);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void findsTheHealthyGatewayInOnePass(int frozenCount) {
        cluster.gateways.subList(0, frozenCount).forEach(gateway -> gateway.machine.pause());
        cluster.runSeconds(frozenCount == 0 ? 15 : 29);

        assertThat(robots).allMatch(robot -> robot.getGateway() == lastGateway);
    }

    @Test
    void findsAGatewayThatRecoversLaterIfTheGatewaysAreQuiet() {
        lastGateway.degraded = true;
        cluster.gateways.forEach(gateway -> gateway.quiet = true);
        cluster.runSeconds(300);
        lastGateway.degraded = false;
        cluster.runSeconds(23);

        assertThat(robots).allMatch(robot -> robot.getGateway() == lastGateway);
    }

    @Test
    void dialsOnlyAtTheRetryTimesWhileNoGatewayIsHealthy() {
        lastGateway.degraded = true;
        cluster.gateways.forEach(gateway -> gateway.retryAfterMillis = 60_000);
        cluster.handshakeCount = 0;
        cluster.runSeconds(50);
        assertThat(cluster.handshakeCount).isZero();

        cluster.runSeconds(100);
        assertThat(cluster.handshakeCount).isEqualTo(2 * ROBOT_COUNT);

        // After the fourth dial the period is 120 s, and then 240 s.
        cluster.runSeconds(400);
        assertThat(cluster.handshakeCount).isEqualTo(5 * ROBOT_COUNT);
    }

    @Test
    void backsOffAfterEachBusyGatewayOnceTheFirstPassHasFailed() {
        lastGateway.degraded = true;
        cluster.runSeconds(15);
        cluster.helloCount = 0;
        cluster.runSeconds(300);

        assertThat(cluster.helloCount).isLessThan(30 * ROBOT_COUNT);
    }
}
