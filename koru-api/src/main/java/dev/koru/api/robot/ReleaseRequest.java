package dev.koru.api.robot;

import dev.koru.api.Validation;
import org.jspecify.annotations.Nullable;

/**
 * Ends the holds that match every given field, so that their robots return to the model. One of the first three is required.
 *
 * @param model name or digest of the held model
 * @param site name of a site
 * @param robotId id of a robot
 * @param reason text for the audit log
 */
public record ReleaseRequest(
        @Nullable String model,
        @Nullable String site,
        @Nullable String robotId,
        @Nullable String reason) {
    public ReleaseRequest {
        Validation.require(
                model != null || site != null || robotId != null, "a release must name a robot, a site or a model");
        Validation.requireReason(reason);
    }

    public HoldQuery toQuery() {
        return new HoldQuery(model, site, robotId);
    }
}
