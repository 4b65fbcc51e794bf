package dev.koru.cli.common;

import dev.koru.api.json.Json;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Locale-independent formats for terminal output. An absent value is shown as {@code -}. */
public final class TextFormats {
    private static final String ABSENT = "-";
    private static final int SHORT_DIGEST_LENGTH = 12;
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    private TextFormats() {}

    /** Formats a value on one line. Control characters are replaced, so that stored text cannot drive the terminal. */
    public static String formatValue(@Nullable Object value) {
        if (value instanceof Enum<?> constant) {
            return Json.formatEnum(constant).replace('_', ' ');
        }
        if (value instanceof Instant time) {
            return time.truncatedTo(ChronoUnit.SECONDS).toString();
        }
        if (value instanceof Boolean flag) {
            return flag ? "yes" : "no";
        }
        if (value instanceof List<?> list) {
            return list.stream().map(TextFormats::formatValue).collect(Collectors.joining(","));
        }
        return value == null
                ? ABSENT
                : CONTROL_CHARACTER.matcher(value.toString()).replaceAll(" ");
    }

    /** {@code noun} is a singular that forms its plural with an s. */
    public static String formatCount(long count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }

    public static String formatCohort(String site, String hardwareRevision, String task) {
        return String.join("/", site, hardwareRevision, task);
    }

    public static String formatDigest(@Nullable String digest) {
        return digest == null ? ABSENT : digest.substring(0, Math.min(digest.length(), SHORT_DIGEST_LENGTH));
    }

    /** Applies a {@link String#format} pattern with one floating-point conversion. */
    public static String formatNumber(String pattern, @Nullable Double value) {
        return value == null ? ABSENT : String.format(Locale.ROOT, pattern, value);
    }

    public static String formatMillis(@Nullable Long millis) {
        return formatSeconds(millis == null ? null : millis / 1000.0);
    }

    public static String formatSeconds(@Nullable Double seconds) {
        if (seconds == null) {
            return ABSENT;
        }
        if (seconds < 1) {
            return formatNumber("%.0f ms", seconds * 1000);
        }
        if (seconds < 120) {
            return formatNumber("%.1f s", seconds);
        }
        return seconds < 7200 ? formatNumber("%.0f min", seconds / 60) : formatNumber("%.1f h", seconds / 3600);
    }

    /** Returns a heading with one indented line per item, or an empty string if there are no items. */
    public static String formatSection(String heading, List<String> items) {
        return items.isEmpty()
                ? ""
                : items.stream()
                        .map(item -> "  - " + formatValue(item) + "\n")
                        .collect(Collectors.joining("", "\n" + heading + ":\n", ""));
    }
}
