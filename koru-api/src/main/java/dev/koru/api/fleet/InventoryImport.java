package dev.koru.api.fleet;

import java.util.List;

/**
 * An inventory change.
 *
 * @param replace whether robots that are absent from {@code robots} are retired
 * @param confirm whether the import may change the model of existing robots, or retire many robots
 * @param ignoredColumns the extra columns of the file that are not valid as labels
 */
public record InventoryImport(
        List<InventoryRow> robots, boolean replace, boolean confirm, List<String> ignoredColumns) {
    public InventoryImport(List<InventoryRow> robots, boolean replace, boolean confirm) {
        this(robots, replace, confirm, List.of());
    }

    /** Creates an unconfirmed import. */
    public InventoryImport(List<InventoryRow> robots, boolean replace) {
        this(robots, replace, false);
    }
}
