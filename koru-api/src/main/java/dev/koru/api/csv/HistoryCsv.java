package dev.koru.api.csv;

import dev.koru.api.report.HistoryRow;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The baseline history file: one row per cohort and period. */
public final class HistoryCsv {
    private static final List<String> COLUMNS = EventColumns.appendNames(
            "site", "hardware_revision", "task", "start_time", "duration_seconds", "working_seconds");

    private final Collection<String> counterNames;
    private final LabelPool sites = new LabelPool("site");
    private final LabelPool hardwareRevisions = new LabelPool("hardware_revision");
    private final LabelPool tasks = new LabelPool("task");
    private final Map<Period, Integer> lineNumbersByPeriod = new HashMap<>();

    private record Period(String site, String hardwareRevision, String task, Instant startTime) {}

    private HistoryCsv(Collection<String> counterNames) {
        this.counterNames = counterNames;
    }

    /** Reads a history file. Throws {@link ApiException} with the line and the cause if it is invalid. */
    public static List<HistoryRow> read(InputStream input) throws IOException {
        return read(input, Long.MAX_VALUE, List.of());
    }

    /** Also reads the columns that {@code counterNames} lists, and stops at the first row beyond {@code maxRowCount}. */
    public static List<HistoryRow> read(InputStream input, long maxRowCount, Collection<String> counterNames)
            throws IOException {
        return CsvTable.read(input, COLUMNS, maxRowCount, new HistoryCsv(counterNames)::parseRow);
    }

    public static byte[] format(List<HistoryRow> rows) {
        List<String> names = rows.stream()
                .flatMap(row -> row.counters().keySet().stream())
                .distinct()
                .sorted()
                .toList();
        return CsvTable.formatFile(
                Stream.concat(COLUMNS.stream(), names.stream()).toList(),
                rows.stream().map(row -> listCells(row, names)));
    }

    private static List<Object> listCells(HistoryRow row, List<String> names) {
        List<Object> cells = EventColumns.appendCounts(
                List.of(
                        row.site(),
                        row.hardwareRevision(),
                        row.task(),
                        row.startTime(),
                        row.durationSeconds(),
                        row.workingSeconds()),
                row.events());
        names.forEach(name -> cells.add(Objects.toString(row.counters().get(name), "")));
        return cells;
    }

    private HistoryRow parseRow(CsvRow row) {
        Period period = new Period(
                sites.readLabel(row),
                hardwareRevisions.readLabel(row),
                tasks.readLabel(row),
                row.getTime("start_time"));
        Integer firstLineNumber = lineNumbersByPeriod.putIfAbsent(period, row.lineNumber());
        if (firstLineNumber != null) {
            throw row.createError("the cohort and start_time are a duplicate of line " + firstLineNumber);
        }
        long durationSeconds = row.getCount("duration_seconds");
        if (durationSeconds == 0) {
            throw row.createError("duration_seconds must be positive");
        }
        return new HistoryRow(
                period.site(),
                period.hardwareRevision(),
                period.task(),
                period.startTime(),
                durationSeconds,
                row.getRoundedCount("working_seconds"),
                EventColumns.readCounts(row),
                counterNames.stream()
                        .filter(name -> !row.getText(name).isEmpty())
                        .collect(Collectors.toUnmodifiableMap(Function.identity(), row::getCount)));
    }
}
