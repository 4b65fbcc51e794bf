package dev.koru.cluster;

import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.SuspendOrder;
import dev.koru.protocol.wire.SuspendRequest;
import dev.koru.protocol.wire.SuspendResponse;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.security.Identity;
import dev.koru.security.OrderSignatures;
import dev.koru.security.Signatures;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/** The operator's side of an emergency stop: finds the rollout through any gateway, and sends the signed order to all of them. */
public record RolloutSuspender(Network network, EventLoop eventLoop, Identity operator) {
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
        sendToAll(
                        gateways,
                        SuspendRequest.getDefaultInstance(),
                        response -> findRollout(response, rollout)
                                .filter(found -> !found.getDigest().isEmpty())
                                .ifPresent(found -> match.complete(response)))
                .thenAccept(responses -> responses.values().stream()
                        .filter(response -> findRollout(response, rollout).isPresent())
                        .findFirst()
                        .ifPresentOrElse(
                                match::complete,
                                () -> match.completeExceptionally(
                                        responses.isEmpty()
                                                ? new IOException("no gateway is reachable")
                                                : new IllegalArgumentException(
                                                        "no reachable gateway knows an active rollout named "
                                                                + rollout))));
        return match.thenCompose(status -> {
            SuspendRequest request =
                    createRequest(status, findRollout(status, rollout).orElseThrow(), reason);
            List<NodeAddress> targets = status.getTopology().getNodesList().stream()
                    .filter(Topology.Node::getGateway)
                    .map(node -> new NodeAddress(node.getName(), node.getHost(), node.getBasePort()))
                    .toList();
            return sendToAll(targets, request, response -> {})
                    .thenApply(responses -> createResult(rollout, targets, responses));
        });
    }

    /** A gateway of the first release names no digest, and reads only its own form of the order. */
    private SuspendRequest createRequest(SuspendResponse status, SuspendResponse.Rollout target, String reason) {
        String clusterId = status.getClusterId();
        SuspendRequest.Builder request = SuspendRequest.newBuilder()
                .addFirstReleaseOrders(Signatures.signSuspendOrder(
                        SuspendOrder.newBuilder()
                                .setClusterId(clusterId)
                                .setRolloutId(target.getRolloutId())
                                .setReason(reason),
                        operator));
        if (!target.getDigest().isEmpty()) {
            request.addOrders(OrderSignatures.signAsOperator(
                    RevertOrders.createSuspension(
                            clusterId, target.getDigest(), target.getRolloutId(), reason, status.getGeneration()),
                    operator));
        }
        return request.build();
    }

    /** Returns the responses by gateway name, once every gateway has answered or failed. */
    private CompletableFuture<Map<String, SuspendResponse>> sendToAll(
            List<NodeAddress> gateways, SuspendRequest request, Consumer<SuspendResponse> listener) {
        Map<String, SuspendResponse> responses = new ConcurrentSkipListMap<>();
        return CompletableFuture.allOf(gateways.stream()
                        .map(gateway -> SuspendClient.send(network, eventLoop, Services.SUSPEND, gateway, request)
                                .thenAccept(response -> {
                                    responses.put(gateway.name(), response);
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
