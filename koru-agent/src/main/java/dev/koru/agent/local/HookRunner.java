package dev.koru.agent.local;

import dev.koru.protocol.Components;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts hooks. Each runs under a supervisor process, which kills its process tree at the timeout. A run that its supervisor
 * did not finish is killed before its result is reported, and one of an earlier agent before the next hook starts. Confined
 * to the agent's event loop.
 */
public final class HookRunner {
    private static final Logger LOG = LoggerFactory.getLogger(HookRunner.class);

    /** The exit code of a hook that could not be started. */
    private static final int NOT_STARTED = -1;

    /** A process that signal N has killed has the exit code 128 + N. */
    private static final int MIN_SIGNAL_EXIT_CODE = 129;

    private static final int MAX_SIGNAL_EXIT_CODE = 192;

    private static final String RECORD_PREFIXES_VARIABLE = "KORU_RUN_RECORD_PREFIXES";
    private static final String PROCESS_NAME = "koru-hook";
    private static final List<String> SCRIPT_NAMES = List.of("hook-functions.sh", "hook-supervisor.sh");

    /** In a supervisor's command line, it follows {@code bash -c SCRIPT PROCESS_NAME TIMEOUT_SECONDS}. */
    private static final int FAILURE_POLICY_INDEX = 5;

    /** An agent of release 9eedafde starts a hook with this prefix and the timeout. */
    private static final List<String> TIMEOUT_COMMAND = List.of("timeout", "-s", "KILL");

    /** Identifies such a hook. A program that inherits the value has another command. */
    private static final String COMMAND_HASH_VARIABLE = "KORU_HOOK_COMMAND_HASH";

    /** The processes of an agent of release 9eedafde lack it. */
    private static final String COMPONENT_VARIABLE = "KORU_COMPONENT";

    /** With these, a program that a hook starts could replace the agent as the unit's main process, or feed its watchdog. */
    private static final List<String> NOTIFICATION_VARIABLES =
            List.of("NOTIFY_SOCKET", "WATCHDOG_USEC", "WATCHDOG_PID");

    /** What happens to the programs that a hook leaves running when it exits with a code other than 0 or 75. */
    enum FailurePolicy {
        /** For {@code activate}, whose programs could complete its switch after a later hook has reverted it. */
        KILL_PROGRAMS,
        KEEP_PROGRAMS,
        /** As {@link #KEEP_PROGRAMS}, and the watchdog's revert does not kill the running hook. For {@code safe_stop}. */
        KEEP_RUNNING
    }

    private final EventLoop eventLoop;
    private final String componentName;
    private final Hooks hooks;
    private final Path workingDirectory;
    private final Path modelDirectory;
    private final LogRelay logRelay = new LogRelay();
    private final HookRunRecords records;

    /** The runs that earlier agents had not finished when this one started. */
    private List<HookRun> previousRuns;

    /** {@code component} is a wire name. */
    public HookRunner(EventLoop eventLoop, String component, Hooks hooks, Path workingDirectory, Path modelDirectory) {
        this.eventLoop = eventLoop;
        componentName = Components.toDisplayName(component);
        this.hooks = hooks;
        this.workingDirectory = workingDirectory;
        this.modelDirectory = modelDirectory;
        records = new HookRunRecords(workingDirectory, componentName);
        previousRuns = records.listRuns();
    }

    /** Returns what a log line adds to name the component. It is empty for the main one. */
    String describeComponent() {
        return componentName.equals(Components.MAIN_DISPLAY_NAME) ? "" : " of " + componentName;
    }

    Hooks getHooks() {
        return hooks;
    }

