package dev.koru.api.csv;

import dev.koru.api.fleet.ImportOptions;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The inventory file: one robot per row. */
public final class InventoryCsv {
    private static final List<String> COLUMNS = List.of("robot_id", "site", "hardware_revision", "task");
    private static final Pattern SCIENTIFIC_NOTATION = Pattern.compile("[0-9]([.,][0-9]+)?E\\+[0-9]+");

    private final LabelPool sites = new LabelPool("site");
    private final LabelPool hardwareRevisions = new LabelPool("hardware_revision");
    private final LabelPool tasks = new LabelPool("task");
    private final Map<String, Integer> lineNumbersByRobot = new HashMap<>();

    private @Nullable LabelColumns labelColumns;

    private InventoryCsv() {}

    /** Reads an inventory. Throws {@link ApiException} with the line and the cause if it is invalid. */
    public static List<InventoryRow> read(InputStream input) throws IOException {
        return readImport(input, Long.MAX_VALUE, new ImportOptions(false, false))
                .robots();
    }

    /** Reads an upload, and stops at the first row beyond {@code maxRowCount}. */
    public static InventoryImport readImport(InputStream input, long maxRowCount, ImportOptions options)
            throws IOException {
        InventoryCsv reader = new InventoryCsv();
        List<InventoryRow> rows = CsvTable.read(input, COLUMNS, maxRowCount, reader::parseRow);
        LabelColumns labels = Objects.requireNonNull(reader.labelColumns);
        return new InventoryImport(
                labels.labelRows(rows), options.replace(), options.confirm(), labels.listIgnoredColumns());
    }

    /** Writes the required columns only. */
    public static byte[] format(List<InventoryRow> robots) {
        return CsvTable.formatFile(
                COLUMNS,
                robots.stream()
                        .map(robot -> List.of(robot.robotId(), robot.site(), robot.hardwareRevision(), robot.task())));
    }

    private InventoryRow parseRow(CsvRow row) {
        String robotId = row.getLabel("robot_id");
        if (robotId.contains("E+") && SCIENTIFIC_NOTATION.matcher(robotId).matches()) {
            throw row.createError(
                    "robot_id", robotId, "is a number that a spreadsheet rounded; format the column as text");
        }
        Integer firstLineNumber = lineNumbersByRobot.putIfAbsent(robotId, row.lineNumber());
        if (firstLineNumber != null) {
            throw row.createError("robot_id", robotId, "is a duplicate of line " + firstLineNumber);
        }
        InventoryRow robot =
                new InventoryRow(robotId, sites.readLabel(row), hardwareRevisions.readLabel(row), tasks.readLabel(row));
        if (labelColumns == null) {
            labelColumns = new LabelColumns(row.columns().stream()
                    .filter(column -> !COLUMNS.contains(column))
                    .toList());
        }
        labelColumns.addRow(row, robot.toCohortKey());
        return robot;
    }
}
