package dev.koru.simulator.fault;

import dev.koru.netty.FreePorts;
import dev.koru.netty.SystemEnvironment;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.PeerKind;
import dev.koru.runtime.Port;
import dev.koru.server.local.LocalNode;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;

/**
 * TCP proxies on loopback that can stall each direction of the traffic between two nodes. A stalled direction loses no
 * bytes and closes no connection, which is how TCP appears to both ends during a network partition. Thread-safe.
 */
public final class LinkProxy implements Closeable {
    private static final int BUFFER_BYTES = 64 * 1024;

    /** The bytes that one node sends to another, on connections to {@code port} of either node. */
    record Flow(String senderName, String receiverName, Port port) {}

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
    private final List<Predicate<Flow>> blockRules = new ArrayList<>();

    /** Configures the stopped {@code nodes} to dial each other through proxies. */
    public void interpose(List<LocalNode> nodes) throws IOException {
        int linkCount = nodes.size() * (nodes.size() - 1);
        Iterator<Integer> basePorts = reservePorts(linkCount).iterator();
        for (LocalNode source : nodes) {
            List<NodeAddress> overrides = new ArrayList<>();
            for (LocalNode target : nodes) {
                if (!target.equals(source)) {
                    overrides.add(createRoute(source.spec().name(), target.getAddress(), basePorts.next()));
                }
            }
            source.layout().writeConfig(source.layout().readConfig().withAddressOverrides(overrides));
        }
    }

    /** Listens from {@code basePort}, and returns the address that {@code sourceName} dials instead of {@code target}. */
    NodeAddress createRoute(String sourceName, NodeAddress target, int basePort) throws IOException {
        NodeAddress proxyAddress = new NodeAddress(target.name(), SystemEnvironment.LOOPBACK_HOST, basePort);
        for (Port port : Port.values()) {
            if (port.getClientKind() == PeerKind.NODE) {
                ServerSocket listener =
                        new ServerSocket(proxyAddress.getPort(port), 0, InetAddress.getLoopbackAddress());
                sockets.add(listener);
                runUntilClosed(
                        listener, () -> acceptConnections(listener, new Flow(sourceName, target.name(), port), target));
            }
        }
        return proxyAddress;
    }

    synchronized Undo blockFlows(Predicate<Flow> rule) {
        blockRules.add(rule);
        return () -> removeRule(rule);
    }

    @Override
    public void close() throws IOException {
        threads.shutdownNow();
        for (Closeable socket : sockets) {
            socket.close();
        }
    }

    private static List<Integer> reservePorts(int linkCount) throws IOException {
        List<Integer> basePorts = FreePorts.findBasePorts(linkCount);
        if (basePorts.size() < linkCount) {
            throw new IOException(
                    "the proxies between the nodes need %d blocks of %d ports, but KORU_PORT_RANGE has only %d free"
                            .formatted(linkCount, Port.COUNT, basePorts.size()));
        }
        return basePorts;
    }

    private synchronized void removeRule(Predicate<Flow> rule) {
        blockRules.remove(rule);
        notifyAll();
    }

    private synchronized void waitUntilUnblocked(Flow flow) throws InterruptedException {
        while (blockRules.stream().anyMatch(rule -> rule.test(flow))) {
            wait();
        }
    }

    private void acceptConnections(ServerSocket listener, Flow requests, NodeAddress target) throws IOException {
        Flow responses = new Flow(
                /* senderName= */ requests.receiverName(), /* receiverName= */ requests.senderName(), requests.port());
        while (true) {
            Socket client = listener.accept();
            runUntilClosed(client, () -> {
                waitUntilUnblocked(requests);
                Socket server = new Socket(InetAddress.getLoopbackAddress(), target.getPort(requests.port()));
                runUntilClosed(server, () -> copyBytes(client, server, requests));
                copyBytes(server, client, responses);
            });
        }
    }

    private void copyBytes(Socket source, Socket target, Flow flow) throws IOException, InterruptedException {
        target.setTcpNoDelay(true);
        byte[] buffer = new byte[BUFFER_BYTES];
        try {
            for (int count = source.getInputStream().read(buffer);
                    count > 0;
                    count = source.getInputStream().read(buffer)) {
                waitUntilUnblocked(flow);
                target.getOutputStream().write(buffer, 0, count);
            }
        } finally {
            waitUntilUnblocked(flow);
        }
    }

    private void runUntilClosed(Closeable socket, SocketTask task) {
        sockets.add(socket);
        threads.execute(() -> {
            try (socket) {
                task.run();
            } catch (IOException | InterruptedException ended) {
                // A node or the proxy has closed the connection. Closing the socket passes that on.
            } finally {
                sockets.remove(socket);
            }
        });
    }

    private interface SocketTask {
        void run() throws IOException, InterruptedException;
    }
}
