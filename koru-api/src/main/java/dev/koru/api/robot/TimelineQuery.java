package dev.koru.api.robot;

import org.jspecify.annotations.Nullable;

/** Names a robot, whose id can have characters that a path cannot. */
public record TimelineQuery(String robotId, @Nullable String component) {
    /** Refers to the component "main". */
    public TimelineQuery(String robotId) {
        this(robotId, null);
    }
}
