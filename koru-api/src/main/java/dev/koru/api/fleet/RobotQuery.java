package dev.koru.api.fleet;

import dev.koru.api.Validation;
import org.jspecify.annotations.Nullable;

/**
 * A filter on robots. An absent field matches every robot.
 *
 * @param afterId exclusive lower bound of {@link Robot#id}
 * @param limit maximum number of robots, taken from the lowest id
 */
public record RobotQuery(
        @Nullable String site,
        @Nullable Integer cohortId,
        @Nullable String robotId,
        @Nullable Integer afterId,
        @Nullable Integer limit) {
    public static final RobotQuery ALL = new RobotQuery(null, null, null);

    public RobotQuery {
        Validation.requireRange("after_id", afterId, 0, Integer.MAX_VALUE - 1);
        Validation.requireRange("limit", limit, 1, Validation.MAX_PAGE_SIZE);
    }

    /** Creates a query without paging. */
    public RobotQuery(@Nullable String site, @Nullable Integer cohortId, @Nullable String robotId) {
        this(site, cohortId, robotId, null, null);
    }
}
