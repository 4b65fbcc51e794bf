package dev.koru.agent.local;

import dev.koru.runtime.Cancellable;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts hooks. Each runs in its own process group, which is killed at the timeout. Confined to the agent's event loop. */
public final class HookRunner {
    private static final Logger LOG = LoggerFactory.getLogger(HookRunner.class);

    private final EventLoop eventLoop;
    private final Hooks hooks;
    private final Path workingDirectory;
    private final Path modelDirectory;

    public HookRunner(EventLoop eventLoop, Hooks hooks, Path workingDirectory, Path modelDirectory) {
        this.eventLoop = eventLoop;
        this.hooks = hooks;
        this.workingDirectory = workingDirectory;
        this.modelDirectory = modelDirectory;
    }

    Hooks getHooks() {
        return hooks;
    }

    /** Starts a hook, and passes whether it succeeded to {@code onExit} in a later task, unless it is cancelled. */
    Execution startHook(List<String> command, Map<String, String> variables, Consumer<Boolean> onExit) {
        List<String> arguments = new ArrayList<>(List.of(
                "timeout", "-s", "KILL", Long.toString(hooks.resolveTimeout().toSeconds())));
        arguments.addAll(command);
        Execution execution = new Execution(command.get(0), onExit);
        try {
            Process process = createProcessBuilder(arguments, variables).start();
            execution.process = process;
            process.getOutputStream().close();
            process.onExit()
                    .thenRun(() ->
                            execution.finish(process.exitValue() == 0 ? null : "exit code " + process.exitValue()));
        } catch (IOException e) {
            execution.finish(e.toString());
        }
        return execution;
    }

    void runSafeStop(String reason) {
        LOG.error("Stopping the robot: {}", reason);
        if (!hooks.safeStop().isEmpty()) {
            startHook(hooks.safeStop(), Map.of("KORU_REASON", reason), succeeded -> {});
        }
    }

    Map<String, String> createModelVariables(String digest) {
        return new HashMap<>(Map.of(
                "KORU_MODEL_DIGEST",
                digest,
                "KORU_MODEL_PATH",
                modelDirectory.resolve(digest).toString()));
    }

    ProcessBuilder createProcessBuilder(List<String> arguments, Map<String, String> variables) {
        ProcessBuilder builder = new ProcessBuilder(arguments)
                .directory(workingDirectory.toFile())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().putAll(variables);
        return builder;
    }

    /** One run of a hook. Cancellation kills it and its descendants. */
    final class Execution implements Cancellable {
        private final String program;
        private final Consumer<Boolean> onExit;
        private @Nullable Process process;
        private boolean cancelled;

        private Execution(String program, Consumer<Boolean> onExit) {
            this.program = program;
            this.onExit = onExit;
        }

        /** Returns 0 if the hook did not start. */
        long getProcessGroupId() {
            return process == null ? 0 : process.pid();
        }

        @Override
        public void cancel() {
            cancelled = true;
            if (process != null) {
                List<ProcessHandle> descendants = process.descendants().toList();
                // timeout forwards SIGTERM to its group, which includes a child that is not in the list yet.
                process.destroy();
                descendants.forEach(ProcessHandle::destroyForcibly);
            }
        }

        private void finish(@Nullable String error) {
            eventLoop.execute(() -> {
                if (!cancelled) {
                    if (error != null) {
                        LOG.warn("Hook {} failed or timed out: {}", program, error);
                    }
                    onExit.accept(error == null);
                }
            });
        }
    }
}
