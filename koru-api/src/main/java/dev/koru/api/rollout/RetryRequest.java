package dev.koru.api.rollout;

import dev.koru.api.Validation;
import org.jspecify.annotations.Nullable;

/**
 * The retry of a rollout that was rolled back.
 *
 * @param name name of the new rollout
 * @param spec replaces the original specification, and must have the same model; its name is ignored
 */
public record RetryRequest(
        String name, @Nullable String reason, @Nullable RolloutSpec spec) {
    public RetryRequest {
        Validation.requireName("name", name);
        Validation.requireReason(reason);
    }
}
