package dev.koru.api.rollout;

import dev.koru.api.Validation;
import org.jspecify.annotations.Nullable;

/**
 * Removes a queued rollout.
 *
 * @param name name of the queued rollout
 * @param reason text for the audit log
 */
public record DequeueRequest(String name, @Nullable String reason) {
    public DequeueRequest {
        Validation.requireName("name", name);
        Validation.requireReason(reason);
    }
}
