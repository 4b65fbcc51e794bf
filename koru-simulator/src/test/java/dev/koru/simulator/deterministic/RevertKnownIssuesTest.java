package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Open bugs: robots that keep a promoted model after its rollback. Only a failure in {@code assertAll} is expected. */
class RevertKnownIssuesTest {
    private final Simulation simulation = new Simulation(1);
    private RunningFleet fleet;
    private VirtualModel model;
    private VirtualRobot robot;

    @BeforeEach
    void promoteModel() throws IOException {
        fleet = RunningFleet.start(simulation);
        robot = fleet.robots().get(0);
        model = fleet.operator().promoteModel();
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(fleet.robots()).allMatch(member -> member.isRunning(model.getDigest()));
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void offlineRobotLeavesAPromotedModelWithinTheLease() {
        robot.getRobot().setLinkUp(false);

        assertRobotRevertsWithin(Duration.ofSeconds(150));
    }

    private void rollBackModel() {
        fleet.operator().rollBack(fleet.client().call(api -> api.rollouts().getStatus(model.getName())));
    }

    private void assertRobotRevertsWithin(Duration timeout) {
        rollBackModel();
        simulation.runFor(timeout);
        assertThat(fleet.robots().get(1).isRunning(model.getDigest())).isFalse();
        assertRobotHasReverted();
    }

    private void assertRobotHasReverted() {
        boolean running = robot.isRunning(model.getDigest());
        assertAll(() -> assertThat(running).as("runs the rolled-back model").isFalse());
    }
}
