package dev.koru.api.csv;

import static java.util.stream.Collectors.flatMapping;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import dev.koru.api.fleet.ImportOptions;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The inventory file: one robot per row. */
public final class InventoryCsv {
    private static final List<String> COLUMNS = List.of("robot_id", "site", "hardware_revision", "task");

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

    /**
     * Writes each label of a cohort in the row of one of its robots.
     *
     * @throws IllegalArgumentException if a cohort has more values for a key than robots
     */
    public static byte[] format(List<InventoryRow> robots) {
        List<String> keys = robots.stream()
                .flatMap(robot -> robot.labels().stream())
                .map(label -> label.substring(0, label.indexOf('=')))
                .distinct()
                .toList();
        Map<List<String>, Set<String>> unwrittenLabels = robots.stream()
                .collect(groupingBy(
                        InventoryRow::toCohortKey,
                        flatMapping(robot -> robot.labels().stream(), toCollection(TreeSet::new))));
        List<List<String>> rows = new ArrayList<>();
        for (InventoryRow robot : robots) {
            List<String> row = new ArrayList<>(List.of(robot.robotId()));
            row.addAll(robot.toCohortKey());
            Set<String> labels = Objects.requireNonNull(unwrittenLabels.get(robot.toCohortKey()));
            for (String key : keys) {
                String prefix = key + "=";
                String label = labels.stream()
                        .filter(text -> text.startsWith(prefix))
                        .findFirst()
                        .orElse(prefix);
                labels.remove(label);
                row.add(label.substring(prefix.length()));
            }
            rows.add(row);
        }
        unwrittenLabels.values().removeIf(Set::isEmpty);
        if (!unwrittenLabels.isEmpty()) {
            throw new IllegalArgumentException(
                    "these cohorts have fewer robots than values of a label: " + unwrittenLabels);
        }
        return CsvTable.formatFile(
                Stream.concat(COLUMNS.stream(), keys.stream()).toList(), rows.stream());
    }

    private InventoryRow parseRow(CsvRow row) {
        String robotId = row.getIdentifier("robot_id");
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
