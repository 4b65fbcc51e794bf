package dev.koru.agent.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.runtime.EventLoop;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class BootTimeEventLoopTest {
    @Test
    void timerThatExpiredDuringASuspendRunsOnceAfterTheResume() {
        Simulation simulation = new Simulation(1);
        EventLoop monotonicLoop = simulation.addMachine("robot").start().createEventLoop("agent");
        AtomicLong suspendedNanos = new AtomicLong();
        EventLoop eventLoop =
                new BootTimeEventLoop(monotonicLoop, () -> monotonicLoop.getNanoTime() + suspendedNanos.get());
        List<String> expired = new ArrayList<>();
        eventLoop.schedule(Duration.ofMinutes(2), () -> expired.add("lease"));
        eventLoop
                .schedule(Duration.ofMinutes(2), () -> expired.add("cancelled"))
                .cancel();
        eventLoop.schedule(Duration.ofHours(2), () -> expired.add("later"));

        suspendedNanos.set(Duration.ofHours(1).toNanos());
        simulation.runFor(Duration.ofMillis(1100));
        assertThat(expired).containsExactly("lease");

        simulation.runFor(Duration.ofHours(1));
        assertThat(expired).containsExactly("lease", "later");
    }
}
