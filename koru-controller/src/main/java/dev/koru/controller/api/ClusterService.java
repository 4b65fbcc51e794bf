package dev.koru.controller.api;

import com.google.protobuf.ByteString;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.cluster.BackupFileQuery;
import dev.koru.api.cluster.ClusterApi;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.cluster.RegionAssignment;
import dev.koru.api.cluster.RepairRequest;
import dev.koru.api.cluster.Settings;
import dev.koru.api.cluster.SiteCacheAddress;
import dev.koru.api.cluster.SiteDownloadRate;
import dev.koru.api.cluster.SiteSync;
import dev.koru.api.cluster.SiteSyncResult;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.endpoint.Endpoint;
import dev.koru.cluster.NodeContext;
import dev.koru.controller.model.ModelCopies;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.controller.peer.NodeReplicas;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.peer.UnassignedReplicas;
import dev.koru.controller.proto.ChangeNodes;
import dev.koru.controller.proto.ChangeSettings;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.SetRegions;
import dev.koru.controller.service.LocalObservation;
import dev.koru.controller.service.ReplacementPlanner;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.StateCodec;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.ReplicaStatus;
import dev.koru.protocol.wire.Topology;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Implements cluster status, membership, settings and backups. */
public final class ClusterService implements ClusterApi {

    private static final int FILE_PAGE_BYTES = 4 << 20;

    private final NodeContext nodeContext;
    private final RequestExecutor requests;
    private final Supplier<LocalObservation> observer;
    private final NodeCaller nodes;
    private final PartitionCaller partitions;
    private final ModelCopies modelCopies;
    private final ModelStore modelStore;
    private final SiteNodeService siteNodes;
    private final QueryCache<ClusterStatus> statusCache;

    /** {@code observer} runs on the replica's event loop. */
    public ClusterService(
            NodeContext nodeContext,
            RequestExecutor requests,
            Supplier<LocalObservation> observer,
            NodeCaller nodes,
            PartitionCaller partitions,
            ModelCopies modelCopies,
            ModelStore modelStore,
            SiteNodeService siteNodes) {
        this.siteNodes = siteNodes;
        this.modelStore = modelStore;
        this.nodeContext = nodeContext;
        this.requests = requests;
        this.observer = observer;
        this.nodes = nodes;
        this.partitions = partitions;
        this.modelCopies = modelCopies;
        statusCache = new QueryCache<>(requests.getReplica().getEventLoop());
    }

    @Override
    public CompletableFuture<ClusterStatus> getStatus() {
        return statusCache.getResult(requests.getReplica().getState().getStamp(), this::queryStatus);
    }

    private CompletableFuture<ClusterStatus> queryStatus() {
        Topology topology = nodeContext.directory().getTopology();
        var replicas = NodeReplicas.queryNodes(nodes, topology);
        var leaders = Futures.collectResults(PartitionCaller.listPartitionIds(topology), partitions::queryStatus);
        var missingCopies = replicas.thenCompose(cluster -> modelCopies.findMissingCopies(
                requests.getReplica().getState(),
                listNodeNames(cluster, replica -> true),
                listNodeNames(cluster, replica -> !replica.getModelsVerified())));
        return CompletableFuture.allOf(leaders, missingCopies)
                .thenCompose(finished -> requests.callOnReplica(observer))
                .thenCompose(local -> UnassignedReplicas.queryNodes(
                                nodes,
                                nodeContext.directory(),
                                topology,
                                local.heartbeats().keySet(),
                                PartitionCaller.listPartitionIds(topology).stream()
                                        .filter(id -> leaders.join().get(id).isEmpty())
                                        .toList())
                        .thenApply(unassigned -> new ClusterDescriber(
                                        nodeContext, topology, local, replicas.join(), unassigned, leaders.join())
                                .describeCluster(missingCopies.join())))
                .thenApply(siteNodes::addSiteNodes);
    }

    /** Lists the nodes whose controller has answered with a status that matches {@code filter}. */
    private static List<String> listNodeNames(List<NodeReplicas> cluster, Predicate<ReplicaStatus> filter) {
        return cluster.stream()
                .filter(node -> node.controller().filter(filter).isPresent())
                .map(node -> node.node().getName())
                .toList();
    }

    @Override
    public CompletableFuture<ClusterStatus> addNode(MutationContext context, NodeSpec node) {
        ChangeNodes.Builder change = ChangeNodes.newBuilder().setAddedNode(NodeSpecs.toTopologyNode(node));
        return requests.checkAndSave(
                        requests.createCommand(
                                        context, "node.add", node.name(), StoredDocuments.formatAuditDetail(node))
                                .setChangeNodes(change),
                        state -> checkAddedRegion(state, change))
                .thenCompose(saved -> queryStatus());
    }

