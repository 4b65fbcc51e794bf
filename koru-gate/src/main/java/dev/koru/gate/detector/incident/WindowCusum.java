package dev.koru.gate.detector.incident;

import dev.koru.gate.design.Baselines;
import dev.koru.gate.design.Layout;
import dev.koru.gate.detector.Cusum;
import dev.koru.gate.state.ScopeMapping;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A CUSUM on windows of minutes for each scope and incident metric. Each scales its baseline by the level of what
 * surrounds it, so that a shift change or a rise in a wider scope raises no local alarms.
 */
final class WindowCusum {
    private static final double RATIO = 3;
    private static final double EVENT_SCORE = Math.log(RATIO);

    /** An alarm needs five windows, so that a shock passes first, and a replayed backlog cannot raise one. */
    private static final double MAX_WINDOW_SCORE = Cusum.THRESHOLD / 4.999;

    /** Above this, or above 1 in the fleet, the level of a scope's other metrics excuses no more: a candidate can harm them all. */
    private static final double MAX_ACTIVITY = 1.3;

    private static final double MARGIN = 1.1;
    private static final double COHORT_MARGIN = 1.05;

    /** A cohort's margin grows by this many standard errors of its baseline. */
    private static final double BASELINE_DEVIATIONS = 0.5;

    /** The mean events per window that obstructions may add to any cohort, however quiet its history was. */
    private static final double OBSTRUCTION_COUNT = 0.003;

    private static final double MIN_ACTIVITY = 0.5;
    private static final float RECENT_DECAY = 0.875f;
    private static final double MIN_CLASS_OVER_COHORT = 15;

    /** Receives the events of the run that raised an alarm. */
    interface AlarmHandler {
        void handleAlarm(int scope, int metric, double observedCount, double expectedCount, long sinceMillis);
    }

    private final Layout layout;
    private final Baselines baselines;
    private final int metricCount;

    // By scope * metric count + metric. A run is the windows since the score was last 0.
    private final int[] windowCounts;
    private final float[] windowExpectedCounts;
    private final float[] scores;
    private final int[] runLengths;
    private final float[] runCounts;
    private final float[] runExpectedCounts;

    // The same for pooled scopes, over about the last half hour.
    private final float[] recentCounts;
    private final float[] recentExpectedCounts;

    /** By metric, the fleet's observed over expected events in about the last half hour. */
    private final double[] recentFleetLevels;

    WindowCusum(Layout layout, Baselines baselines) {
        this.baselines = baselines;
        this.layout = layout;
        metricCount = layout.getIncidentMetricCount();
        windowCounts = new int[layout.getScopeCount() * metricCount];
        windowExpectedCounts = new float[windowCounts.length];
        scores = new float[windowCounts.length];
        runLengths = new int[windowCounts.length];
        runCounts = new float[windowCounts.length];
        runExpectedCounts = new float[windowCounts.length];
        recentCounts = new float[windowCounts.length];
        recentExpectedCounts = new float[windowCounts.length];
        recentFleetLevels = new double[metricCount];
        Arrays.fill(recentFleetLevels, 1);
    }

    /** Returns what one window adds to the score of a scope that has no reference but its baseline. */
    static double scoreWindow(double count, double expectedCount) {
        return Math.min(MAX_WINDOW_SCORE, count * EVENT_SCORE - (RATIO - 1) * MARGIN * expectedCount);
    }

    void inheritScores(WindowCusum previous, ScopeMapping mapping) {
        mapping.copyScopes(previous.windowCounts, windowCounts, metricCount);
        mapping.copyScopes(previous.scores, scores, metricCount);
        mapping.copyScopes(previous.runLengths, runLengths, metricCount);
        mapping.copyScopes(previous.runCounts, runCounts, metricCount);
        mapping.copyScopes(previous.runExpectedCounts, runExpectedCounts, metricCount);
        mapping.copyScopes(previous.recentCounts, recentCounts, metricCount);
        mapping.copyScopes(previous.recentExpectedCounts, recentExpectedCounts, metricCount);

        System.arraycopy(previous.recentFleetLevels, 0, recentFleetLevels, 0, metricCount);
    }

    void addEvent(int scope, int metric) {
        windowCounts[getIndex(scope, metric)]++;
    }

    void addExpectedEvents(int scope, int metric, double count) {
        windowExpectedCounts[getIndex(scope, metric)] += (float) count;
    }

    /**
     * Returns the factor, at most 1, by which {@code other} has fallen further than {@code metric} in the whole fleet. A
     * candidate that improves one metric must not make the others look high.
     */
    private double getImprovementFactor(int other, int metric) {
        return Math.min(1, recentFleetLevels[other] / Math.min(1, recentFleetLevels[metric]));
    }

    void resetScore(int scope, int metric) {
        scores[getIndex(scope, metric)] = 0;
        runLengths[getIndex(scope, metric)] = 0;
        runCounts[getIndex(scope, metric)] = 0;
        runExpectedCounts[getIndex(scope, metric)] = 0;
    }

