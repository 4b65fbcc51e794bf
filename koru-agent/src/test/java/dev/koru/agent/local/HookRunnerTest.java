package dev.koru.agent.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class HookRunnerTest {
    @Test
    void hookCannotNotifyTheServiceManager() throws IOException {
        ProcessBuilder builder = createRunner(Path.of(""))
                .createProcessBuilder(
                        List.of("true"),
                        Map.of("NOTIFY_SOCKET", "/run/notify", "WATCHDOG_USEC", "1", "KORU_REASON", "test"));

        assertThat(builder.environment())
                .containsKey("KORU_REASON")
                .doesNotContainKeys("NOTIFY_SOCKET", "WATCHDOG_USEC");
    }

    @Test
    @Timeout(60)
    void findsAHookThatIsNoLongerConfiguredButNotTheProgramsThatItStarts(@TempDir Path directory)
            throws InterruptedException {
        HookRunner.Execution hook = createRunner(directory)
                .startHook(
                        List.of("sh", "-c", "timeout -s KILL 60 sh -c 'touch started; sleep 60' & wait"),
                        Map.of(),
                        Duration.ofMinutes(1),
                        exitCode -> {});
        try {
            while (!Files.exists(directory.resolve("started"))) {
                Thread.sleep(10);
            }

            assertThat(createRunner(directory).findProcesses())
                    .allMatch(process -> process.info().command().orElseThrow().endsWith("bash"))
                    .extracting(ProcessHandle::pid)
                    .contains(hook.getProcessId());
        } finally {
            hook.cancel();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s & wait", "(%s &); sleep 600", "setsid %s & wait", "set -m; %s & kill -STOP $$"})
    @Timeout(60)
    void timeoutKillsEveryProgramOfTheHook(String script, @TempDir Path directory) throws Exception {
        HookRunner.Execution hook = createRunner(directory)
                .startHook(
                        List.of("bash", "-c", script.formatted("sh -c 'echo $$ > program; exec sleep 600'")),
                        Map.of(),
                        Duration.ofSeconds(2),
                        exitCode -> {});
        ProcessHandle.of(hook.getProcessId()).orElseThrow().onExit().get();

        Path programState =
                Path.of("/proc", Files.readString(directory.resolve("program")).strip(), "cwd");
        // A zombie has no working directory.
        while (Files.exists(programState)) {
            Thread.sleep(10);
        }
    }

    private static HookRunner createRunner(Path directory) {
        return new HookRunner(
                new Simulation(1).addMachine("robot").start().createEventLoop("agent"),
                Hooks.NONE,
                directory,
                directory);
    }
}
