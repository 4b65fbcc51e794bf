package dev.koru.api.fleet;

import java.util.List;

/**
 * One robot of an inventory. Its cohort is the triple of site, hardware revision and task.
 *
 * @param labels labels that the robot gives its cohort
 */
public record InventoryRow(String robotId, String site, String hardwareRevision, String task, List<String> labels) {
    public InventoryRow(String robotId, String site, String hardwareRevision, String task) {
        this(robotId, site, hardwareRevision, task, List.of());
    }

    public List<String> toCohortKey() {
        return List.of(site, hardwareRevision, task);
    }
}
