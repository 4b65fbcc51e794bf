package dev.koru.agent.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.runtime.EventLoop;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReportClockTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedMachine machine = simulation.addMachine("robot");
    private final EventLoop eventLoop = machine.start().createEventLoop("agent");
    private final ReportClock clock = new ReportClock(eventLoop);
    private final SocketClient client = new SocketClient(null);

    @Test
    void reportsThatWaitedForAFrozenAgentKeepTheirAge() {
        machine.pause();
        simulation.runFor(Duration.ofSeconds(25));
        machine.resume();
        simulation.runFor(Duration.ofMillis(100));

        for (long expectedMillis = 24_000; expectedMillis >= 0; expectedMillis -= 1000) {
            assertThat(getNextAgeMillis()).isBetween(expectedMillis, expectedMillis + 1100);
        }
        assertThat(getNextAgeMillis()).isZero();
    }

    @Test
    void reportAfterASilentClientIsCurrent() {
        simulation.runFor(Duration.ofSeconds(25));

        assertThat(getNextAgeMillis()).isZero();
    }

    @Test
    void reportsOfAClientThatWasSuspendedTooAreCurrent() {
        machine.pause();
        simulation.runFor(Duration.ofSeconds(25));
        machine.resume();

        for (int burstLineCount : new int[] {3, 3, 3, 1, 1}) {
            assertThat(clock.estimateEndMillis(client, 100, burstLineCount)).isEqualTo(eventLoop.getTimeMillis());
        }
    }

    private long getNextAgeMillis() {
        return eventLoop.getTimeMillis() - clock.estimateEndMillis(client, 1000, 25);
    }
}
