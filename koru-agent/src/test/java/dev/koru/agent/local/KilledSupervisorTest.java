package dev.koru.agent.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.control.ControlProcess;
import dev.koru.agent.local.HookRunner.FailurePolicy;
import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.runtime.EventLoop;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends SIGKILL to each subset of the shells that supervise a hook. Bit 0 of {@code killMask} is the hook's parent. An agent
 * is dead if its event loop never runs.
 */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
class KilledSupervisorTest {
    private static final int SUPERVISOR_SHELL_COUNT = 4;
    private static final int WATCHDOG_SHELL_COUNT = 3;
    private static final int ALL_SHELLS = -1;
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
    private static final String DIGEST = ModelDigests.computeDigest("old".getBytes(StandardCharsets.UTF_8));

    /** The program has no parent, process group or environment in common with the hook. */
    private static final String PROGRAM_START = "env -i setsid -f sh -c 'echo $$ >id; mv id program; exec sleep 300';";

    private static final List<String> HANGING_HOOK =
            List.of("bash", "-c", "echo $$ >hook; " + PROGRAM_START + " exec sleep 300");

    private enum Successor {
        SAME_AGENT,
        WATCHDOG,
        NEXT_AGENT
    }

    private final List<ProcessHandle> startedProcesses = new ArrayList<>();

    @TempDir
    Path directory;

    @BeforeEach
    void createModel() throws IOException {
        Files.writeString(directory.resolve(DIGEST), "old");
        // The directory can have the inode of an earlier test's.
        createRunner(List.of()).killAbandonedRuns();
    }

    @AfterEach
    void killProcesses() throws IOException {
        if (Files.exists(directory.resolve("program"))) {
            findProcess("program").ifPresent(ProcessHandle::destroyForcibly);
        }
        startedProcesses.forEach(ProcessHandle::destroyForcibly);
        HookRunRecords records = createRecords();
        records.listRuns().forEach(records::deleteRecord);
    }

    static Stream<Arguments> listSupervisorCases() {
        return listCases(SUPERVISOR_SHELL_COUNT, Successor.values());
    }

    static Stream<Arguments> listWatchdogCases() {
        return listCases(WATCHDOG_SHELL_COUNT, Successor.SAME_AGENT, Successor.NEXT_AGENT);
    }

    /** The hook's parent only waits, so one of the other shells must remain. */
    static IntStream listMasksWithARemainingShell() {
        return IntStream.range(1, (1 << SUPERVISOR_SHELL_COUNT) - 2);
    }

    @ParameterizedTest
    @MethodSource("listSupervisorCases")
    void noProcessOfAHookOutlivesTheNextSwitch(int killMask, Successor successor) throws Exception {
        HookRunner runner = createRunner(List.of("true"));
        HookRunner.Execution hook = startHook(runner, HANGING_HOOK, LONG_TIMEOUT, FailurePolicy.KILL_PROGRAMS);
        signalShells(SUPERVISOR_SHELL_COUNT, killMask, true);

        switch (successor) {
            case SAME_AGENT -> hook.cancel();
            case WATCHDOG -> revertByWatchdog(runner);
            case NEXT_AGENT -> completeHook(createRunner(List.of()), "true");
        }

        waitForExitOfHookAndProgram();
    }

    @ParameterizedTest
    @MethodSource("listWatchdogCases")
    void noProcessOfAWatchdogsHookOutlivesTheNextSwitch(int killMask, Successor successor) throws Exception {
        HookWatchdog watchdog = new HookWatchdog(createRunner(HANGING_HOOK));
        watchdog.scheduleRevert(DIGEST, Optional.empty(), 1);
        signalShells(WATCHDOG_SHELL_COUNT, killMask, true);

        if (successor == Successor.SAME_AGENT) {
            watchdog.cancelRevert();
        } else {
            completeHook(createRunner(List.of()), "true");
        }

        waitForExitOfHookAndProgram();
    }

    @Test
    void replacementOfAKilledWatchdogKillsItsHook() throws Exception {
        HookWatchdog watchdog = new HookWatchdog(createRunner(HANGING_HOOK));
        watchdog.scheduleRevert(DIGEST, Optional.empty(), 1);
        signalShells(WATCHDOG_SHELL_COUNT, ALL_SHELLS, true);
        watchdog.startRevert().get();

        watchdog.scheduleRevert(DIGEST, Optional.empty(), Long.MAX_VALUE);

        waitForExitOfHookAndProgram();
        watchdog.cancelRevert();
    }

    @ParameterizedTest
    @MethodSource("listMasksWithARemainingShell")
    void remainingShellsEndTheHookWithoutAnAgent(int killMask) throws Exception {
        // If only outer shells are killed, the hook ends at its timeout.
        Duration timeout = killMask == 0b1000 || killMask == 0b1100 ? Duration.ofSeconds(5) : LONG_TIMEOUT;
        startHook(createRunner(List.of()), HANGING_HOOK, timeout, FailurePolicy.KILL_PROGRAMS);

        signalShells(SUPERVISOR_SHELL_COUNT, killMask, false);

        waitForExitOfHookAndProgram();
    }

