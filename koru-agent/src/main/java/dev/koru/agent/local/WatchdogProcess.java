package dev.koru.agent.local;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A Bash script from this package's resources, run as a child process that reads lines. Confined to one thread. */
final class WatchdogProcess {
    private static final String PROCESS_NAME = "koru-watchdog";

    private final HookRunner hookRunner;
    private final List<String> scriptNames;
    private @Nullable Process process;

    WatchdogProcess(HookRunner hookRunner, String... scriptNames) {
        this.hookRunner = hookRunner;
        this.scriptNames = List.of(scriptNames);
    }

    static boolean isWatchdog(List<String> arguments) {
        return BashScripts.hasProcessName(arguments, PROCESS_NAME);
    }

    /** Starts the script first, unless it is running. */
    void writeLine(String line, List<String> arguments, Map<String, String> variables) throws IOException {
        if (process == null || !process.isAlive()) {
            List<String> command = BashScripts.createCommand(PROCESS_NAME, scriptNames, arguments);
            process = hookRunner.createProcessBuilder(command, variables).start();
        }
        process.getOutputStream().write((line + "\n").getBytes(StandardCharsets.UTF_8));
        process.getOutputStream().flush();
    }

    boolean isStarted() {
        return process != null;
    }

    /** Completes when the script has exited. */
    CompletableFuture<?> closeInput() {
        if (process == null) {
            return CompletableFuture.completedFuture(null);
        }
        try {
            process.getOutputStream().close();
        } catch (IOException exited) {
            // The pipe is broken only if the script has ended.
        }
        return process.onExit();
    }

    /** Also kills a hook that the script is running. */
    void kill() {
        if (process != null) {
            hookRunner.killTree(process.toHandle());
            // Closes the pipe.
            process.destroyForcibly();
            process = null;
        }
    }
}
