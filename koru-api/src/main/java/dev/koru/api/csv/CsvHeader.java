package dev.koru.api.csv;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/**
 * The header row of a CSV file.
 *
 * @param lineIndex number of lines before the header, such as a title
 * @param columns normalized column names
 */
record CsvHeader(int lineIndex, char separator, List<String> columns) {
    private static final String SEPARATORS = ",;\t|";
    private static final int MAX_PREAMBLE_LINES = 20;

    /** Finds the first line of {@code prefix} that names all of {@code requiredColumns}. */
    static CsvHeader findHeader(String prefix, List<String> requiredColumns) throws IOException {
        List<String> lines = prefix.lines().limit(MAX_PREAMBLE_LINES).toList();
        List<String> fewestMissing = requiredColumns;
        for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
            for (int separatorIndex = 0; separatorIndex < SEPARATORS.length(); separatorIndex++) {
                char separator = SEPARATORS.charAt(separatorIndex);
                List<String> columns = parseColumns(lines.get(lineIndex), separator);
                List<String> missing = requiredColumns.stream()
                        .filter(column -> !columns.contains(column))
                        .toList();
                if (missing.isEmpty()) {
                    requiredColumns.forEach(column -> Validation.require(
                            Collections.frequency(columns, column) == 1,
                            "the header has the column " + column + " more than once"));
                    return new CsvHeader(lineIndex, separator, columns);
                }
                fewestMissing = missing.size() < fewestMissing.size() ? missing : fewestMissing;
            }
        }
        throw ApiException.invalid("expected a CSV header with the columns " + String.join(",", requiredColumns)
                + "; missing: " + String.join(", ", fewestMissing));
    }

    /** Maps spellings such as "Robot ID" to {@code robot_id}. */
    static String normalizeName(String name) {
        return CsvRow.normalizeText(name).toLowerCase(Locale.ROOT).replaceAll("[ -]+", "_");
    }

    private static List<String> parseColumns(String line, char separator) throws IOException {
        List<String> columns = new ArrayList<>();
        try (CsvParser parser = CsvTable.createParser(new StringReader(line), separator)) {
            CsvTable.readCells(parser, columns);
        } catch (JsonProcessingException notCsvWithThisSeparator) {
            return List.of();
        }
        return columns.stream().map(CsvHeader::normalizeName).toList();
    }
}
