package dev.koru.agent.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A child process that activates the known-good model if the agent dies or freezes, because a program that is driven by
 * hooks cannot enforce the lease itself. Confined to the agent's event loop.
 */
final class HookWatchdog {
    private final HookRunner hookRunner;
    private final WatchdogProcess process;
    private @Nullable String armedFallbackDigest;
    private long armedDeadlineMillis = Long.MAX_VALUE;

    HookWatchdog(HookRunner hookRunner) {
        this.hookRunner = hookRunner;
        process = new WatchdogProcess(hookRunner::startRecordedWatchdog, "hook-functions.sh", "hook-watchdog.sh");
    }

    /**
     * Starts or updates the watchdog.
     *
     * @param fingerprint that of the verified fallback, without which the watchdog reads the whole model
     */
    void scheduleRevert(@Nullable String fallbackDigest, Optional<Long> fingerprint, long deadlineMillis)
            throws IOException {
        if (!Objects.equals(fallbackDigest, armedFallbackDigest)) {
            cancelRevert();
            armedFallbackDigest = fallbackDigest;
        }
        Hooks hooks = hookRunner.getHooks();
        List<String> arguments = new ArrayList<>(List.of(
                Long.toString(hooks.resolveTimeout().toSeconds()),
                Integer.toString(hooks.activate().size())));
        arguments.addAll(hooks.activate());
        arguments.addAll(hooks.safeStop());
        process.writeLine(
                deadlineMillis + " " + fingerprint.map(Object::toString).orElse("none"),
                arguments,
                hookRunner.createModelVariables(Objects.requireNonNullElse(fallbackDigest, "")));
        armedDeadlineMillis = deadlineMillis;
    }

    /** Returns when the watchdog starts its revert, or {@link Long#MAX_VALUE} if it is not armed. */
    long getDeadlineMillis() {
        return armedDeadlineMillis;
    }

    boolean isArmed() {
        return process.isStarted();
    }

    /** Makes an armed watchdog revert now, and completes when it has exited. */
    CompletableFuture<?> startRevert() {
        return process.closeInput();
    }

    void cancelRevert() {
        process.kill();
        armedDeadlineMillis = Long.MAX_VALUE;
    }
}
