package dev.koru.api.rollout;

import dev.koru.api.Validation;
import org.jspecify.annotations.Nullable;

/**
 * A filter on decisions. An absent field matches every decision.
 *
 * @param rollout name or id
 * @param afterSequence exclusive lower bound of the sequence number
 * @param limit maximum number of decisions, taken from the oldest
 */
public record DecisionQuery(
        @Nullable String rollout,
        @Nullable Integer cohortId,
        long afterSequence,
        @Nullable Integer limit) {
    public static final DecisionQuery ALL = new DecisionQuery(null, null, 0, null);

    public DecisionQuery {
        Validation.requireRange("limit", limit, 1, Validation.MAX_PAGE_SIZE);
    }
}
