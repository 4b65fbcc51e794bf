package dev.koru.gate.rollout;

import java.util.Arrays;

/** The counted events of a few cohorts on one model since a past time, and those that their baselines and sites predict. */
record ArmCounts(double observedCount, double expectedCount) {
    static ArmCounts readCounts(
            RolloutContext context, int metric, int[] cohorts, boolean onCandidate, long sinceMillis) {
        long startMillis = Math.max(sinceMillis, context.eventLog.getCompleteSinceMillis(metric));
        if (startMillis >= context.getTimeMillis()) {
            return new ArmCounts(0, 0);
        }
        int requiredFlags = EventLog.COUNTED | (onCandidate ? EventLog.ON_CANDIDATE : 0);
        int[] count = new int[1];
        context.eventLog.visitEvents(metric, startMillis, (timeMillis, eventCohort, flags) -> {
            if ((flags & (EventLog.COUNTED | EventLog.ON_CANDIDATE)) == requiredFlags
                    && Arrays.stream(cohorts).anyMatch(cohort -> cohort == eventCohort)) {
                count[0]++;
            }
        });
        WorkLog.Interval interval = context.workLog.getInterval(startMillis);
        return new ArmCounts(
                count[0],
                Arrays.stream(cohorts)
                        .mapToDouble(cohort ->
                                context.getSiteComparison(cohort, metric).predictRate()
                                        * interval.getModelSeconds(cohort, onCandidate))
                        .sum());
    }

    /** Returns the log likelihood ratio of a higher level here than in {@code other}, to a common level; 0 if it is not higher. */
    double computeDifferenceEvidence(ArmCounts other) {
        double level = (observedCount + other.observedCount) / (expectedCount + other.expectedCount);
        return observedCount > level * expectedCount ? computeDeviance(level) + other.computeDeviance(level) : 0;
    }

    private double computeDeviance(double level) {
        return observedCount > 0 ? observedCount * Math.log(observedCount / (level * expectedCount)) : 0;
    }

    /** Returns the Poisson log likelihood ratio of {@code ratio} to {@code nullRatio} times the predicted rate. */
    double computeEvidence(double ratio, double nullRatio) {
        return observedCount * Math.log(ratio / nullRatio) - (ratio - nullRatio) * expectedCount;
    }
}
