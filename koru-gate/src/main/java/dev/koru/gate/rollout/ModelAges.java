package dev.koru.gate.rollout;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Relates a rise to the model's age: the time for which a cohort has run the candidate without a switch. */
final class ModelAges {
    /** Fewer cohorts can prove little, and a few have a high rate by chance. */
    private static final int MIN_COHORT_COUNT = 16;

    private ModelAges() {}

    /** Returns the age from which the {@code cohorts} on the candidate best explain {@code suspicion}; 0 if there are none. */
    static long estimateOnsetAgeMillis(RolloutContext context, Alarm suspicion, int[] cohorts) {
        int metric = suspicion.metric();
        double windowMillis = 1000 * suspicion.expectedCount() / (context.sumExpectedRates(metric, cohorts) + 1e-9);
        long sinceMillis = Math.max(
                context.getTimeMillis() - Math.round(windowMillis), context.eventLog.getCompleteSinceMillis(metric));
        int[] counts = new int[context.layout.getCohortCount()];
        context.eventLog.visitEvents(
                metric,
                sinceMillis,
                (timeMillis, cohort, flags) -> counts[cohort] += (flags & EventLog.COUNTED) != 0 ? 1 : 0);
        WorkLog.Interval interval = context.workLog.getInterval(sinceMillis);
        List<Integer> oldestFirst = Arrays.stream(cohorts).filter(context.assignments::isOnCandidate)
                .boxed()
                .sorted(Comparator.comparingLong(cohort -> -context.assignments.getMillisSinceSwitch(cohort)))
                .toList();
        double observedCount = 0;
        double expectedCount = 0;
        double maxStrength = 0;
        long onsetAgeMillis = 0;
        for (int index = 0; index < oldestFirst.size(); index++) {
            int cohort = oldestFirst.get(index);
            observedCount += counts[cohort];
            expectedCount += context.offsets.getRate(metric, cohort) * interval.getWorkingSeconds(cohort);
            double strength = Alarm.computeStrength(observedCount, expectedCount);
            if (index < MIN_COHORT_COUNT || strength >= maxStrength) {
                maxStrength = strength;
                onsetAgeMillis = context.assignments.getMillisSinceSwitch(cohort);
            }
        }
        return onsetAgeMillis;
    }
}
