package dev.koru.http.route;

import dev.koru.api.endpoint.FleetEndpoints;
import dev.koru.api.fleet.FleetApi;

/** Connects the {@link FleetEndpoints} to the {@link FleetApi}. */
final class FleetRoutes {
    private FleetRoutes() {}

    static void bindEndpoints(EndpointRouter router, FleetApi fleet, UploadHandlers uploads) {
        router.bind(FleetEndpoints.GET_FLEET, call -> fleet.getSummary());
        router.bind(FleetEndpoints.IMPORT_INVENTORY, uploads::importInventory);
        router.bind(FleetEndpoints.PREVIEW_IMPORT, uploads::previewImport);
        router.bind(FleetEndpoints.RETIRE_ROBOTS, call -> fleet.retireRobots(call.context(), call.request()));
        router.bindList(FleetEndpoints.LIST_COHORTS, call -> fleet.listCohorts(call.request()));
        router.bindList(FleetEndpoints.LIST_ROBOTS, call -> fleet.listRobots(call.request()));
    }
}
