package dev.koru.agent.local;

import dev.koru.api.Validation;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Commands, as argument lists that no shell interprets. An empty list is an absent hook.
 *
 * @param activate if present, the agent switches models with hooks instead of through an attached control process
 */
public record Hooks(
        List<String> preload,
        List<String> activate,
        List<String> safeStop,
        @Nullable Integer timeoutSeconds) {
    public static final Hooks NONE = new Hooks(List.of(), List.of(), List.of(), null);

    private static final int DEFAULT_TIMEOUT_SECONDS = 15;

    public Hooks {
        Validation.requireRange("timeout_seconds", timeoutSeconds, 1, 3600);
        Validation.require(activate.isEmpty() || !safeStop.isEmpty(), "the activate hook requires a safe_stop hook");
        Validation.require(preload.isEmpty() || !activate.isEmpty(), "the preload hook requires an activate hook");
    }

    public Hooks keepOnlySafeStop() {
        return new Hooks(List.of(), List.of(), safeStop, timeoutSeconds);
    }

    Duration resolveTimeout() {
        return Duration.ofSeconds(Objects.requireNonNullElse(timeoutSeconds, DEFAULT_TIMEOUT_SECONDS));
    }
}
