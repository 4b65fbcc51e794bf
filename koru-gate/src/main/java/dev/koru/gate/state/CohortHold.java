package dev.koru.gate.state;

import dev.koru.protocol.wire.Hold;
import java.util.OptionalInt;

/**
 * The robots of one cohort that hold themselves off the candidate.
 *
 * @param source that of the holds that most of them have
 * @param metricId the metric of those holds; empty if they name none, and {@link #UNKNOWN_METRIC_ID} if it is not defined
 * @param flooded whether the events of those robots had no pause
 * @param rateRatio the rate of the metric over its baseline, as a site node has measured it; 0 if none has
 */
public record CohortHold(
        int cohortId, int robotCount, Hold.Source source, OptionalInt metricId, boolean flooded, int rateRatio) {
    public static final int UNKNOWN_METRIC_ID = Integer.MAX_VALUE;
}
