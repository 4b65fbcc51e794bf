package dev.koru.gate.monitor;

import dev.koru.gate.Metric;
import dev.koru.gate.proto.RateTrackerState;
import java.util.Arrays;

/**
 * Tracks the behavioral events of one site's cohorts that are on no candidate. The site's <em>level</em> is their
 * recent rate over their baseline. It is <em>steady</em> while enough events support it and no CUSUM test suspects an
 * increase. Both depend on past events only, so tests that use them remain valid.
 */
final class RateTracker {
    private static final double WINDOW_MILLIS = 3_600_000;
    private static final double MIN_EVENT_COUNT = 20;

    /** The rate ratio that the CUSUM tests look for. */
    private static final double INCREASE = 2.5;

    private static final double LOG_INCREASE = StrictMath.log(INCREASE);

    /** Limits on the tests' log likelihood ratios. They are low, because exceeding one only costs speed. */
    private static final double MAX_STEADY_SCORE = 3.5;

    private static final double MAX_STEADY_SCORE_SUM = 11;

    /** Lets a site become steady soon after a shock. */
    private static final double SCORE_LIMIT = 9;

    /** Most shocks end soon, so their events have less weight in the level. */
    private static final double SHOCK_WEIGHT = 0.2;

    /** A longer gap between two events, in expected events, was probably an outage. */
    private static final double MAX_GAP = 6;

    private final double[] eventCounts = new double[Metric.BEHAVIORAL.size()];
    private final double[] baselineCounts = new double[eventCounts.length];
    private final double[] baselineRatesPerRobot = new double[eventCounts.length];
    private final double[] scores = new double[eventCounts.length];
    private final long[] lastEventMillis = new long[eventCounts.length];

    /** Adds an event, at a time when the site has {@code activeCount} robots and {@code baselineRate} per second. */
    void addEvent(Metric metric, double baselineRate, int activeCount, long nowMillis) {
        int index = metric.ordinal();
        long gapMillis = nowMillis - lastEventMillis[index];
        lastEventMillis[index] = nowMillis;
        baselineRatesPerRobot[index] = baselineRate / activeCount;
        double retainedShare = 1 - gapMillis / WINDOW_MILLIS;
        if (retainedShare <= 0) {
            eventCounts[index] = 0;
            baselineCounts[index] = 0;
            return;
        }
        double weight = sumScores() < MAX_STEADY_SCORE_SUM ? 1 : SHOCK_WEIGHT;
        double baselineCount = baselineRate * gapMillis / 1000;
        if (baselineCounts[index] > 0) {
            double level = eventCounts[index] / baselineCounts[index];
            baselineCount = Math.min(baselineCount, MAX_GAP / level);
            double score = Math.max(0, scores[index] - (INCREASE - 1) * level * baselineCount);
            scores[index] = Math.min(SCORE_LIMIT, score + LOG_INCREASE);
        }
        eventCounts[index] = retainedShare * eventCounts[index] + weight;
        baselineCounts[index] = retainedShare * baselineCounts[index] + weight * baselineCount;
    }

    /** Returns the level if it is steady, and otherwise 0. */
    double computeSteadyLevel(Metric metric) {
        int index = metric.ordinal();
        boolean steady = metric.isBehavioral()
                && eventCounts[index] >= MIN_EVENT_COUNT
                && baselineCounts[index] > 0
                && scores[index] < MAX_STEADY_SCORE
                && sumScores() < MAX_STEADY_SCORE_SUM;
        // The window ends with an event, so the unbiased estimate counts one less.
        return steady ? (eventCounts[index] - 1) / baselineCounts[index] : 0;
    }

    /** Returns the expected events per second with {@code activeCount} robots if the level is steady, otherwise 0. */
    double computeSteadyRate(Metric metric, int activeCount) {
        return computeSteadyLevel(metric) * baselineRatesPerRobot[metric.ordinal()] * activeCount;
    }

    /** Discards the levels, because the baselines have been replaced. */
    void clear() {
        Arrays.fill(eventCounts, 0);
        Arrays.fill(baselineCounts, 0);
    }

    RateTrackerState saveState() {
        RateTrackerState.Builder state = RateTrackerState.newBuilder();
        for (int index = 0; index < scores.length; index++) {
            state.addEventCounts(eventCounts[index])
                    .addBaselineCounts(baselineCounts[index])
                    .addBaselineRatesPerRobot(baselineRatesPerRobot[index])
                    .addScores(scores[index])
                    .addLastEventMillis(lastEventMillis[index]);
        }
        return state.build();
    }

    void restoreState(RateTrackerState state) {
        Arrays.setAll(eventCounts, state::getEventCounts);
        Arrays.setAll(baselineCounts, state::getBaselineCounts);
        Arrays.setAll(baselineRatesPerRobot, state::getBaselineRatesPerRobot);
        Arrays.setAll(scores, state::getScores);
        Arrays.setAll(lastEventMillis, state::getLastEventMillis);
    }

    private double sumScores() {
        double sum = 0;
        for (double score : scores) {
            sum += score;
        }
        return sum;
    }
}
