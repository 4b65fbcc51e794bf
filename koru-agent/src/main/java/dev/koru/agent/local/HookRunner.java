package dev.koru.agent.local;

import dev.koru.protocol.Components;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts hooks. Each runs under a supervisor process, which kills its process tree at the timeout. Confined to the agent's event loop. */
public final class HookRunner {
    private static final Logger LOG = LoggerFactory.getLogger(HookRunner.class);

    /** The exit code of a hook that could not be started. */
    private static final int NOT_STARTED = -1;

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
        KEEP_PROGRAMS
    }

    private final EventLoop eventLoop;
    private final String componentName;
    private final Hooks hooks;
    private final Path workingDirectory;
    private final Path modelDirectory;
    private final LogRelay logRelay = new LogRelay();

    /** {@code component} is a wire name. */
    public HookRunner(EventLoop eventLoop, String component, Hooks hooks, Path workingDirectory, Path modelDirectory) {
        this.eventLoop = eventLoop;
        componentName = Components.toDisplayName(component);
        this.hooks = hooks;
        this.workingDirectory = workingDirectory;
        this.modelDirectory = modelDirectory;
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
        try {
            Process process = createProcessBuilder(
                            BashScripts.createCommand(PROCESS_NAME, SCRIPT_NAMES, arguments), variables)
                    .start();
            execution.process = process;
            process.getOutputStream().close();
            process.onExit().thenRun(() -> execution.finish(process.exitValue(), "exit code " + process.exitValue()));
        } catch (IOException e) {
            execution.finish(NOT_STARTED, e.toString());
        }
        return execution;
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

    /** Kills a hook's supervisor or a watchdog with all of its programs, and records the survivors that can switch models. */
    void killTree(ProcessHandle root) {
        List<String> arguments = ProcessTrees.readArguments(root);
        boolean switchesNoModel = BashScripts.hasProcessName(arguments, PROCESS_NAME)
                && arguments.indexOf(FailurePolicy.KEEP_PROGRAMS.name()) == FAILURE_POLICY_INDEX;
        List<ProcessTrees.Entry> survivors = ProcessTrees.killTree(root);
        if (!switchesNoModel && !survivors.isEmpty()) {
            recordSurvivors(survivors);
        }
    }

    /** Makes every later {@code activate}, also that of a watchdog or another agent, wait for {@code survivors}. */
    void recordSurvivors(List<ProcessTrees.Entry> survivors) {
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
        // With an id that the agent has inherited, the kill of a hook would include the agent.
        builder.environment().remove(ProcessTrees.RUN_ID_VARIABLE);
        builder.environment()
                .put(ProcessTrees.SUPERVISOR_ID_VARIABLE, UUID.randomUUID().toString());
        return builder;
    }

    /** One run of a hook. Cancellation kills it and its descendants. */
    final class Execution implements Cancellable {
        private final String program;
        private final IntConsumer onExit;
        private @Nullable Process process;
        private boolean cancelled;

        private Execution(String program, IntConsumer onExit) {
            this.program = program;
            this.onExit = onExit;
        }

        /** Returns the id of the hook's supervisor, or 0 if that did not start. */
        long getProcessId() {
            return process == null ? 0 : process.pid();
        }

        @Override
        public void cancel() {
            cancelled = true;
            if (process != null) {
                killTree(process.toHandle());
            }
        }

        private void finish(int exitCode, String description) {
            eventLoop.execute(() -> {
                if (!cancelled) {
                    if (exitCode != 0) {
                        LOG.warn("Hook {} failed or timed out: {}", program, description);
                    }
                    onExit.accept(exitCode);
                }
            });
        }
    }
}
