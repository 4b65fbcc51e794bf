package dev.koru.simulator.fault;

import dev.koru.api.cluster.NodeSpec;
import dev.koru.netty.FreePorts;
import dev.koru.netty.SystemEnvironment;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.PeerKind;
import dev.koru.runtime.Port;
import dev.koru.server.local.LocalNode;
import dev.koru.simulator.scenario.Geography;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;

/**
 * TCP proxies on loopback that can delay and stall each direction of the traffic between two nodes. A stalled direction loses no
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
    public void interpose(List<LocalNode> nodes, Geography geography) throws IOException {
        int linkCount = nodes.size() * (nodes.size() - 1);
        Iterator<Integer> basePorts = reservePorts(linkCount).iterator();
        for (LocalNode source : nodes) {
            List<NodeAddress> overrides = new ArrayList<>();
            for (LocalNode target : nodes) {
                if (!target.equals(source)) {
                    overrides.add(createRoute(
                            source.spec().name(),
                            target.getAddress(),
                            basePorts.next(),
                            getConditions(source.spec(), target.spec(), geography)));
                }
            }
            source.layout().writeConfig(source.layout().readConfig().withAddressOverrides(overrides));
        }
    }

    /** Listens from {@code basePort}, and returns the address that {@code sourceName} dials instead of {@code target}. */
    NodeAddress createRoute(String sourceName, NodeAddress target, int basePort, DelayLine.Conditions conditions)
            throws IOException {
        NodeAddress proxyAddress = new NodeAddress(target.name(), SystemEnvironment.LOOPBACK_HOST, basePort);
        for (Port port : Port.values()) {
            if (port.getClientKind() == PeerKind.NODE) {
                ServerSocket listener =
                        new ServerSocket(proxyAddress.getPort(port), 0, InetAddress.getLoopbackAddress());
                sockets.add(listener);
                runUntilClosed(
                        listener,
                        () -> acceptConnections(
                                listener, new Flow(sourceName, target.name(), port), target, conditions));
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

    private static DelayLine.Conditions getConditions(NodeSpec source, NodeSpec target, Geography geography) {
        return source.region() == null
                        || target.region() == null
                        || source.region().equals(target.region())
                ? DelayLine.Conditions.IDEAL
                : new DelayLine.Conditions(
                        geography.getRoundTrip(source.region(), target.region()), geography.packetLoss());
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

    private void acceptConnections(
            ServerSocket listener, Flow requests, NodeAddress target, DelayLine.Conditions conditions)
            throws IOException {
        Flow responses = new Flow(
                /* senderName= */ requests.receiverName(), /* receiverName= */ requests.senderName(), requests.port());
        while (true) {
            Socket client = listener.accept();
            runUntilClosed(client, () -> {
                Thread.sleep(conditions.roundTrip().toMillis());
                waitUntilUnblocked(requests);
                Socket server = new Socket(InetAddress.getLoopbackAddress(), target.getPort(requests.port()));
                runUntilClosed(server, () -> copyBytes(client, server, requests, conditions));
                copyBytes(server, client, responses, conditions);
            });
        }
    }

    private void copyBytes(Socket source, Socket target, Flow flow, DelayLine.Conditions conditions)
            throws IOException, InterruptedException {
        target.setTcpNoDelay(true);
        byte[] buffer = new byte[BUFFER_BYTES];
        ChunkSource input =
                () -> Arrays.copyOf(buffer, Math.max(0, source.getInputStream().read(buffer)));
        Future<?> reader = CompletableFuture.completedFuture(null);
        if (!conditions.equals(DelayLine.Conditions.IDEAL)) {
            DelayLine line = new DelayLine(conditions);
            ChunkSource undelayed = input;
            reader = threads.submit(() -> fillLine(undelayed, line));
            input = line::takeChunk;
        }
        try {
            for (byte[] chunk = input.readChunk(); chunk.length > 0; chunk = input.readChunk()) {
                waitUntilUnblocked(flow);
                target.getOutputStream().write(chunk);
            }
        } finally {
            reader.cancel(true);
            waitUntilUnblocked(flow);
        }
    }

    private static boolean fillLine(ChunkSource input, DelayLine line) throws IOException, InterruptedException {
        try {
            for (byte[] chunk = input.readChunk(); chunk.length > 0; chunk = input.readChunk()) {
                line.addChunk(chunk);
            }
            return true;
        } finally {
            line.addChunk(new byte[0]);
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

    private interface ChunkSource {
        /** Returns an empty chunk at the end of the stream. */
        byte[] readChunk() throws IOException, InterruptedException;
    }
}
