package dev.koru.simulator.fleet;

import dev.koru.api.Metric;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * The current Poisson rates of one site, per second, by robot and channel. A channel is an incident metric, a freeze or
 * a crash. Robot indexes are relative to the site. Not thread-safe.
 */
final class RateTable {
    static final int FREEZE_CHANNEL = 4;
    static final int CRASH_CHANNEL = 5;
    static final int CHANNEL_COUNT = 6;
    private static final int INCIDENT_CHANNEL_MASK = (1 << FREEZE_CHANNEL) - 1;

    private final double[] baseRates;
    private final double[] cumulativeRates;
    /** For each of equally wide ranges of the total rate, the first cell that overlaps it. */
    private final int[] firstCellByRange;

    private final BitSet candidateRobots = new BitSet();
    private final List<Modifier> modifiers = new ArrayList<>();
    private boolean stale = true;

    /** Changes the rate of the channels in {@code channelMask} to {@code rate * factor + addedRate}. */
    record Modifier(BitSet robots, int channelMask, double factor, double addedRate, boolean candidateOnly) {
        static Modifier multiplyIncidents(BitSet robots, double factor) {
            return new Modifier(robots, INCIDENT_CHANNEL_MASK, factor, 0, false);
        }
    }

    RateTable(int robotCount) {
        baseRates = new double[robotCount * CHANNEL_COUNT];
        cumulativeRates = new double[baseRates.length];
        firstCellByRange = new int[baseRates.length];
    }

    static int toChannelMask(List<Metric> metrics) {
        return metrics.stream()
                .distinct()
                .mapToInt(metric -> 1 << metric.ordinal())
                .sum();
    }

    void setBaseRate(int robot, Metric metric, double rate) {
        baseRates[robot * CHANNEL_COUNT + metric.ordinal()] = rate;
        stale = true;
    }

    boolean isCandidateRunning(int robot) {
        return candidateRobots.get(robot);
    }

    void setCandidateRunning(int robot, boolean running) {
        candidateRobots.set(robot, running);
        stale = true;
    }

    void addModifier(Modifier modifier) {
        modifiers.add(modifier);
        stale = true;
    }

    void removeModifier(Modifier modifier) {
        modifiers.remove(modifier);
        stale = true;
    }

    void removeCandidateModifiers() {
        stale |= modifiers.removeIf(Modifier::candidateOnly);
    }

    double getTotalRate() {
        if (stale) {
            rebuildTable();
        }
        return cumulativeRates[cumulativeRates.length - 1];
    }

    /** Maps an {@code offset} below the total rate to its cell, {@code robot * CHANNEL_COUNT + channel}. */
    int findCell(double offset) {
        int range = (int) (offset / getTotalRate() * firstCellByRange.length);
        int cell = firstCellByRange[Math.min(range, firstCellByRange.length - 1)];
        while (cumulativeRates[cell] <= offset) {
            cell++;
        }
        return cell;
    }

    private void rebuildTable() {
        int cellCount = baseRates.length;
        System.arraycopy(baseRates, 0, cumulativeRates, 0, cellCount);
        for (Modifier modifier : modifiers) {
            forEachCell(modifier, cell -> cumulativeRates[cell] *= modifier.factor());
        }
        for (Modifier modifier : modifiers) {
            if (modifier.addedRate() > 0) {
                forEachCell(modifier, cell -> cumulativeRates[cell] += modifier.addedRate());
            }
        }
        for (int cell = 1; cell < cellCount; cell++) {
            cumulativeRates[cell] += cumulativeRates[cell - 1];
        }
        double rangeWidth = cumulativeRates[cellCount - 1] / cellCount;
        int cell = 0;
        for (int range = 0; range < cellCount; range++) {
            while (cumulativeRates[cell] < range * rangeWidth) {
                cell++;
            }
            firstCellByRange[range] = cell;
        }
        stale = false;
    }

    private void forEachCell(Modifier modifier, IntConsumer action) {
        BitSet robots = modifier.robots();
        for (int robot = robots.nextSetBit(0); robot >= 0; robot = robots.nextSetBit(robot + 1)) {
            if (!modifier.candidateOnly() || candidateRobots.get(robot)) {
                for (int mask = modifier.channelMask(); mask != 0; mask &= mask - 1) {
                    action.accept(robot * CHANNEL_COUNT + Integer.numberOfTrailingZeros(mask));
                }
            }
        }
    }
}
