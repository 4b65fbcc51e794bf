package dev.koru.http;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;

/** A TCP relay to a server. Once frozen it resembles a stopped process: connections open and stay open, and no byte passes. */
final class FreezableRelay implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final AtomicBoolean rejectsNextConnection = new AtomicBoolean();
    private final Set<URI> frozenServers = ConcurrentHashMap.newKeySet();
    private volatile URI currentServer;

    FreezableRelay(URI server) throws IOException {
        currentServer = server;
        threads.execute(this::acceptConnections);
    }

    URI getUrl() {
        return URI.create("https://127.0.0.1:" + listener.getLocalPort());
    }

    void freeze() {
        frozenServers.add(currentServer);
    }

    /** Sends new connections to another server, as a load balancer does. */
    void selectServer(URI server) {
        currentServer = server;
    }

    void rejectNextConnection() {
        rejectsNextConnection.set(true);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdown();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                if (rejectsNextConnection.getAndSet(false)) {
                    client.close();
                    continue;
                }
                URI server = currentServer;
                Socket backend = new Socket(server.getHost(), server.getPort());
                sockets.addAll(List.of(client, backend));
                threads.execute(() -> copyBytes(client, backend, server));
                threads.execute(() -> copyBytes(backend, client, server));
            }
        } catch (IOException closed) {
            // The test has ended.
        }
    }

    private void copyBytes(Socket source, Socket target, URI server) {
        byte[] buffer = new byte[1 << 16];
        try {
            int count;
            while ((count = source.getInputStream().read(buffer)) >= 0 && !frozenServers.contains(server)) {
                target.getOutputStream().write(buffer, 0, count);
            }
            if (!frozenServers.contains(server)) {
                target.shutdownOutput();
            }
        } catch (IOException closed) {
            // One side has closed the connection.
        }
    }
}
