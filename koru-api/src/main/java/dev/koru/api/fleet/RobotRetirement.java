package dev.koru.api.fleet;

import dev.koru.api.Validation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The removal of robots from the inventory. A later import that lists one of them brings it back.
 *
 * @param robotIds the robots to retire
 */
public record RobotRetirement(
        List<String> robotIds, @Nullable String reason) {
    private static final int MAX_ROBOT_COUNT = 1000;

    public RobotRetirement {
        Validation.requireRange("the number of robot_ids", robotIds.size(), 1, MAX_ROBOT_COUNT);
        Validation.requireReason(reason);
    }
}