    @ParameterizedTest
    @EnumSource
    void startingAgentKillsOnlyAHookWithoutSupervisor(FailurePolicy failurePolicy) throws Exception {
        startHook(createRunner(List.of()), HANGING_HOOK, LONG_TIMEOUT, failurePolicy);
        waitUntil(() -> Files.exists(directory.resolve("program")));
        assertThat(createRunner(List.of()).killAbandonedRuns()).isFalse();
        signalShells(SUPERVISOR_SHELL_COUNT, ALL_SHELLS, true);

        assertThat(createRunner(List.of()).killAbandonedRuns()).isTrue();

        waitForExitOfHookAndProgram();
        assertThat(createRecords().listRuns()).isEmpty();
    }

    @Test
    void nextAgentKillsAHookAfterARenameOfTheDirectory() throws Exception {
        Path parent = directory;
        directory = Files.createDirectory(parent.resolve("before"));
        startHook(createRunner(List.of()), HANGING_HOOK, LONG_TIMEOUT, FailurePolicy.KILL_PROGRAMS);
        signalShells(SUPERVISOR_SHELL_COUNT, ALL_SHELLS, true);

        directory = Files.move(directory, parent.resolve("after"));
        completeHook(createRunner(List.of()), "true");

        waitForExitOfHookAndProgram();
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void nextAgentWithoutHooksKillsASwitchBeforeItConfirmsARevert(boolean byWatchdog, boolean attaches)
            throws Exception {
        HookRunner previousRunner = createRunner(HANGING_HOOK);
        if (byWatchdog) {
            new HookWatchdog(previousRunner).scheduleRevert(DIGEST, Optional.empty(), 1);
        } else {
            startHook(previousRunner, HANGING_HOOK, LONG_TIMEOUT, FailurePolicy.KILL_PROGRAMS);
        }
        ProcessHandle program = waitForProcess("program");
        Simulation simulation = new Simulation(1);
        SocketControlProcess control = startSocketControlProcess(simulation);
        assertThat(isRunning(program)).isTrue();

        if (attaches) {
            try (SocketChannel unconnected = SocketChannel.open()) {
                SocketClient client = new SocketClient(unconnected) {
                    @Override
                    void send(ControlResponse response) {}
                };
                control.handleRequest(client, new ControlRequest.Attach(2, null));
            }
        } else {
            simulation.runFor(Duration.ofMinutes(1));
            assertThat(control.isSwitchPending()).isFalse();
        }

        waitForExitOfHookAndProgram();
    }

    @Test
    void programOfACompletedHookOutlivesTheWatchdogAndTheNextAgent() throws Exception {
        HookRunner runner = createRunner(List.of("true"));
        completeHook(runner, PROGRAM_START);
        ProcessHandle program = waitForProcess("program");

        revertByWatchdog(runner);
        HookRunner nextRunner = createRunner(List.of());
        nextRunner.killAbandonedRuns();
        completeHook(nextRunner, "true");

        assertThat(isRunning(program)).isTrue();
        assertThat(createRecords().listRuns()).isEmpty();
    }

    @Test
    void programOfAWatchdogsCompletedHookOutlivesTheNextAgent() throws Exception {
        revertByWatchdog(createRunner(List.of("bash", "-c", PROGRAM_START)));
        ProcessHandle program = waitForProcess("program");

        completeHook(createRunner(List.of()), "true");

        assertThat(isRunning(program)).isTrue();
    }

    @Test
    void watchdogLetsASafeStopContinue() throws Exception {
        HookRunner runner = createRunner(List.of("true"));
        HookRunner.Execution hook = startHook(runner, HANGING_HOOK, LONG_TIMEOUT, FailurePolicy.KEEP_RUNNING);
        ProcessHandle program = waitForProcess("program");

        revertByWatchdog(runner);

        assertThat(isRunning(program)).isTrue();
        hook.cancel();
    }

    @Test
    void agentOfAnotherComponentOrDirectoryKillsNothing(@TempDir Path otherDirectory) throws Exception {
        new HookRunner(null, Components.MAIN, Hooks.NONE, otherDirectory, directory).killAbandonedRuns();
        startHook(createRunner(List.of()), HANGING_HOOK, LONG_TIMEOUT, FailurePolicy.KILL_PROGRAMS);
        signalShells(SUPERVISOR_SHELL_COUNT, ALL_SHELLS, true);

        assertThat(new HookRunner(null, "navigation", Hooks.NONE, directory, directory).killAbandonedRuns())
                .isFalse();
        assertThat(new HookRunner(null, Components.MAIN, Hooks.NONE, otherDirectory, directory).killAbandonedRuns())
                .isFalse();
    }

    @Test
    void recordsARunInTheDataDirectoryWithoutSharedMemory() throws Exception {
        Files.createDirectory(directory.resolve("data"));
        HookRun run = HookRun.create(FailurePolicy.KILL_PROGRAMS);

        new HookRunRecords(directory, Components.MAIN_DISPLAY_NAME, directory.resolve("absent")).addRecord(run);

        assertThat(createRecords().listRuns()).containsExactly(run);
    }

    private static Stream<Arguments> listCases(int shellCount, Successor... successors) {
        return Stream.of(successors)
                .flatMap(successor ->
                        IntStream.range(0, 1 << shellCount).mapToObj(killMask -> Arguments.of(killMask, successor)));
    }

    /** With {@code stopOthers}, the remaining shells are stopped, so that they do not kill the hook themselves. */
    private void signalShells(int shellCount, int killMask, boolean stopOthers) throws Exception {
        waitUntil(() -> Files.exists(directory.resolve("program")));
        List<ProcessHandle> shells = Stream.iterate(
                        findProcess("hook").flatMap(ProcessHandle::parent),
                        shell -> shell.flatMap(ProcessHandle::parent))
                .limit(shellCount)
                .flatMap(Optional::stream)
                .takeWhile(shell -> shell.info().command().orElse("").endsWith("bash"))
                .toList();
        startedProcesses.addAll(shells);
        List<ProcessHandle> victims = IntStream.range(0, shells.size())
                .filter(index -> (killMask >> index & 1) == 1)
                .mapToObj(shells::get)
                .toList();
        if (stopOthers) {
            assertThat(shells).hasSize(shellCount);
        }
        List<String> command = new ArrayList<>(List.of("bash", "-c", "kill -STOP \"$@\"", "stop"));
        (stopOthers ? shells : victims).forEach(shell -> command.add(Long.toString(shell.pid())));
        new ProcessBuilder(command).start().waitFor();
        // From the inside, because the kernel continues a stopped process group when its outer parent dies.
        victims.forEach(ProcessHandle::destroyForcibly);
        waitUntil(() -> victims.stream().noneMatch(KilledSupervisorTest::isRunning));
    }

    private void waitForExitOfHookAndProgram() throws Exception {
        waitUntil(() -> Stream.of(findProcess("hook"), findProcess("program"))
                .flatMap(Optional::stream)
                .noneMatch(KilledSupervisorTest::isRunning));
    }

    private ProcessHandle waitForProcess(String fileName) throws Exception {
        waitUntil(() -> Files.exists(directory.resolve(fileName)));
        return findProcess(fileName).orElseThrow();
    }

    private Optional<ProcessHandle> findProcess(String fileName) throws IOException {
        Optional<ProcessHandle> process = ProcessHandle.of(
                Long.parseLong(Files.readString(directory.resolve(fileName)).strip()));
        process.ifPresent(startedProcesses::add);
        return process;
    }

    private static void revertByWatchdog(HookRunner runner) throws Exception {
        HookWatchdog watchdog = new HookWatchdog(runner);
        watchdog.scheduleRevert(DIGEST, Optional.empty(), Long.MAX_VALUE);
        watchdog.startRevert().get();
    }

    private static void completeHook(HookRunner runner, String script) {
        HookRunner.Execution hook =
                startHook(runner, List.of("bash", "-c", script), LONG_TIMEOUT, FailurePolicy.KILL_PROGRAMS);
        ProcessHandle.of(hook.getProcessId())
                .ifPresent(supervisor -> supervisor.onExit().join());
    }

    private static HookRunner.Execution startHook(
            HookRunner runner, List<String> command, Duration timeout, FailurePolicy failurePolicy) {
        return runner.startHook(command, Map.of(), timeout, failurePolicy, exitCode -> {});
    }

    /** A zombie has no working directory. */
    private static boolean isRunning(ProcessHandle process) {
        return Files.exists(Path.of("/proc", Long.toString(process.pid()), "cwd"));
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        for (int attemptCount = 0; !condition.call(); attemptCount++) {
            assertThat(attemptCount).as("attempts to see the condition").isLessThan(3000);
            Thread.sleep(10);
        }
    }

    private SocketControlProcess startSocketControlProcess(Simulation simulation) {
        EventLoop eventLoop = simulation.addMachine("robot").start().createEventLoop("agent");
        SocketControlProcess control = new SocketControlProcess(
                eventLoop,
                new SocketControlProcess.Options(directory, LONG_TIMEOUT, true, deadline -> {}, false, attached -> {}),
                new HookRunner(eventLoop, Components.MAIN, Hooks.NONE, directory, directory),
                (digest, onResult) -> onResult.accept(true));
        control.start(new ControlProcess.Listener() {
            @Override
            public void onSafePoint(String digest) {}

            @Override
            public void onModelRunning(String digest) {}

            @Override
            public void onModelFailed(String digest) {}

            @Override
            public void onAssignmentConfirmed() {}
        });
        return control;
    }

    private HookRunRecords createRecords() {
        return new HookRunRecords(directory, Components.MAIN_DISPLAY_NAME);
    }

    private HookRunner createRunner(List<String> activate) {
        return new HookRunner(
                new Simulation(1).addMachine("robot").start().createEventLoop("agent"),
                Components.MAIN,
                new Hooks(List.of(), activate, List.of("true"), 600),
                directory,
                directory);
    }
}
