package dev.koru.api.robot;

import dev.koru.api.Validation;
import org.jspecify.annotations.Nullable;

/**
 * A filter on robots. An absent field matches every robot.
 *
 * @param state {@code connected} includes the stuck robots
 * @param cursor {@link LiveRobotPage#nextCursor} of the previous page
 * @param limit maximum page size; 0 selects {@link #DEFAULT_LIMIT}
 */
public record LiveRobotQuery(
        @Nullable String site,
        @Nullable String hardwareRevision,
        @Nullable String task,
        @Nullable Integer cohortId,
        @Nullable LiveState state,
        @Nullable String cursor,
        int limit,
        @Nullable String component) {
    public static final int DEFAULT_LIMIT = 200;
    public static final int MAX_LIMIT = 10_000;

    public LiveRobotQuery {
        Validation.requireRange("limit", limit, 0, MAX_LIMIT);
        Validation.require(cursor == null || cursor.matches("\\d{1,9}"), "cursor does not belong to this query");
        limit = limit == 0 ? DEFAULT_LIMIT : limit;
    }

    /** Refers to the component "main". */
    public LiveRobotQuery(
            @Nullable String site,
            @Nullable String hardwareRevision,
            @Nullable String task,
            @Nullable Integer cohortId,
            @Nullable LiveState state,
            @Nullable String cursor,
            int limit) {
        this(site, hardwareRevision, task, cohortId, state, cursor, limit, null);
    }
}
