package dev.koru.simulator.scenario;

import java.math.BigDecimal;
import java.time.Duration;

/** Argument checks for scenario records. The loader prefixes each message with the record's key path. */
public final class Checks {
    private Checks() {}

    public static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }

    public static void requireRange(String key, double value, double minimum, double maximum) {
        if (!(value >= minimum && value <= maximum)) {
            throw new IllegalArgumentException("%s must be between %s and %s, but is %s"
                    .formatted(key, formatNumber(minimum), formatNumber(maximum), formatNumber(value)));
        }
    }

    public static void requirePositive(String key, Duration value) {
        require(value.toMillis() > 0, key + " must be at least 1ms");
    }

    public static void requireFraction(String key, double value) {
        require(value > 0 && value <= 1, key + " must be above 0 and at most 1, but is " + formatNumber(value));
    }

    /** {@code maximum} must be a whole number of days, or of minutes if it is below one day. */
    public static void requireAtMost(String key, Duration value, Duration maximum) {
        require(
                value.compareTo(maximum) <= 0,
                key + " must be at most "
                        + (maximum.toDays() > 0 ? maximum.toDays() + "d" : maximum.toMinutes() + "m"));
    }

    /** Checks the keys {@code min_SUFFIX} and {@code max_SUFFIX}. */
    public static <T extends Comparable<T>> void requireOrdered(String suffix, T minimum, T maximum) {
        require(minimum.compareTo(maximum) <= 0, "min_%s must not exceed max_%s".formatted(suffix, suffix));
    }

    private static String formatNumber(double value) {
        return Double.isFinite(value)
                ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
                : Double.toString(value);
    }
}
