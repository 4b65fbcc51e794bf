package dev.koru.api.endpoint;

import static dev.koru.api.access.Role.OPERATOR;
import static dev.koru.api.access.Role.VIEWER;
import static dev.koru.api.endpoint.Endpoint.Kind.CSV_UPLOAD;
import static dev.koru.api.endpoint.Endpoint.Kind.READ;
import static dev.koru.api.endpoint.Endpoint.Kind.SLOW_READ;

import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.ComponentQuery;
import dev.koru.api.fleet.FleetSummary;
import dev.koru.api.fleet.ImportOptions;
import dev.koru.api.fleet.ImportPreview;
import dev.koru.api.fleet.Robot;
import dev.koru.api.fleet.RobotQuery;
import dev.koru.api.fleet.RobotRetirement;

/** The endpoints of the inventory. */
public final class FleetEndpoints {
    public static final Endpoint<NoParameters, FleetSummary> GET_FLEET =
            Endpoint.of(READ, "/fleet", VIEWER, NoParameters.class, FleetSummary.class, "Get the size of the fleet");
    public static final Endpoint<ImportOptions, FleetSummary> IMPORT_INVENTORY = Endpoint.of(
            CSV_UPLOAD, "/fleet", OPERATOR, ImportOptions.class, FleetSummary.class, "Import an inventory atomically");
    public static final Endpoint<ImportOptions, ImportPreview> PREVIEW_IMPORT = Endpoint.of(
            CSV_UPLOAD,
            "/fleet/preview",
            OPERATOR,
            ImportOptions.class,
            ImportPreview.class,
            "Preview an import without saving it");
    public static final Endpoint<RobotRetirement, FleetSummary> RETIRE_ROBOTS = Endpoint.of(
            Endpoint.Kind.SLOW_ACTION,
            "/fleet/retire",
            OPERATOR,
            RobotRetirement.class,
            FleetSummary.class,
            "Remove robots from the inventory");
    public static final Endpoint<ComponentQuery, ItemList<Cohort>> LIST_COHORTS = Endpoint.ofList(
            READ, "/cohorts", VIEWER, ComponentQuery.class, Cohort.class, "List cohorts and their models");
    public static final Endpoint<RobotQuery, ItemList<Robot>> LIST_ROBOTS =
            Endpoint.ofList(SLOW_READ, "/robots", VIEWER, RobotQuery.class, Robot.class, "List robots");

    private FleetEndpoints() {}
}
