package dev.koru.api.rollout;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.koru.api.Validation;
import org.jspecify.annotations.Nullable;

/**
 * A manual advance.
 *
 * @param expectedRevision the request is refused as a conflict if the rollout has another revision
 * @param override whether to advance although the gate holds; requires a reason
 * @param ignoreFreeze whether to override the active freeze windows too; requires {@code override}
 */
public record AdvanceRequest(
        @JsonSetter(nulls = Nulls.FAIL) long expectedRevision,
        boolean override,
        @Nullable String reason,
        boolean ignoreFreeze) {
    public AdvanceRequest {
        Validation.requireReason(reason);
        Validation.require(!override || (reason != null && !reason.isBlank()), "override requires a reason");
        Validation.require(override || !ignoreFreeze, "ignore_freeze requires override");
    }

    /** Creates a request that obeys the freeze windows. */
    public AdvanceRequest(long expectedRevision, boolean override, @Nullable String reason) {
        this(expectedRevision, override, reason, false);
    }
}
