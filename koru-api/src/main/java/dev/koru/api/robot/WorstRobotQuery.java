package dev.koru.api.robot;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.koru.api.Validation;
import java.util.Objects;

/**
 * What to rank robots by.
 *
 * @param metric a metric of incidents or failures; {@code takeover} if absent
 * @param limit number of robots; 0 selects {@link #DEFAULT_LIMIT}
 */
public record WorstRobotQuery(@JsonSetter(nulls = Nulls.SET) String metric, int limit) {
    public static final int DEFAULT_LIMIT = 20;

    public WorstRobotQuery {
        Validation.requireRange("limit", limit, 0, LiveRobotQuery.MAX_LIMIT);
        metric = Objects.requireNonNullElse(metric, "takeover");
        limit = limit == 0 ? DEFAULT_LIMIT : limit;
    }
}
