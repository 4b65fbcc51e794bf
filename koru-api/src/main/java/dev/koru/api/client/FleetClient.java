package dev.koru.api.client;

import dev.koru.api.csv.InventoryCsv;
import dev.koru.api.endpoint.FleetEndpoints;
import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.ComponentQuery;
import dev.koru.api.fleet.FleetSummary;
import dev.koru.api.fleet.ImportOptions;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.Robot;
import dev.koru.api.fleet.RobotQuery;
import java.util.List;

/** Shorthands for frequent calls of {@link FleetEndpoints}. */
public record FleetClient(KoruClient client) {
    public FleetSummary importInventory(InventoryImport request) {
        return client.upload(
                FleetEndpoints.IMPORT_INVENTORY,
                new ImportOptions(request.replace(), request.confirm()),
                RequestBody.ofBytes(InventoryCsv.format(request.robots())));
    }

    public List<Cohort> listCohorts() {
        return client.call(FleetEndpoints.LIST_COHORTS, ComponentQuery.MAIN).items();
    }

    public List<Robot> listRobots(RobotQuery query) {
        return client.call(FleetEndpoints.LIST_ROBOTS, query).items();
    }
}
