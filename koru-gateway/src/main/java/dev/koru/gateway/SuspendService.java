package dev.koru.gateway;

import dev.koru.cluster.ClusterView;
import dev.koru.cluster.NodeContext;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.MonitoredRollout;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.SuspendRequest;
import dev.koru.protocol.wire.SuspendResponse;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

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
                            handleRequest(request).thenAccept(connection::send);
                        }

                        @Override
                        public void onClose(String reason) {}
                    });
        }
    }

    private CompletableFuture<SuspendResponse> handleRequest(SuspendRequest request) {
        if (request.getOrdersCount() == 0) {
            return CompletableFuture.completedFuture(createResponse(""));
        }
        List<RevertOrder> newOrders = request.getOrdersList().stream()
                .filter(order -> !keeper.getView().knowsOrder(order.getOrderId()))
                .toList();
        if (!newOrders.stream().allMatch(relay::isValid)) {
            return CompletableFuture.completedFuture(
                    createResponse("an order must be signed by this cluster's operator key and have at most "
                            + RevertOrders.MAX_ORDER_BYTES + " bytes"));
        }
        if (!newOrders.isEmpty()) {
            newOrders.forEach(relay::acceptOrder);
            relay.sendToGateways();
        }
        // After a failed write, the orders are still in force in memory.
        return keeper.awaitWrite().thenApply(stored -> createResponse(""));
    }

    private SuspendResponse createResponse(String error) {
        ClusterView view = keeper.getView().getClusterView();
        Map<Long, String> digestsByRolloutId = new HashMap<>();
        view.assignments()
                .getStatesList()
                .forEach(desired ->
                        digestsByRolloutId.put(desired.getRolloutId(), CohortState.getTargetDigest(desired)));
        SuspendResponse.Builder response = SuspendResponse.newBuilder();
        for (MonitoredRollout rollout : view.rollouts().getRolloutsList()) {
            String digest = digestsByRolloutId.get(rollout.getRolloutId());
            if (digest != null) {
                response.addRolloutsBuilder()
                        .setRolloutId(rollout.getRolloutId())
                        .setName(rollout.getName())
                        .setDigest(digest);
            }
        }
        return response.setError(error)
                .setConnectedRobotCount(sessions.getActiveCount())
                .setClusterId(context.clusterId())
                .setTopology(context.directory().getTopology())
                .build();
    }
}
