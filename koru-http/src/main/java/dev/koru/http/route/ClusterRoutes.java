package dev.koru.http.route;

import dev.koru.api.cluster.ClusterApi;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.cluster.Settings;
import dev.koru.api.endpoint.ClusterEndpoints;

/** Connects the {@link ClusterEndpoints} to the {@link ClusterApi}. */
final class ClusterRoutes {
    private ClusterRoutes() {}

    static void bindEndpoints(EndpointRouter router, ClusterApi cluster) {
        router.bind(ClusterEndpoints.GET_CLUSTER, call -> cluster.getStatus());
        router.bind(ClusterEndpoints.ADD_NODE, call -> cluster.addNode(call.context(), checkHost(call.request())));
        router.bind(ClusterEndpoints.REMOVE_NODE, call -> cluster.removeNode(call.context(), call.name()));
        router.bind(
                ClusterEndpoints.REPLACE_NODE,
                call -> cluster.replaceNode(call.context(), call.name(), checkHost(call.request())));
        router.bind(
                ClusterEndpoints.OVERRIDE_RESTART_RULE,
                call -> cluster.overrideRestartRule(call.context(), call.name(), call.request()));
        router.bind(
                ClusterEndpoints.OVERRIDE_ALL_RESTART_RULES,
                call -> cluster.overrideRestartRule(call.context(), null, call.request()));
        router.bind(
                ClusterEndpoints.REJOIN_NODE, call -> cluster.rejoinNode(call.context(), call.name(), call.request()));
        router.bind(ClusterEndpoints.SET_REGIONS, call -> cluster.setRegions(call.context(), call.request()));
        router.bind(ClusterEndpoints.GET_SETTINGS, call -> cluster.getSettings());
        router.bind(
                ClusterEndpoints.CHANGE_SETTINGS,
                call -> cluster.changeSettings(call.context(), checkHosts(call.request())));
        router.bind(ClusterEndpoints.SYNC_SITE_NODE, call -> cluster.syncSiteNode(call.request()));
        router.bind(ClusterEndpoints.CREATE_BACKUP, call -> cluster.createBackup());
        router.bind(ClusterEndpoints.READ_BACKUP_FILE, call -> cluster.readBackupFile(call.request()));
    }

    private static NodeSpec checkHost(NodeSpec node) {
        NodeSpec.checkNewHost("host", node.host());
        return node;
    }

    private static Settings checkHosts(Settings changes) {
        changes.siteCaches().forEach(cache -> NodeSpec.checkNewHost("the host of a site cache", cache.parseHost()));
        return changes;
    }
}