    /** The window's expected events must have been added. Without {@code testsCohorts}, single cohorts are tested only for silence and crashes. */
    void finishWindow(long nowMillis, boolean testsCohorts, AlarmHandler handler) {
        IntStream.Builder alarms = IntStream.builder();
        for (int scope = 0; scope < layout.getScopeCount(); scope++) {
            for (int metric = 0; metric < metricCount; metric++) {
                // Late in the watch, the rises in one cohort that only this test finds are mostly errors of the
                // baseline.
                if ((!layout.isCohort(scope) || layout.isAvailability(metric) || testsCohorts)
                        && updateScore(scope, metric)) {
                    alarms.add(getIndex(scope, metric));
                }
            }
        }
        for (int index = getIndex(layout.getFirstPooledScope(), 0); index < windowCounts.length; index++) {
            recentCounts[index] = RECENT_DECAY * recentCounts[index] + windowCounts[index];
            recentExpectedCounts[index] = RECENT_DECAY * recentExpectedCounts[index] + windowExpectedCounts[index];
        }
        Arrays.setAll(recentFleetLevels, metric -> computeRecentLevel(layout.getFleetScope(), metric));
        Arrays.fill(windowCounts, 0);
        Arrays.fill(windowExpectedCounts, 0);
        alarms.build()
                .forEach(index -> handler.handleAlarm(
                        index / metricCount,
                        index % metricCount,
                        runCounts[index],
                        runExpectedCounts[index],
                        nowMillis - runLengths[index] * CusumDetector.WINDOW_MILLIS));
    }

    /** Returns whether the window raises an alarm. */
    private boolean updateScore(int scope, int metric) {
        int index = getIndex(scope, metric);
        int count = windowCounts[index];
        if (count == 0 && scores[index] == 0) {
            return false;
        }
        scores[index] += (float) Math.min(
                MAX_WINDOW_SCORE,
                layout.isCohort(scope) ? computeCohortGain(scope, metric) : computeGain(scope, metric));
        runLengths[index]++;
        runCounts[index] += count;
        runExpectedCounts[index] += windowExpectedCounts[index];
        if (scores[index] <= 0) {
            resetScore(scope, metric);
        }
        return scores[index] >= Cusum.THRESHOLD && count > 0;
    }

    /** A cohort is compared with its site, so that a shock there cancels out. */
    private double computeCohortGain(int cohort, int metric) {
        int index = getIndex(cohort, metric);
        int siteIndex = getIndex(layout.getSite(cohort), metric);
        double margin = COHORT_MARGIN
                + BASELINE_DEVIATIONS
                        / Math.sqrt(baselines.getEventCount(metric, cohort) + Baselines.PRIOR_EVENT_COUNT);
        double cost = (RATIO - 1)
                * (margin * computeClassFactor(cohort, metric) * windowExpectedCounts[index]
                        + (windowExpectedCounts[index] > 0 ? OBSTRUCTION_COUNT : 0));
        return windowCounts[index] * EVENT_SCORE
                - windowCounts[siteIndex] * Math.log(1 + cost / (windowExpectedCounts[siteIndex] + 1e-9));
    }

    /** Returns how much more the cohort's classes have risen than the fleet. Their own detectors judge that. */
    private double computeClassFactor(int cohort, int metric) {
        double factor = 1;
        double cohortExpectedCount = windowExpectedCounts[getIndex(cohort, metric)];
        for (int scope : layout.getPooledScopes(cohort)) {
            if (windowExpectedCounts[getIndex(scope, metric)] >= MIN_CLASS_OVER_COHORT * cohortExpectedCount) {
                factor = Math.max(
                        factor, computeRecentLevel(scope, metric) / computeRecentLevel(layout.getFleetScope(), metric));
            }
        }
        return factor;
    }

    private double computeRecentLevel(int scope, int metric) {
        return ActivityLevel.shrinkLevel(
                recentCounts[getIndex(scope, metric)], recentExpectedCounts[getIndex(scope, metric)]);
    }

    private double computeGain(int scope, int metric) {
        double otherCount = 0;
        double otherExpectedCount = 0;
        for (int other = 0; other < metricCount; other++) {
            if (other != metric && !layout.isAvailability(other) && !layout.isAvailability(metric)) {
                otherCount += windowCounts[getIndex(scope, other)];
                otherExpectedCount += computeExpectedCount(scope, other) * getImprovementFactor(other, metric);
            }
        }
        double activity = Math.max(
                MIN_ACTIVITY,
                Math.min(
                        scope == layout.getFleetScope() ? 1 : MAX_ACTIVITY,
                        ActivityLevel.shrinkLevel(otherCount, otherExpectedCount)));
        return scoreWindow(windowCounts[getIndex(scope, metric)], activity * computeExpectedCount(scope, metric));
    }

    /** Includes a rise in the rest of the fleet if that is the larger part. The fleet's own detectors judge it. */
    private double computeExpectedCount(int scope, int metric) {
        int index = getIndex(scope, metric);
        int fleetIndex = getIndex(layout.getFleetScope(), metric);
        double restExpectedCount = windowExpectedCounts[fleetIndex] - windowExpectedCounts[index];
        return windowExpectedCounts[index]
                * (restExpectedCount < windowExpectedCounts[index]
                        ? 1
                        : Math.max(
                                1,
                                ActivityLevel.shrinkLevel(
                                        windowCounts[fleetIndex] - windowCounts[index], restExpectedCount)));
    }

    private int getIndex(int scope, int metric) {
        return scope * metricCount + metric;
    }
}
