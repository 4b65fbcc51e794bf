package dev.koru.gate.experiment;

import dev.koru.gate.design.Baselines;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;

/** The observed and expected events of one incident metric in the rows of a period that belong to one scope. */
public final class CountSample {
    private static final double SCORE_SCALE = 10;
    private static final int MAX_SCORE = 300;
    private static final double PROBE_PRIOR_EVENT_COUNT = 20;

    /** Above this count, thinning draws from the normal approximation. */
    private static final int MAX_EXACT_THINNING_COUNT = 1000;

    private final Period period;
    private final Draw draw;
    private final int metric;
    private final boolean[] members;
    private final double[] observedCounts;
    private final double[] expectedCounts;

    /** Reads the rows whose cohort passes {@code cohortFilter}. The two functions take a row. */
    public CountSample(
            Period period,
            int metric,
            IntPredicate cohortFilter,
            IntToDoubleFunction observed,
            IntToDoubleFunction expected) {
        this.period = period;
        this.metric = metric;
        draw = period.getDraw();
        members = new boolean[draw.getDrawnCount()];
        observedCounts = new double[members.length];
        expectedCounts = new double[members.length];
        for (int row = 0; row < members.length; row++) {
            if (cohortFilter.test(draw.getCohorts()[row])) {
                members[row] = true;
                observedCounts[row] = observed.applyAsDouble(row);
                expectedCounts[row] = expected.applyAsDouble(row);
            }
        }
    }

    /** Keeps each of {@code count} events with probability {@code share}, which turns a rate r into share * r exactly. */
    public static double thinCount(double count, double share, RandomGenerator random) {
        if (share >= 1) {
            return count;
        }
        if (count > MAX_EXACT_THINNING_COUNT) {
            return Math.max(0, Math.rint(random.nextGaussian(count * share, Math.sqrt(count * share * (1 - share)))));
        }
        double keptCount = 0;
        for (double remaining = count; remaining > 0; remaining--) {
            keptCount += random.nextDouble() < share ? Math.min(1, remaining) : 0;
        }
        return keptCount;
    }

    /** Thins the canaries' events, so that a rate ratio of {@code ratio} looks like no effect. */
    public void cancelRatio(double ratio, RandomGenerator random) {
        for (int row = 0; row < members.length && ratio > 1; row++) {
            observedCounts[row] =
                    draw.isCanary(row) ? thinCount(observedCounts[row], 1 / ratio, random) : observedCounts[row];
        }
    }

    /** Thins the busier arm to the other's work. Otherwise the spread of its counts would reveal the draw. */
    public void equalizeWork(Period.ExposureRatios ratios, RandomGenerator random) {
        double canaryWorkRatio = ratios.exposure();
        for (int row = 0; row < members.length && ratios.workingTime() > 0 && canaryWorkRatio > 0; row++) {
            expectedCounts[row] *= draw.isCanary(row) ? canaryWorkRatio / ratios.workingTime() : 1;
        }
        for (int row = 0; row < members.length; row++) {
            double share = ratios.getKeptShare(draw.isCanary(row));
            observedCounts[row] = thinCount(observedCounts[row], share, random);
            expectedCounts[row] *= share;
        }
    }

    /** Returns the p-value for more events on the canaries ({@code sign} 1), or for fewer (-1). */
    public double computePValue(int sign) {
        return computePValue(sign, row -> false);
    }

    /** Returns the same as if the {@code omitted} rows had not been in the draw. They must have no counts. */
    public double computePValue(int sign, IntPredicate omitted) {
        double level = Arrays.stream(observedCounts).sum()
                / (Arrays.stream(expectedCounts).sum() + 1e-12);
        int[] scores = new int[members.length];
        for (int row = 0; row < scores.length; row++) {
            long score = !members[row]
                    ? 0
                    : Math.round(SCORE_SCALE
                            * (Math.sqrt(observedCounts[row] + 1) - Math.sqrt(expectedCounts[row] * level + 1)));
            scores[row] = sign * (int) Math.max(-MAX_SCORE, Math.min(MAX_SCORE, score));
        }
        return draw.computeUpperTail(scores, omitted);
    }

    /** Returns the log payoff of a bet on each of the rate {@code ratios}, tempered for the drift of a long period. */
    public double[] computeStagePayoffs(double... ratios) {
        return Arrays.stream(ratios)
                .map(ratio -> computeLogPayoff(ratio, Baselines.PRIOR_EVENT_COUNT, slotCount -> 1, true, Draw.HEDGE))
                .toArray();
    }

    /** Returns the same for a probe, in which both arms together have had {@code level} times their expected events. */
    public double[] computeProbePayoffs(double level, double... ratios) {
        return Arrays.stream(ratios)
                .map(ratio -> computeProbePayoff(level, ratio, Draw.HEDGE))
                .toArray();
    }

    /** Returns the same for one bet, which keeps the share {@code hedge} of its wealth out of each block. */
    public double computeProbePayoff(double level, double ratio, double hedge) {
        return computeLogPayoff(
                ratio, PROBE_PRIOR_EVENT_COUNT, slotCount -> level / (1 + (ratio - 1) / slotCount), false, hedge);
    }

    /**
     * The likelihood that a slot is the drawn one, for Poisson counts whose common level has a gamma prior of {@code
     * priorCount} events around {@code oldModelLevel}, a function of the block's slot count.
     */
    private double computeLogPayoff(
            double candidateRatio,
            double priorCount,
            IntToDoubleFunction oldModelLevel,
            boolean tempered,
            double hedge) {
        double ratio = draw.isInverted() ? 1 / candidateRatio : candidateRatio;
        double logRatio = Math.log(ratio);
        double[] logLikelihoods = new double[members.length];
        for (int block = 0; block < draw.getBlockCount(); block++) {
            double blockCount = priorCount;
            double blockExpectedCount = priorCount
                    / oldModelLevel.applyAsDouble(draw.getSlotCount(block))
                    / (draw.isInverted() ? candidateRatio : 1);
            double excessVariance = 0;
            int memberCount = 0;
            for (int row = draw.getBlockStart(block); row < draw.getBlockStart(block + 1); row++) {
                blockCount += observedCounts[row];
                blockExpectedCount += expectedCounts[row];
                excessVariance += tempered ? expectedCounts[row] * period.getVariance(metric, row) : 0;
                memberCount += members[row] ? 1 : 0;
            }
            for (int row = draw.getBlockStart(block); row < draw.getBlockStart(block + 1); row++) {
                if (members[row]) {
                    logLikelihoods[row] = (observedCounts[row] * logRatio
                                    - blockCount * Math.log1p((ratio - 1) * expectedCounts[row] / blockExpectedCount))
                            / (1 + excessVariance / memberCount);
                }
            }
        }
        return draw.computeLogPayoff(logLikelihoods, hedge);
    }
}
