package dev.koru.simulator.deterministic;

import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** A cluster without faults whose robots are connected and run the baseline. */
record RunningFleet(VirtualCluster cluster, VirtualClient client, VirtualOperator operator, List<VirtualRobot> robots) {
    static RunningFleet start(Simulation simulation) throws IOException {
        return start(simulation, new VirtualCluster(simulation));
    }

    static RunningFleet start(Simulation simulation, VirtualCluster cluster) {
        VirtualFleet fleet = new VirtualFleet(simulation);
        VirtualClient client = new VirtualClient(simulation, cluster);
        VirtualOperator operator = new VirtualOperator(simulation, cluster, fleet, client);
        simulation.runFor(Duration.ofSeconds(5));
        operator.loadFleet();
        fleet.startRobots(cluster.listGatewayAddresses());
        simulation.runFor(Duration.ofSeconds(10));
        return new RunningFleet(cluster, client, operator, fleet.listRobots());
    }
}
