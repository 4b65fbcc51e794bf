package dev.koru.server;

import dev.koru.controller.peer.Futures;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.NodeKeys;
import dev.koru.protocol.wire.NodeTrustState;
import dev.koru.runtime.AddressResolver;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Gives each node its keys under one version of the roots. The nodes proceed independently, so a slow one delays no other. Thread-safe. */
final class NodeKeyInstaller {
    /** A response can need a first TLS handshake and an fsync, on an overloaded machine. */
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);

    /** An attempt that fails later than this after the first failure is not repeated. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    private final NodeCaller nodes;
    private final EventLoop eventLoop;
    private final int trustVersion;
    private final Function<String, NodeKeys> keyIssuer;

    /** {@code keyIssuer} gets the name of a node that has {@code trustVersion} and lacks its keys. */
    NodeKeyInstaller(
            Network network,
            AddressResolver addresses,
            EventLoop eventLoop,
            int trustVersion,
            Function<String, NodeKeys> keyIssuer) {
        nodes = new NodeCaller(network, addresses, eventLoop, RESPONSE_TIMEOUT);
        this.eventLoop = eventLoop;
        this.trustVersion = trustVersion;
        this.keyIssuer = keyIssuer;
    }

    /** Returns those of {@code nodeNames} that have not confirmed the version and their keys. */
    CompletableFuture<List<String>> installKeys(List<String> nodeNames) {
        return Futures.collectResults(
                        nodeNames,
                        name -> installWithRetries(name, Long.MAX_VALUE)
                                .thenApply(isConfirmed -> Map.entry(name, isConfirmed)))
                .thenApply(results -> results.stream()
                        .filter(result -> !result.getValue())
                        .map(Map.Entry::getKey)
                        .toList());
    }

    private CompletableFuture<Boolean> installWithRetries(String nodeName, long deadlineMillis) {
        return installOnce(nodeName)
                .thenComposeAsync(
                        isConfirmed -> {
                            long nowMillis = eventLoop.getTimeMillis();
                            if (isConfirmed || nowMillis >= deadlineMillis) {
                                return CompletableFuture.completedFuture(isConfirmed);
                            }
                            long nextDeadlineMillis = Math.min(deadlineMillis, nowMillis + RETRY_TIMEOUT.toMillis());
                            CompletableFuture<Boolean> delay = new CompletableFuture<>();
                            eventLoop.schedule(RETRY_DELAY, () -> delay.complete(true));
                            return delay.thenCompose(elapsed -> installWithRetries(nodeName, nextDeadlineMillis));
                        },
                        eventLoop);
    }

    private CompletableFuture<Boolean> installOnce(String nodeName) {
        return sendKeys(nodeName, NodeKeys.getDefaultInstance())
                .thenCompose(state -> state.getTrustVersion() == trustVersion && !state.getHasCurrentKeys()
                        ? sendKeys(nodeName, keyIssuer.apply(nodeName))
                        : CompletableFuture.completedFuture(state))
                .thenApply(state -> state.getTrustVersion() == trustVersion && state.getHasCurrentKeys());
    }

    /** Returns the default instance if the node does not answer. */
    private CompletableFuture<NodeTrustState> sendKeys(String nodeName, NodeKeys keys) {
        ControllerRequest request =
                ControllerRequest.newBuilder().setNodeKeys(keys).build();
        return nodes.sendRequests(nodeName, Services.CONTROLLER, List.of(request))
                .thenApply(responses -> responses.stream()
                        .map(ControllerResponse::getTrustState)
                        .findFirst()
                        .orElse(NodeTrustState.getDefaultInstance()));
    }
}
