package dev.koru.simulator.measurement;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The extremes and the nearest-rank percentiles of {@code count} times. */
public record Distribution(int count, long first, long p50, long p90, long p99, long p999, long last) {
    /** Returns null if there are no values. */
    static @Nullable Distribution summarizeValues(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted.length == 0
                ? null
                : new Distribution(
                        sorted.length,
                        sorted[0],
                        getPermille(sorted, 500),
                        getPermille(sorted, 900),
                        getPermille(sorted, 990),
                        getPermille(sorted, 999),
                        sorted[sorted.length - 1]);
    }

    private static long getPermille(long[] sorted, long permille) {
        return sorted[(int) ((sorted.length * permille + 999) / 1_000) - 1];
    }
}
