package dev.koru.benchmark.peers;

import java.util.Arrays;

/** The times at which a statistic reached a new positive maximum. They give the alarm time for any threshold. */
final class RunningMaximum {
    private int[] seconds = new int[4];
    private float[] values = new float[4];
    private int size;

    /** Must be called in time order. */
    void addValue(int second, double value) {
        if ((float) value > getMaximum()) {
            if (size == values.length) {
                seconds = Arrays.copyOf(seconds, 2 * size);
                values = Arrays.copyOf(values, 2 * size);
            }
            seconds[size] = second;
            values[size++] = (float) value;
        }
    }

    double getMaximum() {
        return size == 0 ? 0 : values[size - 1];
    }

    /** Returns the first time at which the statistic exceeded {@code threshold}, or infinity. */
    double findCrossingSeconds(double threshold) {
        int position = Arrays.binarySearch(values, 0, size, (float) threshold);
        int index = position >= 0 ? position + 1 : -position - 1;
        return index < size ? seconds[index] : Double.POSITIVE_INFINITY;
    }
}