    @Override
    public CompletableFuture<ClusterStatus> setRegions(MutationContext context, RegionAssignment assignment) {
        return requests.checkAndSave(
                        requests.createCommand(
                                        context,
                                        "node.set-regions",
                                        "cluster",
                                        StoredDocuments.formatAuditDetail(assignment))
                                .setSetRegions(
                                        SetRegions.newBuilder().putAllRegionsByNode(assignment.toRegionsByNode())),
                        state -> checkPlacementSupport(state, "regions"))
                .thenCompose(saved -> queryStatus());
    }

    private static void checkAddedRegion(ControllerState state, ChangeNodes.Builder change) {
        if (!change.getAddedNode().getRegion().isEmpty()) {
            checkPlacementSupport(state, "a region");
        }
    }

    private static void checkPlacementSupport(ControllerState state, String subject) {
        if (!FeatureLevels.supportsRegions(state.getSettings())) {
            throw ApiException.conflict("setting " + subject + " needs feature level 7, but the cluster has level "
                    + FeatureLevels.getCommittedLevel(state.getSettings()) + "; upgrade every node first");
        }
    }

    @Override
    public CompletableFuture<ClusterStatus> removeNode(MutationContext context, String nodeName) {
        return saveRemoval(
                requests.createCommand(context, "node.remove", nodeName, ""),
                ChangeNodes.newBuilder().setRemovedNodeName(nodeName));
    }

    @Override
    public CompletableFuture<ClusterStatus> replaceNode(
            MutationContext context, String nodeName, NodeSpec replacement) {
        return saveRemoval(
                requests.createCommand(
                        context, "node.replace", nodeName, StoredDocuments.formatAuditDetail(replacement)),
                ChangeNodes.newBuilder()
                        .setRemovedNodeName(nodeName)
                        .setAddedNode(NodeSpecs.toTopologyNode(replacement)));
    }

    @Override
    public CompletableFuture<ClusterStatus> overrideRestartRule(
            MutationContext context, @Nullable String nodeName, RepairRequest request) {
        return queryMembers()
                .thenCompose(members -> repairReplicas(
                        members,
                        nodeName == null
                                ? ClusterEndpoints.OVERRIDE_ALL_RESTART_RULES
                                : ClusterEndpoints.OVERRIDE_RESTART_RULE.forName(nodeName),
                        context,
                        request,
                        repairs -> repairs.overrideRestartRule(context.actor(), nodeName)));
    }

    /** A removed node votes until its replacement has caught up, which needs a majority. */
    private CompletableFuture<Topology> queryMembers() {
        Topology topology = nodeContext.directory().getTopology();
        return NodeReplicas.queryNodes(nodes, topology)
                .thenApply(cluster -> NodeReplicas.addRemovedMembers(
                        topology,
                        cluster,
                        requests.getReplica().getLogStatus().getVoterNames(),
                        nodeContext.directory()));
    }

    @Override
    public CompletableFuture<ClusterStatus> rejoinNode(
            MutationContext context, String nodeName, RepairRequest request) {
        return repairReplicas(
                nodeContext.directory().getTopology(),
                ClusterEndpoints.REJOIN_NODE.forName(nodeName),
                context,
                request,
                repairs -> repairs.rejoinNode(context.actor(), nodeName, nodeContext.directory()));
    }

    @Override
    public CompletableFuture<Settings> getSettings() {
        return requests.readState().thenApply(ClusterService::describeSettings);
    }

    @Override
    public CompletableFuture<Settings> changeSettings(MutationContext context, Settings changes) {
        ChangeSettings.Builder change = ChangeSettings.newBuilder();
        Optional.ofNullable(changes.grantTtlMillis()).ifPresent(change::setGrantTtlMillis);
        Optional.ofNullable(changes.siteActivationsPerSecond()).ifPresent(change::setSiteActivationsPerSecond);
        Optional.ofNullable(changes.siteDownloadBytesPerSecond()).ifPresent(change::setSiteDownloadBytesPerSecond);
        Optional.ofNullable(changes.reportRetentionDays()).ifPresent(change::setReportRetentionDays);
        Optional.ofNullable(changes.dashboardUrl()).ifPresent(change::setDashboardUrl);
        Optional.ofNullable(changes.nodeFailureTimeoutSeconds()).ifPresent(change::setNodeFailureTimeoutSeconds);
        for (SiteDownloadRate rate : changes.siteDownloadRates()) {
            var entry = change.addSiteDownloadRatesBuilder().setSiteName(rate.site());
            Optional.ofNullable(rate.bytesPerSecond()).ifPresent(entry::setBytesPerSecond);
        }
        changes.siteCaches().forEach(cache -> {
            var entry = change.addSiteCachesBuilder()
                    .setRobotName(cache.robotId())
                    .setHost(cache.parseHost())
                    .setBasePort(cache.parseBasePort());
            Optional.ofNullable(cache.keyDigest()).ifPresent(entry::setKeyDigest);
        });
        return requests.checkAndSave(
                        requests.createCommand(
                                        context,
                                        "settings.change",
                                        "cluster",
                                        StoredDocuments.formatAuditDetail(changes))
                                .setChangeSettings(change),
                        state -> {
                            if (change.getSiteDownloadRatesCount() > 0) {
                                DownloadService.checkSupport(state, "site_download_rates");
                            }
                            SiteNodeService.checkKeys(state, change.getSiteCachesList());
                            if (change.hasNodeFailureTimeoutSeconds()) {
                                checkPlacementSupport(state, "node_failure_timeout_seconds");
                            }
                        })
                .thenApply(ClusterService::describeSettings);
    }

