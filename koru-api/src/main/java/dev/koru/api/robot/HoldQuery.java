package dev.koru.api.robot;

import org.jspecify.annotations.Nullable;

/**
 * Selects unreleased holds. An absent field selects all.
 *
 * @param model name or digest of the held model
 * @param site name of a site
 * @param robotId id of a robot
 */
public record HoldQuery(
        @Nullable String model,
        @Nullable String site,
        @Nullable String robotId) {}
