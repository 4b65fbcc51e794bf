package dev.koru.gate.detector.incident;

import dev.koru.gate.state.ScopeMapping;
import java.util.Arrays;

/**
 * The posterior odds that a Poisson rate has risen, against no change (Shiryaev, 1963), for many independent cells. Each cell
 * sums three hypotheses that multiply the rate, and one that adds to it, whose ratio differs between cohorts. Time is applied lazily, so an update costs the same however long ago the
 * previous one was.
 */
final class OddsTable {
    private static final double[] RATIOS = {3.2, 5.5, 9};

    private static final int HYPOTHESIS_COUNT = RATIOS.length + 1;

    /** The null hypothesis allows for this error of the expected rate. */
    static final double NULL_RATIO = 1.15;

    private static final double MAX_ODDS = 1e150;
    private static final double MAX_LOG_GAIN = 100;

    /** By cell * HYPOTHESIS_COUNT + hypothesis. */
    private final double[] odds;

    // The others are by cell.
    private final float[] priors;
    private final double[] rates;
    private final double[] rateSeconds;
    private final double[] appliedHazards;
    private final float[] pendingExpectedCounts;
    private final float[] pendingLogGains;

    // The same for the events that the additive hypothesis expects beyond the null hypothesis.
    private final double[] addedRates;
    private final float[] pendingAddedCounts;

    // The posterior means of the observed and the expected events since the onset.
    private final float[] runCounts;
    private final float[] runExpectedCounts;

    private double hazard;
    private double nowSeconds;

    /** {@code priors} has, for each cell, the probability that a rise is in that cell. */
    OddsTable(float[] priors, double nowSeconds) {
        this.nowSeconds = nowSeconds;
        this.priors = priors;
        odds = new double[priors.length * HYPOTHESIS_COUNT];
        rates = new double[priors.length];
        rateSeconds = new double[priors.length];
        appliedHazards = new double[priors.length];
        pendingExpectedCounts = new float[priors.length];
        pendingLogGains = new float[priors.length];
        addedRates = new double[priors.length];
        pendingAddedCounts = new float[priors.length];
        runCounts = new float[priors.length];
        runExpectedCounts = new float[priors.length];
    }

    void inheritOdds(OddsTable previous, ScopeMapping mapping, int signalCount) {
        for (int cell = 0; cell < previous.priors.length; cell++) {
            previous.getOdds(cell);
        }
        mapping.copyScopes(previous.odds, odds, signalCount * HYPOTHESIS_COUNT);
        mapping.copyScopes(previous.runCounts, runCounts, signalCount);
        mapping.copyScopes(previous.runExpectedCounts, runExpectedCounts, signalCount);
    }

    /** Moves the clock. {@code onsetRate} is the prior probability per second that a rise begins in any cell. */
    void advanceTime(double newSeconds, double onsetRate) {
        hazard += onsetRate * (newSeconds - nowSeconds);
        nowSeconds = newSeconds;
    }

    /** Adds the prior {@code probability} that a rise begins in any cell at this moment. */
    void addOnset(double probability) {
        for (int cell = 0; cell < priors.length; cell++) {
            double added = probability * priors[cell];
            discountRun(cell, getOdds(cell), added);
            for (int index = cell * HYPOTHESIS_COUNT; index < (cell + 1) * HYPOTHESIS_COUNT; index++) {
                odds[index] += added / HYPOTHESIS_COUNT;
            }
        }
    }

    /** Returns the expected events per second. */
    double getRate(int cell) {
        return rates[cell];
    }

    double getAddedRate(int cell) {
        return addedRates[cell];
    }

    void addRate(int cell, double change, double addedChange) {
        accrueExpectedCount(cell);
        rates[cell] += change;
        addedRates[cell] += addedChange;
    }

    /** {@code additiveRatio} is that of the cohort whose {@code count} it is. */
    void addExpectedCount(int cell, double count, double additiveRatio) {
        pendingAddedCounts[cell] += (float) (count * (additiveRatio - NULL_RATIO));
        pendingExpectedCounts[cell] += (float) count;
    }

    /** Multiplies the odds of {@code cell} by e to the power of {@code logGain}. */
    void addLogGain(int cell, double logGain) {
        pendingLogGains[cell] += (float) logGain;
    }

    /** Returns the odds after an event in a cohort that has {@code additiveRatio}. */
    double addEvent(int cell, double additiveRatio) {
        getOdds(cell);
        runCounts[cell]++;
        double sum = 0;
        for (int hypothesis = 0; hypothesis < HYPOTHESIS_COUNT; hypothesis++) {
            int index = cell * HYPOTHESIS_COUNT + hypothesis;
            odds[index] = Math.min(
                    MAX_ODDS,
                    odds[index] * (hypothesis < RATIOS.length ? RATIOS[hypothesis] : additiveRatio) / NULL_RATIO);
            sum += odds[index];
        }
        return sum;
    }

