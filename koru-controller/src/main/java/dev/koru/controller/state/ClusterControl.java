package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.ChangeNodes;
import dev.koru.controller.proto.ChangeSettings;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.GrantBound;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.SiteCache;
import dev.koru.protocol.wire.SiteDownloadRate;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Port;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies changes of the topology and the cluster settings. */
final class ClusterControl {
    private ClusterControl() {}

    static void changeNodes(Transaction transaction, ChangeNodes command) {
        Topology.Builder topology = transaction.getState().getTopology().toBuilder();
        if (command.hasAddedNode()) {
            if (findIndex(topology, command.getAddedNode().getName()).isPresent()) {
                throw ApiException.conflict("node '" + command.getAddedNode().getName() + "' already exists");
            }
            topology.addNodes(command.getAddedNode());
        }
        if (command.hasRemovedNodeName()) {
            String name = command.getRemovedNodeName();
            topology.removeNodes(getNodeIndex(topology, name));
            PlacementControl.clearEvacuation(topology, name);
        }
        checkRole(topology, "controller", Topology.Node::getController);
        checkRole(topology, "ingest", Topology.Node::getIngest);
        checkRole(topology, "gateway", Topology.Node::getGateway);
        if (command.hasAddedNode()) {
            checkPorts(topology, command.getAddedNode());
            Regions.checkRegions(topology.getNodesList());
        }
        transaction.getState().setTopology(PartitionPlacement.rebalancePartitions(topology.build()));
    }

    static void changeSettings(Transaction transaction, ChangeSettings change) {
        ControllerState.Builder state = transaction.getState();
        ClusterSettings.Builder settings = state.getSettings().toBuilder();
        if (change.hasGrantTtlMillis()) {
            settings.setGrantTtlMillis(change.getGrantTtlMillis());
            state.setGrantBound(GrantBound.newBuilder()
                    .setTtlMillis(Math.max(state.getGrantBound().getTtlMillis(), change.getGrantTtlMillis()))
                    .setRevision(state.getGrantBound().getRevision() + 1));
        }
        if (change.hasSiteActivationsPerSecond()) {
            settings.setSiteActivationsPerSecond(change.getSiteActivationsPerSecond());
        }
        if (change.hasSiteDownloadBytesPerSecond()) {
            settings.setSiteDownloadBytesPerSecond(change.getSiteDownloadBytesPerSecond());
        }
        if (change.hasReportRetentionDays()) {
            settings.setReportRetentionDays(change.getReportRetentionDays());
            if (transaction.supports(ControllerFeature.RETENTION_GENERATION)) {
                settings.setRetentionGeneration(state.getStamp().getGeneration());
            }
        }
        if (change.hasDashboardUrl()) {
            settings.setDashboardUrl(change.getDashboardUrl());
        }
        if (change.hasNodeFailureTimeoutSeconds()) {
            settings.setNodeFailureTimeoutSeconds(change.getNodeFailureTimeoutSeconds());
        }
        changeDownloadRates(state.getInventory().getTable(), settings, change.getSiteDownloadRatesList());
        changeSiteCaches(state.getInventory().getTable(), settings, change.getSiteCachesList());
        state.setSettings(settings);
    }

    private static void changeDownloadRates(
            FleetTable fleet, ClusterSettings.Builder settings, List<SiteDownloadRate> changes) {
        Cohorts.checkSites(
                fleet, changes.stream().map(SiteDownloadRate::getSiteName).toList());
        Map<String, SiteDownloadRate> rates = new TreeMap<>();
        Stream.concat(settings.getSiteDownloadRatesList().stream(), changes.stream())
                .forEach(rate -> rates.put(rate.getSiteName(), rate));
        rates.values().removeIf(rate -> !rate.hasBytesPerSecond());
        settings.clearSiteDownloadRates().addAllSiteDownloadRates(rates.values());
    }

    private static void changeSiteCaches(FleetTable fleet, ClusterSettings.Builder settings, List<SiteCache> changes) {
        Set<String> unknownNames =
                changes.stream().map(SiteCache::getRobotName).collect(Collectors.toCollection(LinkedHashSet::new));
        fleet.getRobotNamesList().forEach(unknownNames::remove);
        if (!unknownNames.isEmpty()) {
            throw ApiException.notFound(
                    "robot " + Validation.quote(unknownNames.iterator().next()) + " is not in the inventory");
        }
        Map<String, SiteCache> caches = new TreeMap<>();
        Stream.concat(settings.getSiteCachesList().stream(), changes.stream())
                .forEach(cache -> caches.merge(
                        cache.getRobotName(),
                        cache,
                        (previous, change) -> previous.hasKeyDigest() && !change.hasKeyDigest()
                                ? change.toBuilder()
                                        .setKeyDigest(previous.getKeyDigest())
                                        .build()
                                : change));
        caches.values().removeIf(cache -> cache.getHost().isEmpty());
        settings.clearSiteCaches().addAllSiteCaches(caches.values());
    }

    static void lowerGrantBound(Transaction transaction, long revision) {
        ControllerState.Builder state = transaction.getState();
        if (state.getGrantBound().getRevision() == revision) {
            state.setGrantBound(state.getGrantBound().toBuilder()
                    .setTtlMillis(state.getSettings().getGrantTtlMillis()));
        }
    }

    private static void checkRole(Topology.Builder topology, String role, Predicate<Topology.Node> hasRole) {
        if (topology.getNodesList().stream().noneMatch(hasRole)) {
            throw ApiException.conflict("the cluster would have no node with the " + role + " role");
        }
    }

    private static void checkPorts(Topology.Builder topology, Topology.Node added) {
        for (Topology.Node node : topology.getNodesList()) {
            if (!node.equals(added)
                    && node.getHost().equals(added.getHost())
                    && Math.abs(node.getBasePort() - added.getBasePort()) < Port.COUNT) {
                throw ApiException.conflict("base port %d overlaps with the %d ports of node '%s', which start at %d"
                        .formatted(added.getBasePort(), Port.COUNT, node.getName(), node.getBasePort()));
            }
        }
    }

    static int getNodeIndex(Topology.Builder topology, String name) {
        return findIndex(topology, name)
                .orElseThrow(() -> ApiException.notFound("node " + Validation.quote(name) + " does not exist"));
    }

    private static OptionalInt findIndex(Topology.Builder topology, String name) {
        return Lists.findIndex(topology.getNodesList(), node -> node.getName().equals(name));
    }
}
