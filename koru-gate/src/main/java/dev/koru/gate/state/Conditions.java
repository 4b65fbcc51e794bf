package dev.koru.gate.state;

import dev.koru.gate.design.Layout;
import java.util.Set;

/**
 * What the gate cannot see in the counts.
 *
 * @param dataAgeMillis the age of the least current partition that has one of the rollout's cohorts
 * @param advanceAllowed false while the rollout is paused or awaits an approval
 * @param paused also stops a swap from redrawing its arms
 * @param rollbackUnacknowledged a cohort was rolled back, and no operator has chosen to continue; stops a swap as {@code paused} does
 * @param frozenSiteIds sites in a freeze window; no step there assigns the candidate
 * @param freshPartitionIds the partitions whose own data is fresh. It matters only if {@code dataAgeMillis} is not
 * @param supportsSequentialProbes false while a controller that cannot read their records may become the leader
 */
public record Conditions(
        long dataAgeMillis,
        boolean advanceAllowed,
        boolean paused,
        boolean rollbackUnacknowledged,
        Set<Integer> frozenSiteIds,
        Set<Integer> freshPartitionIds,
        boolean supportsSequentialProbes) {
    public static final long MAX_DATA_AGE_MILLIS = 5000;

    /** Creates conditions in which all partitions have the same age, at the latest feature level. */
    public Conditions(
            long dataAgeMillis,
            boolean advanceAllowed,
            boolean paused,
            boolean rollbackUnacknowledged,
            Set<Integer> frozenSiteIds) {
        this(dataAgeMillis, advanceAllowed, paused, rollbackUnacknowledged, frozenSiteIds, Set.of(), true);
    }

    public boolean isFrozen(Layout layout, int cohort) {
        return !frozenSiteIds.isEmpty()
                && frozenSiteIds.contains(layout.getPlan().getCohorts(cohort).getSiteId());
    }

    public boolean isDataFresh() {
        return dataAgeMillis <= MAX_DATA_AGE_MILLIS;
    }
}
