package dev.koru.api.csv;

import dev.koru.api.ApiException;
import dev.koru.api.Times;
import dev.koru.api.Validation;
import java.math.BigDecimal;
import java.text.Normalizer;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** One data row. Its accessors throw {@link ApiException} with the line, the column and the value. */
record CsvRow(int lineNumber, List<String> columns, List<String> cells) {
    private static final Pattern HEX_ID = Pattern.compile("\\p{XDigit}{16}");

    /** Data frames write 8 as "8.0", and 100000 as "1e+05". "8.000" could mean 8,000. */
    private static final Pattern COUNT = Pattern.compile("[0-9]+(\\.00?)?|[0-9]+([.,][0-9]+)?[eE][+-]?[0-9]{1,2}");

    private static final Pattern DECIMAL =
            Pattern.compile("(?![1-9][0-9]{0,2}[.,][0-9]{3}$)[0-9]{1,12}[.,][0-9]+([eE][+-]?0?[0-9])?");

    private static final Pattern SCIENTIFIC_NOTATION = Pattern.compile("[0-9]([.,][0-9]+)?E\\+[0-9]+");

    private static final int MAX_COUNT_DIGITS = 12;

    /** Returns the empty string if the file or the row lacks the column. */
    String getText(String column) {
        int index = columns.indexOf(column);
        return index >= 0 && index < cells.size() ? cells.get(index) : "";
    }

    /** Returns a nonempty single-line value of bounded length. */
    String getLabel(String column) {
        String value = getText(column);
        if (value.isEmpty()) {
            throw createError(column + " is empty");
        }
        if (value.length() > Validation.MAX_LABEL_LENGTH) {
            throw createError(column, value, "is longer than " + Validation.MAX_LABEL_LENGTH + " characters");
        }
        for (int offset = 0; offset < value.length(); offset++) {
            char character = value.charAt(offset);
            if (Character.isISOControl(character) || Character.getType(character) == Character.FORMAT) {
                throw createError(column, value, "contains the invisible character U+%04X".formatted((int) character));
            }
        }
        return value;
    }

    /** Like {@link #getLabel}, but refuses a rounded number, which can stand for several identifiers. */
    String getIdentifier(String column) {
        String value = getLabel(column);
        if (value.contains("E+") && SCIENTIFIC_NOTATION.matcher(value).matches()) {
            throw createError(column, value, "is a number that a spreadsheet rounded; format the column as text");
        }
        return value;
    }

    long getCount(String column) {
        String value = getLabel(column);
        BigDecimal count =
                COUNT.matcher(value).matches() ? new BigDecimal(value.replace(',', '.')).stripTrailingZeros() : null;
        if (count == null || count.scale() > 0 || count.precision() - count.scale() > MAX_COUNT_DIGITS) {
            throw createError(column, value, "must be a non-negative integer of at most 12 digits, without separators");
        }
        return count.longValueExact();
    }

    /** Like {@link #getCount}, but rounds a decimal fraction. "3.600" is refused, because it could mean 3,600. */
    long getRoundedCount(String column) {
        String value = getLabel(column);
        double number = DECIMAL.matcher(value).matches() ? Double.parseDouble(value.replace(',', '.')) : Double.NaN;
        return number < Math.pow(10, MAX_COUNT_DIGITS) ? Math.round(number) : getCount(column);
    }

    String getHexId(String column) {
        String value = getLabel(column);
        if (!HEX_ID.matcher(value).matches()) {
            throw createError(column, value, "must be 16 hex digits");
        }
        return value.toLowerCase(Locale.ROOT);
    }

    boolean getFlag(String column) {
        String value = getLabel(column);
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "true", "1" -> true;
            case "false", "0" -> false;
            default -> throw createError(column, value, "must be true or false");
        };
    }

    Instant getTime(String column) {
        String value = getLabel(column);
        return Times.parseTime(value).orElseThrow(() -> createError(column, value, "must be " + Times.DESCRIPTION));
    }

    ApiException createError(String column, String value, String problem) {
        return createError(column + " " + Validation.quote(value) + " " + problem);
    }

    ApiException createError(String message) {
        return ApiException.invalid("line " + lineNumber + ": " + message);
    }

    /** Removes differences that a reader cannot see: surrounding and no-break spaces, and Unicode composition. */
    static String normalizeText(String text) {
        return Normalizer.normalize(text.replace('\u00a0', ' ').strip(), Normalizer.Form.NFC);
    }
}
