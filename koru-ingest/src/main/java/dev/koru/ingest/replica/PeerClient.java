package dev.koru.ingest.replica;

import dev.koru.protocol.Services;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.NodeAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Sends requests to other replicas of the partition, on one connection per node. Call it on the partition's event loop. */
final class PeerClient {
    private final ReplicaContext context;
    private final Duration timeout;
    private final Map<String, Peer> peers = new TreeMap<>();
    private long lastRequestId;

    PeerClient(ReplicaContext context, Duration timeout) {
        this.context = context;
        this.timeout = timeout;
    }

    /** The result is empty if the node is unreachable or does not answer within the timeout. */
    CompletableFuture<Optional<IngestResponse>> sendRequest(String nodeName, IngestRequest.Builder request) {
        Optional<NodeAddress> address = context.services().context().directory().findAddress(nodeName);
        if (address.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return peers.computeIfAbsent(nodeName, name -> new Peer(name, address.get()))
                .sendRequest(request.setRequestId(++lastRequestId)
                        .setPartitionId(context.partitionId())
                        .build());
    }

    void closeConnections() {
        peers.values().forEach(peer -> peer.connection.close());
    }

    private record Call(IngestRequest request, CompletableFuture<Optional<IngestResponse>> response) {}

    private final class Peer implements ConnectionListener<IngestResponse> {
        private final String nodeName;
        private final Connection<IngestRequest> connection;
        private final Map<Long, Call> calls = new LinkedHashMap<>();

        Peer(String nodeName, NodeAddress address) {
            this.nodeName = nodeName;
            connection = context.services()
                    .context()
                    .environment()
                    .getNetwork()
                    .connect(Services.INGEST, address, context.eventLoop(), this);
        }

        CompletableFuture<Optional<IngestResponse>> sendRequest(IngestRequest request) {
            Call call = new Call(request, new CompletableFuture<>());
            calls.put(request.getRequestId(), call);
            connection.send(request);
            Cancellable timer = context.eventLoop().schedule(timeout, connection::close);
            return call.response().whenComplete((response, failure) -> timer.cancel());
        }

        @Override
        public void onOpen() {
            calls.values().forEach(call -> connection.send(call.request()));
        }

        @Override
        public void onMessage(IngestResponse response) {
            Call call = calls.remove(response.getRequestId());
            if (call != null) {
                call.response().complete(Optional.of(response));
            }
        }

        @Override
        public void onClose(String reason) {
            peers.remove(nodeName);
            calls.values().forEach(call -> call.response().complete(Optional.empty()));
        }
    }
}
