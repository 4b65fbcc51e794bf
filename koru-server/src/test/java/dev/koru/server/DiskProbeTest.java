package dev.koru.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.runtime.Environment;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DiskProbeTest {
    @Test
    void reportsAHungDiskUntilItAnswers() {
        Simulation simulation = new Simulation(1);
        SimulatedMachine machine = simulation.addMachine("node");
        DiskProbe probe = new DiskProbe();
        Environment environment = machine.start();
        MeterRegistry registry = new SimpleMeterRegistry();
        probe.start(environment, environment.createEventLoop("health"), registry);
        simulation.runFor(Duration.ofSeconds(31));
        assertThat(probe.getProblem()).isEmpty();

        machine.setWorkerDelay(Duration.ofHours(1));
        simulation.runUntil(probe::isHung, Duration.ofSeconds(15));
        assertThat(probe.getProblem()).contains("has not completed");
        assertThat(registry.get("koru.disk.problem").gauge().value()).isOne();

        machine.setWorkerDelay(Duration.ofMillis(1));
        simulation.runFor(Duration.ofHours(3));
        assertThat(registry.get("koru.disk.problem").gauge().value()).isZero();
        assertThat(probe.getProblem()).isEmpty();
    }
}
