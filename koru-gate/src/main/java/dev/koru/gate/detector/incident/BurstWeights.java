package dev.koru.gate.detector.incident;

import dev.koru.count.IncidentKind;
import dev.koru.gate.state.RawEventLog;
import dev.koru.gate.state.RolloutContext;

/**
 * Gives an intense burst the weight of up to three events in the gross harm rule. The debounce counts a burst once, so a
 * small fleet whose robots all fail without a pause would otherwise produce too few events for any alarm.
 */
public final class BurstWeights {

    private static final byte EXTRA_WEIGHT = 2;

    private final RolloutContext context;

    // Both by cohort * metric count + metric.
    private final byte[] remainingWeights;
    private final long[] weighedRawCounts;

    public BurstWeights(RolloutContext context) {
        this.context = context;
        remainingWeights = new byte[context.layout.getCohortCount() * context.layout.getIncidentMetricCount()];
        weighedRawCounts = new long[remainingWeights.length];
    }

    /** Records an event on the candidate, and returns whether it adds weight to the cohort's latest counted event. */
    public boolean addEvent(int cohort, int metric, IncidentKind kind) {
        int index = cohort * context.layout.getIncidentMetricCount() + metric;
        long rawCount = context.observations.getCandidate(cohort).getRawCount(context.layout.getMetricId(metric));
        if (kind == IncidentKind.TIMELY) {
            remainingWeights[index] = EXTRA_WEIGHT;
        }
        if (kind != IncidentKind.DROPPED && kind != IncidentKind.RECOUNT) {
            weighedRawCounts[index] = rawCount;
        }
        if (remainingWeights[index] == 0 || rawCount - weighedRawCounts[index] < RawEventLog.INTENSE_RAW_COUNT) {
            return false;
        }
        remainingWeights[index]--;
        weighedRawCounts[index] = rawCount;
        return true;
    }
}
