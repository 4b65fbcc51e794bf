package dev.koru.controller.peer;

import com.google.protobuf.MessageLite;
import dev.koru.runtime.AddressResolver;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;

/** Sends requests to one node, as opposed to a leader, on a temporary connection. Thread-safe. */
public final class NodeCaller {
    private static final Duration DEFAULT_RESPONSE_TIMEOUT = Duration.ofSeconds(1);

    private final Network network;
    private final AddressResolver addresses;
    private final EventLoop eventLoop;
    private final Duration responseTimeout;

    public NodeCaller(Network network, AddressResolver addresses, EventLoop eventLoop) {
        this(network, addresses, eventLoop, DEFAULT_RESPONSE_TIMEOUT);
    }

    public NodeCaller(Network network, AddressResolver addresses, EventLoop eventLoop, Duration responseTimeout) {
        this.responseTimeout = responseTimeout;
        this.network = network;
        this.addresses = addresses;
        this.eventLoop = eventLoop;
    }

    /**
     * Sends {@code requests} one at a time and returns their responses. The result is shorter if the node is unreachable
     * or stops answering for the response timeout.
     */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<List<R>> sendRequests(
            String nodeName, Service<Q, R> service, List<Q> requests) {
        return sendRequests(nodeName, service, requests, response -> 1);
    }

    /** Pipelines {@code requests}. {@code getWindow} returns how many may be unanswered after a response. */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<List<R>> sendRequests(
            String nodeName, Service<Q, R> service, List<Q> requests, ToIntFunction<R> getWindow) {
        Optional<NodeAddress> address = addresses.findAddress(nodeName);
        if (address.isEmpty() || requests.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return Futures.startOn(eventLoop, () -> new Exchange<>(address.get(), service, requests, getWindow).result);
    }

    private final class Exchange<Q extends MessageLite, R extends MessageLite> implements ConnectionListener<R> {
        private final CompletableFuture<List<R>> result = new CompletableFuture<>();
        private final List<Q> requests;
        private final List<R> responses = new ArrayList<>();
        private final Connection<Q> connection;
        private final DeadlineTimer timer;
        private final ToIntFunction<R> getWindow;
        private int sentCount;

        Exchange(NodeAddress address, Service<Q, R> service, List<Q> requests, ToIntFunction<R> getWindow) {
            this.requests = requests;
            this.getWindow = getWindow;
            connection = network.connect(service, address, eventLoop, this);
            timer = new DeadlineTimer(eventLoop, connection::close);
            timer.setDelay(responseTimeout.toMillis());
        }

        @Override
        public void onOpen() {
            sendNextRequests(1);
        }

        @Override
        public void onMessage(R response) {
            responses.add(response);
            sendNextRequests(Math.max(1, getWindow.applyAsInt(response)));
        }

        @Override
        public void onClose(String reason) {
            timer.cancel();
            result.complete(responses);
        }

        private void sendNextRequests(int window) {
            if (responses.size() == requests.size()) {
                connection.close();
            } else {
                timer.setDelay(responseTimeout.toMillis());
                while (sentCount < Math.min(requests.size(), responses.size() + window)) {
                    connection.send(requests.get(sentCount++));
                }
            }
        }
    }
}
