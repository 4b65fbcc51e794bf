package dev.koru.api.rollout;

import dev.koru.api.Validation;
import org.jspecify.annotations.Nullable;

/**
 * A request to pause or to resume a rollout.
 *
 * @param expectedRevision if present, the request is refused as a conflict if the rollout has another revision
 */
public record PauseRequest(
        @Nullable Long expectedRevision, @Nullable String reason) {
    public PauseRequest {
        Validation.requireReason(reason);
    }
}
