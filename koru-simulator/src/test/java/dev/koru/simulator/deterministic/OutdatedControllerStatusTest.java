package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.report.SplitRequest;
import dev.koru.runtime.Port;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OutdatedControllerStatusTest {
    @Test
    void controllerThatHasMissedASplitAdvisesNoOtherSplit() throws IOException {
        Simulation simulation = new Simulation(1);
        RunningFleet fleet = RunningFleet.start(simulation);
        VirtualNode outdated = fleet.cluster().listControllers().get(0);
        for (VirtualNode peer : fleet.cluster().listControllers()) {
            simulation.getNetwork().block(peer.getName(), outdated.getName(), Port.CONTROLLER_RAFT);
            simulation.getNetwork().block(outdated.getName(), peer.getName(), Port.CONTROLLER_RAFT);
        }
        simulation.runFor(Duration.ofSeconds(5));
        int partitionCount = fleet.client()
                .call(api -> api.cluster().getStatus())
                .partitions()
                .size();
        fleet.client()
                .mutate((api, context) -> api.reports().splitPartitions(context, new SplitRequest(2 * partitionCount)));
        simulation.runFor(Duration.ofSeconds(10));

        ClusterStatus status =
                fleet.client().callNode(outdated, api -> api.cluster().getStatus());

        assertThat(status.warnings()).noneMatch(warning -> warning.contains("koru cluster split"));
    }
}
