package dev.koru.gate.scheduler;

import dev.koru.gate.experiment.Draw;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.WorkLog;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The cohorts that a pooled probe leaves running, because a switch ends harm that grows with the model's age, such as a leak.
 * If only they still have the rise, a restart ends it. That does not show which model causes it, so it only lengthens the
 * next probe's washout.
 */
final class AgedCohorts {
    /** From this {@link #computeEvidence evidence}, the rise depends on the model's age. That needs four cohorts. */
    static final double MIN_EVIDENCE = 5;

    private static final int MIN_COUNT = 4;
    private static final int MAX_COUNT = 16;

    // The bounds of one cohort's evidence, so that neither a shock nor a few unharmed cohorts decide.
    private static final double MAX_COHORT_EVIDENCE = 1.5;
    private static final double MIN_COHORT_EVIDENCE = -0.5;

    private static final double RATIO = 3;

    /** A restart may lower the rate of a good model by this factor. */
    private static final double RESTART_BENEFIT = 1.3;

    private AgedCohorts() {}

    /** Returns the working ones of {@code cohorts} that have run the candidate longest: at most a third, and none of a few. */
    static List<Integer> selectCohorts(RolloutContext context, int[] cohorts, RandomGenerator random) {
        List<Integer> working = Draw.shuffleValues(cohorts, random).stream()
                .filter(cohort -> context.observations.getWorkingCount(cohort) > 0)
                .sorted(Comparator.comparingLong(cohort -> -context.assignments.getMillisSinceSwitch(cohort)))
                .toList();
        int count = Math.min(MAX_COUNT, working.size() / 3);
        return count < MIN_COUNT ? List.of() : working.subList(0, count);
    }

    /** Returns a log likelihood ratio of a rise in {@code cohorts} since {@code startMillis}, over {@code level} times their baselines. */
    static double computeEvidence(RolloutContext context, int[] cohorts, int metric, long startMillis, double level) {
        if (cohorts.length == 0) {
            return 0;
        }
        long sinceMillis = Math.max(startMillis, context.eventLog.getCompleteSinceMillis(metric));
        int[] counts = new int[context.layout.getCohortCount()];
        context.eventLog.visitEvents(
                metric,
                sinceMillis,
                (timeMillis, cohort, flags) -> counts[cohort] += (flags & EventLog.COUNTED) != 0 ? 1 : 0);
        WorkLog.Interval interval = context.workLog.getInterval(sinceMillis);
        return Arrays.stream(cohorts)
                .mapToDouble(cohort -> counts[cohort] * Math.log(RATIO)
                        - (RATIO - 1)
                                * RESTART_BENEFIT
                                * level
                                * context.offsets.getRate(metric, cohort)
                                * interval.getWorkingSeconds(cohort))
                .map(evidence -> Math.max(MIN_COHORT_EVIDENCE, Math.min(MAX_COHORT_EVIDENCE, evidence)))
                .sum();
    }

    static long computeAgeMillis(RolloutContext context, int[] cohorts, double quantile) {
        return IntStream.of(cohorts)
                .mapToLong(context.assignments::getMillisSinceSwitch)
                .sorted()
                .toArray()[(int) (quantile * cohorts.length)];
    }
}
