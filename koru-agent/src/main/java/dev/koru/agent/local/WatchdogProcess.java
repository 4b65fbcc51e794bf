package dev.koru.agent.local;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A Bash script from this package's resources, run as a child process that reads lines. Confined to one thread. */
final class WatchdogProcess {
    private static final String PROCESS_NAME = "koru-watchdog";

    interface Launcher {
        HookRunner.Supervisor startWatchdog(List<String> command, Map<String, String> variables) throws IOException;
    }

    private final Launcher launcher;
    private final List<String> scriptNames;
    private HookRunner.@Nullable Supervisor supervisor;

    WatchdogProcess(Launcher launcher, String... scriptNames) {
        this.launcher = launcher;
        this.scriptNames = List.of(scriptNames);
    }

    static boolean isWatchdog(List<String> arguments) {
        return BashScripts.hasProcessName(arguments, PROCESS_NAME);
    }

    /** Starts the script first, unless it is running. */
    void writeLine(String line, List<String> arguments, Map<String, String> variables) throws IOException {
        if (supervisor == null || !supervisor.getProcess().isAlive()) {
            kill();
            supervisor =
                    launcher.startWatchdog(BashScripts.createCommand(PROCESS_NAME, scriptNames, arguments), variables);
        }
        OutputStream input = supervisor.getProcess().getOutputStream();
        input.write((line + "\n").getBytes(StandardCharsets.UTF_8));
        input.flush();
    }

    boolean isStarted() {
        return supervisor != null;
    }

    /** Completes when the script has exited. */
    CompletableFuture<?> closeInput() {
        if (supervisor == null) {
            return CompletableFuture.completedFuture(null);
        }
        try {
            supervisor.getProcess().getOutputStream().close();
        } catch (IOException exited) {
            // The pipe is broken only if the script has ended.
        }
        return supervisor.getProcess().onExit();
    }

    /** Closes the input of a script that then exits by itself. The next line starts another one. */
    void release() {
        CompletableFuture<?> unused = closeInput();
        supervisor = null;
    }

    /** Also kills a hook that the script is running, or was running when a signal killed it. */
    void kill() {
        if (supervisor != null) {
            supervisor.endRun();
            supervisor = null;
        }
    }
}
