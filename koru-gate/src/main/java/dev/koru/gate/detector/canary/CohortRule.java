package dev.koru.gate.detector.canary;

import dev.koru.gate.design.StageSchedule;
import dev.koru.gate.detector.Detector;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RawEventLog;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.SiteComparison;
import dev.koru.protocol.wire.Evidence;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Compares each canary of a narrow stage with the controls at its site, and rolls it back or probes it, as {@link
 * RiseAttribution} decides. The statistic is that of a sequential probability ratio test for about ten times the expected
 * rate, restarted whenever it falls to 0.
 *
 * <p>One cohort's draw can prove little, so two conditions separate harm from local trouble. Most of the cohort's robots
 * must be affected, which a blocked aisle does not do. And the control cohorts take the same test: a canary must exceed the
 * worst of them by a margin, so a fleet with more local trouble gets a higher threshold.
 */
public final class CohortRule extends Detector {
    /** The events per expected event at which the statistic neither gains nor loses. */
    private static final double BREAK_EVEN_RATIO = 3.5;

    /** The excess events that an alarm needs, in the first metric of up to {@link #NOMINAL_CANARY_COUNT} canaries. */
    private static final double MIN_EXCESS_COUNT = 4.5;

    private static final double NOMINAL_CANARY_COUNT = 25;

    /** The threshold grows by this share for each factor of e in the number of canaries. */
    private static final double THRESHOLD_GROWTH = 0.5;

    /** It also grows by that share for each factor of e in a test's age beyond this, because a long test has more chances. */
    private static final double NOMINAL_AGE_MILLIS = 1_200_000;

    /** In a wide stage, the canaries of earlier stages are tested until their tests have this age. */
    private static final long MAX_WIDE_STAGE_AGE_MILLIS = 3_600_000;

    private static final double OTHER_METRIC_FACTOR = 2;

    /** Above this many expected events per hour, the threshold grows in proportion, so that a short shock cannot reach it. */
    private static final double NOMINAL_HOURLY_COUNT = 8;

    /** Against the controls of its classes too, a canary must be nearer to this ratio than to 1. */
    private static final double CONFIRMED_RATIO = 10;

    private static final double CONTROL_MARGIN = 1.3;

    private static final int MAX_TESTED_CONTROL_COUNT = 3000;
    private static final double MIN_AFFECTED_SHARE = 0.65;
    private static final int SUFFICIENT_AFFECTED_COUNT = 10;
    private static final int MIN_AFFECTED_COUNT = 6;

    /** The score changes by this much for each affected robot beyond, or short of, the required number. */
    private static final double SCORE_PER_AFFECTED_ROBOT = 0.25;

    // A canary holds its stage while its events since the switch have this ratio and this log likelihood ratio.
    private static final double WARNING_RATIO = 3;
    private static final double WARNING_STRENGTH = 2.5;

    public record Warning(int cohort, int metric, double progress) {}

    /** The test of one cohort and metric. */
    private final class State {
        final int cohort;
        final int metric;
        final boolean canary;

        final SiteComparison site;

        final double thresholdFactor;
        final long startMillis = context.getTimeMillis();
        SiteComparison.Totals firstTotals;
        SiteComparison.Totals runTotals;
        long runStartMillis = startMillis;

        State(int cohort, int metric, double thresholdFactor) {
            this.cohort = cohort;
            this.metric = metric;
            this.thresholdFactor = thresholdFactor;
            canary = context.assignments.isCanary(cohort);
            site = new SiteComparison(context, cohort, metric, canary);
            firstTotals = site.readTotals();
            runTotals = firstTotals;
        }
    }

    private final int metricCount;

    /** Both by cohort * metric count + metric. */
    private final Map<Integer, State> states = new TreeMap<>();

    private final Set<Integer> changedTests = new TreeSet<>();
    private final double[] worstControlScores;
    private int stageIndex = -1;
    private boolean complete;

    public CohortRule(RolloutContext context) {
        super(context);
        metricCount = layout.getIncidentMetricCount();
        worstControlScores = new double[metricCount];
    }

    public void addEvent(int cohort, int metric) {
        if (!states.isEmpty()) {
            changedTests.add(cohort * metricCount + metric);
        }
    }

    @Override
    protected void runDueTests() {
        if (stageIndex != context.stage.getIndex() || !complete) {
            startTests();
        }
        if (changedTests.isEmpty()) {
            return;
        }
        for (int test : changedTests) {
            State state = states.get(test);
            if (state != null) {
                runTest(state);
            }
        }
        changedTests.clear();
    }

    /** Returns the canaries whose rate is too high for their stage to pass. */
    public List<Warning> listWarnings() {
        return states.values().stream()
                .filter(state -> isElevated(state, WARNING_STRENGTH * state.thresholdFactor * state.thresholdFactor))
                .map(state -> new Warning(state.cohort, state.metric, Math.max(0, computeProgress(state))))
                .toList();
    }

    /** Returns whether a canary is halfway to an alarm. A probe would then take away the data that is about to decide. */
    public boolean isClose(int cohort, int metric) {
        State state = states.get(cohort * metricCount + metric);
        return state != null && state.canary && isTestable(state) && computeProgress(state) >= 0.5;
    }

    private boolean isElevated(State state, double minStrength) {
        if (!state.canary || !isTestable(state) || computeAffectedScore(state) <= 0) {
            return false;
        }
        SiteComparison.Result comparison = state.site.compareSince(state.firstTotals);
        return comparison.observedCount() >= WARNING_RATIO * comparison.expectedCount()
                && Finding.computeStrength(comparison.observedCount(), comparison.expectedCount()) >= minStrength;
    }

