package dev.koru.api.rollout;

import dev.koru.api.Validation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A manual rollback, which is accepted in every state.
 *
 * @param cohortIds cohorts to roll back; the whole rollout if this and {@code cohortNames} are empty
 * @param cohortNames further cohorts, as {@code SITE/HARDWARE/TASK}
 */
public record RollbackRequest(
        List<Integer> cohortIds, @Nullable String reason, List<String> cohortNames) {
    public RollbackRequest {
        Validation.requireReason(reason);
    }

    public RollbackRequest(List<Integer> cohortIds, @Nullable String reason) {
        this(cohortIds, reason, List.of());
    }
}
