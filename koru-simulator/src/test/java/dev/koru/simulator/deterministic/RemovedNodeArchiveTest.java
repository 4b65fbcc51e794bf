package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.cluster.NodeSpec;
import dev.koru.testkit.SimulatedDisk;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemovedNodeArchiveTest {
    @Test
    void statusWarnsUntilARemovedNodeHasArchivedItsSegments() throws IOException {
        Simulation simulation = new Simulation(1);
        RunningFleet fleet = RunningFleet.start(simulation);
        SimulatedDisk archive = new SimulatedDisk(simulation.getRandom());
        archive.setFreeBytes(0);
        VirtualNode removed = fleet.cluster().listControllers().get(1);
        removed.setArchive(archive.getRoot());
        removed.getMachine().kill();
        simulation.runFor(Duration.ofSeconds(30));

        NodeSpec spare = fleet.cluster().startSpareNode();
        fleet.client().mutate((api, context) -> api.cluster().replaceNode(context, removed.getName(), spare));
        simulation.runFor(Duration.ofSeconds(40));
        assertThat(listWarnings(fleet)).singleElement().asString().contains(removed.getName(), "not archived");

        archive.setFreeBytes(1L << 30);
        simulation.runFor(Duration.ofSeconds(40));
        assertThat(listWarnings(fleet)).isEmpty();
        assertThat(archive.getUsedBytes()).isPositive();
    }

    private static List<String> listWarnings(RunningFleet fleet) {
        return fleet.client().call(api -> api.cluster().getStatus()).warnings();
    }
}