    /** Starts a hook, and passes its exit code to {@code onExit} in a later task, unless it is cancelled. */
    Execution startHook(
            List<String> command,
            Map<String, String> variables,
            Duration timeout,
            FailurePolicy failurePolicy,
            IntConsumer onExit) {
        List<String> arguments = new ArrayList<>();
        arguments.add(Long.toString(timeout.toSeconds()));
        arguments.add(failurePolicy.name());
        arguments.addAll(command);
        Execution execution = new Execution(command.get(0), onExit);
        killPreviousRuns();
        try {
            HookRun run = HookRun.create(failurePolicy);
            try {
                records.addRecord(run);
            } catch (IOException e) {
                LOG.error("Cannot record hook run {}, so only this agent can find it: {}", run.id(), e.toString());
            }
            Supervisor supervisor =
                    startSupervisor(run, BashScripts.createCommand(PROCESS_NAME, SCRIPT_NAMES, arguments), variables);
            execution.supervisor = supervisor;
            Process process = supervisor.getProcess();
            // The supervisor waits for this line, so no hook starts before a scan can find its run id.
            try (OutputStream input = process.getOutputStream()) {
                input.write('\n');
            }
            process.onExit().thenRun(() -> execution.finish(process.exitValue(), "exit code " + process.exitValue()));
        } catch (IOException e) {
            execution.finish(NOT_STARTED, e.toString());
        }
        return execution;
    }

    /** Starts a watchdog that runs hooks. It fails if the run cannot be recorded. */
    Supervisor startRecordedWatchdog(List<String> command, Map<String, String> variables) throws IOException {
        HookRun run = HookRun.create(FailurePolicy.KILL_PROGRAMS);
        records.addRecord(run);
        return startSupervisor(run, command, variables);
    }

    /** Starts a watchdog that runs no hooks. */
    Supervisor startUnrecordedWatchdog(List<String> command, Map<String, String> variables) throws IOException {
        return startSupervisor(HookRun.create(FailurePolicy.KEEP_PROGRAMS), command, variables);
    }

    private Supervisor startSupervisor(HookRun run, List<String> command, Map<String, String> variables)
            throws IOException {
        try {
            ProcessBuilder builder = createProcessBuilder(command, variables);
            builder.environment().put(ProcessTrees.RUN_ID_VARIABLE, run.id());
            return new Supervisor(run, builder.start());
        } catch (IOException e) {
            records.deleteRecord(run);
            throw e;
        }
    }

    /** Kills the runs of earlier agents that have no supervisor left. Returns true if one of them had a process. */
    boolean killAbandonedRuns() {
        if (previousRuns.isEmpty()) {
            return false;
        }
        List<String> supervisedIds = findProcesses().stream()
                .flatMap(process -> ProcessTrees.readVariable(process, ProcessTrees.RUN_ID_VARIABLE).stream())
                .toList();
        int processCount = 0;
        for (HookRun run : previousRuns) {
            if (!supervisedIds.contains(run.id()) && records.hasRecord(run)) {
                processCount += killRun(run);
            }
        }
        return processCount > 0;
    }

    /** Kills the unfinished {@code activate} hooks and watchdogs of earlier agents. A {@code safe_stop} continues. */
    void killPreviousSwitches() {
        previousRuns.stream()
                .filter(run -> run.failurePolicy() == FailurePolicy.KILL_PROGRAMS && records.hasRecord(run))
                .forEach(this::killRun);
    }

    /** Kills the runs of earlier agents that have not finished since this one started. */
    private void killPreviousRuns() {
        previousRuns.stream().filter(records::hasRecord).forEach(this::killRun);
        previousRuns = List.of();
    }

    /** Returns the number of processes that {@code run} had. */
    private int killRun(HookRun run) {
        ProcessTrees.KillResult result = ProcessTrees.killRun(run);
        if (run.failurePolicy() == FailurePolicy.KILL_PROGRAMS) {
            recordSurvivors(result.survivors());
        }
        records.deleteRecord(run);
        return result.processCount();
    }

    /** Returns the running hooks and watchdogs of this agent directory and component, whichever agent started them. */
    List<ProcessHandle> findProcesses() {
        return ProcessTrees.findProcesses(
                        workingDirectory,
                        (process, arguments) -> WatchdogProcess.isWatchdog(arguments)
                                || BashScripts.hasProcessName(arguments, PROCESS_NAME)
                                || isHookOfPreviousRelease(process, arguments))
                .stream()
                .filter(process -> ProcessTrees.readVariable(process, COMPONENT_VARIABLE)
                        .orElse(Components.MAIN_DISPLAY_NAME)
                        .equals(componentName))
                .toList();
    }

