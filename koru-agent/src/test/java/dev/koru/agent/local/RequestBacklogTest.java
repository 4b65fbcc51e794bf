package dev.koru.agent.local;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.ROLLOUT_ID;
import static dev.koru.agent.FakeCluster.createCanaryState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.SimulatedRobot;
import dev.koru.agent.control.ModelAssignment;
import dev.koru.protocol.Components;
import dev.koru.protocol.wire.Summary;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An agent that lacks CPU time reads requests late, so a safe point can predate a switch that is already complete. */
class RequestBacklogTest {
    private final FakeCluster cluster = new FakeCluster(1);
    private final List<String> switchedDigests = new ArrayList<>();
    private EventLoop eventLoop;
    private SocketControlProcess control;
    private SocketClient client;
    private Duration requestDelay;
    private ControlResponse.Assignment assignment;
    private ControlRequest.Running running = new ControlRequest.Running(null, -1);

    @ParameterizedTest
    @ValueSource(ints = {100, 900, 1500, 3000})
    void robotSwitchesOnceAndReportsNoFailure(int delayMillis) throws IOException {
        requestDelay = Duration.ofMillis(delayMillis);
        cluster.grantDelay = Duration.ofMillis(200);
        attachControlProcess();
        cluster.runSeconds(10);

        cluster.publishState(createCanaryState(MODEL_A, MODEL_B, ROLLOUT_ID));
        cluster.runSeconds(30);

        assertThat(cluster.listSummaries()).isNotEmpty().noneMatch(Summary::getSelfReverted);
        assertThat(switchedDigests).containsExactly(MODEL_A.getDigest(), MODEL_B.getDigest());
    }

    private void attachControlProcess() throws IOException {
        SimulatedRobot robot = new SimulatedRobot(cluster, "robot");
        robot.start(agentLoop -> {
            Path directory = Path.of("");
            eventLoop = agentLoop;
            control = new SocketControlProcess(
                    eventLoop,
                    new SocketControlProcess.Options(
                            directory, Duration.ofMinutes(10), true, deadline -> {}, false, attached -> {}),
                    new HookRunner(eventLoop, Components.MAIN, Hooks.NONE, directory, directory),
                    (digest, onResult) -> eventLoop.execute(() -> onResult.accept(true)));
            return control;
        });
        try (SocketChannel unconnected = SocketChannel.open()) {
            client = new SocketClient(unconnected) {
                @Override
                void send(ControlResponse response) {
                    assignment = (ControlResponse.Assignment) response;
                }
            };
        }
        sendRequest(new ControlRequest.Attach(1, null));
        eventLoop.scheduleRepeating(Duration.ofMillis(20), this::followAssignment);
        eventLoop.scheduleRepeating(
                Duration.ofSeconds(1), () -> robot.agent.submitReport(SimulatedRobot.NORMAL_REPORT));
    }

    private void followAssignment() {
        if (assignment == null) {
            return;
        }
        String digest = new ModelAssignment(assignment.fallbackDigest(), null, assignment.permit(), null)
                .selectModel(running.digest(), eventLoop.getTimeMillis());
        if (!Objects.equals(digest, running.digest())) {
            switchedDigests.add(digest);
        }
        ControlRequest.Running next = new ControlRequest.Running(digest, assignment.revertSequence());
        if (!next.equals(running)) {
            running = next;
            sendRequest(next);
        }
        if (assignment.preloadDigest() != null && !assignment.preloadDigest().equals(digest)) {
            sendRequest(new ControlRequest.SafePoint(assignment.preloadDigest(), null));
        }
    }

    private void sendRequest(ControlRequest request) {
        eventLoop.schedule(requestDelay, () -> control.handleRequest(client, request));
    }
}
