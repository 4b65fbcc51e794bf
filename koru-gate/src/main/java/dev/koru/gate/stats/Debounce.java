package dev.koru.gate.stats;

/** The limits of the rest that follows a robot's event, during which it adds neither events nor exposure. */
public final class Debounce {
    private static final int MIN_RESTING_LIMIT = 5;
    private static final double EXPECTED_EVENTS_PER_REST = 0.015;
    private static final double EXPECTED_EVENTS_PER_EXTENSION = 0.05;
    private static final long MIN_REST_MILLIS = 30_000;
    private static final long MAX_REST_MILLIS = 600_000;

    private Debounce() {}

    /** Returns the length of a rest in a cohort that has {@code rate} events per robot-second. */
    public static long computeRestMillis(double rate) {
        return (long) Math.max(MIN_REST_MILLIS, Math.min(MAX_REST_MILLIS, 1000 * EXPECTED_EVENTS_PER_REST / rate));
    }

    /**
     * Returns how long a resting robot keeps resting after a further incident, in a metric with {@code rate}. There is no minimum, so a frequent metric cannot keep a robot resting in a rare one.
     */
    public static long computeExtensionMillis(double rate) {
        return (long) Math.min(MAX_REST_MILLIS, 1000 * EXPECTED_EVENTS_PER_EXTENSION / rate);
    }

    /** Returns how many of a cohort's {@code activeCount} robots may rest at once. */
    public static int computeRestingLimit(int activeCount) {
        return Math.max(MIN_RESTING_LIMIT, activeCount / 2);
    }
}
