package dev.koru.api.rollout;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.koru.api.Validation;
import org.jspecify.annotations.Nullable;

/**
 * The approval of the current stage, or the acknowledgement of its cohort rollbacks.
 *
 * @param expectedRevision the request is refused as a conflict if the rollout has another revision
 */
public record ApprovalRequest(
        @JsonSetter(nulls = Nulls.FAIL) long expectedRevision,
        @Nullable String reason) {
    public ApprovalRequest {
        Validation.requireReason(reason);
    }
}
