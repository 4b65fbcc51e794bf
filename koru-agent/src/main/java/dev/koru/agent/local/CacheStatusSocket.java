package dev.koru.agent.local;

import dev.koru.agent.model.CacheStatus;
import dev.koru.api.json.Json;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A site cache's Unix socket. It writes the status as one JSON object to each client, and closes the connection. */
public final class CacheStatusSocket implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(CacheStatusSocket.class);

    private final ServerSocketChannel server;

    /** Occupies {@code worker} until it is closed. */
    public CacheStatusSocket(Path socketFile, Executor worker, Supplier<CacheStatus> status) throws IOException {
        server = SocketFiles.bindSocket(socketFile);
        worker.execute(() -> {
            while (server.isOpen()) {
                try (SocketChannel client = server.accept()) {
                    client.write(ByteBuffer.wrap(Json.encode(status.get())));
                } catch (IOException e) {
                    LOG.debug("Cannot send the status: {}", e.toString());
                }
            }
        });
    }

    public static CacheStatus requestStatus(Path socketFile) throws IOException {
        try (SocketChannel channel = SocketFiles.connectSocket(socketFile)) {
            return Json.MAPPER.readValue(Channels.newInputStream(channel), CacheStatus.class);
        } catch (IOException e) {
            throw new IOException("no site cache answers on " + socketFile + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void close() throws IOException {
        server.close();
    }
}
