package dev.koru.simulator.fleet;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The current Poisson rates of one site, per second, by robot and event metric. A cell is
 * {@code robot * metricCount + metric}, with robot indexes relative to the site. Not thread-safe.
 */
final class RateTable {
    private final int metricCount;
    private double[] baseRates;
    private final double[] cumulativeRates;
    /** For each of equally wide ranges of the total rate, the first cell that overlaps it. */
    private final int[] firstCellByRange;
    /** The rates without the candidate's effects. Empty if there are no such effects. */
    private double[] ratesWithoutEffects = {};

    private final List<Modifier> modifiers = new ArrayList<>();
    private double totalRate;
    private double rangesPerRate;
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
        cumulativeRates = new double[baseRates.length];
        firstCellByRange = new int[baseRates.length];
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

    /** Maps an {@code offset} below the total rate to its cell. */
    int findCell(double offset) {
        int cell = firstCellByRange[Math.min((int) (offset * rangesPerRate), firstCellByRange.length - 1)];
        while (cumulativeRates[cell] <= offset) {
            cell++;
        }
        return cell;
    }

    /** Returns the share of a cell's positive rate that the candidate causes. It is negative for an improvement. */
    double computeExcessShare(int cell) {
        if (ratesWithoutEffects.length == 0) {
            return 0;
        }
        return 1 - ratesWithoutEffects[cell] / (cumulativeRates[cell] - (cell == 0 ? 0 : cumulativeRates[cell - 1]));
    }

    private void rebuildTable() {
        int cellCount = baseRates.length;
        boolean hasEffects = false;
        for (Modifier modifier : modifiers) {
            hasEffects |= modifier.isEffect && !modifier.robots.isEmpty();
        }
        ratesWithoutEffects = new double[hasEffects ? cellCount : 0];
        if (hasEffects) {
            computeRates(ratesWithoutEffects, false);
        }
        computeRates(cumulativeRates, true);
        for (int cell = 1; cell < cellCount; cell++) {
            cumulativeRates[cell] += cumulativeRates[cell - 1];
        }
        totalRate = cumulativeRates[cellCount - 1];
        rangesPerRate = cellCount / totalRate;
        double rangeWidth = totalRate / cellCount;
        int cell = 0;
        for (int range = 0; range < cellCount; range++) {
            while (cumulativeRates[cell] < range * rangeWidth) {
                cell++;
            }
            firstCellByRange[range] = cell;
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
