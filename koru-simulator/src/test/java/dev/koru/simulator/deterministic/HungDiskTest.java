package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.ApiException;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.model.ModelInfo;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class HungDiskTest {
    @Test
    void leaderWithAHungDiskIsNotReadyAndDoesNotBlockARegistration() throws IOException {
        Simulation simulation = new Simulation(1);
        RunningFleet fleet = RunningFleet.start(simulation);
        String leaderName =
                fleet.client().call(api -> api.cluster().getStatus()).leader();
        VirtualNode leader = fleet.cluster().listNodes().stream()
                .filter(node -> node.getName().equals(leaderName))
                .findFirst()
                .orElseThrow();
        leader.startHealthChecks();

        leader.getMachine()
                .hangWorkers(
                        name -> !List.of("controller-query", "controller-bulk").contains(name));
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(leader.isReady()).isFalse();
        ClusterStatus status = fleet.client().call(api -> api.cluster().getStatus());
        assertThat(status.warnings()).anyMatch(warning -> warning.contains(leaderName) && warning.contains("disk"));
        assertThatThrownBy(() -> fleet.operator().registerModel(new VirtualModel(1)))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        failure -> assertThat(failure.code().isRefusal()).isTrue());
        simulation.runFor(Duration.ofSeconds(5));
        fleet.operator().registerModel(new VirtualModel(1));
        List<ModelInfo> models = fleet.client().call(api -> api.models().listModels());
        assertThat(models).hasSize(2);
    }
}
