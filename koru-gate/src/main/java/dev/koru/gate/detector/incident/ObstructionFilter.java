package dev.koru.gate.detector.incident;

import dev.koru.count.IncidentKind;
import dev.koru.gate.state.RolloutContext;

/**
 * Limits what one blocked aisle adds to the detectors. In a quiet cohort it would outweigh a day's events, and start a
 * probe that takes a day to clear. While only a few robots are affected, a cohort's events need a token from a bucket.
 */
final class ObstructionFilter {
    private static final int MAX_OBSTRUCTED_ROBOT_COUNT = 4;
    private static final int BUCKET_SIZE = 4;
    private static final long TOKEN_INTERVAL_MILLIS = 240_000;

    private final RolloutContext context;

    /** By metric and cohort, the time at which the bucket is full again. */
    private final long[][] refillMillis;

    ObstructionFilter(RolloutContext context) {
        this.context = context;
        refillMillis = new long[context.layout.getIncidentMetricCount()][context.layout.getCohortCount()];
    }

    boolean acceptEvent(int cohort, int metric, IncidentKind kind) {
        // The continuing bursts of a few robots are faulty hardware.
        if (kind == IncidentKind.REPEAT
                || (kind == IncidentKind.RECOUNT
                        && 3 * countAffectedRobots(cohort, metric)
                                < 2 * context.observations.getWorkingCount(cohort))) {
            return false;
        }
        long nowMillis = context.getTimeMillis();
        long nextRefillMillis = Math.max(nowMillis, refillMillis[metric][cohort]) + TOKEN_INTERVAL_MILLIS;
        if (nextRefillMillis - nowMillis <= BUCKET_SIZE * TOKEN_INTERVAL_MILLIS) {
            refillMillis[metric][cohort] = nextRefillMillis;
            return true;
        }
        // A tiny cohort has no robots to spare, so its filter must not wait for more than it has.
        return countAffectedRobots(cohort, metric)
                > Math.min(MAX_OBSTRUCTED_ROBOT_COUNT, context.observations.getWorkingCount(cohort) - 1);
    }

    private int countAffectedRobots(int cohort, int metric) {
        return context.observations
                .getCohort(cohort)
                .countAffectedRobots(context.layout.getMetric(metric).getId());
    }
}
