package dev.koru.api.robot;

import dev.koru.api.Validation;
import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.Evidence.Scope;
import org.jspecify.annotations.Nullable;

/**
 * The test whose robots to rank, as in the rollout's evidence.
 *
 * @param metric a metric of incidents or failures; if absent, that of the latest saved alarm, or else {@code takeover}
 * @param scope the kind of cohort set; the fleet if absent
 * @param scopeName the hardware revision, task, site or cohort; for the fleet, an optional label
 * @param limit number of robots; 0 selects 20
 */
public record WorstRobotQuery(
        @Nullable String metric,
        @Nullable Scope scope,
        @Nullable String scopeName,
        int limit) {
    public static final int DEFAULT_LIMIT = 20;

    public WorstRobotQuery {
        Validation.requireRange("limit", limit, 0, LiveRobotQuery.MAX_LIMIT);
        Validation.require(
                scope == Scope.FLEET || (scope == null) == (scopeName == null || scopeName.isEmpty()),
                "scope and scope_name must be given together, except that the fleet needs no name");
        limit = limit == 0 ? DEFAULT_LIMIT : limit;
    }

    public static WorstRobotQuery forFleet(String metric) {
        return new WorstRobotQuery(metric, Scope.FLEET, "", 0);
    }

    public static WorstRobotQuery forTest(Evidence test, int limit) {
        return new WorstRobotQuery(test.metric(), test.scope(), test.scopeName(), limit);
    }
}
