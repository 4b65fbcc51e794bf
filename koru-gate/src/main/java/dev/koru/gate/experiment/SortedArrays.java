package dev.koru.gate.experiment;

import java.util.function.IntPredicate;

/** Binary search for a boundary, which {@link java.util.Arrays#binarySearch} leaves undefined among equal values. */
public final class SortedArrays {
    private SortedArrays() {}

    /** Returns the number of indexes below {@code length} that pass {@code leading}. They must come before all others. */
    public static int countLeading(int length, IntPredicate leading) {
        int low = 0;
        int high = length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (leading.test(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
