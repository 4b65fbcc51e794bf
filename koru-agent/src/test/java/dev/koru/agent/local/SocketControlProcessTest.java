package dev.koru.agent.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.control.ControlProcess;
import dev.koru.agent.control.ModelAssignment;
import dev.koru.runtime.EventLoop;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SocketControlProcessTest implements ControlProcess.Listener {
    private final Simulation simulation = new Simulation(1);
    private final EventLoop eventLoop = simulation.addMachine("robot").start().createEventLoop("agent");
    private final Path directory = Path.of("");
    private final SocketControlProcess control =
            new SocketControlProcess(eventLoop, directory, new HookRunner(eventLoop, Hooks.NONE, directory, directory));
    private int confirmationCount;

    @BeforeEach
    void startControlProcess() {
        control.start(this);
    }

    @Test
    void withdrawnPermitMayBeInUseUntilTheClientReturnsItsSequence() throws IOException {
        try (SocketChannel unconnected = SocketChannel.open()) {
            SocketClient client = new SocketClient(unconnected);
            control.handleRequest(client, new ControlRequest.Attach(1));
            control.handleRequest(client, new ControlRequest.Running("", 0));
            control.applyAssignment(new ModelAssignment("", "new", new ModelAssignment.Permit("new", 1000, 2000)));
            assertThat(control.isSwitchPending()).isFalse();

            control.applyAssignment(new ModelAssignment("", null, null));
            control.handleRequest(client, new ControlRequest.Running("", 0));
            simulation.runFor(Duration.ofMinutes(1));
            assertThat(control.isSwitchPending()).isTrue();

            control.handleRequest(client, new ControlRequest.Running("", 1));
            assertThat(confirmationCount).isEqualTo(1);
        }
    }

    @Test
    void waitsForTheControlProcessOfThePreviousAgent() {
        simulation.runFor(Duration.ofSeconds(19));
        assertThat(control.isSwitchPending()).isTrue();
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(confirmationCount).isEqualTo(1);
    }

    @Override
    public void onAssignmentConfirmed() {
        confirmationCount += control.isSwitchPending() ? 0 : 1;
    }

    @Override
    public void onSafePoint(String digest) {}

    @Override
    public void onModelRunning(String digest) {}

    @Override
    public void onModelFailed(String digest) {}
}
