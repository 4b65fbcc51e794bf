package dev.koru.agent.local;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.createStableState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.SimulatedRobot;
import dev.koru.protocol.Components;
import dev.koru.protocol.wire.RobotStatus.Condition;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StoppedRobotStatusTest {
    private SocketControlProcess control;

    @Test
    void fullDiskDoesNotHideThatTheRobotIsOutOfService() {
        FakeCluster cluster = new FakeCluster(1);
        SimulatedRobot robot = new SimulatedRobot(cluster, "robot");
        Path directory = Path.of("");
        robot.start(eventLoop -> control = new SocketControlProcess(
                eventLoop,
                new SocketControlProcess.Options(
                        directory, Duration.ofMinutes(10), true, deadline -> {}, false, attached -> {}),
                new HookRunner(eventLoop, Components.MAIN, Hooks.NONE, directory, directory),
                (digest, onResult) -> eventLoop.execute(() -> onResult.accept(false))));
        control.handleRequest(new SocketClient(null), new ControlRequest.Attach(2, null));
        cluster.runSeconds(5);
        robot.agent.submitReport(SimulatedRobot.NORMAL_REPORT);

        robot.machine.getDisk().setFreeBytes(0);
        cluster.publishState(createStableState(MODEL_A, MODEL_B));
        cluster.runSeconds(4);

        robot.assertCondition(Condition.CONDITION_OUT_OF_SERVICE);
        assertThat(robot.agent.getStatus().getCause()).contains("damaged", "cannot write");
    }
}
