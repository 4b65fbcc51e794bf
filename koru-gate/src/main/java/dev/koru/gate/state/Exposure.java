package dev.koru.gate.state;

import dev.koru.gate.design.Layout;
import java.util.Arrays;

/** The latest period in which each cohort was assigned one rollout's candidate, by cohort id. It outlives its gate. */
final class Exposure {
    static final long NEVER = Long.MIN_VALUE / 2;
    private static final long OPEN = Long.MAX_VALUE;

    private final long[] startMillis;
    private final long[] endMillis;
    private final int cohortCount;
    private int assignedCount;

    Exposure(Layout layout) {
        startMillis =
                new long[layout.streamCohorts().map(layout::getCohortId).max().orElse(0) + 1];
        endMillis = new long[startMillis.length];
        Arrays.fill(endMillis, NEVER);
        cohortCount = layout.getCohortCount();
    }

    void recordAssignment(int cohortId, boolean onCandidate, long timeMillis) {
        if (onCandidate != isAssigned(cohortId)) {
            startMillis[cohortId] = onCandidate ? timeMillis : startMillis[cohortId];
            endMillis[cohortId] = onCandidate ? OPEN : timeMillis;
            assignedCount += onCandidate ? 1 : -1;
        }
    }

    void endAllPeriods(long nowMillis) {
        Arrays.setAll(endMillis, cohortId -> Math.min(endMillis[cohortId], nowMillis));
    }

    boolean isAssigned(int cohortId) {
        return getEndMillis(cohortId) == OPEN;
    }

    /** Returns the share of the rollout's cohorts that are assigned the candidate. */
    double getAssignedShare() {
        return (double) assignedCount / cohortCount;
    }

    boolean wasAssignedSince(int cohortId, long sinceMillis) {
        return getEndMillis(cohortId) >= sinceMillis;
    }

    /** {@code cohortId} must have been assigned the candidate. */
    long getStartMillis(int cohortId) {
        return startMillis[cohortId];
    }

    /** Returns the time of the latest switch in either direction, or {@link #NEVER}. */
    long getSwitchMillis(int cohortId) {
        return isAssigned(cohortId) ? startMillis[cohortId] : getEndMillis(cohortId);
    }

    private long getEndMillis(int cohortId) {
        return cohortId < endMillis.length ? endMillis[cohortId] : NEVER;
    }
}
