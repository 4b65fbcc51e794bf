package dev.koru.simulator.history;

/**
 * The time limits of the promises.
 *
 * @param clockToleranceMillis the largest error of a difference between two recorded times
 * @param timerToleranceMillis how late the control process may act on an expired lease
 */
public record Bounds(
        long grantTtlMillis,
        long leaseMillis,
        long revertMillis,
        long clockToleranceMillis,
        long timerToleranceMillis) {
    static final long DEFAULT_GRANT_TTL_MILLIS = 1_000;

    /** Returns the limits of a cluster with default settings. */
    public static Bounds withTolerances(long clockToleranceMillis, long timerToleranceMillis) {
        return new Bounds(DEFAULT_GRANT_TTL_MILLIS, 120_000, 30_000, clockToleranceMillis, timerToleranceMillis);
    }
}
