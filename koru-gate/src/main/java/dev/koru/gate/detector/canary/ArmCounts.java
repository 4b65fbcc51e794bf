package dev.koru.gate.detector.canary;

import dev.koru.count.DistinctFilter;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.WorkLog;
import java.util.Arrays;

/**
 * The counted events of a few cohorts on one model since a past time, and those that their baselines and sites predict.
 *
 * @param concentrated the distinct filter dropped far more events than usual, so a few robots are obstructed or faulty
 */
public record ArmCounts(double observedCount, double expectedCount, boolean concentrated) {
    // The dropped events may exceed their usual number by this factor and this count.
    private static final double MAX_REPEAT_FACTOR = 2;
    private static final double REPEAT_MARGIN = 2;

    public ArmCounts(double observedCount, double expectedCount) {
        this(observedCount, expectedCount, false);
    }

    public static ArmCounts readCounts(
            RolloutContext context, int metric, int[] cohorts, boolean onCandidate, long sinceMillis) {
        long startMillis = Math.max(sinceMillis, context.eventLog.getCompleteSinceMillis(metric));
        if (startMillis >= context.getTimeMillis()) {
            return new ArmCounts(0, 0);
        }
        int[] counts = new int[2];
        context.eventLog.visitEvents(metric, startMillis, (timeMillis, eventCohort, flags) -> {
            if ((flags & EventLog.ON_CANDIDATE) == (onCandidate ? EventLog.ON_CANDIDATE : 0)
                    && Arrays.stream(cohorts).anyMatch(cohort -> cohort == eventCohort)) {
                counts[0] += (flags & EventLog.COUNTED) != 0 ? 1 : 0;
                counts[1] += (flags & EventLog.REPEAT) != 0 ? 1 : 0;
            }
        });
        double usualRepeatShare = Arrays.stream(cohorts)
                .mapToDouble(cohort -> 1 / DistinctFilter.getPassingShare(context.layout.getRobotCount(cohort)) - 1)
                .max()
                .orElse(0);
        WorkLog.Interval interval = context.workLog.getInterval(startMillis);
        return new ArmCounts(
                counts[0],
                Arrays.stream(cohorts)
                        .mapToDouble(cohort ->
                                context.getSiteComparison(cohort, metric).predictRate()
                                        * interval.getModelSeconds(cohort, onCandidate))
                        .sum(),
                counts[1] > MAX_REPEAT_FACTOR * usualRepeatShare * counts[0] + REPEAT_MARGIN);
    }

    public ArmCounts add(ArmCounts other) {
        return new ArmCounts(
                observedCount + other.observedCount,
                expectedCount + other.expectedCount,
                concentrated || other.concentrated);
    }

    /** Returns the log likelihood ratio of a higher level here than in {@code other}, to a common level; 0 if it is not higher. */
    public double computeDifferenceEvidence(ArmCounts other) {
        double level = (observedCount + other.observedCount) / (expectedCount + other.expectedCount);
        return observedCount > level * expectedCount ? computeDeviance(level) + other.computeDeviance(level) : 0;
    }

    private double computeDeviance(double level) {
        return observedCount > 0 ? observedCount * Math.log(observedCount / (level * expectedCount)) : 0;
    }

    /** Returns the Poisson log likelihood ratio of {@code ratio} to {@code nullRatio} times the predicted rate. */
    public double computeEvidence(double ratio, double nullRatio) {
        return observedCount * Math.log(ratio / nullRatio) - (ratio - nullRatio) * expectedCount;
    }
}
