package dev.koru.agent.local;

import dev.koru.agent.model.CacheStatus;
import dev.koru.agent.site.SiteNodeStatus;
import dev.koru.api.json.Json;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A site node's Unix socket. A client sends one JSON request and closes its side, and the node answers with one JSON object. */
public final class SiteSocket implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(SiteSocket.class);
    private static final int MAX_REQUEST_BYTES = 1 << 20;
    private static final long REQUEST_TIMEOUT_SECONDS = 2;
    private static final long RESPONSE_TIMEOUT_SECONDS = 15;

    /** Without {@code reason}, it only reads the status. With it, it holds {@code model}, or the new models if that is absent. */
    public record Request(@Nullable String reason, @Nullable String model) {}

    /** {@code holdIds} are those that the request has placed or found, and {@code error} says why it was refused. */
    public record Response(
            SiteNodeStatus node,
            CacheStatus cache,
            List<String> holdIds,
            @Nullable String error) {}

    private final ServerSocketChannel server;

    /** Occupies {@code worker} until it is closed, and calls {@code handler} there. */
    public SiteSocket(Path socketFile, Executor worker, Function<Request, Response> handler) throws IOException {
        server = SocketFiles.bindSocket(socketFile);
        worker.execute(() -> {
            while (server.isOpen()) {
                try (SocketChannel client = server.accept()) {
                    Request request =
                            Json.MAPPER.readValue(readMessage(client, REQUEST_TIMEOUT_SECONDS), Request.class);
                    if (request != null) {
                        client.write(ByteBuffer.wrap(Json.encode(handler.apply(request))));
                    }
                } catch (IOException e) {
                    LOG.debug("Cannot answer a request: {}", e.toString());
                }
            }
        });
    }

    public static Response sendRequest(Path socketFile, Request request) throws IOException {
        // On a busy machine, the first use of the mapper can exceed the node's REQUEST_TIMEOUT_SECONDS.
        ByteBuffer message = ByteBuffer.wrap(Json.encode(request));
        try (SocketChannel channel = SocketFiles.connectSocket(socketFile)) {
            channel.write(message);
            channel.shutdownOutput();
            return Json.MAPPER.readValue(readMessage(channel, RESPONSE_TIMEOUT_SECONDS), Response.class);
        } catch (IOException e) {
            throw new IOException("no site node answers on " + socketFile + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    /** A Unix socket has no read timeout, so a timer closes it. */
    private static byte[] readMessage(SocketChannel channel, long timeoutSeconds) throws IOException {
        CompletableFuture<Boolean> finished =
                new CompletableFuture<Boolean>().completeOnTimeout(false, timeoutSeconds, TimeUnit.SECONDS);
        finished.thenAccept(inTime -> {
            try {
                if (!inTime) {
                    channel.close();
                }
            } catch (IOException e) {
                LOG.debug("Cannot close a socket: {}", e.toString());
            }
        });
        try {
            return Channels.newInputStream(channel).readNBytes(MAX_REQUEST_BYTES);
        } finally {
            finished.complete(true);
        }
    }
}
