package dev.koru.api.robot;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.koru.api.Validation;
import org.jspecify.annotations.Nullable;

/**
 * Has one robot run a model under a lease. The gate omits the robot's reports meanwhile.
 *
 * @param model name or digest of a registered model
 * @param durationSeconds time after which the pin ends; at most 7 days
 * @param reason text for the audit log
 */
public record PinRequest(
        String robotId,
        String model,
        @JsonSetter(nulls = Nulls.FAIL) long durationSeconds,
        @Nullable String reason) {
    public PinRequest {
        Validation.requireName("model", model);
        Validation.requireRange("duration_seconds", durationSeconds, 1, 7 * 86_400);
        Validation.requireReason(reason);
    }
}
