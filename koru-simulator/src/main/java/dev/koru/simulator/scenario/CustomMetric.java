package dev.koru.simulator.scenario;

import dev.koru.gate.design.Tolerances;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.MetricDefinition;

/**
 * A metric that the simulated robots report. {@link MetricTable} describes the built-in ones in the same way.
 *
 * @param perRobotHour the mean number of incidents, failures, completions or values per working robot-hour
 * @param attemptsPerHour the mean number of successful attempts of a {@code FAILURES} metric
 * @param median the median of a measured value
 * @param share the share of a {@code SHARE} metric's values that exceed {@link #getLimit}
 */
public record CustomMetric(
        String name, Kind kind, double perRobotHour, double attemptsPerHour, double median, double share) {
    private static final double LIMIT_OVER_MEDIAN = 3;

    public CustomMetric {
        Checks.require(
                name != null && name.matches("[a-z][a-z0-9_]{0,39}"),
                "name must be a lowercase letter followed by up to 39 lowercase letters, digits or underscores");
        Checks.requireRange("per_robot_hour", perRobotHour, 0, kind.isDense() ? 108_000 : 3_600);
        Checks.requireRange("attempts_per_hour", attemptsPerHour, 0, 36_000);
        Checks.requireRange("median", median, 1e-9, 1e9);
        Checks.requireRange("share", share, 0, 0.5);
    }

    public double getLimit() {
        return LIMIT_OVER_MEDIAN * median;
    }

    public MetricDefinition toDefinition(int id) {
        MetricDefinition.Builder definition = MetricDefinition.newBuilder()
                .setId(id)
                .setName(name)
                .setLowerIsWorse(kind == Kind.COMPLETIONS)
                .setKind(
                        switch (kind) {
                            case INCIDENTS -> MetricDefinition.Kind.KIND_INCIDENTS;
                            case FAILURES -> MetricDefinition.Kind.KIND_FAILURES;
                            case COMPLETIONS -> MetricDefinition.Kind.KIND_COMPLETIONS;
                            case MEAN, SHARE -> MetricDefinition.Kind.KIND_VALUES;
                        });
        if (kind == Kind.SHARE) {
            definition.setValueLimit(getLimit());
        }
        return definition.build();
    }

    /** Returns whether {@code factor} is a worsening beyond the gate's default tolerance. */
    boolean isHarmfulFactor(double factor) {
        MetricDefinition definition = toDefinition(BuiltInMetrics.FIRST_CUSTOM_ID);
        return perRobotHour > 0
                && Tolerances.getHarmSign(definition) * (factor - Tolerances.getToleratedRatio(definition)) > 0;
    }

    /** What robots report, and how it is judged. */
    public enum Kind {
        INCIDENTS,
        /** Failures per attempt. */
        FAILURES,
        COMPLETIONS,
        /** A measured value with outliers, such as a cycle time, judged by its mean. */
        MEAN,
        /** A measured value, such as a latency, judged by the share beyond a limit. */
        SHARE;

        /** Returns whether the metric is too frequent to be simulated event by event. */
        public boolean isDense() {
            return this != INCIDENTS && this != FAILURES;
        }
    }
}
