package dev.koru.api.report;

import dev.koru.api.Validation;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A filter on stored reports. An absent field matches every report.
 *
 * @param from inclusive lower bound of the arrival time
 * @param to exclusive upper bound of the arrival time
 * @param lateOnly whether to select only the late reports
 * @param cursor {@link ReportPage#nextCursor} of the previous page
 * @param limit maximum page size; 0 selects {@link #DEFAULT_LIMIT}
 * @param component the component whose model each row names; {@code main} if absent. It filters nothing
 * @param rollout name or id of a rollout. It selects the reports of both arms, and implies its component
 */
public record ReportQuery(
        @Nullable String site,
        @Nullable String robotId,
        @Nullable Instant from,
        @Nullable Instant to,
        boolean lateOnly,
        @Nullable String cursor,
        int limit,
        @Nullable String component,
        @Nullable String rollout) {
    public static final int DEFAULT_LIMIT = 1000;

    public ReportQuery {
        Validation.requireRange("limit", limit, 0, Validation.MAX_PAGE_SIZE);
        Validation.require(
                from == null || to == null || from.isBefore(to), "from (" + from + ") must be before to (" + to + ")");
        limit = limit == 0 ? DEFAULT_LIMIT : limit;
    }

    /** Names the models of the component "main". */
    public ReportQuery(
            @Nullable String site,
            @Nullable String robotId,
            @Nullable Instant from,
            @Nullable Instant to,
            boolean lateOnly,
            @Nullable String cursor,
            int limit) {
        this(site, robotId, from, to, lateOnly, cursor, limit, null, null);
    }

    public ReportQuery withCursor(String nextCursor) {
        return new ReportQuery(site, robotId, from, to, lateOnly, nextCursor, limit, component, rollout);
    }
}
