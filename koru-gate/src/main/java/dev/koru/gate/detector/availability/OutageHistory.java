package dev.koru.gate.detector.availability;

import dev.koru.count.CohortCounts;
import dev.koru.count.RobotGauge;
import dev.koru.gate.state.RolloutContext;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The outages of cohorts on any model since this replica created the gate. They tell the {@link SilenceRule} how often a loss
 * occurs without the candidate, and which losses a probe has already tested.
 */
final class OutageHistory {
    /** A loss is probed again if it lasts this many times as long as the cohort's longest probed outage. */
    static final double REPROBE_DURATION_FACTOR = 1.5;

    private static final class Outage {
        final long startMillis;

        /** Whether it began on the old model, and is still too short to count. */
        boolean pending;

        boolean suspected;
        boolean probed;

        Outage(long startMillis, boolean pending) {
            this.startMillis = startMillis;
            this.pending = pending;
        }
    }

    private final RolloutContext context;
    private final long startMillis;

    // Both by cohort.
    private final Map<Integer, Outage> openOutages = new HashMap<>();
    private final long[] longestProbedMillis;

    private int controlOutageCount;

    OutageHistory(RolloutContext context) {
        this.context = context;
        startMillis = context.getTimeMillis();
        longestProbedMillis = new long[context.layout.getCohortCount()];
        context.layout.streamCohorts().forEach(this::trackCohort);
    }

    /** Reads the state of a cohort whose robots or assignment have changed. */
    void trackCohort(int cohort) {
        CohortCounts counts = context.observations.getCohort(cohort);
        if (counts.getRobotCount(RobotGauge.SILENT) > counts.getRobotCount(RobotGauge.REPORTING)) {
            Outage outage = openOutages.computeIfAbsent(
                    cohort,
                    key -> new Outage(
                            context.getTimeMillis(),
                            context.observations.getCandidate(cohort).getRobotCount(RobotGauge.SILENT) == 0));
            outage.probed |= outage.suspected && context.assignments.isHeldBackByProbe(cohort);
        } else if (!openOutages.isEmpty()) {
            Outage outage = openOutages.remove(cohort);
            if (outage != null && outage.probed) {
                longestProbedMillis[cohort] =
                        Math.max(longestProbedMillis[cohort], context.getTimeMillis() - outage.startMillis);
            }
        }
    }

    /** Counts the outages on the old model that have just lasted {@code durationMillis}, in cohorts that pass {@code filter}. */
    void countControlOutages(long durationMillis, IntPredicate filter) {
        openOutages.forEach((cohort, outage) -> {
            if (outage.pending && context.getTimeMillis() - outage.startMillis >= durationMillis) {
                outage.pending = false;
                controlOutageCount += filter.test(cohort) ? 1 : 0;
            }
        });
    }

    /** Returns how many counted outages one of {@code controlCount} controls begins in {@code windowMillis}, on average. */
    double estimateOutageCount(long controlCount, long windowMillis) {
        return (double) (controlOutageCount * windowMillis)
                / (double) Math.max(1, controlCount * (context.getTimeMillis() - startMillis));
    }

    /** Returns false if a probe has tested this outage or one of a similar length, such as a nightly power-off. */
    boolean needsProbe(int cohort, long lossMillis) {
        Outage outage = openOutages.get(cohort);
        return (outage == null || !outage.probed)
                && (double) lossMillis >= REPROBE_DURATION_FACTOR * (double) longestProbedMillis[cohort];
    }

    void markSuspected(int cohort) {
        Outage outage = openOutages.get(cohort);
        if (outage != null) {
            outage.suspected = true;
        }
    }
}
