package dev.koru.agent.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.local.HookRunner.FailurePolicy;
import dev.koru.protocol.Components;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class HookRunnerTest {
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(15);

    /** In the last three, the program has lost its parent and left the hook's process group. */
    static final List<String> PROGRAM_STARTS = List.of(
            "%s & wait",
            "(%s &); sleep 600",
            "setsid %s & wait",
            "set -m; %s & kill -STOP $$",
            "setsid -f %s; sleep 600",
            "env -i setsid -f %s; sleep 600",
            "(set -m; %s &); sleep 600");

    private static final String EXIT_AFTER_START = " until test -e program; do sleep 0.01; done; exit ";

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
                        FailurePolicy.KILL_PROGRAMS,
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
    @FieldSource("PROGRAM_STARTS")
    @Timeout(60)
    void timeoutKillsEveryProgramOfTheHook(String script, @TempDir Path directory) throws Exception {
        waitForExit(startHookWithProgram(script, directory, Duration.ofSeconds(2)));

        assertThat(hasProgramExitedWithin(directory, KILL_TIMEOUT)).isTrue();
    }

    @ParameterizedTest
    @FieldSource("PROGRAM_STARTS")
    @Timeout(60)
    void cancellationKillsEveryProgramOfTheHook(String script, @TempDir Path directory) throws Exception {
        startHookWithProgram(script, directory, Duration.ofMinutes(1)).cancel();

        assertThat(hasProgramExitedWithin(directory, KILL_TIMEOUT)).isTrue();
    }

    /** The program is like a shell that a starting supervisor forks during its kill: detached, and without the limit. */
    @Test
    @Timeout(60)
    void cancellationKillsAProcessThatHasOnlyTheVariable(@TempDir Path directory) throws Exception {
        String script = "(ulimit -S -x hard; setsid -f %s); sleep 600";

        startHookWithProgram(script, directory, Duration.ofMinutes(1)).cancel();

        assertThat(hasProgramExitedWithin(directory, KILL_TIMEOUT)).isTrue();
    }

    @Test
    @Timeout(60)
    void timeoutLetsNoScriptContinueAfterItsKilledCommand(@TempDir Path directory) {
        String script = "for index in {1..50}; do nohup sh -c 'sleep 90; echo > switched' & done; wait";
        HookRunner runner = createRunner(directory);

        Stream.generate(() -> runner.startHook(
                        List.of("bash", "-c", script),
                        Map.of(),
                        Duration.ofSeconds(2),
                        FailurePolicy.KILL_PROGRAMS,
                        exitCode -> {}))
                .limit(6)
                .toList()
                .forEach(HookRunnerTest::waitForExit);

        assertThat(directory.resolve("switched")).doesNotExist();
    }

    @Test
    @Timeout(60)
    void programOfACompletedHookOutlivesLaterHooks(@TempDir Path directory, @TempDir Path laterDirectory)
            throws Exception {
        waitForExit(startHookWithProgram("setsid -f %s", directory, Duration.ofMinutes(1)));
        try {
            startHookWithProgram("%s", laterDirectory, Duration.ofMinutes(1)).cancel();
            waitForExit(startHookWithProgram("%s", laterDirectory, Duration.ofSeconds(2)));

            assertThat(hasProgramExitedWithin(directory, Duration.ZERO)).isFalse();
        } finally {
            ProcessHandle.of(readProgramId(directory)).ifPresent(ProcessHandle::destroyForcibly);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%s &",
                "(%s &);",
                "env -i %s &",
                "setsid %s &",
                "setsid -f %s;",
                "env -i setsid -f %s;",
                "(set -m; %s &);"
            })
    @Timeout(60)
    void failureKillsEveryProgramOfTheHook(String programStart, @TempDir Path directory) throws Exception {
        waitForExit(startHookWithProgram(programStart + EXIT_AFTER_START + 1, directory, Duration.ofMinutes(1)));

        assertThat(hasProgramExitedWithin(directory, KILL_TIMEOUT)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"KILL_PROGRAMS, 75", "KEEP_PROGRAMS, 1"})
    @Timeout(60)
    void programOutlivesADeclinedSwitchAndAnotherHooksFailure(
            FailurePolicy failurePolicy, int exitCode, @TempDir Path directory) throws Exception {
        waitForExit(startHookWithProgram(
                "%s &" + EXIT_AFTER_START + exitCode, directory, Duration.ofMinutes(1), failurePolicy));
        try {
            assertThat(hasProgramExitedWithin(directory, Duration.ofSeconds(1))).isFalse();
        } finally {
            ProcessHandle.of(readProgramId(directory)).ifPresent(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    @Timeout(60)
    void activateIsRepeatedWithoutItsDeadlineAfterASurvivorHasExited(@TempDir Path directory) throws Exception {
        Process survivor = new ProcessBuilder("cat").start();
        HookRunner runner = createRunner(directory);
        runner.recordSurvivors(
                ProcessTrees.readEntry(survivor.toHandle()).stream().toList());
        HookRunner.Execution hook = runner.startHook(
                List.of("sh", "-c", "echo ${KORU_GRANT_DEADLINE_MILLIS:-none} >> deadlines"),
                Map.of("KORU_GRANT_DEADLINE_MILLIS", "7"),
                Duration.ofMinutes(1),
                FailurePolicy.KILL_PROGRAMS,
                exitCode -> {});
        while (!Files.exists(directory.resolve("deadlines"))) {
            Thread.sleep(10);
        }

        survivor.getOutputStream().close();
        waitForExit(hook);

        assertThat(Files.readAllLines(directory.resolve("deadlines"))).containsExactly("7", "none");
        assertThat(directory.toFile().list()).containsExactly("deadlines");
    }

    private static HookRunner.Execution startHookWithProgram(String script, Path directory, Duration timeout)
            throws Exception {
        return startHookWithProgram(script, directory, timeout, FailurePolicy.KILL_PROGRAMS);
    }

    /** Replaces {@code %s} in {@code script} with a program, and returns once that has written its process id. */
    private static HookRunner.Execution startHookWithProgram(
            String script, Path directory, Duration timeout, FailurePolicy failurePolicy) throws Exception {
        Files.deleteIfExists(directory.resolve("program"));
        HookRunner.Execution hook = createRunner(directory)
                .startHook(
                        List.of("bash", "-c", script.formatted("sh -c 'echo $$ > id; mv id program; exec sleep 90'")),
                        Map.of(),
                        timeout,
                        failurePolicy,
                        exitCode -> {});
        while (!Files.exists(directory.resolve("program"))) {
            Thread.sleep(10);
        }
        return hook;
    }

    private static void waitForExit(HookRunner.Execution hook) {
        ProcessHandle.of(hook.getProcessId())
                .ifPresent(supervisor -> supervisor.onExit().join());
    }

    private static long readProgramId(Path directory) throws IOException {
        return Long.parseLong(Files.readString(directory.resolve("program")).strip());
    }

    private static boolean hasProgramExitedWithin(Path directory, Duration timeout) throws Exception {
        // A zombie has no working directory.
        Path workingDirectory = Path.of("/proc", Long.toString(readProgramId(directory)), "cwd");
        long startNanos = System.nanoTime();
        while (Files.exists(workingDirectory) && System.nanoTime() - startNanos < timeout.toNanos()) {
            Thread.sleep(10);
        }
        return !Files.exists(workingDirectory);
    }

    private static HookRunner createRunner(Path directory) {
        return new HookRunner(
                new Simulation(1).addMachine("robot").start().createEventLoop("agent"),
                Components.MAIN,
                Hooks.NONE,
                directory,
                directory);
    }
}
