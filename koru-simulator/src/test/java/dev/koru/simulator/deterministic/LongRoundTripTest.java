package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every pair of machines has a round trip of 300 ms, and loses 0.5% of its packets. */
class LongRoundTripTest extends LargeFleetFixture {
    LongRoundTripTest() throws IOException {
        cluster.listNodes().forEach(node -> simulation.getNetwork().setLocation(node.getName(), "far"));
        for (VirtualRobot robot : fleet.listRobots()) {
            simulation.getNetwork().setLocation(robot.getMachine().getName(), "far");
            // A virtual robot otherwise adds up to 200 ms of its own.
            simulation.getNetwork().setLatency(robot.getMachine().getName(), Duration.ZERO);
        }
        simulation.getNetwork().setRoute("far", "far", Duration.ofMillis(300), 0.005);
        simulation.runFor(Duration.ofSeconds(10));
    }

    @Test
    void canariesGetTheirGrantsAndKeepTheirLeasesAndConnections() {
        VirtualModel model = startHeldRollout(List.of());
        int canaryCount = countRobotsOn(model);
        assertThat(canaryCount)
                .isEqualTo(operator.findActiveRollout().orElseThrow().canaryRobotCount());

        for (int second = 0; second < 130; second++) {
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(countRobotsOn(model)).isEqualTo(canaryCount);
            assertThat(fleet.listRobots()).allMatch(robot -> robot.getRobot().isConnected());
        }
    }
}
