package dev.koru.gate.detector.canary;

import dev.koru.count.DistinctFilter;
import dev.koru.gate.detector.Detector;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Starts a probe of a canary as soon as it is clearly above its controls. A probe is reversible and spends none of the rollback
 * budget, so this CUSUM test has a far lower threshold than the {@link CohortRule}. It runs while a stage has controls.
 */
public final class CanaryDetector extends Detector {
    /** A CUSUM test of {@code ratio} times the predicted rate, which raises no alarm before its run has {@code minAgeMillis}. */
    private record Hypothesis(double ratio, long minAgeMillis) {}

    /** In this time from the onset of gross harm, a probe would take away the data of the rules that need none. */
    public static final long DIRECT_RULE_MILLIS = 15_000;

    /** A small rise must outlast a shock. */
    private static final List<Hypothesis> HYPOTHESES =
            List.of(new Hypothesis(8, DIRECT_RULE_MILLIS), new Hypothesis(3, 1_200_000));

    /** The log likelihood ratio that the first metric needs while all canaries expect up to NOMINAL_EVENT_COUNT events. */
    private static final double THRESHOLD = 6.5;

    private static final double NOMINAL_EVENT_COUNT = 25;

    /** Above 1, the expected number of false probes stays bounded however long a stage lasts. */
    private static final double THRESHOLD_GROWTH = 1.5;

    private static final double OTHER_METRIC_PENALTY = 2;

    /** The comparison with the controls is noisier than that with the baseline, and may fall short of the threshold by this. */
    private static final double MAX_CONTROL_DISCOUNT = 3;

    /** Fewer robots may be obstructed or faulty. The {@code CusumDetector} watch a cohort that has no more. */
    public static final int MIN_ROBOT_COUNT = 4;

    private static final long AFFECTED_WINDOW_MILLIS = 900_000;
    private static final double MIN_ESTIMATE_SECONDS = 30;

    /** A comparison with the controls reads every cohort, so at most one runs in this time. */
    private static final long COMPARISON_INTERVAL_MILLIS = 500;

    /** The counted events of one cohort and metric since the score of one hypothesis was last 0. */
    private static final class Run {
        final int cohort;
        final int metric;
        final Hypothesis hypothesis;
        double score;
        double threshold;
        long startMillis;
        int eventCount;
        double expectedCount;
        double lastEventSeconds;

        Run(int cohort, int metric, Hypothesis hypothesis) {
            this.cohort = cohort;
            this.metric = metric;
            this.hypothesis = hypothesis;
        }
    }

    /** By cohort * metric count + metric. */
    private final Map<Integer, List<Run>> runs = new HashMap<>();

    private final Set<Run> dueRuns = new LinkedHashSet<>();
    private long nextComparisonMillis;

    public CanaryDetector(RolloutContext context) {
        super(context);
    }

    /** Adds a counted event that occurred on the candidate, outside a washout. */
    public void addEvent(int cohort, int metric) {
        if (layout.isAvailability(metric) || !isTested(cohort)) {
            return;
        }
        double rate = context.getSiteComparison(cohort, metric).predictRate();
        double seconds = context.observations.getCandidate(cohort).getWorkingSeconds();
        for (Run run : runs.computeIfAbsent(
                cohort * layout.getIncidentMetricCount() + metric,
                index -> HYPOTHESES.stream()
                        .map(hypothesis -> new Run(cohort, metric, hypothesis))
                        .toList())) {
            double expectedCount = rate * Math.max(0, seconds - run.lastEventSeconds);
            run.lastEventSeconds = seconds;
            run.expectedCount += expectedCount;
            run.score -= (run.hypothesis.ratio() - 1) * expectedCount;
            if (run.score <= 0 || hasSwitchedDuring(run)) {
                restartRun(run);
            }
            run.score += Math.log(run.hypothesis.ratio());
            run.eventCount++;
            run.threshold = run.score >= THRESHOLD ? computeThreshold(cohort, metric, rate) : THRESHOLD;
            if (run.score >= run.threshold) {
                dueRuns.add(run);
            }
        }
    }

