package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.fleet.Selector;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.StageSpec;
import dev.koru.count.FleetCounts;
import dev.koru.count.ModelCounts;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** A cluster without faults, whose 80 robots run the baseline. */
abstract class LargeFleetFixture {
    final Simulation simulation = new Simulation(1);
    final VirtualCluster cluster = new VirtualCluster(simulation);
    final VirtualFleet fleet = new VirtualFleet(simulation, true);
    final VirtualClient client = new VirtualClient(simulation, cluster);
    final VirtualOperator operator = new VirtualOperator(simulation, cluster, fleet, client);

    LargeFleetFixture() throws IOException {
        simulation.runFor(Duration.ofSeconds(5));
        operator.loadFleet();
        fleet.startRobots(cluster.listGatewayAddresses());
        simulation.runFor(Duration.ofSeconds(10));
    }

    VirtualModel startHeldRollout(List<RolloutSpec.CriticalEvent> criticalEvents) {
        VirtualModel model = new VirtualModel(1);
        operator.registerModel(model);
        RolloutSpec spec = new RolloutSpec(
                model.getName(),
                model.getName(),
                Selector.ALL,
                List.of(
                        StageSpec.of(50, false, 3600L),
                        StageSpec.of(70, false, 3600L),
                        StageSpec.of(100, false, 3600L)),
                List.of(),
                null,
                false,
                true,
                List.of(),
                0,
                true,
                3600L,
                60,
                criticalEvents,
                false,
                null);
        client.mutate((api, context) -> api.rollouts().startRollout(context, spec));
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(countRobotsOn(model)).isGreaterThan(20);
        return model;
    }

    int countRobotsOn(VirtualModel model) {
        return (int) fleet.listRobots().stream()
                .filter(robot -> robot.isRunning(model.getDigest()))
                .count();
    }

    double sumModels(VirtualModel model, ToDoubleFunction<ModelCounts> getter) {
        return readCounts(counts -> GateCountReader.sumModels(counts, model, getter));
    }

    <T> T readCounts(Function<FleetCounts, T> reader) {
        CompletableFuture<T> result = cluster.listControllers().get(0).readCounts(reader);
        simulation.runUntil(result::isDone, Duration.ofSeconds(1));
        return result.join();
    }
}
