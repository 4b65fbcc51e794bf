package dev.koru.api.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import dev.koru.api.ApiException;
import dev.koru.api.json.Json;
import dev.koru.api.json.MappingErrors;
import dev.koru.api.report.StoredReport;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The CSV export of stored reports. */
public final class ReportCsv {
    private static final List<String> COLUMNS = EventColumns.appendNames(
            "robot_id",
            "site",
            "session_id",
            "sequence",
            "received_at",
            "age_millis",
            "interval_millis",
            "model_id",
            "working",
            "late");
    /** Exports of earlier releases can lack these columns. A cell of the first two is a JSON object, or empty. */
    private static final List<String> OPTIONAL_COLUMNS = List.of(
            "counters", "values", "posted", "model", "hardware_revision", "task", "component", "rollout", "arm");

    private static final TypeReference<Map<String, Long>> COUNTERS_TYPE = new TypeReference<>() {};
    private static final TypeReference<Map<String, List<Double>>> VALUES_TYPE = new TypeReference<>() {};
    private static final String FORMULA_PREFIXES = "=+-@\t\r'";

    private ReportCsv() {}

    public static String formatHeader() {
        return CsvTable.formatRows(Stream.of(
                Stream.concat(COLUMNS.stream(), OPTIONAL_COLUMNS.stream()).toList()));
    }

    public static String formatRows(List<StoredReport> reports) {
        return CsvTable.formatRows(reports.stream().map(ReportCsv::listCells));
    }

    /** Streams an export to {@code consumer}. Invalid input that the consumer reports is attributed to its line. */
    public static void read(InputStream input, Consumer<StoredReport> consumer) throws IOException {
        CsvTable.forEachRow(input, COLUMNS, row -> {
            StoredReport report = parseRow(row);
            try {
                consumer.accept(report);
            } catch (ApiException | IllegalArgumentException e) {
                throw row.createError(String.valueOf(e.getMessage()));
            }
        });
    }

    private static StoredReport parseRow(CsvRow row) {
        return new StoredReport(
                unescapeFormula(row.getLabel("robot_id")),
                unescapeFormula(row.getLabel("site")),
                row.getHexId("session_id"),
                row.getCount("sequence"),
                row.getTime("received_at"),
                row.getText("age_millis").isEmpty() ? null : row.getCount("age_millis"),
                row.getCount("interval_millis"),
                row.getHexId("model_id"),
                row.getFlag("working"),
                row.getFlag("late"),
                EventColumns.readCounts(row),
                parseObject(row, "counters", COUNTERS_TYPE),
                parseObject(row, "values", VALUES_TYPE),
                row.columns().contains("posted") && row.getFlag("posted"),
                parseOptionalText(row, "model"),
                parseOptionalText(row, "hardware_revision"),
                parseOptionalText(row, "task"),
                parseOptionalText(row, "component"),
                parseOptionalText(row, "rollout"),
                parseOptionalText(row, "arm"));
    }

    private static @Nullable String parseOptionalText(CsvRow row, String column) {
        return row.getText(column).isEmpty() ? null : unescapeFormula(row.getText(column));
    }

    private static <V> Map<String, V> parseObject(CsvRow row, String column, TypeReference<Map<String, V>> type) {
        String text = row.getText(column);
        try {
            return text.isEmpty() ? Map.of() : Objects.requireNonNullElse(Json.MAPPER.readValue(text, type), Map.of());
        } catch (JsonProcessingException e) {
            throw row.createError(column, text, "is invalid: " + MappingErrors.describe(e));
        }
    }

    private static String formatObject(Map<String, ?> object) {
        return object.isEmpty() ? "" : new String(Json.encode(object), UTF_8);
    }

    private static String unescapeFormula(String text) {
        return text.startsWith("'") ? text.substring(1) : text;
    }

    private static List<Object> listCells(StoredReport report) {
        List<Object> cells = EventColumns.appendCounts(
                List.of(
                        escapeFormula(report.robotId()),
                        escapeFormula(report.site()),
                        report.sessionId(),
                        report.sequence(),
                        report.receivedAt(),
                        report.ageMillis() == null ? "" : report.ageMillis(),
                        report.intervalMillis(),
                        report.modelId(),
                        report.working(),
                        report.late()),
                report.events());
        cells.add(formatObject(report.counters()));
        cells.add(formatObject(report.values()));
        cells.add(report.posted());
        Stream.of(
                        report.model(),
                        report.hardwareRevision(),
                        report.task(),
                        report.component(),
                        report.rollout(),
                        report.arm())
                .forEach(text -> cells.add(escapeFormula(Objects.requireNonNullElse(text, ""))));
        return cells;
    }

    /** Prefixes an apostrophe to text that a spreadsheet would evaluate, or that starts with an apostrophe. */
    static String escapeFormula(String text) {
        return !text.isEmpty() && FORMULA_PREFIXES.indexOf(text.charAt(0)) >= 0 ? "'" + text : text;
    }
}
