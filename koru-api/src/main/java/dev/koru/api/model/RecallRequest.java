package dev.koru.api.model;

import dev.koru.api.Validation;
import org.jspecify.annotations.Nullable;

/**
 * The recall of a model.
 *
 * @param confirm whether the recall may stop robots, or leave a promoted model without a fallback
 */
public record RecallRequest(@Nullable String reason, boolean confirm) {
    public RecallRequest {
        Validation.requireReason(reason);
    }
}
