package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.runtime.NodeAddress;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An agent that has started without its state exits once its disk works. */
class VirtualRobotTest {
    private static final Duration RUN_TIME = Duration.ofSeconds(12);

    private final Simulation simulation = new Simulation(1);
    private final VirtualRobot robot =
            new VirtualRobot(simulation, "robot", List.of(new NodeAddress("gateway", "gateway", 7000)), Map.of());

    @BeforeEach
    void restartOnAFaultyDisk() {
        simulation.runFor(RUN_TIME);
        Runnable release = robot.markDiskFaulty();
        robot.getMachine().getDisk().setErrorProbability(1);
        robot.crash(false);
        robot.start();
        simulation.runFor(RUN_TIME);
        assertThat(robot.getRobot().hasUnreadState()).isTrue();
        release.run();
    }

    @Test
    void acceptsAnExitWithinTheRetryDelayAfterTheFault() {
        robot.getMachine().getDisk().setErrorProbability(0);
        simulation.runFor(RUN_TIME);

        assertThat(robot.getRobot().hasUnreadState()).isFalse();
    }

    @Test
    void rejectsALaterExit() {
        simulation.runFor(RUN_TIME);
        robot.getMachine().getDisk().setErrorProbability(0);

        assertThatThrownBy(() -> simulation.runFor(RUN_TIME)).hasStackTraceContaining("robot halted");
    }
}