    @Override
    protected void runDueTests() {
        if (dueRuns.isEmpty() || context.getTimeMillis() < nextComparisonMillis) {
            return;
        }
        dueRuns.removeIf(run -> !isTested(run.cohort) || hasSwitchedDuring(run) || !hasEnoughRobots(run));
        dueRuns.stream()
                .filter(run -> context.getTimeMillis() - run.startMillis >= run.hypothesis.minAgeMillis())
                .max(Comparator.comparingDouble(run -> run.score))
                .ifPresent(this::compareWithControls);
    }

    private void compareWithControls(Run run) {
        nextComparisonMillis = context.getTimeMillis() + COMPARISON_INTERVAL_MILLIS;
        dueRuns.remove(run);
        // A summary brings the events of a second.
        RateComparison comparison = new RateComparison(context, run.metric, run.startMillis - 999, cohort -> 1);
        double evidence = comparison.computePlainEvidence(run.cohort, run.hypothesis.ratio());
        if (evidence <= 0
                || comparison.isSharedByClass(run.cohort, run.hypothesis.ratio())
                || ArmCounts.readCounts(context, run.metric, new int[] {run.cohort}, true, run.startMillis - 999)
                        .concentrated()) {
            restartRun(run);
        } else if (evidence >= run.threshold - MAX_CONTROL_DISCOUNT) {
            // The run starts at an event and was selected for its short gaps, both of which overstate its rate.
            double minExpectedCount = MIN_ESTIMATE_SECONDS
                    * context.getSiteComparison(run.cohort, run.metric).predictRate()
                    * Math.max(1, context.observations.getUsualWorkingCount(run.cohort));
            reportFinding(Finding.ofAnomaly(
                    run.cohort, run.metric, run.eventCount - 1, Math.max(minExpectedCount, run.expectedCount)));
            restartRun(run);
        }
    }

    private void restartRun(Run run) {
        dueRuns.remove(run);
        run.score = 0;
        run.startMillis = context.getTimeMillis();
        run.eventCount = 0;
        run.expectedCount = 0;
    }

    /** Grows with the events that give chance an opportunity, so that a wider or longer stage has hardly more false probes. */
    private double computeThreshold(int cohort, int metric, double rate) {
        double expectedCount = rate
                * context.observations.getUsualWorkingCount(cohort)
                * (double) context.stage.getElapsedMillis()
                / 1000;
        double stageCount = context.stage.getSchedule().getCanaryCount() * Math.max(1, expectedCount);
        return THRESHOLD
                + THRESHOLD_GROWTH * Math.log(Math.max(1, stageCount / NOMINAL_EVENT_COUNT))
                + (metric == 0 ? 0 : OTHER_METRIC_PENALTY);
    }

    /** Affected robots are counted over a short window. In a longer run, the distinct filter must have spread the events instead. */
    private boolean hasEnoughRobots(Run run) {
        boolean filtered = context.getTimeMillis() - run.startMillis > AFFECTED_WINDOW_MILLIS
                && DistinctFilter.getDepth(context.observations.getWorkingCount(run.cohort)) + 1 >= MIN_ROBOT_COUNT;
        return run.eventCount >= MIN_ROBOT_COUNT
                && (filtered
                        || context.observations
                                        .getCohort(run.cohort)
                                        .countAffectedRobots(layout.getMetricId(run.metric))
                                >= MIN_ROBOT_COUNT);
    }

    private boolean hasSwitchedDuring(Run run) {
        return context.assignments.getMillisSinceSwitch(run.cohort) < context.getTimeMillis() - run.startMillis;
    }

    private boolean isTested(int cohort) {
        return context.canSwitchBack()
                && !context.stage.getSchedule().isLast()
                && context.assignments.isOnCandidate(cohort)
                && !context.assignments.isProbed(cohort);
    }
}
