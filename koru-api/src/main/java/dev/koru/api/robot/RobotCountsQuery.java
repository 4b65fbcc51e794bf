package dev.koru.api.robot;

import org.jspecify.annotations.Nullable;

/** Selects the cohorts of one site, or else all sites. */
public record RobotCountsQuery(
        @Nullable String site, @Nullable String component) {
    /** Refers to the component "main". */
    public RobotCountsQuery(@Nullable String site) {
        this(site, null);
    }
}
