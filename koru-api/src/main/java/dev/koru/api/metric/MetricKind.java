package dev.koru.api.metric;

/** How the readings of a metric are judged. */
public enum MetricKind {
    /** A counter of rare events, per working time. */
    INCIDENTS,
    /** A counter of failures, per count of the counter with the suffix {@code _attempts}. */
    FAILURES,
    /** A counter of finished work, per working time. */
    COMPLETIONS,
    /** Measured values, by their mean or by the share beyond a limit. */
    VALUES;

    public boolean countsEvents() {
        return this == INCIDENTS || this == FAILURES;
    }

    public MetricSpec.Direction getDefaultDirection() {
        return this == COMPLETIONS ? MetricSpec.Direction.LOWER : MetricSpec.Direction.HIGHER;
    }
}
