package dev.koru.api;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Locale;
import java.util.Optional;

/** The one syntax of times in files, requests and command options. */
public final class Times {
    /** For error messages. */
    public static final String DESCRIPTION = "an ISO 8601 time with an offset, such as 2027-01-31T08:00:00Z";

    private static final DateTimeFormatter FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .appendPattern("[XXX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private Times() {}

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
