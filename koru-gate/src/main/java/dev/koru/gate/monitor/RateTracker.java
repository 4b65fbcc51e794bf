package dev.koru.gate.monitor;

import dev.koru.gate.Metric;
import dev.koru.gate.proto.RateTrackerState;
import java.util.Arrays;

/**
 * Tracks the behavioral events of a site or partition on known-good models. Their <em>level</em> is the recent rate
 * over a baseline rate. It is <em>steady</em> while it is known precisely and no CUSUM test suspects an increase.
 */
final class RateTracker {
    private static final double SITE_WINDOW_MILLIS = 3_600_000;
    private static final double SITE_INCREASE = 2.5;

    /** A partition has many times the events of a site, so it can show a smaller increase sooner. */
    private static final double PARTITION_WINDOW_MILLIS = 1_800_000;

    private static final double PARTITION_INCREASE = 1.5;
    private static final double MIN_EVENT_COUNT = 20;

    /** Limits on the log likelihood ratio of an increase. They are low, because exceeding one only costs speed. */
    private static final double MAX_SCORE_OF_METRIC = 5;

    private static final double MAX_SCORE_SUM = 10;
    private static final double MAX_PARTITION_SCORE_SUM = 8;
    private static final double MAX_PARTITION_SCORE = 3;
    private static final double SHOCK_SCORE_SUM = 12;
    private static final double SHOCK_WEIGHT = 0.2;
    private static final double SCORE_CAP = 9;

    /** A longer gap between two events, in expected events, was probably an outage. */
    private static final double MAX_GAP = 6;

    private final double windowMillis;
    private final double increase;
    private final double logIncrease;
    private final double[] eventCounts = new double[Metric.BEHAVIORAL.size()];
    private final double[] baselineCounts = new double[eventCounts.length];
    private final double[] scores = new double[eventCounts.length];
    private final long[] lastEventMillis = new long[eventCounts.length];

    private RateTracker(double windowMillis, double increase) {
        this.windowMillis = windowMillis;
        this.increase = increase;
        logIncrease = StrictMath.log(increase);
    }

    static RateTracker createForSite() {
        return new RateTracker(SITE_WINDOW_MILLIS, SITE_INCREASE);
    }

    static RateTracker createForPartition() {
        return new RateTracker(PARTITION_WINDOW_MILLIS, PARTITION_INCREASE);
    }

    /** Adds an event of a behavioral metric whose baseline is now {@code baselineRate} events per second. */
    void addEvent(Metric metric, double baselineRate, long nowMillis) {
        int index = metric.ordinal();
        long gapMillis = nowMillis - lastEventMillis[index];
        lastEventMillis[index] = nowMillis;
        double retainedShare = 1 - gapMillis / windowMillis;
        if (retainedShare <= 0) {
            eventCounts[index] = 0;
            baselineCounts[index] = 0;
            return;
        }
        double baselineCount = baselineRate * gapMillis / 1000;
        double weight = sumScores() < SHOCK_SCORE_SUM ? 1 : SHOCK_WEIGHT;
        if (baselineCounts[index] > 0) {
            double level = getLevel(metric);
            baselineCount = Math.min(baselineCount, MAX_GAP / level);
            scores[index] = Math.max(0, scores[index] - (increase - 1) * level * baselineCount) + logIncrease;
            scores[index] = Math.min(SCORE_CAP, scores[index]);
        }
        eventCounts[index] = retainedShare * eventCounts[index] + weight;
        baselineCounts[index] = retainedShare * baselineCounts[index] + weight * baselineCount;
    }

    boolean isSteady(Metric metric) {
        int index = metric.ordinal();
        return eventCounts[index] >= MIN_EVENT_COUNT
                && baselineCounts[index] > 0
                && scores[index] < (windowMillis == SITE_WINDOW_MILLIS ? MAX_SCORE_OF_METRIC : MAX_PARTITION_SCORE)
                && sumScores() < (windowMillis == SITE_WINDOW_MILLIS ? MAX_SCORE_SUM : MAX_PARTITION_SCORE_SUM);
    }

    private double sumScores() {
        double sum = 0;
        for (double score : scores) {
            sum += score;
        }
        return sum;
    }

    /** Returns the level, which is finite and positive while it is steady. */
    double getLevel(Metric metric) {
        return eventCounts[metric.ordinal()] / baselineCounts[metric.ordinal()];
    }

    /** Discards the levels, because the baseline has changed. */
    void clear() {
        Arrays.fill(eventCounts, 0);
        Arrays.fill(baselineCounts, 0);
    }

    RateTrackerState saveState() {
        RateTrackerState.Builder state = RateTrackerState.newBuilder();
        for (int index = 0; index < scores.length; index++) {
            state.addEventCounts(eventCounts[index])
                    .addBaselineCounts(baselineCounts[index])
                    .addScores(scores[index])
                    .addLastEventMillis(lastEventMillis[index]);
        }
        return state.build();
    }

    void restoreState(RateTrackerState state) {
        Arrays.setAll(eventCounts, state::getEventCounts);
        Arrays.setAll(baselineCounts, state::getBaselineCounts);
        Arrays.setAll(scores, state::getScores);
        Arrays.setAll(lastEventMillis, state::getLastEventMillis);
    }
}
