package dev.koru.api.endpoint;

import static dev.koru.api.access.Role.ADMIN;
import static dev.koru.api.access.Role.VIEWER;
import static dev.koru.api.endpoint.Endpoint.Kind.ACTION;
import static dev.koru.api.endpoint.Endpoint.Kind.READ;
import static dev.koru.api.endpoint.Endpoint.Kind.REPAIR;
import static dev.koru.api.endpoint.Endpoint.Kind.SLOW_ACTION;
import static dev.koru.api.endpoint.Endpoint.Kind.SLOW_READ;

import dev.koru.api.access.Role;
import dev.koru.api.cluster.BackupFileQuery;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.cluster.RegionAssignment;
import dev.koru.api.cluster.RepairRequest;
import dev.koru.api.cluster.RequestState;
import dev.koru.api.cluster.RequestStateQuery;
import dev.koru.api.cluster.Settings;
import dev.koru.api.cluster.SiteSync;
import dev.koru.api.cluster.SiteSyncResult;

/** The endpoints of nodes, settings and backups. */
public final class ClusterEndpoints {
    public static final Endpoint<NoParameters, ClusterStatus> GET_CLUSTER =
            Endpoint.of(READ, "/cluster", VIEWER, NoParameters.class, ClusterStatus.class, "Get the cluster status");
    public static final Endpoint<NodeSpec, ClusterStatus> ADD_NODE =
            Endpoint.of(SLOW_ACTION, "/nodes", ADMIN, NodeSpec.class, ClusterStatus.class, "Add a node");
    public static final Endpoint<NoParameters, ClusterStatus> REMOVE_NODE = Endpoint.of(
            SLOW_ACTION, "/nodes/{name}/remove", ADMIN, NoParameters.class, ClusterStatus.class, "Remove a node");
    public static final Endpoint<NodeSpec, ClusterStatus> REPLACE_NODE = Endpoint.of(
            SLOW_ACTION,
            "/nodes/{name}/replace",
            ADMIN,
            NodeSpec.class,
            ClusterStatus.class,
            "Replace a node with a new one");
    public static final Endpoint<RegionAssignment, ClusterStatus> SET_REGIONS = Endpoint.of(
            SLOW_ACTION,
            "/cluster/regions",
            ADMIN,
            RegionAssignment.class,
            ClusterStatus.class,
            "Set the regions of nodes");
    public static final Endpoint<RepairRequest, ClusterStatus> OVERRIDE_RESTART_RULE = Endpoint.of(
            REPAIR,
            "/nodes/{name}/override-restart-rule",
            ADMIN,
            RepairRequest.class,
            ClusterStatus.class,
            "Let a restarted node vote without hearing from its peers");
    public static final Endpoint<RepairRequest, ClusterStatus> OVERRIDE_ALL_RESTART_RULES = Endpoint.of(
            REPAIR,
            "/cluster/override-restart-rule",
            ADMIN,
            RepairRequest.class,
            ClusterStatus.class,
            "Let every restarted node vote without hearing from its peers");
    public static final Endpoint<RepairRequest, ClusterStatus> REJOIN_NODE = Endpoint.of(
            REPAIR,
            "/nodes/{name}/rejoin",
            ADMIN,
            RepairRequest.class,
            ClusterStatus.class,
            "Let a node discard the logs that a restore or a forced recovery superseded");
    public static final Endpoint<NoParameters, Settings> GET_SETTINGS =
            Endpoint.of(READ, "/settings", VIEWER, NoParameters.class, Settings.class, "Show the cluster settings");
    public static final Endpoint<Settings, Settings> CHANGE_SETTINGS =
            Endpoint.of(ACTION, "/settings", ADMIN, Settings.class, Settings.class, "Change cluster settings");
    public static final Endpoint<SiteSync, SiteSyncResult> SYNC_SITE_NODE = Endpoint.of(
            ACTION, "/site-nodes/sync", null, SiteSync.class, SiteSyncResult.class, "Send a site node its baselines");
    public static final Endpoint<NoParameters, byte[]> CREATE_BACKUP = Endpoint.of(
            SLOW_READ, "/backup", Role.BACKUP, NoParameters.class, byte[].class, "Download the controller state");
    public static final Endpoint<BackupFileQuery, byte[]> READ_BACKUP_FILE = Endpoint.of(
            READ, "/backup/file", Role.BACKUP, BackupFileQuery.class, byte[].class, "Download a page of a model file");
    public static final Endpoint<RequestStateQuery, RequestState> GET_REQUEST_STATE = Endpoint.of(
            READ,
            "/request-state",
            null,
            RequestStateQuery.class,
            RequestState.class,
            "Check whether a slow request is still running");

    private ClusterEndpoints() {}
}