    @Override
    public CompletableFuture<SiteSyncResult> syncSiteNode(SiteSync request) {
        return siteNodes.syncNode(request);
    }

    @Override
    public CompletableFuture<byte[]> createBackup() {
        return requests.readState().thenApplyAsync(StateCodec::encodeState, requests.getBulkWorker());
    }

    /** It needs a majority, because a controller without one may not know that the token was revoked. */
    @Override
    public CompletableFuture<byte[]> readBackupFile(BackupFileQuery query) {
        return requests.readState()
                .thenComposeAsync(state -> readFilePage(state, query), requests.getBulkWorker())
                .thenApply(ByteString::toByteArray);
    }

    private CompletableFuture<ByteString> readFilePage(ControllerState state, BackupFileQuery query) {
        try {
            ByteString page = ByteString.EMPTY;
            ByteString chunk;
            do {
                chunk = modelStore.readChunk(query.digest(), query.offset() + page.size());
                page = page.concat(chunk);
            } while (!chunk.isEmpty() && page.size() < FILE_PAGE_BYTES);
            return CompletableFuture.completedFuture(page);
        } catch (IOException e) {
            if (!Models.mayHaveFile(state, query.digest())) {
                throw ApiException.notFound("no stored model has the file " + query.digest());
            }
            return modelCopies
                    .readChunk(
                            nodeContext.directory().getNodeNames(Topology.Node::getController),
                            query.digest(),
                            query.offset())
                    .thenApply(chunk -> chunk.orElseThrow(() -> new ApiException(
                            ErrorCode.UNAVAILABLE,
                            "node " + nodeContext.nodeName() + " cannot read the file, and no peer has it: "
                                    + e.getMessage())));
        }
    }

    /** The heartbeats are read before the logs, so a current log is never behind them. */
    private CompletableFuture<ClusterStatus> repairReplicas(
            Topology topology,
            Endpoint<?, ?> endpoint,
            MutationContext context,
            RepairRequest request,
            Function<ReplicaRepairs, CompletableFuture<?>> repair) {
        return requests.callOnReplica(observer)
                .thenCompose(local -> NodeReplicas.queryNodes(nodes, topology)
                        .thenCompose(cluster -> requests.callOnReplica(() -> {
                            new RepairAuthorizer(nodeContext, requests.getReplica(), cluster)
                                    .checkRequest(endpoint.path(), context.actor(), request.authoritySignature());
                            return new ReplicaRepairs(nodes, topology, cluster, local);
                        })))
                .thenCompose(repairs -> repair.apply(repairs))
                .thenCompose(repaired -> queryStatus());
    }

    private CompletableFuture<ClusterStatus> saveRemoval(Command.Builder command, ChangeNodes.Builder change) {
        return requests.prepareAndSave(command, state -> {
                    checkAddedRegion(state, change);
                    return modelCopies
                            .checkRemoval(state, change.getRemovedNodeName())
                            .thenApply(checked -> command.setChangeNodes(change));
                })
                .thenCompose(saved -> queryStatus());
    }

    private static Settings describeSettings(ControllerState state) {
        ClusterSettings settings = state.getSettings();
        return new Settings(
                settings.getGrantTtlMillis(),
                settings.getSiteActivationsPerSecond(),
                settings.getSiteDownloadBytesPerSecond(),
                settings.getReportRetentionDays(),
                settings.getSiteCachesList().stream()
                        .map(cache -> SiteCacheAddress.of(
                                cache.getRobotName(), cache.getHost(), cache.getBasePort(), cache.getKeyDigest()))
                        .toList(),
                settings.getDashboardUrl(),
                (int) ReplacementPlanner.getTimeout(settings).toSeconds(),
                settings.getSiteDownloadRatesList().stream()
                        .map(rate -> new SiteDownloadRate(rate.getSiteName(), rate.getBytesPerSecond()))
                        .toList());
    }
}
