package dev.koru.gate.detector.dense;

import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Tolerances;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The numerator of one dense metric in some cohorts and time, and the one that their baselines predict. */
public record DenseChange(double observed, double expected, double eventCount) {
    static final DenseChange NONE = new DenseChange(0, 0, 0);

    /** A change is gross beyond this severity. */
    static final double GROSS_SEVERITY = 2;

    private static final double MAX_SEVERITY = 8;

    /** A rare metric's noise has heavy tails, so a change must be this many standard deviations of a Poisson count. */
    private static final double MIN_POISSON_DEVIATIONS = 5;

    /** Returns the logarithm of {@code ratio} over that of the first stage's limit, and at most {@link #MAX_SEVERITY}. */
    public static double computeSeverity(MetricDefinition metric, double ratio) {
        return Math.min(MAX_SEVERITY, Math.log(ratio) / Math.log(Tolerances.getLimitRatio(metric, true)));
    }

    /** Returns the sum of the {@code changes} of {@code cohorts} at each of their sites. */
    static Map<Integer, DenseChange> sumSites(Layout layout, IntStream cohorts, IntFunction<DenseChange> changes) {
        Map<Integer, DenseChange> sites = new TreeMap<>();
        cohorts.forEach(cohort -> sites.merge(layout.getSite(cohort), changes.apply(cohort), DenseChange::add));
        return sites;
    }

    DenseChange add(DenseChange other) {
        return new DenseChange(observed + other.observed, expected + other.expected, eventCount + other.eventCount);
    }

    DenseChange subtract(DenseChange other) {
        return new DenseChange(observed - other.observed, expected - other.expected, eventCount - other.eventCount);
    }

    /** Returns NaN if nothing was observed or expected. */
    double getRatio() {
        return observed / expected;
    }

    boolean isBeyondCountingNoise() {
        return 2 * Math.abs(Math.sqrt(getRatio()) - 1) * Math.sqrt(eventCount) >= MIN_POISSON_DEVIATIONS;
    }
}
