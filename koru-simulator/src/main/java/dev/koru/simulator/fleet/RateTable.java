package dev.koru.simulator.fleet;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The current Poisson rates of one site, per second, by robot and event metric. A cell is
 * {@code robot * metricCount + metric}, with robot indexes relative to the site. Not thread-safe.
 */
final class RateTable {
    private final int metricCount;
    private double[] baseRates;
    private final double[] currentRates;
    private final AliasSampler cellSampler;
    /** The rates without the candidate's effects. Empty if there are no such effects. */
    private double[] ratesWithoutEffects = {};

    private final List<Modifier> modifiers = new ArrayList<>();
    private double totalRate;
    private boolean hasEffects;
    private boolean stale = true;

    /** Changes rates to {@code rate * factor + addedRate}. A change of its fields or robots requires {@link #markStale}. */
    static final class Modifier {
        final BitSet robots;
        final long metricMask;
        final boolean isEffect;
        double factor;
        double addedRate;

        Modifier(BitSet robots, long metricMask, double factor, double addedRate, boolean isEffect) {
            this.robots = robots;
            this.metricMask = metricMask;
            this.factor = factor;
            this.addedRate = addedRate;
            this.isEffect = isEffect;
        }

        static Modifier createNuisance(BitSet robots, long metricMask, double factor) {
            return new Modifier(robots, metricMask, factor, 0, false);
        }
    }

    RateTable(int metricCount, double[] baseRates) {
        this.metricCount = metricCount;
        this.baseRates = baseRates;
        currentRates = new double[baseRates.length];
        cellSampler = new AliasSampler(baseRates.length);
    }

    int getMetricCount() {
        return metricCount;
    }

    void setBaseRates(double[] rates) {
        baseRates = rates;
        stale = true;
    }

    void addModifier(Modifier modifier) {
        modifiers.add(modifier);
        stale = true;
    }

    void removeModifier(Modifier modifier) {
        stale |= modifiers.remove(modifier);
    }

    void markStale() {
        stale = true;
    }

    double getTotalRate() {
        if (stale) {
            rebuildTable();
        }
        return totalRate;
    }

    /** Draws a cell in proportion to its rate. The total rate must be positive. */
    int drawCell(SplittableRandom random) {
        return cellSampler.drawIndex(random);
    }

    int prefetchSampler() {
        return cellSampler.prefetchBatch();
    }

    /** Returns the share of a cell's positive rate that the candidate causes. It is negative for an improvement. */
    double computeExcessShare(int cell) {
        return hasEffects ? 1 - ratesWithoutEffects[cell] / currentRates[cell] : 0;
    }

    /** Returns the sum of the current rates of {@code metric} over the robots that pass {@code filter}. */
    double sumRates(int metric, boolean withEffects, IntPredicate filter) {
        getTotalRate();
        double[] rates = withEffects || !hasEffects ? currentRates : ratesWithoutEffects;
        return IntStream.range(0, rates.length / metricCount)
                .filter(filter)
                .mapToDouble(robot -> rates[robot * metricCount + metric])
                .sum();
    }

    private void rebuildTable() {
        int cellCount = baseRates.length;
        hasEffects = false;
        for (Modifier modifier : modifiers) {
            hasEffects |= modifier.isEffect && !modifier.robots.isEmpty();
        }
        ratesWithoutEffects = new double[hasEffects ? cellCount : 0];
        if (hasEffects) {
            computeRates(ratesWithoutEffects, false);
        }
        computeRates(currentRates, true);
        totalRate = 0;
        for (double rate : currentRates) {
            totalRate += rate;
        }
        if (totalRate > 0) {
            cellSampler.setWeights(currentRates, totalRate);
        }
        stale = false;
    }

    private void computeRates(double[] rates, boolean withEffects) {
        System.arraycopy(baseRates, 0, rates, 0, rates.length);
        for (Modifier modifier : modifiers) {
            if (modifier.factor != 1 && (withEffects || !modifier.isEffect)) {
                changeCells(rates, modifier, modifier.factor, 0);
            }
        }
        for (Modifier modifier : modifiers) {
            if (modifier.addedRate > 0 && (withEffects || !modifier.isEffect)) {
                changeCells(rates, modifier, 1, modifier.addedRate);
            }
        }
    }

    private void changeCells(double[] rates, Modifier modifier, double factor, double addedRate) {
        BitSet robots = modifier.robots;
        long eventMask = modifier.metricMask & ((1L << metricCount) - 1);
        for (int robot = robots.nextSetBit(0); robot >= 0; robot = robots.nextSetBit(robot + 1)) {
            for (long mask = eventMask; mask != 0; mask &= mask - 1) {
                int cell = robot * metricCount + Long.numberOfTrailingZeros(mask);
                rates[cell] = rates[cell] * factor + addedRate;
            }
        }
    }
}
