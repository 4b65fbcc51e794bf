package dev.koru.api.robot;

import dev.koru.api.Validation;
import org.jspecify.annotations.Nullable;

/**
 * Returns a pinned robot to its cohort's model.
 *
 * @param reason text for the audit log
 */
public record UnpinRequest(String robotId, @Nullable String reason) {
    public UnpinRequest {
        Validation.requireReason(reason);
    }
}
