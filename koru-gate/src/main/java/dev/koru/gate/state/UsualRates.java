package dev.koru.gate.state;

import dev.koru.count.CohortCounts;

/** The rates against which data without controls is judged. */
public final class UsualRates {
    /** The working time of each robot that is added without events, so that a recent burst cannot excuse itself. */
    private static final double PRIOR_SECONDS = 3600;

    private UsualRates() {}

    /**
     * Returns the counted events per working robot-second. Without history the baseline is a guess, so the result is at least the rate
     * that the cohort's timely reports prove.
     */
    public static double estimateRate(RolloutContext context, int metric, int cohort) {
        CohortCounts counts = context.observations.getCohort(cohort);
        double count = (double) counts.getEventCount(context.layout.getMetricId(metric));
        return Math.max(
                context.offsets.getRate(metric, cohort),
                (count - 3 * Math.sqrt(count))
                        / (counts.getWorkingSeconds()
                                + PRIOR_SECONDS * Math.max(1, context.layout.getRobotCount(cohort))));
    }
}
