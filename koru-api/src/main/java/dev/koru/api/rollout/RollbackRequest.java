package dev.koru.api.rollout;

import dev.koru.api.Validation;
import dev.koru.api.fleet.Selector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A manual rollback, which is accepted in every state.
 *
 * @param cohortIds cohorts to roll back; the whole rollout if the request names and selects none
 * @param cohortNames further cohorts, as {@code SITE/HARDWARE/TASK}
 * @param selector selects further cohorts among those of the rollout
 */
public record RollbackRequest(
        List<Integer> cohortIds,
        @Nullable String reason,
        List<String> cohortNames,
        @Nullable Selector selector) {
    public RollbackRequest {
        Validation.requireReason(reason);
    }

    public RollbackRequest(List<Integer> cohortIds, @Nullable String reason) {
        this(cohortIds, reason, List.of(), null);
    }
}
