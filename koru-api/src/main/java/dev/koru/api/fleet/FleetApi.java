package dev.koru.api.fleet;

import dev.koru.api.MutationContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Inventory operations. See {@link dev.koru.api.ControllerApi} for the threading and durability contract. */
public interface FleetApi {
    /** Atomically adds the listed robots and moves those whose cohort differs. */
    CompletableFuture<FleetSummary> importInventory(MutationContext context, InventoryImport request);

    /** Computes what {@link #importInventory} would do, and changes nothing. */
    CompletableFuture<ImportPreview> previewImport(InventoryImport request);

    CompletableFuture<FleetSummary> retireRobots(MutationContext context, RobotRetirement request);

    CompletableFuture<FleetSummary> getSummary();

    /** Lists all cohorts in order of id. */
    CompletableFuture<List<Cohort>> listCohorts(ComponentQuery query);

    default CompletableFuture<List<Cohort>> listCohorts() {
        return listCohorts(ComponentQuery.MAIN);
    }

    /** Lists the matching robots in order of id. */
    CompletableFuture<List<Robot>> listRobots(RobotQuery query);
}
