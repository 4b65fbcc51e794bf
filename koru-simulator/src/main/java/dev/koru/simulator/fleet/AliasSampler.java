package dev.koru.simulator.fleet;

import java.util.SplittableRandom;

/**
 * Draws indexes in proportion to weights, by Walker's alias method. The tables of a fleet exceed a core's cache, so it
 * draws in batches, whose cache misses overlap. Not thread-safe.
 */
final class AliasSampler {
    private static final int BATCH_SIZE = 32;

    /** The upper half is an index's threshold of 31 bits, and the lower half its alias. */
    private final long[] entries;

    private final int[] batch = new int[BATCH_SIZE];
    private int remainingCount;

    AliasSampler(int size) {
        entries = new long[size];
    }

    /** {@code totalWeight} must be the positive sum of {@code weights}. */
    void setWeights(double[] weights, double totalWeight) {
        int size = entries.length;
        double scale = size / totalWeight;
        double[] shares = new double[size];
        // Indexes with a share below 1 fill this stack from its start, and the others from its end.
        int[] stack = new int[size];
        int smallCount = 0;
        int largeStart = size;
        for (int index = 0; index < size; index++) {
            entries[index] = index;
            shares[index] = weights[index] * scale;
            stack[shares[index] < 1 ? smallCount++ : --largeStart] = index;
        }
        while (smallCount > 0 && largeStart < size) {
            int small = stack[--smallCount];
            int large = stack[largeStart];
            entries[small] = ((long) (Math.max(0, shares[small]) * 0x1p31) << 32) | large;
            shares[large] -= 1 - shares[small];
            if (shares[large] < 1) {
                largeStart++;
                stack[smallCount++] = large;
            }
        }
        remainingCount = 0;
    }

    int drawIndex(SplittableRandom random) {
        if (remainingCount == 0) {
            fillBatch(random);
        }
        return batch[--remainingCount];
    }

    int prefetchBatch() {
        return batch[(remainingCount - 1) & (BATCH_SIZE - 1)];
    }

    private void fillBatch(SplittableRandom random) {
        for (int position = 0; position < BATCH_SIZE; position++) {
            long bits = random.nextLong();
            int index = (int) (((bits >>> 32) * entries.length) >>> 32);
            long entry = entries[index];
            int belowThresholdMask = (((int) bits >>> 1) - (int) (entry >>> 32)) >> 31;
            batch[position] = (index & belowThresholdMask) | ((int) entry & ~belowThresholdMask);
        }
        remainingCount = BATCH_SIZE;
    }
}
