package dev.koru.api.robot;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds that robots have reported. A robot that is offline may have others.
 *
 * @param robotCount robots with at least one of the holds
 * @param siteCount sites of those robots
 * @param groups the {@link #MAX_GROUP_COUNT} largest groups
 */
public record HoldList(int robotCount, int siteCount, List<Group> groups) {
    public static final int MAX_GROUP_COUNT = 1000;
    public static final int MAX_LISTED_ROBOT_COUNT = 100;

    /** What has placed a hold. */
    public enum Source {
        LOCAL_GUARD,
        ROBOT_COMMAND,
        SITE_COMMAND,
        SITE_DETECTOR
    }

    /**
     * The holds of one model at one site that have the same cause.
     *
     * @param model name of the held model
     * @param component the model's component
     * @param source what has placed the holds
     * @param metric the metric whose events caused them, if any
     * @param reportedAt when the first of them reached the controllers
     * @param robotCount robots that have one of them
     * @param robotIds at most {@link #MAX_LISTED_ROBOT_COUNT} of those robots
     */
    public record Group(
            String site,
            String model,
            String modelDigest,
            String component,
            Source source,
            @Nullable String metric,
            String reason,
            Instant reportedAt,
            int robotCount,
            List<String> robotIds) {}
}
