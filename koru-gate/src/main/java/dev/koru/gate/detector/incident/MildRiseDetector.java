package dev.koru.gate.detector.incident;

import dev.koru.gate.design.Baselines;
import dev.koru.gate.design.Layout;
import dev.koru.gate.detector.Cusum;
import dev.koru.gate.detector.availability.AvailabilityRule;
import dev.koru.gate.proto.OffsetRecord;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.ScopeMapping;
import dev.koru.gate.state.WorkLog;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * From 100%, detects lasting rises in pooled scopes that are too small for the {@link WindowCusum}: from about x1.2 in the
 * fleet and x1.6 in a class, which are the default limits of the stages. A busy shift is as large, so a rise must exceed that
 * of the scope's other metrics, or outlast a shift.
 *
 * <p>In every stage, it also tests the <em>repeats</em>: the events that the distinct filter drops. The other detectors miss a candidate
 * that is far worse on one or two robots of each cohort, because in one cohort that looks like faulty hardware.
 */
public final class MildRiseDetector {
    /** The test is of the second ratio against the first. */
    private record Hypotheses(double nullRatio, double ratio) {
        /** Returns the log likelihood ratio in units of its bound, which keeps one shock from outweighing many windows. */
        double scoreWindow(double count, double expectedCount) {
            double eventScore = Math.log(ratio / nullRatio);
            double bound = Math.max(MIN_WINDOW_BOUND, BOUND_DEVIATIONS * eventScore * Math.sqrt(expectedCount));
            return Math.max(
                    MIN_WINDOW_SCORE, Math.min(1, (count * eventScore - (ratio - nullRatio) * expectedCount) / bound));
        }
    }

    private static final Hypotheses FLEET = new Hypotheses(1.05, 1.35);
    private static final Hypotheses CLASS = new Hypotheses(1.15, 2.1);

    private static final double MIN_WINDOW_BOUND = 1.5;
    private static final double BOUND_DEVIATIONS = 1.5;
    private static final double MIN_WINDOW_SCORE = -1.5;

    // The scores that an alarm needs. They take at least 32 minutes for a rise of one metric, and 12 hours for one of
    // all.
    private static final double RELATIVE_THRESHOLD = 8;
    private static final double ABSOLUTE_THRESHOLD = 180;

    private static final int MIN_CLASS_COHORT_COUNT = 8;

    private static final double STAGE_PRIOR_EVENT_COUNT = 200;
    private static final double STAGE_LEVEL_MARGIN = 1.05;

    /** A lower level is an improvement by the candidate, whose loss is no harm. */
    private static final double MIN_STAGE_LEVEL = 0.8;

    private static final double RECENT_DECAY = 0.75;

    /** A probe needs about this many events over the squared logarithm of the ratio. */
    private static final double PROBE_EVENT_COUNT = 80;

    private static final long MAX_PROBE_MILLIS = Duration.ofDays(1).toMillis();

    /** After a probe has found no harm, the scope's metric raises no alarm for this long. Each further one triples it. */
    private static final long QUIET_MILLIS = Duration.ofHours(6).toMillis();

    /** The repeats per window that faulty robots may add to any scope. */
    private static final double FAULTY_ROBOT_REPEAT_COUNT = 3;

    /** A CUSUM, and the events of the windows since its score was last 0. */
    private static final class Run {
        final double threshold;
        double score;
        double count;
        double expectedCount;
        int windowCount;

        Run(double threshold) {
            this.threshold = threshold;
        }

        void addWindow(double windowScore, double windowEventCount, double windowExpectedCount) {
            score += windowScore;
            count += windowEventCount;
            expectedCount += windowExpectedCount;
            windowCount++;
            if (score <= 0) {
                resetScore();
            }
        }

        void resetScore() {
            score = 0;
            count = 0;
            expectedCount = 0;
            windowCount = 0;
        }
    }

    /** The debounced events of one scope and metric, in this window and in about the last quarter of an hour. */
    private static final class State {
        final Run relative = new Run(RELATIVE_THRESHOLD);
        final Run absolute = new Run(ABSOLUTE_THRESHOLD);
        final Run repeats = new Run(Cusum.THRESHOLD);
        double repeatCount;
        double expectedRepeatCount;
        double count;
        double expectedCount;
        double recentCount;
        double recentExpectedCount;

        // Those of the stages before 100%, with the activity.
        double stageCount;
        double stageExpectedCount;

        /** Returns the level of those stages, if it is below 1. A history that had a rise overstates the usual rate. */
        double getStageLevel() {
            double level = (stageCount + STAGE_PRIOR_EVENT_COUNT) / (stageExpectedCount + STAGE_PRIOR_EVENT_COUNT);
            return Math.max(MIN_STAGE_LEVEL, Math.min(1, STAGE_LEVEL_MARGIN * level));
        }
    }

