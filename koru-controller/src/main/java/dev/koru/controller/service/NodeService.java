package dev.koru.controller.service;

import dev.koru.cluster.NodeContext;
import dev.koru.cluster.NodeDirectory;
import dev.koru.cluster.NodeTrust;
import dev.koru.consensus.LogStatus;
import dev.koru.controller.gate.GateRunner;
import dev.koru.controller.gate.PartitionTracker;
import dev.koru.controller.model.ModelFileMonitor;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.PartitionRecoveries;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.Services;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.ConfirmationResponse;
import dev.koru.protocol.wire.ControllerHeartbeat;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.CounterBatch;
import dev.koru.protocol.wire.NodeHeartbeat;
import dev.koru.protocol.wire.ReplicaStatus;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Serves {@link Services#CONTROLLER}. Call it on the replica's event loop. */
public final class NodeService {
    private static final long HEARTBEAT_TIMEOUT_MILLIS = 3000;

    /** Half of a gateway's timeout for a partition, so that it knows the cause before it tells its robots. */
    private static final long MAX_AVAILABLE_AGE_MILLIS = 2000;

    /** The latest heartbeat of a connection. */
    private record Contact(long timeMillis, NodeHeartbeat heartbeat) {
        boolean isGateway() {
            return heartbeat.hasConnectedRobotCount();
        }
    }

    private final Replica replica;
    private final GateRunner gateRunner;
    private final PartitionTracker tracker;
    private final NodeCaller nodes;
    private final PartitionCaller partitions;
    private final RecoveryHandler recovery;
    private final HoldReceiver holds;
    private final ViewBuilder viewBuilder = new ViewBuilder();
    private final OrderReceipts receipts;
    private final Map<NodeSession, Contact> subscribers = new LinkedHashMap<>();
    private final Map<String, Contact> leaderlessContacts = new TreeMap<>();
    private final String nodeName;
    private final Supplier<String> diskProblem;
    private final NodeDirectory directory;
    private final NodeTrust trust;
    private final ModelFileMonitor modelFiles;
    private PublishedView view = PublishedView.EMPTY;
    private CompletableFuture<?> forwarding = CompletableFuture.allOf();

    public NodeService(
            NodeContext context,
            Replica replica,
            GateRunner gateRunner,
            PartitionTracker tracker,
            NodeCaller nodes,
            PartitionCaller partitions,
            ModelFileMonitor modelFiles) {
        this.modelFiles = modelFiles;
        directory = context.directory();
        trust = context.trust();
        this.partitions = partitions;
        this.replica = replica;
        this.gateRunner = gateRunner;
        this.tracker = tracker;
        this.nodes = nodes;
        replica.setStoredStateListener(gateRunner::onState);
        recovery = new RecoveryHandler(replica);
        holds = new HoldReceiver(replica);
        receipts = new OrderReceipts(() -> context.directory().getNodeNames(Topology.Node::getGateway));
        nodeName = context.nodeName();
        diskProblem = context.diskHealth()::getProblem;
    }

    /** Accepts connections on {@code connectionLoops}. It blocks, so do not call it on an event loop. */
    public void listen(Network network, List<EventLoop> connectionLoops) {
        network.listen(
                Services.CONTROLLER,
                connectionLoops,
                connection -> new NodeSession(connection, replica.getEventLoop(), this));
    }

    public void onState(ControllerState state) {
        view = new PublishedView(viewBuilder.buildView(state));
        subscribers.keySet().forEach(session -> session.publishView(view));
    }

    /** Sends {@code order} to the gateways. They pass it to the leader, and so does this replica, in case none can. */
    public void sendOrder(RevertOrder order) {
        sendToGateways(ControllerResponse.newBuilder().setRevertOrder(order).build());
        ControllerRequest request =
                ControllerRequest.newBuilder().setRevertOrder(order).build();
        replica.getLogStatus()
                .leaderName()
                .filter(leaderName -> !leaderName.equals(nodeName) && forwarding.isDone())
                .ifPresent(leaderName ->
                        forwarding = nodes.sendRequests(leaderName, Services.CONTROLLER, List.of(request)));
    }

    /** Returns the merged heartbeats of each node that sent one during the last 3 s, by node name. */
    public Map<String, NodeHeartbeat> getRecentHeartbeats() {
        Map<String, NodeHeartbeat> heartbeats = new TreeMap<>();
        subscribers.forEach((session, contact) -> {
            if (replica.getEventLoop().getTimeMillis() - contact.timeMillis < HEARTBEAT_TIMEOUT_MILLIS) {
                heartbeats.merge(
                        session.getPeerName(),
                        contact.heartbeat,
                        (first, second) -> first.toBuilder()
                                .mergeFrom(second)
                                .setViewStamp(
                                        Stamps.isOlder(first.getViewStamp(), second.getViewStamp())
                                                ? second.getViewStamp()
                                                : first.getViewStamp())
                                .build());
            }
        });
        leaderlessContacts.forEach((name, contact) -> {
            if (replica.getEventLoop().getTimeMillis() - contact.timeMillis < HEARTBEAT_TIMEOUT_MILLIS
                    && !directory.getNodeNames(node -> true).contains(name)) {
                heartbeats.putIfAbsent(name, contact.heartbeat);
            }
        });
        return heartbeats;
    }

    void handleRequest(NodeSession session, ControllerRequest request, long sentTimeMillis) {
        switch (request.getBodyCase()) {
            case HEARTBEAT -> {
                gateRunner.acceptHeartbeat(session.getPeerName(), request.getHeartbeat(), sentTimeMillis);
                handleHeartbeat(session, request.getHeartbeat());
            }
            case CONFIRMATION_REQUEST ->
                confirmQuorum(session, request.getConfirmationRequest().getRequestId());
            case PARTITION_UPDATE -> {
                recovery.checkPartition(request.getPartitionUpdate());
                if (!PartitionRecoveries.isSuperseded(replica.getState(), request.getPartitionUpdate())) {
                    Contact contact = subscribers.get(session);
                    if (contact != null && !contact.heartbeat.getLeaderReachable()) {

                        replica.recordLeaderlessCounts();
                    }
                    gateRunner.acceptUpdate(request.getPartitionUpdate(), sentTimeMillis);
                }
            }
            case REVERT_ORDER -> replica.getReverter().acceptOrder(request.getRevertOrder());
            case STORED_ORDER_ID -> recordStoredOrder(session, request);
            case REPLICA_STATUS_QUERY -> sendReplicaStatus(session);
            case RESTART_RULE_OVERRIDE -> {
                replica.overrideRestartRule(request.getRestartRuleOverride().getWitnessedStamp());
                sendReplicaStatus(session);
            }
            case REJOIN_ORDER -> {
                replica.rejoinGroup(request.getRejoinOrder().getGeneration());
                sendReplicaStatus(session);
            }
            case NODE_KEYS -> trust.installKeys(request.getNodeKeys()).thenAccept(session::sendResponse);
            case SUPERSEDED_VIEW -> recovery.recoverRevocations(request.getSupersededView());
            case PROMOTION_REPORTS -> recovery.savePromotions(session, request.getPromotionReports());
            case HOLD_REPORTS -> holds.saveHolds(session, request.getHoldReports());
            case ADMIN_TOKEN_SHA256 -> recovery.createAdminToken(session, request.getAdminTokenSha256());
            case PARTITION_REQUEST ->
                partitions
                        .relayRequest(request.getPartitionRequest())
                        .thenAccept(response -> session.sendResponse(ControllerResponse.newBuilder()
                                .setPartitionResponse(response)
                                .build()));
            case LEADER_ANNOUNCEMENT -> {
                directory.acceptAnnouncement(request.getLeaderAnnouncement());
                session.sendResponse(ControllerResponse.getDefaultInstance());
            }
            case LEADERLESS_NODE -> {
                leaderlessContacts.put(
                        session.getPeerName(),
                        new Contact(
                                replica.getEventLoop().getTimeMillis(),
                                NodeHeartbeat.newBuilder()
                                        .setUnlistedNode(request.getLeaderlessNode())
                                        .build()));
                session.sendResponse(ControllerResponse.getDefaultInstance());
            }
            case COUNTER_BATCH, BODY_NOT_SET -> {}
        }
    }

    /** Thread-safe, so that a flood of counters does not delay the log. */
    void handleCounters(NodeSession session, CounterBatch batch, long sentTimeMillis) {
        gateRunner.acceptCounters(
                session.getPeerName(),
                batch,
                sentTimeMillis,
                receipt -> session.sendResponse(ControllerResponse.newBuilder()
                        .setCounterReceipt(receipt)
                        .build()));
    }

    void removeSession(NodeSession session) {
        subscribers.remove(session);
    }

    /**
     * A gateway without affected robots is no evidence of a revert: it may be cut off together with this replica, while the other
     * gateways serve the fleet. A gateway acknowledges each repetition of the order, so a robot that connects later counts.
     */
    private void recordStoredOrder(NodeSession sender, ControllerRequest receipt) {
        long orderId = receipt.getStoredOrderId();
        boolean reachedEveryGateway = receipts.addReceipt(orderId, sender.getPeerName());
        Contact contact = subscribers.get(sender);
        if (reachedEveryGateway || (contact != null && contact.heartbeat.getConnectedRobotCount() > 0)) {
            replica.getReverter().findOrder(orderId).ifPresent(pending -> {
                if (reachedEveryGateway || !receipt.getMissesAffectedRobots()) {
                    pending.storage().complete(null);
                }
                pending.receipt().complete(null);
            });
        }
    }

    private void sendToGateways(ControllerResponse response) {
        subscribers.forEach((session, contact) -> {
            if (contact.isGateway()) {
                session.sendResponse(response);
            }
        });
    }

    private void recordContact(NodeSession session, NodeHeartbeat heartbeat) {
        Contact contact = new Contact(replica.getEventLoop().getTimeMillis(), heartbeat);
        Contact previous = subscribers.put(session, contact);
        if (contact.isGateway() && (previous == null || !previous.isGateway())) {
            replica.getReverter().listOrders().forEach(session::sendOrder);
        }
        if (previous == null) {
            session.publishView(view);
        }
    }

    /** A restarted replica may be the only node that has a revocation, and may get no leader for a long time. */
    private void offerStoredView(NodeSession session, NodeHeartbeat heartbeat) {
        LogStatus log = replica.getLogStatus();
        if (!replica.hasCaughtUp()
                && log.leaderName().isEmpty()
                && log.appliedIndex() >= log.commitIndex()
                && heartbeat.hasConnectedRobotCount()
                && Stamps.isOlder(heartbeat.getViewStamp(), replica.getState().getStamp())) {
            session.sendStoredView(viewBuilder.buildView(replica.getState()));
        }
    }

    private void handleHeartbeat(NodeSession session, NodeHeartbeat heartbeat) {
        recordContact(session, heartbeat);
        replica.observeView(heartbeat.getViewStamp());
        offerStoredView(session, heartbeat);
        if (heartbeat.getOmitsReceiver()) {
            replica.recordRemoval(heartbeat.getViewStamp());
        }
        if (heartbeat.getLeaderReachable()) {
            replica.recordLeaderView(heartbeat.getViewStamp());
        }
        session.sendResponse(ControllerResponse.newBuilder()
                .setHeartbeat(ControllerHeartbeat.newBuilder()
                        .setLeader(replica.isLeader())
                        .setCongested(gateRunner.isCongested())
                        .setTimeMillis(replica.getEventLoop().getTimeMillis()))
                .build());
    }

    private void confirmQuorum(NodeSession session, long requestId) {
        if (!subscribers.containsKey(session)) {
            recordContact(session, NodeHeartbeat.getDefaultInstance());
        }
        if (replica.isLeader() && supportsCommittedLevel(session)) {
            // The replica passes the confirmed state to onState first, so the view precedes the response.
            replica.confirmStateForGrants()
                    .whenComplete((state, failure) -> sendConfirmation(session, requestId, failure == null));
        } else {
            sendConfirmation(session, requestId, false);
        }
    }

    /** A gateway of an earlier release could misread the view, so it must not grant models or renew leases. */
    private boolean supportsCommittedLevel(NodeSession session) {
        int maxLevel =
                Objects.requireNonNull(subscribers.get(session)).heartbeat.getMaxFeatureLevel();
        return maxLevel >= FeatureLevels.getCommittedLevel(view.getView().settings());
    }

    private void sendConfirmation(NodeSession session, long requestId, boolean confirmed) {
        session.sendResponse(ControllerResponse.newBuilder()
                .setConfirmationResponse(ConfirmationResponse.newBuilder()
                        .setRequestId(requestId)
                        .setConfirmed(confirmed)
                        .addAllUnavailablePartitionIds(confirmed ? listUnavailablePartitionIds() : List.of())
                        .addAllUnreadPartitionIds(confirmed ? listUnreadPartitionIds() : List.of()))
                .build());
    }

    private List<Integer> listUnreadPartitionIds() {
        return FeatureLevels.supportsActivationCounts(view.getView().settings())
                ? gateRunner.listUnreadPartitionIds(view.getView().topology().getPartitionsCount())
                : List.of();
    }

    private List<Integer> listUnavailablePartitionIds() {
        return FeatureLevels.reportsUnavailablePartitions(view.getView().settings())
                ? IntStream.range(0, view.getView().topology().getPartitionsCount())
                        .filter(id -> tracker.findDataAgeMillis(id).orElse(Long.MAX_VALUE) > MAX_AVAILABLE_AGE_MILLIS)
                        .boxed()
                        .toList()
                : List.of();
    }

    private void sendReplicaStatus(NodeSession session) {
        LogStatus log = replica.getLogStatus();
        ReplicaStatus.Builder status = ReplicaStatus.newBuilder()
                .setNodeName(nodeName)
                .setState(ReplicaStatus.State.valueOf("STATE_" + log.participation()))
                .addAllAwaitedNodeNames(log.awaitedNodes())
                .setGeneration(log.generation())
                .setLastTerm(log.lastTerm())
                .setLastIndex(log.lastIndex())
                .setHaltReason(log.haltReason())
                .setLeaderName(log.leaderName().orElse(""))
                .setStorageProblem(diskProblem.get())
                .setLogProblem(log.storageProblem())
                .setLoading(log.isLoading())
                .setModelsVerified(modelFiles.hasAllFiles())
                .setMinFeatureLevel(FeatureLevels.MIN_WRITTEN)
                .setMaxFeatureLevel(FeatureLevels.MAX_SUPPORTED);
        session.sendResponse(ControllerResponse.newBuilder()
                .setReplicaStatus(status)
                .setSilentPartitionCount(tracker.countSilentPartitions(
                        replica.getState().getTopology().getPartitionsCount()))
                .build());
    }
}
