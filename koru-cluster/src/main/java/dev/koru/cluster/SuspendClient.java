package dev.koru.cluster;

import dev.koru.protocol.wire.SuspendRequest;
import dev.koru.protocol.wire.SuspendResponse;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Service;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends one request to a gateway's suspend port on a new connection. */
public final class SuspendClient implements ConnectionListener<SuspendResponse> {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final CompletableFuture<SuspendResponse> response = new CompletableFuture<>();
    private final SuspendRequest request;
    private @Nullable Connection<SuspendRequest> connection;

    private SuspendClient(SuspendRequest request) {
        this.request = request;
    }

    /** Any thread may call it. The future fails with {@link IOException} if there is no response within 5 s. */
    public static CompletableFuture<SuspendResponse> send(
            Network network,
            EventLoop eventLoop,
            Service<SuspendRequest, SuspendResponse> service,
            NodeAddress address,
            SuspendRequest request) {
        SuspendClient client = new SuspendClient(request);
        eventLoop.execute(() -> {
            Connection<SuspendRequest> connection = network.connect(service, address, eventLoop, client);
            client.connection = connection;
            eventLoop.schedule(TIMEOUT, connection::close);
            client.response.thenRun(connection::close);
        });
        return client.response;
    }

    @Override
    public void onOpen() {
        Objects.requireNonNull(connection).send(request);
    }

    @Override
    public void onMessage(SuspendResponse message) {
        response.complete(message);
    }

    @Override
    public void onClose(String reason) {
        response.completeExceptionally(new IOException(reason));
    }
}
