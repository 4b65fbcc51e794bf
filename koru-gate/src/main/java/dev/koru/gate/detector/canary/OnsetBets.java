package dev.koru.gate.detector.canary;

import dev.koru.gate.design.ErrorBudget;
import dev.koru.gate.experiment.FirstEventBet;
import java.util.OptionalLong;

/**
 * The test of one pooled scope and metric that is valid at every event. Each pair of a rate ratio and an onset on a grid has a {@link
 * FirstEventBet} and a share of the level. A CUSUM test of each ratio selects the bets that are worth computing.
 */
final class OnsetBets {
    // The rate ratios, and their shares of the level.
    private static final double[] RATIOS = {2, 4, 10, 40};
    private static final double[] RATIO_SHARES = {0.2, 0.25, 0.4, 0.15};

    /** The onsets within this time of the origin get half of the level. */
    private static final double HALF_LEVEL_MILLIS = 10_000;

    // Saves time: a bet is computed once the score of its run has this share of the threshold. Its payoff then replaces
    // the score.
    private static final double MIN_SCORE_SHARE = 0.75;
    private static final double MIN_REPLACED_SCORE_SHARE = 0.97;

    /** Computes the log payoff of a {@link FirstEventBet} on the events since {@code startMillis}. */
    interface PayoffFunction {
        double computeLogPayoff(long startMillis, double ratio);
    }

    private final long originMillis;
    private final long spacingMillis;
    private final long maxAgeMillis;
    private final double level;
    private final double minScore;

    // By ratio: the log payoffs of an event on a control and on a canary, and the state of the current run.
    private final double[][] eventScores = new double[RATIOS.length][];
    private final double[] scores = new double[RATIOS.length];
    private final double[] minScoreShares = new double[RATIOS.length];
    private final long[] onsetIndexes = new long[RATIOS.length];

    /** {@code spacingMillis} is the time between two onsets. A run restarts after {@code maxAgeMillis}, as its rows run out of first events. */
    OnsetBets(long originMillis, long spacingMillis, long maxAgeMillis, double canaryShare, double level) {
        this.originMillis = originMillis;
        this.spacingMillis = spacingMillis;
        this.maxAgeMillis = maxAgeMillis;
        this.level = level;
        minScore = -MIN_SCORE_SHARE * Math.log(level);
        for (int bet = 0; bet < RATIOS.length; bet++) {
            eventScores[bet] = new double[] {
                FirstEventBet.computeLogPayoff(false, canaryShare, RATIOS[bet]),
                FirstEventBet.computeLogPayoff(true, canaryShare, RATIOS[bet])
            };
        }
    }

    /** Returns whether {@link #findSignificantOnset} may now have a result. */
    boolean addEvent(long timeMillis, boolean canary) {
        boolean due = false;
        for (int bet = 0; bet < RATIOS.length; bet++) {
            if (scores[bet] <= 0 || timeMillis - getStartMillis(bet) > maxAgeMillis) {
                scores[bet] = 0;
                minScoreShares[bet] = MIN_SCORE_SHARE;
                onsetIndexes[bet] = Math.max(0, timeMillis - originMillis) / spacingMillis;
            }
            scores[bet] += eventScores[bet][canary ? 1 : 0];
            due |= canary && scores[bet] >= minScore;
        }
        return due;
    }

    /** Returns the onset of a bet that has reached its threshold. */
    OptionalLong findSignificantOnset(PayoffFunction payoffFunction) {
        for (int bet = RATIOS.length - 1; bet >= 0; bet--) {
            double share = ErrorBudget.getSeriesShare(
                    (double) onsetIndexes[bet] + 1, Math.max(1, HALF_LEVEL_MILLIS / (double) spacingMillis));
            double threshold = -Math.log(level * RATIO_SHARES[bet] * share);
            if (scores[bet] >= minScoreShares[bet] * threshold) {
                minScoreShares[bet] = MIN_REPLACED_SCORE_SHARE;
                scores[bet] = payoffFunction.computeLogPayoff(getStartMillis(bet), RATIOS[bet]);
                if (scores[bet] >= threshold) {
                    return OptionalLong.of(getStartMillis(bet));
                }
            }
        }
        return OptionalLong.empty();
    }

    private long getStartMillis(int bet) {
        return originMillis + onsetIndexes[bet] * spacingMillis;
    }
}
