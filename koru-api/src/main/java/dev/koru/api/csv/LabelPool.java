package dev.koru.api.csv;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.fleet.Spellings;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The distinct values of one column. It shares one string per value, and rejects two spellings of one name,
 * which would split a cohort silently.
 */
final class LabelPool {
    private static final int MAX_LABEL_COUNT = 100_000;
    private static final Pattern SPREADSHEET_ERROR = Pattern.compile("#(N/A|[A-Z/0]+[!?])");

    private final String column;
    private final Map<String, String> labels = new HashMap<>();
    private final Map<String, String> labelsByFoldedForm = new HashMap<>();

    LabelPool(String column) {
        this.column = column;
    }

    String readLabel(CsvRow row) {
        String label = row.getLabel(column);
        String shared = labels.putIfAbsent(label, label);
        if (shared != null) {
            return shared;
        }
        if (labels.size() > MAX_LABEL_COUNT) {
            throw row.createError(column + " has more than " + MAX_LABEL_COUNT + " distinct values");
        }
        if (CsvHeader.normalizeName(label).equals(column)) {
            throw row.createError(column, label, "repeats the header");
        }
        findSpellingError(row, label).ifPresent(error -> {
            throw error;
        });
        return label;
    }

    /** Compares {@code label}, the value of the column in {@code row}, with those of earlier calls. */
    Optional<ApiException> findSpellingError(CsvRow row, String label) {
        if (SPREADSHEET_ERROR.matcher(label).matches()) {
            return Optional.of(row.createError(column, label, "is a spreadsheet error value"));
        }
        return Optional.ofNullable(labelsByFoldedForm.putIfAbsent(Spellings.foldName(label), label))
                .filter(similar -> !similar.equals(label))
                .map(similar -> row.createError(
                        column, label, "differs from the earlier " + Validation.quote(similar) + Spellings.DIFFERENCE));
    }
}
