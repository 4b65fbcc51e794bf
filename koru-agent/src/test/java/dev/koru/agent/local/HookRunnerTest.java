package dev.koru.agent.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HookRunnerTest {
    @Test
    void hookCannotNotifyTheServiceManager() throws IOException {
        HookRunner runner = new HookRunner(
                new Simulation(1).addMachine("robot").start().createEventLoop("agent"),
                Hooks.NONE,
                Path.of(""),
                Path.of(""));

        ProcessBuilder builder = runner.createProcessBuilder(
                List.of("true"), Map.of("NOTIFY_SOCKET", "/run/notify", "WATCHDOG_USEC", "1", "KORU_REASON", "test"));

        assertThat(builder.environment())
                .containsKey("KORU_REASON")
                .doesNotContainKeys("NOTIFY_SOCKET", "WATCHDOG_USEC");
    }
}
