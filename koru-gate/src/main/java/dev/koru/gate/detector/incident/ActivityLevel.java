package dev.koru.gate.detector.incident;

import dev.koru.gate.design.Layout;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** Estimates how busy a scope's shift is from the incident metrics that are not under test. */
public final class ActivityLevel {
    private static final double MIN_LEVEL = 0.5;
    private static final double MAX_LEVEL = 1.5;
    private static final double PRIOR_EVENT_COUNT = 8;

    /** A candidate can improve a metric, so a level below 1 counts only as far as this many metrics, and all others, show it. */
    private static final int MIN_QUIET_METRIC_COUNT = 2;

    private ActivityLevel() {}

    /** Returns the observed over the expected events of the metrics other than {@code metric}. The functions take a metric. */
    public static double estimateLevel(
            Layout layout, int metric, IntToDoubleFunction counts, IntToDoubleFunction expectedCounts) {
        int[] others = IntStream.range(0, layout.getIncidentMetricCount())
                .filter(other -> other != metric && !layout.isAvailability(other))
                .toArray();
        double[] levels = Arrays.stream(others)
                .filter(other -> expectedCounts.applyAsDouble(other) >= PRIOR_EVENT_COUNT)
                .mapToDouble(other -> counts.applyAsDouble(other) / expectedCounts.applyAsDouble(other))
                .toArray();
        double minLevel = levels.length < MIN_QUIET_METRIC_COUNT
                ? 1
                : Math.min(1, Arrays.stream(levels).reduce(MIN_LEVEL, Math::max));
        return Math.max(
                minLevel,
                Math.min(
                        MAX_LEVEL,
                        shrinkLevel(
                                Arrays.stream(others).mapToDouble(counts).sum(),
                                Arrays.stream(others)
                                        .mapToDouble(expectedCounts)
                                        .sum())));
    }

    static double shrinkLevel(double count, double expectedCount) {
        return (count + PRIOR_EVENT_COUNT) / (expectedCount + PRIOR_EVENT_COUNT);
    }
}
