package dev.koru.api;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Argument checks of the request records. Each throws {@link ApiException} with {@link ErrorCode#INVALID}. */
public final class Validation {
    public static final int MAX_LABEL_LENGTH = 128;
    public static final int MAX_PAGE_SIZE = 100_000;
    private static final int MAX_REASON_LENGTH = 1000;
    private static final int MAX_QUOTED_LENGTH = 80;
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
    private static final Pattern IDEMPOTENCY_KEY = Pattern.compile("\\p{Graph}{1,128}");
    private static final Pattern DIGEST = Pattern.compile("[0-9a-f]{64}");

    private Validation() {}

    public static void require(boolean condition, String message) {
        if (!condition) {
            throw ApiException.invalid(message);
        }
    }

    /** Checks the name of a rollout, model, token or webhook. Such names are safe in URLs and file names. */
    public static void requireName(String field, String value) {
        require(
                NAME.matcher(value).matches(),
                field + " must be 1 to 64 letters, digits, '.', '_' or '-' and start with a letter or digit, but is "
                        + quote(value));
    }

    public static void requireHost(String field, String value) {
        require(
                value.matches("[A-Za-z0-9.:-]{1,253}")
                        && value.chars().filter(character -> character == ':').count() != 1,
                field + " must be a host name or an IP address, but is " + quote(value));
    }

    public static void requireDigest(String field, String value) {
        require(DIGEST.matcher(value).matches(), field + " must be a SHA-256 digest of 64 lowercase hex digits");
    }

    public static void requireIdempotencyKey(String key) {
        require(
                IDEMPOTENCY_KEY.matcher(key).matches(),
                "the idempotency key must be 1 to 128 printable ASCII characters without spaces");
    }

    public static void requireReason(@Nullable String reason) {
        require(
                reason == null || reason.length() <= MAX_REASON_LENGTH,
                "reason is longer than " + MAX_REASON_LENGTH + " characters");
    }

    /** Checks that {@code value}, if present, lies in the closed interval. */
    public static void requireRange(String field, @Nullable Number value, long minimum, long maximum) {
        if (value != null && !(value.doubleValue() >= (double) minimum && value.doubleValue() <= (double) maximum)) {
            throw ApiException.invalid(field + " must be between " + minimum + " and " + maximum + ", but is " + value);
        }
    }

    /** Quotes user input for an error message, truncated and without control characters. */
    public static String quote(String value) {
        String truncated = value.length() > MAX_QUOTED_LENGTH ? value.substring(0, MAX_QUOTED_LENGTH) + "..." : value;
        return "'" + truncated.replaceAll("\\p{Cc}", "?") + "'";
    }
}