    private final RolloutContext context;
    private final Consumer<Finding> reporter;
    private final Layout layout;
    private final State[] states;
    private final int[] metrics;

    MildRiseDetector(RolloutContext context, Consumer<Finding> reporter) {
        this.context = context;
        this.reporter = reporter;
        layout = context.layout;
        states = IntStream.range(
                        0, (layout.getScopeCount() - layout.getFirstPooledScope()) * layout.getIncidentMetricCount())
                .mapToObj(index -> new State())
                .toArray(State[]::new);
        metrics = IntStream.range(0, layout.getIncidentMetricCount())
                .filter(metric -> !layout.isAvailability(metric))
                .toArray();
    }

    /** Records that a probe of a mild rise has found no harm. */
    public static void recordClear(RolloutContext context, int scope, int metric) {
        OffsetRecord offset = context.offsets.getOffset(scope);
        OffsetRecord.MildClears clears =
                offset.getMildClearsOrDefault(metric, OffsetRecord.MildClears.getDefaultInstance());
        context.offsets.setOffset(
                scope,
                offset.toBuilder()
                        .putMildClears(
                                metric,
                                clears.toBuilder()
                                        .setCount(clears.getCount() + 1)
                                        .setLastMillis(context.getTimeMillis())
                                        .build())
                        .build());
    }

    void inheritScores(MildRiseDetector previous, ScopeMapping mapping) {
        mapping.copyPooledScopes(previous.states, states, layout.getIncidentMetricCount());
    }

    /** Adds an event that passed the debounce. */
    void addEvent(int cohort, int metric, boolean counted) {
        for (int scope : layout.getPooledScopes(cohort)) {
            getState(scope, metric).count++;
            getState(scope, metric).repeatCount += counted ? 0 : 1;
        }
    }

    /** Adds the counted events that {@code cohort} should have had in this window. */
    void addExpectedEvents(int cohort, int metric, double count) {
        double debouncedCount = count * context.baselines.getDebouncedRatio(metric, cohort);
        for (int scope : layout.getPooledScopes(cohort)) {
            getState(scope, metric).expectedCount += debouncedCount;
            getState(scope, metric).expectedRepeatCount += debouncedCount - count;
        }
    }

    void resetScore(int pooledScope, int metric) {
        getState(pooledScope, metric).relative.resetScore();
        getState(pooledScope, metric).absolute.resetScore();
        getState(pooledScope, metric).repeats.resetScore();
    }

    void finishWindow() {
        for (State state : states) {
            state.recentCount = RECENT_DECAY * state.recentCount + state.count;
            state.recentExpectedCount = RECENT_DECAY * state.recentExpectedCount + state.expectedCount;
        }
        for (int scope : layout.listPooledScopes()) {
            Arrays.stream(metrics).forEach(metric -> scoreRepeats(scope, metric));
        }
        for (int scope : layout.listPooledScopes()) {
            Arrays.stream(metrics).forEach(metric -> scoreWindow(scope, metric));
        }
        for (State state : states) {
            state.repeatCount = 0;
            state.expectedRepeatCount = 0;
            state.count = 0;
            state.expectedCount = 0;
        }
    }

    /** A rise on all robots raises the counted events as much as the repeats, and is left to the other tests. */
    private void scoreRepeats(int scope, int metric) {
        State state = getState(scope, metric);
        double level = (state.count - state.repeatCount + Baselines.PRIOR_EVENT_COUNT)
                / (state.expectedCount - state.expectedRepeatCount + Baselines.PRIOR_EVENT_COUNT);
        double usualCount = Math.max(1, level) * state.expectedRepeatCount + FAULTY_ROBOT_REPEAT_COUNT;
        Run run = state.repeats;
        run.addWindow(WindowCusum.scoreWindow(state.repeatCount, usualCount), state.count, state.expectedCount);
        if (run.score >= run.threshold && run.expectedCount > 0) {
            reporter.accept(Finding.ofAnomaly(scope, metric, run.count, run.expectedCount));
            run.resetScore();
        }
    }

