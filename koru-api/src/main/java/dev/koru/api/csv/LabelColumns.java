package dev.koru.api.csv;

import dev.koru.api.ApiException;
import dev.koru.api.Labels;
import dev.koru.api.fleet.InventoryRow;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Collects the values of an inventory's extra columns by cohort. A column that describes single robots, such as a serial
 * number or a comment, is dropped as a whole.
 */
final class LabelColumns {
    private final List<String> extraColumns;
    private final List<String> keys;
    private final Map<String, Map<List<String>, Set<String>>> labelsByKeyAndCohort = new TreeMap<>();
    private final Map<String, LabelPool> poolsByKey = new HashMap<>();
    /** The first error of each column. It counts only if the column is not dropped. */
    private final Map<String, ApiException> errorsByKey = new LinkedHashMap<>();

    LabelColumns(List<String> extraColumns) {
        this.extraColumns = extraColumns;
        keys = extraColumns.stream()
                .filter(column -> !column.contains("="))
                .distinct()
                .limit(Labels.MAX_KEY_COUNT)
                .toList();
        keys.forEach(key -> labelsByKeyAndCohort.put(key, new HashMap<>()));
    }

    void addRow(CsvRow row, List<String> cohortKey) {
        for (String key : keys) {
            Map<List<String>, Set<String>> labelsByCohort = labelsByKeyAndCohort.get(key);
            if (labelsByCohort != null && !row.getText(key).isEmpty()) {
                String label = key + "=" + row.getText(key);
                Set<String> labels = labelsByCohort.computeIfAbsent(cohortKey, absent -> new TreeSet<>());
                if (!labels.add(label)) {
                    continue;
                }
                if (labels.size() > Labels.MAX_VALUES_PER_COHORT || !Labels.isValid(label)) {
                    labelsByKeyAndCohort.remove(key);
                    errorsByKey.remove(key);
                } else if (!errorsByKey.containsKey(key)) {
                    poolsByKey
                            .computeIfAbsent(key, LabelPool::new)
                            .findSpellingError(row, row.getText(key))
                            .ifPresent(error -> errorsByKey.put(key, error));
                }
            }
        }
    }

    /** Gives each row the labels of its whole cohort, as one shared list. Throws {@link ApiException} for two spellings of a value. */
    List<InventoryRow> labelRows(List<InventoryRow> rows) {
        if (!errorsByKey.isEmpty()) {
            throw errorsByKey.values().iterator().next();
        }
        if (labelsByKeyAndCohort.isEmpty()) {
            return rows;
        }
        Map<List<String>, List<String>> labelsByCohort = new HashMap<>();
        return rows.stream()
                .map(row -> new InventoryRow(
                        row.robotId(),
                        row.site(),
                        row.hardwareRevision(),
                        row.task(),
                        labelsByCohort.computeIfAbsent(row.toCohortKey(), this::listLabels)))
                .toList();
    }

    List<String> listIgnoredColumns() {
        return extraColumns.stream()
                .filter(column -> !labelsByKeyAndCohort.containsKey(column))
                .toList();
    }

    private List<String> listLabels(List<String> cohortKey) {
        return labelsByKeyAndCohort.values().stream()
                .flatMap(labelsByCohort -> labelsByCohort.getOrDefault(cohortKey, Set.of()).stream())
                .toList();
    }
}