    double getOdds(int cell) {
        accrueExpectedCount(cell);
        double expectedCount = pendingExpectedCounts[cell];
        double onsetOdds = (hazard - appliedHazards[cell]) * priors[cell] / HYPOTHESIS_COUNT;
        boolean changed = expectedCount > 0 || onsetOdds > 0 || pendingLogGains[cell] != 0;
        double keptSum = 0;
        double addedSum = 0;
        for (int hypothesis = 0; hypothesis < HYPOTHESIS_COUNT; hypothesis++) {
            int index = cell * HYPOTHESIS_COUNT + hypothesis;
            double added = 0;
            if (hypothesis == RATIOS.length && rates[cell] > 1e-12 && addedRates[cell] < 1e-3 * rates[cell]) {
                // It equals the null hypothesis, so its odds would never fall.
                odds[index] = 0;
            } else if (changed) {
                double excessRatio = getRatio(cell, hypothesis) - NULL_RATIO;
                double excessCount =
                        hypothesis < RATIOS.length ? excessRatio * expectedCount : pendingAddedCounts[cell];
                double loss = Math.max(-MAX_LOG_GAIN, excessCount - pendingLogGains[cell]);
                double factor = Math.exp(-loss);
                odds[index] = Math.min(MAX_ODDS, odds[index] * factor);
                // A summary brings the events of a second at once, so no onset is later than a second before them.
                double lastSecondLoss = excessRatio * rates[cell];
                added = onsetOdds
                        * (Math.abs(loss) < 1e-6 ? 1 : (1 - factor) / loss)
                        * (lastSecondLoss < 0.05 ? 1 : lastSecondLoss / Math.expm1(lastSecondLoss));
            }
            keptSum += odds[index];
            addedSum += added;
            odds[index] += added;
        }
        if (changed) {
            runExpectedCounts[cell] += (float) expectedCount;
            discountRun(cell, keptSum, addedSum);
            appliedHazards[cell] = hazard;
            pendingExpectedCounts[cell] = 0;
            pendingAddedCounts[cell] = 0;
            pendingLogGains[cell] = 0;
        }
        return keptSum + addedSum;
    }

    void scaleOdds(int cell, double factor) {
        getOdds(cell);
        for (int index = cell * HYPOTHESIS_COUNT; index < (cell + 1) * HYPOTHESIS_COUNT; index++) {
            odds[index] *= factor;
        }
    }

    /** Replaces the odds, and divides them equally among the hypotheses. */
    void setOdds(int cell, double newOdds) {
        getOdds(cell);
        Arrays.fill(odds, cell * HYPOTHESIS_COUNT, (cell + 1) * HYPOTHESIS_COUNT, newOdds / HYPOTHESIS_COUNT);
    }

    /** Returns the posterior mean number of events since the onset. */
    double getRunCount(int cell) {
        return runCounts[cell];
    }

    /** Returns the same for the time since the onset, which includes the second in which the first event arrived. */
    double getRunSeconds(int cell) {
        return 1 + runExpectedCounts[cell] / (Math.max(0, rates[cell]) + 1e-12);
    }

    /** Returns the geometric posterior mean of the ratio, or a lower bound from the counts if that is larger. */
    double estimateRatio(int cell) {
        double total = getOdds(cell);
        double logRatio = 0;
        for (int hypothesis = 0; hypothesis < HYPOTHESIS_COUNT; hypothesis++) {
            logRatio += odds[cell * HYPOTHESIS_COUNT + hypothesis]
                    / total
                    * Math.log(Math.max(2, getRatio(cell, hypothesis)));
        }
        // The run was selected for its high rate.
        double minCount = runCounts[cell] - 2.5 * Math.sqrt(runCounts[cell]);
        return Math.max(Math.exp(logRatio), minCount / (runExpectedCounts[cell] + 2 * rates[cell] + 1e-9));
    }

    private double getRatio(int cell, int hypothesis) {
        return hypothesis < RATIOS.length
                ? RATIOS[hypothesis]
                : rates[cell] > 1e-12 ? NULL_RATIO + Math.max(0, addedRates[cell]) / rates[cell] : RATIOS[1];
    }

    private void accrueExpectedCount(int cell) {
        pendingAddedCounts[cell] += (float) (Math.max(0, addedRates[cell]) * (nowSeconds - rateSeconds[cell]));
        pendingExpectedCounts[cell] += (float) (Math.max(0, rates[cell]) * (nowSeconds - rateSeconds[cell]));
        rateSeconds[cell] = nowSeconds;
    }

    /** The onsets of {@code addedOdds} follow all events so far. */
    private void discountRun(int cell, double keptOdds, double addedOdds) {
        float keptShare = keptOdds > 0 ? (float) (keptOdds / (keptOdds + addedOdds)) : 0;
        runCounts[cell] *= keptShare;
        runExpectedCounts[cell] *= keptShare;
    }
}
