package dev.koru.agent.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.Components;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shell stands in for the agent, because the script signals its parent. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class LeaseWatchdogTest {
    /** The exit code shows that it got no signal, and so that the agent has not scanned the processes. */
    @Test
    void releasedWatchdogExitsByItselfAndIsReplaced(@TempDir Path directory) throws Exception {
        HookRunner runner = new HookRunner(null, Components.MAIN, Hooks.NONE, directory, directory);
        List<Process> processes = new ArrayList<>();
        WatchdogProcess watchdog = new WatchdogProcess(
                (command, variables) -> {
                    HookRunner.Supervisor supervisor = runner.startUnrecordedWatchdog(command, variables);
                    processes.add(supervisor.getProcess());
                    return supervisor;
                },
                "lease-watchdog.sh");

        for (int index = 0; index < 2; index++) {
            watchdog.writeLine("600", List.of(), Map.of());
            watchdog.release();
        }

        assertThat(processes)
                .hasSize(2)
                .allSatisfy(process -> assertThat(process.waitFor()).isLessThan(128));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            echo 600 >&3; exec 3>&-; wait $!                     | 0
            echo 1 >&3; echo 600 >&3; sleep 3                    | 0
            echo 2 >&3; kill -STOP $$; echo 600 >&3; sleep 2     | 0
            echo 0.1 >&3; wait $!                                | 137
            """)
    void resumesAStoppedAgentAndKillsOnlyAHungOne(String agentScript, int expectedExitCode) throws Exception {
        try (InputStream resource = LeaseWatchdog.class.getResourceAsStream("lease-watchdog.sh")) {
            String script = new String(resource.readAllBytes(), StandardCharsets.UTF_8);
            Process agent = new ProcessBuilder(
                            "bash", "-c", "exec 3> >(exec bash -c \"$0\"); " + agentScript + "; true", script)
                    .start();

            assertThat(agent.waitFor()).isEqualTo(expectedExitCode);
        }
    }
}
