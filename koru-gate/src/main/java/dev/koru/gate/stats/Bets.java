package dev.koru.gate.stats;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/**
 * Likelihood ratio tests on the question of whether an event fell on a canary or on a control. Immutable.
 *
 * <p>If the canaries have the share {@code p} of a site's expected event rate and their true rate ratio is {@code r},
 * the next event is on a canary with probability {@code r p / (r p + 1 - p)}, whatever the site's total rate is. Each
 * bet compares a null ratio with an alternative one. The product of its factors is a nonnegative supermartingale under
 * the null (Lindon and Malek, "Anytime-Valid Inference for Multinomial Count Data").
 */
public final class Bets {
    /** The excursion that a bet needs at a time since the start of the stage. */
    public interface ExcursionFloor {
        double computeMinExcursion(int bet, long elapsedMillis);
    }

    /**
     * The margins of {@link #create} follow from a Chernoff bound on the baseline's error. At the levels of rollback tests, the exact normal quantile needs 0.7 of them. The rest covers stages that last for days (journal/gate-class-levels.md).
     */
    public static final double ROLLBACK_MARGIN_SCALE = 0.8;

    private static final double MAX_LOG_MARGIN = 5;
    private static final double MAX_EXCURSION = 1e300;

    private final double[] nullRatios;
    private final double[] effects;
    private final double[] weights;
    private final ExcursionFloor floor;

    private Bets(double[] nullRatios, double[] effects, double[] weights, ExcursionFloor floor) {
        this.nullRatios = nullRatios;
        this.effects = effects;
        this.weights = weights;
        this.floor = floor;
    }

    /**
     * Creates bets against the hypothesis that the rate ratio is {@code limit}.
     *
     * @param logEffects log of each bet's alternative ratio over its null ratio; negative to show a ratio below {@code
     *     limit}
     * @param priors each bet's share of {@code level}
     * @param level the error probability of the test
     * @param variance variance of the log baseline ratio; each null is moved toward its alternative to tolerate it
     */
    public static Bets create(double limit, double[] logEffects, double[] priors, double level, double variance) {
        int count = logEffects.length;
        Bets bets = new Bets(new double[count], new double[count], new double[count], (bet, elapsedMillis) -> 0);
        double threshold = -StrictMath.log(level);
        for (int bet = 0; bet < count; bet++) {
            double logMargin = Math.min(MAX_LOG_MARGIN, threshold * variance / Math.abs(logEffects[bet]));
            bets.nullRatios[bet] = limit * StrictMath.exp(Math.copySign(logMargin, logEffects[bet]));
            bets.effects[bet] = StrictMath.exp(logEffects[bet]);
            bets.weights[bet] = level * priors[bet];
        }
        return bets;
    }

    /** Returns these bets with each weight multiplied by {@code factors}, which maps a bet to a value in [0, 1]. */
    public Bets scaleWeights(IntToDoubleFunction factors) {
        double[] scaled = new double[weights.length];
        Arrays.setAll(scaled, bet -> weights[bet] * factors.applyAsDouble(bet));
        return new Bets(nullRatios, effects, scaled, floor);
    }

    /** Returns these bets, each of which counts only while its excursion is at least {@code newFloor}. */
    public Bets withExcursionFloor(ExcursionFloor newFloor) {
        return new Bets(nullRatios, effects, weights, newFloor);
    }

    /** Updates an <em>excursion</em>: the largest likelihood ratio of any interval that ends now (a CUSUM statistic). */
    public static double extendExcursion(double excursion, double factor) {
        return Math.min(MAX_EXCURSION, Math.max(1, excursion) * factor);
    }

    public double computeMinExcursion(int bet, long elapsedMillis) {
        return floor.computeMinExcursion(bet, elapsedMillis);
    }

    public double getLogEffect(int bet) {
        return StrictMath.log(effects[bet]);
    }

    public int getCount() {
        return weights.length;
    }

    /** Returns the initial wealth of {@code bet}. A test rejects its null when the total wealth reaches 1. */
    public double getWeight(int bet) {
        return weights[bet];
    }

    /** Returns the factor by which one event multiplies the wealth of {@code bet}. */
    public double computeFactor(int bet, boolean onCanary, double canaryShare) {
        double nullShare = nullRatios[bet] * canaryShare;
        double factor = (nullShare + 1 - canaryShare) / (nullShare * effects[bet] + 1 - canaryShare);
        return onCanary ? factor * effects[bet] : factor;
    }

    /** Returns the log likelihood ratio of a Poisson count, for a test that has no controls. */
    public double computePoissonScore(int bet, double eventCount, double expectedCount) {
        return eventCount * Math.log(effects[bet]) - nullRatios[bet] * expectedCount * (effects[bet] - 1);
    }

    /** Maps a total wealth to [0, 1] on a logarithmic scale: 0 at the initial wealth, 1 at the threshold. */
    public double computeProgress(double wealth) {
        double initialWealth = 0;
        for (double weight : weights) {
            initialWealth += weight;
        }
        return wealth <= initialWealth ? 0 : Math.min(1, 1 - Math.log(wealth) / Math.log(initialWealth));
    }
}
