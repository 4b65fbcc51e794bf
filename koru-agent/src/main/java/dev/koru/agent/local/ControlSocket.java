package dev.koru.agent.local;

import dev.koru.api.ApiException;
import dev.koru.api.json.Json;
import dev.koru.protocol.Components;
import dev.koru.runtime.EventLoop;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.AsynchronousCloseException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the Unix domain socket. Each client has its own threads and at most one request waiting for the event loop, so a
 * flooding or frozen client delays only itself. A client beyond the limit waits until another one disconnects.
 */
public final class ControlSocket implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(ControlSocket.class);
    private static final int MAX_CLIENTS = 3 * Components.MAX_COUNT;
    private static final int STATUS_TIMEOUT_SECONDS = 20;
    private static final int PREVIOUS_CONNECTION_TIMEOUT_SECONDS = 5;

    private final ServerSocketChannel server;
    private final EventLoop eventLoop;
    private final RequestDispatcher dispatcher;

    private final Semaphore clientPermits = new Semaphore(MAX_CLIENTS);
    private final Set<SocketClient> clients = ConcurrentHashMap.newKeySet();

    /** {@code completion} completes when the connection's last request has been passed to the event loop. */
    private record ReadProgress(CompletableFuture<Boolean> completion, AtomicLong requestCount) {}

    /** By client id, for that client's latest connection. */
    private final Map<String, ReadProgress> readProgresses = new ConcurrentHashMap<>();

    private ControlSocket(ServerSocketChannel server, EventLoop eventLoop, RequestDispatcher dispatcher) {
        this.server = server;
        this.eventLoop = eventLoop;
        this.dispatcher = dispatcher;
    }

    /** Replaces the socket at {@code path}, which only the agent's user and group may use. */
    public static ControlSocket listen(Path path, EventLoop eventLoop, RequestDispatcher dispatcher)
            throws IOException {
        ControlSocket socket = new ControlSocket(SocketFiles.bindSocket(path), eventLoop, dispatcher);
        eventLoop.execute(socket.dispatcher::start);
        startThread("control-accept", socket::acceptClients);
        return socket;
    }

    /** Asks the agent that listens at {@code path} for its status. */
    public static ControlResponse.Status requestStatus(Path path) throws IOException {
        return sendRequest(path, new ControlRequest.GetStatus(), ControlResponse.Status.class);
    }

    /** Returns the answer of the agent that listens at {@code path}, or throws {@link IllegalArgumentException} if it refuses. */
    public static <T extends ControlResponse> T sendRequest(Path path, ControlRequest request, Class<T> responseType)
            throws IOException {
        try (SocketChannel channel = SocketFiles.connectSocket(path)) {
            SocketClient connection = new SocketClient(channel);
            CompletableFuture.delayedExecutor(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .execute(connection::close);
            connection.writeLine(request);
            ControlResponse response =
                    Json.MAPPER.readValue(connection.readLine().orElseThrow(EOFException::new), ControlResponse.class);
            if (response instanceof ControlResponse.Refusal refusal) {
                throw new IllegalArgumentException(refusal.message());
            }
            return responseType.cast(response);
        } catch (AsynchronousCloseException e) {
            throw new IOException(
                    "the agent at " + path + " did not answer in " + STATUS_TIMEOUT_SECONDS + " s; it is frozen or has "
                            + MAX_CLIENTS + " clients",
                    e);
        } catch (IOException e) {
            throw new IOException("no agent answers at " + path + ": " + e.getMessage(), e);
        }
    }

    /** Accepts no further client, and ignores the requests about models. Reports and gaps are still spooled. */
    public void beginShutdown() throws IOException {
        eventLoop.execute(dispatcher::beginShutdown);
        server.close();
    }

    /** Disconnects the clients, so that they declare their further reports as a gap. */
    @Override
    public void close() throws IOException {
        server.close();
        clients.forEach(SocketClient::close);
    }

    private void acceptClients() {
        while (server.isOpen()) {
            clientPermits.acquireUninterruptibly();
            try {
                SocketClient client = new SocketClient(server.accept());
                clients.add(client);
                startThread("control-read", () -> readRequests(client));
                startThread("control-write", () -> {
                    client.writeResponses();
                    clients.remove(client);
                    clientPermits.release();
                });
            } catch (IOException e) {
                runOnEventLoop(() -> {
                    throw new UncheckedIOException("cannot accept a connection to the control socket", e);
                });
            }
        }
    }

    private void readRequests(SocketClient client) {
        Semaphore requestPermit = new Semaphore(1);
        ReadProgress progress = new ReadProgress(new CompletableFuture<>(), new AtomicLong());
        try {
            for (Optional<byte[]> line = client.readLine(); line.isPresent(); line = client.readLine()) {
                Runnable task = parseRequest(client, line.get(), progress);
                requestPermit.acquireUninterruptibly();
                progress.requestCount().incrementAndGet();
                eventLoop.execute(() -> {
                    requestPermit.release();
                    task.run();
                });
            }
        } catch (IOException e) {
            LOG.info("A control socket connection failed: {}", e.getMessage());
            client.send(new ControlResponse.Refusal(String.valueOf(e.getMessage())));
        }
        runOnEventLoop(() -> {
            dispatcher.onClientClosed(client);
            client.finishWriting();
        });
        progress.completion().complete(true);
        readProgresses.values().remove(progress);
    }

    /**
     * The gap of a client that has given up on a frozen agent includes the reports that wait in its previous connection.
     * The timeout applies only once that connection is idle, because a slow agent can need longer to read it.
     */
    private void awaitPreviousConnection(String clientId, ReadProgress progress) {
        ReadProgress previous = readProgresses.put(clientId, progress);
        if (previous == null || previous.equals(progress)) {
            return;
        }
        long requestCount;
        do {
            requestCount = previous.requestCount().get();
        } while (!previous.completion()
                        .copy()
                        .completeOnTimeout(false, PREVIOUS_CONNECTION_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .join()
                && previous.requestCount().get() > requestCount);
    }

    private void runOnEventLoop(Runnable task) {

        eventLoop.execute(() -> {
            if (server.isOpen()) {
                task.run();
            }
        });
    }

    /** Returns the task that handles or refuses {@code line} on the event loop. */
    private Runnable parseRequest(SocketClient client, byte[] line, ReadProgress progress) {
        int burstLineCount = client.getBurstLineCount();
        try {
            ControlRequest request = ControlRequest.parse(line);
            if (request instanceof ControlRequest.Identify identify) {
                awaitPreviousConnection(identify.clientId(), progress);
            }
            return () -> {
                try {
                    dispatcher.handleRequest(client, request, burstLineCount);
                } catch (IllegalArgumentException | ApiException e) {
                    dispatcher.refuseRequest(client, ControlRequest.isConfirmedReport(line), e);
                }
            };
        } catch (IllegalArgumentException e) {
            boolean confirmedReport = ControlRequest.isConfirmedReport(line);
            return () -> dispatcher.refuseRequest(client, confirmedReport, e);
        }
    }

    private static void startThread(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        thread.start();
    }
}
