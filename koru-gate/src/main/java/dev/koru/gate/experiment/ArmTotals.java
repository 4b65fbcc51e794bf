package dev.koru.gate.experiment;

import dev.koru.gate.design.StageSchedule;

/** The events of some cohorts on the candidate and on other models, for a test that assumes Poisson counts around the baselines. */
public final class ArmTotals {
    /** Without history, a cohort's rate is known as well as if it had this many events. */
    private static final double COHORT_PRIOR_EVENT_COUNT = 2;

    // All by arm: control, candidate.
    private final double[] counts = new double[2];
    private final double[] expectedCounts = new double[2];
    private final double[] baselineVariances = new double[2];

    /** Adds one cohort's events on one model. Its baseline rests on {@code baselineEventCount} events. */
    public void addCohort(boolean candidate, double count, double expectedCount, double baselineEventCount) {
        int arm = candidate ? 1 : 0;
        counts[arm] += count;
        expectedCounts[arm] += expectedCount;
        baselineVariances[arm] += expectedCount
                * expectedCount
                * (StageSchedule.DRIFT_VARIANCE + 1 / (baselineEventCount + COHORT_PRIOR_EVENT_COUNT));
    }

    public double getCandidateExpectedCount() {
        return expectedCounts[1];
    }

    /**
     * Returns the log likelihood ratio of a rate ratio of {@code ratio} to one of 1, divided by the dispersion that the errors of
     * the baselines add. The arms' common level has a gamma prior of {@code priorCount} events around 1.
     */
    public double computeEvidence(double ratio, double priorCount) {
        double referenceCount = expectedCounts[0] + priorCount;
        if (expectedCounts[1] <= 0 || referenceCount <= 0) {
            return 0;
        }
        double share = expectedCounts[1] / (expectedCounts[1] + referenceCount);
        double dispersion = 1
                + (1 - share) * baselineVariances[1] / expectedCounts[1]
                + share * baselineVariances[0] / referenceCount;
        return (counts[1] * Math.log(ratio) - (counts[0] + counts[1] + priorCount) * Math.log1p((ratio - 1) * share))
                / dispersion;
    }
}
