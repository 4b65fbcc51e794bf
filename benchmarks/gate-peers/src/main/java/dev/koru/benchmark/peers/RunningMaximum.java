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

    /** Makes this the maximum of itself and {@code other}, whose times count from {@code offsetSeconds}. */
    void addAll(RunningMaximum other, int offsetSeconds) {
        if (other.size == 0
                || findCrossingSeconds(Math.nextDown((float) other.getMaximum())) <= offsetSeconds + other.seconds[0]) {
            return;
        }
        RunningMaximum merged = new RunningMaximum();
        for (int index = 0, otherIndex = 0; index < size || otherIndex < other.size; ) {
            if (otherIndex == other.size
                    || (index < size && seconds[index] <= offsetSeconds + other.seconds[otherIndex])) {
                merged.addValue(seconds[index], values[index++]);
            } else {
                merged.addValue(offsetSeconds + other.seconds[otherIndex], other.values[otherIndex++]);
            }
        }
        seconds = merged.seconds;
        values = merged.values;
        size = merged.size;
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