    private void scoreWindow(int scope, int metric) {
        State state = getState(scope, metric);
        if (state.expectedCount == 0 || layout.getMembers(scope).length < getMinCohortCount(scope)) {
            return;
        }
        boolean fleet = scope == layout.getFleetScope();
        double activity = computeActivity(scope, metric);
        if (!context.stage.getSchedule().isLast()) {
            state.stageCount += state.count;
            state.stageExpectedCount += activity * state.expectedCount;
            return;
        }
        double expectedCount = state.expectedCount
                * Math.max(activity * (fleet ? state.getStageLevel() : 1), computeOuterLevel(scope, metric));
        state.relative.addWindow(
                (fleet ? FLEET : CLASS).scoreWindow(state.count, expectedCount), state.count, expectedCount);
        if (fleet) {
            state.absolute.addWindow(
                    FLEET.scoreWindow(state.count, state.expectedCount), state.count, state.expectedCount);
        }
        for (Run run : new Run[] {state.relative, state.absolute}) {
            if (run.score >= run.threshold) {
                if (!isQuiet(scope, metric) && canProbeDecide(run) && isWidespread(scope, metric, run)) {
                    reporter.accept(Finding.ofMildRise(scope, metric, run.count, run.expectedCount));
                }
                run.resetScore();
            }
        }
    }

    /** The probe of a smaller class would take days, and the detectors of its cohorts see about as much. */
    private int getMinCohortCount(int scope) {
        return scope == layout.getFleetScope() ? 1 : MIN_CLASS_COHORT_COUNT;
    }

    private double computeActivity(int scope, int metric) {
        double level = ActivityLevel.estimateLevel(
                layout,
                metric,
                other -> getState(scope, other).recentCount,
                other -> getState(scope, other).recentExpectedCount);
        // A rise that a probe has accepted for the other metrics may have ended.
        return context.offsets.isActive(scope) || context.offsets.isActive(layout.getFleetScope())
                ? Math.max(1, level)
                : level;
    }

    /** Returns the level of the rest of the fleet if that is the larger part, and else 0. The fleet's own test judges it. */
    private double computeOuterLevel(int scope, int metric) {
        State state = getState(scope, metric);
        State fleet = getState(layout.getFleetScope(), metric);
        double expectedCount = fleet.recentExpectedCount - state.recentExpectedCount;
        return expectedCount < state.recentExpectedCount
                ? 0
                : ActivityLevel.shrinkLevel(fleet.recentCount - state.recentCount, expectedCount);
    }

    /** Returns whether half of the rise remains without the site that adds most to it. A fleet of one or two sites has no such test. */
    private boolean isWidespread(int scope, int metric, Run run) {
        if (layout.getSiteCount() < AvailabilityRule.MIN_SITE_COUNT) {
            return true;
        }
        long sinceMillis = Math.max(
                context.getTimeMillis() - run.windowCount * CusumDetector.WINDOW_MILLIS,
                context.eventLog.getCompleteSinceMillis(metric));
        double[] counts = new double[layout.getFirstPooledScope()];
        double[] expectedCounts = new double[counts.length];
        context.eventLog.visitEvents(metric, sinceMillis, (timeMillis, cohort, flags) -> {
            if ((flags & EventLog.ON_CANDIDATE) != 0 && layout.isMember(cohort, scope)) {
                counts[layout.getSite(cohort)]++;
            }
        });
        WorkLog.Interval interval = context.workLog.getInterval(sinceMillis);
        for (int cohort : layout.getMembers(scope)) {
            expectedCounts[layout.getSite(cohort)] += context.offsets.getRate(metric, cohort)
                    * context.baselines.getDebouncedRatio(metric, cohort)
                    * interval.getModelSeconds(cohort, true);
        }
        double count = Arrays.stream(counts).sum();
        double expectedCount = Arrays.stream(expectedCounts).sum();
        double minLevel = count / expectedCount / Math.sqrt(run.count / run.expectedCount);
        return IntStream.range(0, counts.length)
                .allMatch(site -> count - counts[site] > minLevel * (expectedCount - expectedCounts[site]));
    }

    private boolean isQuiet(int scope, int metric) {
        OffsetRecord.MildClears clears = context.offsets
                .getOffset(scope)
                .getMildClearsOrDefault(metric, OffsetRecord.MildClears.getDefaultInstance());
        return clears.getCount() > 0
                && (double) (context.getTimeMillis() - clears.getLastMillis())
                        < (double) QUIET_MILLIS * Math.pow(3, clears.getCount() - 1);
    }

    private static boolean canProbeDecide(Run run) {
        double eventCount =
                run.count * (double) MAX_PROBE_MILLIS / (double) (run.windowCount * CusumDetector.WINDOW_MILLIS);
        return run.count > run.expectedCount
                && eventCount * Math.pow(Math.log(run.count / run.expectedCount), 2) >= PROBE_EVENT_COUNT;
    }

    private State getState(int pooledScope, int metric) {
        return states[(pooledScope - layout.getFirstPooledScope()) * layout.getIncidentMetricCount() + metric];
    }
}