    private void startTests() {
        stageIndex = context.stage.getIndex();
        complete = true;
        StageSchedule schedule = context.stage.getSchedule();
        states.values()
                .removeIf(state -> schedule.isLast() || state.canary != context.assignments.isCanary(state.cohort));
        double thresholdFactor = 1
                + THRESHOLD_GROWTH
                        * Math.max(stageIndex == 0 ? 0 : 1, Math.log(schedule.getCanaryCount() / NOMINAL_CANARY_COUNT));
        int controlStride = 1 + layout.getCohortCount() / MAX_TESTED_CONTROL_COUNT;
        layout.streamCohorts()
                .filter(cohort ->
                        schedule.isNarrow() && (context.assignments.isCanary(cohort) || cohort % controlStride == 0))
                .forEach(cohort -> {
                    boolean known = context.observations.getCohort(cohort).isKnown();
                    complete &= known;
                    IntStream.range(0, metricCount)
                            .filter(metric -> known && !layout.isAvailability(metric))
                            .forEach(metric -> states.computeIfAbsent(
                                    cohort * metricCount + metric,
                                    test -> new State(
                                            cohort,
                                            metric,
                                            thresholdFactor * (metric == 0 ? 1 : OTHER_METRIC_FACTOR))));
                });
    }

    private void runTest(State state) {
        if (!isTestable(state)) {
            restartRun(state);
            state.firstTotals = state.runTotals;
            return;
        }
        double countScore = computeCountScore(state);
        if (countScore <= 0) {
            restartRun(state);
        } else if (!state.canary) {
            double score = Math.min(countScore, computeAffectedScore(state));
            worstControlScores[state.metric] = Math.max(worstControlScores[state.metric], score);
        } else if (computeProgress(state) >= 1) {
            raiseAlarmOrAnomaly(state);
        }
    }

    private void restartRun(State state) {
        state.runTotals = state.site.readTotals();
        state.runStartMillis = context.getTimeMillis();
    }

    private void raiseAlarmOrAnomaly(State state) {
        // The controls at a canary's site may all have other tasks, and so miss a rise in its task on both models.
        RateComparison comparison = new RateComparison(context, state.metric, state.runStartMillis, cohort -> 1);
        if (comparison.computePlainEvidence(state.cohort, CONFIRMED_RATIO) < 0
                || comparison.isSharedByClass(state.cohort, CONFIRMED_RATIO)) {
            return;
        }
        SiteComparison.Result run = state.site.compareSince(state.runTotals);
        if (!isSaturated(state, run)
                && new RiseAttribution(context, comparison, state.metric).needsProbe(state.cohort)) {
            reportFinding(Finding.ofAnomaly(state.cohort, state.metric, run.observedCount(), run.expectedCount()));
            restartRun(state);
        } else {
            reportFinding(Finding.ofRule(
                    Evidence.Rule.RULE_COHORT,
                    state.cohort,
                    state.metric,
                    countAffectedRobots(state)
                            + " of the cohort's robots were affected, and no control cohort was nearly as bad."));
        }
    }

    private boolean isTestable(State state) {
        return context.assignments.isOnCandidate(state.cohort) == state.canary
                && !context.assignments.isProbed(state.cohort)
                && !context.assignments.isInWashout(state.cohort)
                && context.assignments.isEligible(state.cohort)
                && (context.stage.getSchedule().isNarrow()
                        || context.getTimeMillis() - state.startMillis < MAX_WIDE_STAGE_AGE_MILLIS);
    }

    private double computeProgress(State state) {
        double ageFactor = 1
                + THRESHOLD_GROWTH
                        * Math.log(Math.max(
                                1, (double) (context.getTimeMillis() - state.startMillis) / NOMINAL_AGE_MILLIS));
        return Math.min(
                        computeCountScore(state) / state.thresholdFactor,
                        computeAffectedScore(state) - SCORE_PER_AFFECTED_ROBOT * (state.thresholdFactor - 1))
                / Math.max(ageFactor, CONTROL_MARGIN * worstControlScores[state.metric]);
    }

    /** Returns the excess events of the current run over those that an alarm needs at least. */
    private double computeCountScore(State state) {
        SiteComparison.Result run = state.site.compareSince(state.runTotals);
        // When events never pause, the debounce passes only one per robot, so a sudden rise on every robot weighs more.
        return (isSaturated(state, run) ? 2 : 1)
                * (run.observedCount() - BREAK_EVEN_RATIO * run.expectedCount())
                / (MIN_EXCESS_COUNT * Math.max(1, run.hourlyExpectedCount() / NOMINAL_HOURLY_COUNT));
    }

    private boolean isSaturated(State state, SiteComparison.Result run) {
        return (double) run.rawCount() >= RawEventLog.INTENSE_RAW_COUNT * run.observedCount()
                && run.observedCount()
                        >= Math.max(
                                MIN_AFFECTED_COUNT,
                                MIN_AFFECTED_SHARE * context.observations.getUsualWorkingCount(state.cohort))
                && Double.isInfinite(computeAffectedScore(state));
    }

    /** Returns 1 if just enough robots are affected, and infinity if nearly all are. */
    private double computeAffectedScore(State state) {
        double workingCount = context.observations.getUsualWorkingCount(state.cohort);
        int affectedCount = countAffectedRobots(state);
        double surplusCount = affectedCount
                - Math.max(MIN_AFFECTED_COUNT, Math.min(SUFFICIENT_AFFECTED_COUNT, MIN_AFFECTED_SHARE * workingCount));
        return surplusCount > 0 && affectedCount >= 0.9 * workingCount
                ? Double.POSITIVE_INFINITY
                : 1 + SCORE_PER_AFFECTED_ROBOT * surplusCount;
    }

    private int countAffectedRobots(State state) {
        return context.observations.getCohort(state.cohort).countAffectedRobots(layout.getMetricId(state.metric));
    }
}
