package dev.koru.agent.local;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A child process that activates the known-good model if the agent dies or freezes, because a program that is driven by
 * hooks cannot enforce the lease itself. Confined to the agent's event loop.
 */
final class HookWatchdog {
    private static final String SCRIPT = readScript();

    private final HookRunner hookRunner;
    private @Nullable Process process;
    private @Nullable String armedFallbackDigest;

    HookWatchdog(HookRunner hookRunner) {
        this.hookRunner = hookRunner;
    }

    /**
     * Starts or updates the watchdog.
     *
     * @param hookProcessGroupId the running hook, which the watchdog kills first, or 0
     */
    void arm(@Nullable String fallbackDigest, long deadlineMillis, long hookProcessGroupId) throws IOException {
        if (process == null || !process.isAlive() || !Objects.equals(fallbackDigest, armedFallbackDigest)) {
            disarm();
            armedFallbackDigest = fallbackDigest;
            process = startProcess(Objects.requireNonNullElse(fallbackDigest, ""));
        }
        process.getOutputStream()
                .write((deadlineMillis + " " + hookProcessGroupId + "\n").getBytes(StandardCharsets.UTF_8));
        process.getOutputStream().flush();
    }

    boolean isArmed() {
        return process != null;
    }

    /** Makes an armed watchdog revert now, and completes when it has exited. */
    CompletableFuture<?> trigger() {
        if (process == null) {
            return CompletableFuture.completedFuture(null);
        }
        try {
            process.getOutputStream().close();
        } catch (IOException exited) {
            // The pipe is broken only if the watchdog has ended.
        }
        return process.onExit();
    }

    void disarm() {
        if (process != null) {
            process.destroyForcibly();
            process = null;
        }
    }

    private Process startProcess(String fallbackDigest) throws IOException {
        Hooks hooks = hookRunner.getHooks();
        List<String> arguments = new ArrayList<>(List.of(
                "bash",
                "-c",
                SCRIPT,
                "koru-watchdog",
                Long.toString(hooks.resolveTimeout().toSeconds()),
                Integer.toString(hooks.activate().size())));
        arguments.addAll(hooks.activate());
        arguments.addAll(hooks.safeStop());
        return hookRunner
                .createProcessBuilder(arguments, hookRunner.createModelVariables(fallbackDigest))
                .start();
    }

    private static String readScript() {
        try (InputStream input = Objects.requireNonNull(HookWatchdog.class.getResourceAsStream("watchdog.sh"))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