    /** Kills an earlier agent's supervisor or watchdog with all of its programs, and records the survivors that can switch models. */
    void killTree(ProcessHandle root) {
        List<String> arguments = ProcessTrees.readArguments(root);
        boolean switchesNoModel = BashScripts.hasProcessName(arguments, PROCESS_NAME)
                && arguments.indexOf(FailurePolicy.KILL_PROGRAMS.name()) != FAILURE_POLICY_INDEX;
        List<ProcessTrees.Entry> survivors = ProcessTrees.killTree(root).survivors();
        if (!switchesNoModel) {
            recordSurvivors(survivors);
        }
    }

    /** Makes every later {@code activate}, also that of a watchdog or another agent, wait for {@code survivors}. */
    void recordSurvivors(List<ProcessTrees.Entry> survivors) {
        if (survivors.isEmpty()) {
            return;
        }
        List<String> lines = survivors.stream()
                .map(survivor -> survivor.process().pid() + " " + survivor.startTicks())
                .toList();
        Path file = workingDirectory.resolve("hook-survivors." + componentName);
        try {
            Files.write(file, lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            LOG.error("Cannot record the programs of a hook that could not be killed, {}: {}", lines, e.toString());
        }
    }

    private static boolean isHookOfPreviousRelease(ProcessHandle process, List<String> arguments) {
        int prefixSize = TIMEOUT_COMMAND.size();
        if (arguments.size() <= prefixSize + 1
                || !arguments.subList(0, prefixSize).equals(TIMEOUT_COMMAND)) {
            return false;
        }
        List<String> command = arguments.subList(prefixSize + 1, arguments.size());
        return ProcessTrees.hasVariable(process, COMMAND_HASH_VARIABLE, Integer.toHexString(command.hashCode()));
    }

    Map<String, String> createModelVariables(String digest) {
        return new HashMap<>(Map.of(
                "KORU_MODEL_DIGEST",
                digest,
                "KORU_MODEL_PATH",
                modelDirectory.resolve(digest).toString()));
    }

    ProcessBuilder createProcessBuilder(List<String> arguments, Map<String, String> variables) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(arguments)
                .directory(workingDirectory.toFile())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(logRelay.openInput());
        builder.environment().putAll(variables);
        builder.environment().put(COMPONENT_VARIABLE, componentName);
        builder.environment().keySet().removeAll(NOTIFICATION_VARIABLES);
        builder.environment().put(RECORD_PREFIXES_VARIABLE, records.formatPathPrefixes());
        return builder;
    }

    /** The outermost process of a run of this agent. */
    final class Supervisor {
        private final HookRun run;
        private final Process process;

        private Supervisor(HookRun run, Process process) {
            this.run = run;
            this.process = process;
        }

        Process getProcess() {
            return process;
        }

        /** Kills all processes of the run, unless the supervisor has finished it and exited by itself. */
        void endRun() {
            if (process.isAlive()
                    || (process.exitValue() >= MIN_SIGNAL_EXIT_CODE && process.exitValue() <= MAX_SIGNAL_EXIT_CODE)) {
                killRun(run);
            } else {
                records.deleteRecord(run);
            }
            // Closes the pipe.
            process.destroyForcibly();
        }
    }

    /** One run of a hook. Cancellation kills it and its descendants. */
    final class Execution implements Cancellable {
        private final String program;
        private final IntConsumer onExit;
        private @Nullable Supervisor supervisor;
        private boolean cancelled;

        private Execution(String program, IntConsumer onExit) {
            this.program = program;
            this.onExit = onExit;
        }

        /** Returns the id of the hook's supervisor, or 0 if that did not start. */
        long getProcessId() {
            return supervisor == null ? 0 : supervisor.getProcess().pid();
        }

        @Override
        public void cancel() {
            cancelled = true;
            endRun();
        }

        private void endRun() {
            if (supervisor != null) {
                supervisor.endRun();
            }
        }

        private void finish(int exitCode, String description) {
            eventLoop.execute(() -> {
                if (!cancelled) {
                    endRun();
                    if (exitCode != 0) {
                        LOG.warn("Hook {} failed or timed out: {}", program, description);
                    }
                    onExit.accept(exitCode);
                }
            });
        }
    }
}
