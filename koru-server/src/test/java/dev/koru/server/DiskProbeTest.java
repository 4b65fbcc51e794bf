package dev.koru.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.runtime.Environment;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DiskProbeTest {
    @Test
    void reportsAHungDiskUntilItAnswers() {
        Simulation simulation = new Simulation(1);
        SimulatedMachine machine = simulation.addMachine("node");
        DiskProbe probe = new DiskProbe();
        Environment environment = machine.start();
        probe.start(environment, environment.createEventLoop("health"));
        simulation.runFor(Duration.ofSeconds(31));
        assertThat(probe.getProblem()).isEmpty();

        machine.setWorkerDelay(Duration.ofHours(1));
        simulation.runUntil(probe::isHung, Duration.ofSeconds(15));
        assertThat(probe.getProblem()).contains("has not completed");

        machine.setWorkerDelay(Duration.ofMillis(1));
        simulation.runFor(Duration.ofHours(3));
        assertThat(probe.getProblem()).isEmpty();
    }
}
