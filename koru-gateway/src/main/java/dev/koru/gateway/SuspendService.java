package dev.koru.gateway;

import dev.koru.cluster.ClusterView;
import dev.koru.cluster.ComponentAssignments;
import dev.koru.cluster.NodeContext;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.SuspendRequest;
import dev.koru.protocol.wire.SuspendResponse;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Receives revert orders from operators and from other gateways. Runs on the gateway's control event loop. */
record SuspendService(NodeContext context, ViewKeeper keeper, OrderRelay relay, SessionRegistry sessions) {
    /** Binds the ports, and therefore blocks. */
    void listen(EventLoop eventLoop) {
        for (var service : List.of(Services.SUSPEND, Services.SUSPEND_RELAY)) {
            context.environment()
                    .getNetwork()
                    .listen(service, List.of(eventLoop), connection -> new ConnectionListener<SuspendRequest>() {
                        @Override
                        public void onMessage(SuspendRequest request) {
                            (service.equals(Services.SUSPEND)
                                            ? handleOperatorRequest(request, connection.getPeerName())
                                            : handleRequest(request, relay::isValidRelay))
                                    .thenAccept(connection::send);
                        }

                        @Override
                        public void onClose(String reason) {}
                    });
        }
    }

    /** The name of an emergency key is that of a token, with which it is revoked. */
    private CompletableFuture<SuspendResponse> handleOperatorRequest(SuspendRequest request, String peerName) {
        if (keeper.getView().getClusterView().revocations().getTokenNamesList().contains(peerName)) {
            return CompletableFuture.completedFuture(SuspendResponse.newBuilder()
                    .setError("emergency key '" + peerName + "' is revoked")
                    .build());
        }
        return request.hasSuspension()
                ? signSuspension(request.getSuspension(), peerName)
                : handleRequest(request, relay::isValid);
    }

    /** Robots do not know emergency keys, so the gateway signs. It derives every field but the reason from its view. */
    private CompletableFuture<SuspendResponse> signSuspension(SuspendRequest.Suspension suspension, String keyName) {
        ClusterView view = keeper.getView().getClusterView();
        Optional<SuspendResponse.Rollout> rollout = listRollouts().stream()
                .filter(known -> known.getRolloutId() == suspension.getRolloutId())
                .findFirst();
        if (rollout.isEmpty() || !FeatureLevels.supportsKeyRotation(view.settings())) {
            return CompletableFuture.completedFuture(
                    createResponse("").toBuilder().setLacksRollout(true).build());
        }
        RevertOrder.Builder order = RevertOrders.createSuspension(
                        context.clusterId(),
                        rollout.get().getComponent(),
                        rollout.get().getDigest(),
                        suspension.getRolloutId(),
                        suspension.getReason(),
                        view.stamp().getGeneration())
                .setActor(keyName)
                .setEmergency(true)
                .setGeneration(view.stamp().getGeneration());
        return acceptOrders(
                List.of(context.signOrder(order.setOrderId(RevertOrders.computeId(order)))), relay::isValid);
    }

    private CompletableFuture<SuspendResponse> handleRequest(SuspendRequest request, Predicate<RevertOrder> isValid) {
        if (request.getOrdersCount() > 0) {
            return acceptOrders(request.getOrdersList(), isValid);
        }
        return CompletableFuture.completedFuture(createResponse(
                request.getFirstReleaseOrdersCount() == 0
                        ? ""
                        : "this koru command is too old for the gateway; upgrade it"));
    }

    private CompletableFuture<SuspendResponse> acceptOrders(List<RevertOrder> orders, Predicate<RevertOrder> isValid) {
        List<RevertOrder> newOrders = orders.stream()
                .filter(order -> !keeper.getView().knowsOrder(order.getOrderId()))
                .toList();
        if (!newOrders.stream().allMatch(isValid)) {
            return CompletableFuture.completedFuture(
                    createResponse("an order must be signed by this cluster's operator key and have at most "
                            + RevertOrders.MAX_ORDER_BYTES + " bytes"));
        }
        if (newOrders.stream().anyMatch(this::hasWrongComponent)) {
            return CompletableFuture.completedFuture(createResponse(
                    "this koru command predates components, and cannot suspend a rollout of one; upgrade it"));
        }
        if (!newOrders.isEmpty()) {
            newOrders.forEach(relay::acceptOrder);
            relay.sendToGateways();
        }
        // After a failed write, the orders are still in force in memory.
        return keeper.awaitWrite().thenApply(stored -> createResponse(""));
    }

    private boolean hasWrongComponent(RevertOrder order) {
        return keeper.getView().getClusterView().rollouts().getRolloutsList().stream()
                .anyMatch(rollout -> rollout.getRolloutId() == order.getRolloutId()
                        && !rollout.getComponent().equals(order.getComponent()));
    }

    /** A rollout's model can have any role, since a later rollout or a probe can take its place in every cohort. */
    private List<SuspendResponse.Rollout> listRollouts() {
        ClusterView view = keeper.getView().getClusterView();
        Map<Long, String> digestsByModelId = new HashMap<>();
        ComponentAssignments.streamStates(view.assignments())
                .flatMap(CohortState::streamModels)
                .forEach(model -> digestsByModelId.put(ModelDigests.toModelId(model.getDigest()), model.getDigest()));
        return view.rollouts().getRolloutsList().stream()
                .map(rollout -> SuspendResponse.Rollout.newBuilder()
                        .setRolloutId(rollout.getRolloutId())
                        .setName(rollout.getName())
                        .setComponent(rollout.getComponent())
                        .setDigest(digestsByModelId.getOrDefault(rollout.getCandidateModelId(), rollout.getDigest()))
                        .build())
                .filter(rollout -> !rollout.getDigest().isEmpty())
                .toList();
    }

    private SuspendResponse createResponse(String error) {
        return SuspendResponse.newBuilder()
                .addAllRollouts(listRollouts())
                .setError(error)
                .setConnectedRobotCount(sessions.getActiveCount())
                .setClusterId(context.clusterId())
                .setTopology(context.directory().getTopology())
                .setGeneration(keeper.getView().getClusterView().stamp().getGeneration())
                .build();
    }
}
