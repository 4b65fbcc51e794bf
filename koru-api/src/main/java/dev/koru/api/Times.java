package dev.koru.api;

import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The one syntax of times and durations in files, requests and command options. */
public final class Times {
    /** For error messages. */
    public static final String DESCRIPTION = "an ISO 8601 time with an offset, such as 2027-01-31T08:00:00Z";

    private static final DateTimeFormatter FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .appendPattern("[XXX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    public static final String DURATION_DESCRIPTION = "a duration with a unit (ms, s, m, h or d), such as 30s";

    private static final Pattern DURATION = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9})?) ?(ms|s|m|h|d)");

    private Times() {}

    /** Reads durations such as {@code 250ms}, {@code 1.5s}, {@code 10m}, {@code 4h} and {@code 7d}. */
    public static Optional<Duration> parseDuration(String text) {
        Matcher matcher = DURATION.matcher(text);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        double unitMillis = switch (matcher.group(2)) {
            case "s" -> 1_000;
            case "m" -> 60_000;
            case "h" -> 3_600_000;
            case "d" -> 86_400_000;
            default -> 1;
        };
        return Optional.of(Duration.ofMillis(Math.round(Double.parseDouble(matcher.group(1)) * unitMillis)));
    }

    /** Returns empty if {@code text} is invalid, or has no offset and so is ambiguous. */
    public static Optional<Instant> parseTime(String text) {
        try {
            return Optional.of(
                    OffsetDateTime.parse(text.replace(' ', 'T'), FORMAT).toInstant());
        } catch (DateTimeParseException invalid) {
            return Optional.empty();
        }
    }
}
