package dev.koru.cluster;

import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.SuspendRequest;
import dev.koru.protocol.wire.SuspendResponse;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Identity;
import dev.koru.security.OrderSignatures;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * The operator's side of an emergency stop: finds the rollout through any gateway, and sends the signed order to all of them.
 *
 * @param operator the operator key, or an emergency key, for which the gateways sign the order
 */
public record RolloutSuspender(Network network, EventLoop eventLoop, Identity operator) {
    /** How long the other gateways may take once one knows the rollout. Its view can precede a restore. */
    private static final Duration NEWER_VIEW_TIMEOUT = Duration.ofMillis(250);

    /**
     * The outcome of an emergency stop.
     *
     * @param connectedRobotCount the robots, canaries or not, that are connected to the gateways that accepted the order
     */
    public record Result(
            String rollout,
            List<String> acceptingGateways,
            List<String> unreachableGateways,
            int connectedRobotCount) {}

    /**
     * Suspends the active rollout with the name or hexadecimal id {@code rollout}. The future fails with {@link
     * IOException} if no gateway answers, and with {@link IllegalArgumentException} if no gateway knows the rollout.
     */
    public CompletableFuture<Result> suspend(List<NodeAddress> gateways, String rollout, String reason) {
        CompletableFuture<SuspendResponse> match = new CompletableFuture<>();
        List<SuspendResponse> received = new CopyOnWriteArrayList<>();
        Runnable selectMatch = () -> findNewestMatch(received, rollout).ifPresent(match::complete);
        sendToAll(gateways, SuspendRequest.getDefaultInstance(), response -> {
                    received.add(response);
                    if (findRollout(response, rollout).isPresent()) {
                        eventLoop.schedule(NEWER_VIEW_TIMEOUT, selectMatch);
                    }
                })
                .thenAccept(responses -> {
                    selectMatch.run();
                    responses.values().stream()
                            .filter(response -> !response.getError().isEmpty())
                            .forEach(response ->
                                    match.completeExceptionally(new IllegalArgumentException(response.getError())));
                    match.completeExceptionally(
                            responses.isEmpty()
                                    ? new IOException("no gateway is reachable, or none trusts this key")
                                    : new IllegalArgumentException(
                                            "no reachable gateway knows an active rollout named " + rollout));
                });
        return match.thenCompose(status -> sendOrder(status, rollout, reason));
    }

    /** Sends another order if a gateway answers with a later generation, in which the order's id and the rollout can differ. */
    private CompletableFuture<Result> sendOrder(SuspendResponse status, String rollout, String reason) {
        SuspendRequest request =
                createRequest(status, findRollout(status, rollout).orElseThrow(), reason);
        List<NodeAddress> targets = status.getTopology().getNodesList().stream()
                .filter(Topology.Node::getGateway)
                .map(node -> new NodeAddress(node.getName(), node.getHost(), node.getBasePort()))
                .toList();
        return sendToAll(targets, request, response -> {})
                .thenCompose(responses -> findNewestMatch(responses.values(), rollout)
                        .filter(newest -> newest.getGeneration() > status.getGeneration())
                        .map(newest -> sendOrder(newest, rollout, reason))
                        .orElseGet(() -> CompletableFuture.completedFuture(createResult(rollout, targets, responses))));
    }

    private static Optional<SuspendResponse> findNewestMatch(Collection<SuspendResponse> responses, String rollout) {
        return responses.stream()
                .filter(response -> findRollout(response, rollout).isPresent())
                .max(Comparator.comparingLong(SuspendResponse::getGeneration));
    }

    private SuspendRequest createRequest(SuspendResponse status, SuspendResponse.Rollout target, String reason) {
        if (!operator.getName().equals(ClusterAuthority.OPERATOR_NAME)) {
            return SuspendRequest.newBuilder()
                    .setSuspension(SuspendRequest.Suspension.newBuilder()
                            .setRolloutId(target.getRolloutId())
                            .setReason(reason))
                    .build();
        }
        RevertOrder.Builder order = RevertOrders.createSuspension(
                status.getClusterId(),
                target.getComponent(),
                target.getDigest(),
                target.getRolloutId(),
                reason,
                status.getGeneration());
        return SuspendRequest.newBuilder()
                .addOrders(OrderSignatures.signAsOperator(order, operator))
                .build();
    }

    /** Returns the responses by gateway name, once every gateway has answered or failed. */
    private CompletableFuture<Map<String, SuspendResponse>> sendToAll(
            List<NodeAddress> gateways, SuspendRequest request, Consumer<SuspendResponse> listener) {
        Map<String, SuspendResponse> responses = new ConcurrentSkipListMap<>();
        return CompletableFuture.allOf(gateways.stream()
                        .map(gateway -> SuspendClient.send(network, eventLoop, Services.SUSPEND, gateway, request)
                                .thenAccept(response -> {
                                    if (!response.getLacksRollout()) {
                                        responses.put(gateway.name(), response);
                                    }
                                    listener.accept(response);
                                }))
                        .toArray(CompletableFuture<?>[]::new))
                .handle((done, failure) -> responses);
    }

    private static Optional<SuspendResponse.Rollout> findRollout(SuspendResponse response, String rollout) {
        return response.getRolloutsList().stream()
                .filter(active -> active.getName().equals(rollout)
                        || HexFormat.of().toHexDigits(active.getRolloutId()).equals(rollout))
                .findFirst();
    }

    private static Result createResult(
            String rollout, List<NodeAddress> gateways, Map<String, SuspendResponse> responses) {
        responses.forEach((name, response) -> {
            if (!response.getError().isEmpty()) {
                throw new IllegalArgumentException("gateway " + name + " refused the order: " + response.getError());
            }
        });
        return new Result(
                rollout,
                List.copyOf(responses.keySet()),
                gateways.stream()
                        .map(NodeAddress::name)
                        .filter(name -> !responses.containsKey(name))
                        .toList(),
                responses.values().stream()
                        .mapToInt(SuspendResponse::getConnectedRobotCount)
                        .sum());
    }
}
