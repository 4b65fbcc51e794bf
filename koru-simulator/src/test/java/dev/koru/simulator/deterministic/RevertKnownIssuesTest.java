package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.api.fleet.RobotRetirement;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.BaselineRequest;
import dev.koru.controller.Controller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Generations;
import dev.koru.controller.state.StateCodec;
import dev.koru.ingest.IngestNode;
import dev.koru.runtime.Disk;
import dev.koru.testkit.Simulation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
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
    void retiredRobotReverts() {
        RobotRetirement retirement = new RobotRetirement(List.of("robot-0"), null);
        fleet.client().mutate((api, context) -> api.fleet().retireRobots(context, retirement));
        simulation.runFor(Duration.ofSeconds(5));

        assertRobotRevertsWithin(Duration.ofSeconds(30));
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void offlineRobotLeavesAPromotedModelWithinTheLease() {
        robot.getRobot().setLinkUp(false);

        assertRobotRevertsWithin(Duration.ofSeconds(150));
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void rollbackThatALateGatewayReturnsOverridesTheBaseline() throws IOException {
        byte[] backup = fleet.client().call(api -> api.cluster().createBackup());
        fleet.robots().forEach(member -> member.getRobot().setLinkUp(false));
        rollBackModel();
        simulation.runFor(Duration.ofSeconds(15));
        VirtualNode gateway = fleet.cluster()
                .listNodes()
                .get(fleet.cluster().listControllers().size());
        gateway.getMachine().kill();
        Runnable restartGateway = gateway.hold();
        restoreOnEmptyDisks(backup);
        BaselineRequest baseline = BaselineRequest.of(Selector.ALL, true);
        fleet.client().mutate((api, context) -> api.models().setBaseline(context, model.getName(), baseline));

        restartGateway.run();
        fleet.robots().forEach(member -> member.getRobot().setLinkUp(true));
        simulation.runFor(Duration.ofSeconds(90));

        assertRobotHasReverted();
    }

    private void restoreOnEmptyDisks(byte[] backup) throws IOException {
        ControllerState state = Generations.createRecoveredState(
                StateCodec.readState(new ByteArrayInputStream(backup)), Simulation.START_TIME);
        for (VirtualNode node : fleet.cluster().listControllers()) {
            node.getMachine().losePower();
            node.getMachine().getDisk().wipe();
            Disk disk = node.getMachine().getDisk().getRoot();
            Controller.format(disk, node.getName(), state);
            IngestNode.format(
                    disk, node.getName(), state.getTopology(), state.getStamp().getGeneration());
        }
        simulation.runFor(Duration.ofSeconds(40));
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
