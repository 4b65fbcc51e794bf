package dev.koru.testkit;

import com.google.protobuf.MessageLite;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Port;
import dev.koru.runtime.Service;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Links with the behaviour of TCP: a blocked link holds its messages, and delivers them in order once it is unblocked. */
public final class SimulatedNetwork {
    private record Link(String sourceName, String targetName) {}

    private record Route(Duration roundTrip, double packetLoss) {}

    private record Socket(String host, Port port) {}

    private record Server<Q, R>(
            SimulatedProcess process,
            List<EventLoop> eventLoops,
            Function<Connection<R>, ConnectionListener<Q>> acceptor) {}

    private static final Duration MIN_RETRANSMISSION_TIMEOUT = Duration.ofMillis(200);

    private final Simulation simulation;
    private final Map<Socket, Server<?, ?>> servers = new HashMap<>();
    private final Map<Link, Set<Port>> blockedPorts = new HashMap<>();
    private final Map<String, Duration> latencies = new HashMap<>();
    private final Map<String, String> locations = new HashMap<>();
    private final Map<Link, Route> routes = new HashMap<>();
    private final Set<SimulatedConnection<?, ?>> connections = new LinkedHashSet<>();
    private final Set<SimulatedConnection<?, ?>> blockedConnections = new LinkedHashSet<>();
    private Duration defaultLatency = Duration.ofMillis(1);

    SimulatedNetwork(Simulation simulation) {
        this.simulation = simulation;
    }

    /** Blocks one direction, on the given ports or else on all. */
    public void block(String sourceName, String targetName, Port... ports) {
        blockedPorts
                .computeIfAbsent(new Link(sourceName, targetName), link -> EnumSet.noneOf(Port.class))
                .addAll(List.of(ports.length == 0 ? Port.values() : ports));
    }

    /** Blocks both directions between two sides, on the given ports or else on all. */
    public void partition(Collection<String> firstSide, Collection<String> secondSide, Port... ports) {
        for (String first : firstSide) {
            for (String second : secondSide) {
                block(first, second, ports);
                block(second, first, ports);
            }
        }
    }

    public void heal() {
        blockedPorts.clear();
        blockedConnections.forEach(SimulatedConnection::scheduleDelivery);
        blockedConnections.clear();
    }

    /** Closes every connection of a machine, as a NAT timeout or a Wi-Fi handover does. */
    public void resetConnections(String machineName) {
        connections.stream()
                .filter(connection -> connection.getProcess().getName().equals(machineName))
                .toList()
                .forEach(SimulatedConnection::close);
    }

    /** Sets the longest one-way delay. A delay is at least half of it. */
    public void setLatency(Duration latency) {
        defaultLatency = latency;
    }

    /** Sets an additional one-way delay for the traffic from and to one machine. */
    public void setLatency(String machineName, Duration latency) {
        latencies.put(machineName, latency);
    }

    /** Puts a machine in a region or at a site, for {@link #setRoute}. */
    public void setLocation(String machineName, String location) {
        locations.put(machineName, location);
    }

    /** Delays the traffic between two locations further. A lost message arrives after a retransmission timeout. */
    public void setRoute(String firstLocation, String secondLocation, Duration roundTrip, double packetLoss) {
        routes.put(new Link(firstLocation, secondLocation), new Route(roundTrip, packetLoss));
        routes.put(new Link(secondLocation, firstLocation), new Route(roundTrip, packetLoss));
    }

    Network createInterface(SimulatedMachine machine, SimulatedProcess process) {
        return new Network() {
            @Override
            public int getExcessConnectionCount() {
                return machine.getExcessConnectionCount();
            }

            @Override
            public <Q extends MessageLite, R extends MessageLite> Cancellable listen(
                    Service<Q, R> service,
                    List<EventLoop> eventLoops,
                    Function<Connection<R>, ConnectionListener<Q>> acceptor) {
                Socket socket = new Socket(process.getName(), service.port());
                Server<Q, R> server = new Server<>(process, eventLoops, acceptor);
                if (servers.putIfAbsent(socket, server) != null) {
                    throw new IllegalStateException(socket + " is in use");
                }
                return () -> servers.remove(socket, server);
            }

            @Override
            public <Q extends MessageLite, R extends MessageLite> Connection<Q> connect(
                    Service<Q, R> service, NodeAddress address, EventLoop eventLoop, ConnectionListener<R> listener) {
                SimulatedConnection<R, Q> client = new SimulatedConnection<>(
                        simulation, process, eventLoop, address.host(), service.port(), service.maxRequestBytes());
                connections.add(client);
                client.connect(listener, () -> acceptConnection(service, client));
                return client;
            }
        };
    }

    void removeProcess(SimulatedProcess process, boolean closeConnections) {
        servers.values().removeIf(server -> server.process.equals(process));
        if (closeConnections) {
            resetConnections(process.getName());
        }
        connections.removeIf(connection -> connection.getProcess().equals(process));
    }

    void removeConnection(SimulatedConnection<?, ?> connection) {
        connections.remove(connection);
    }

    /** Returns true if the link of {@code sender} is blocked, and then resumes its delivery after {@link #heal}. */
    boolean holdIfBlocked(SimulatedConnection<?, ?> sender, Port port) {
        Set<Port> ports = blockedPorts.isEmpty()
                ? null
                : blockedPorts.get(new Link(sender.getProcess().getName(), sender.getPeerName()));
        if (ports == null || !ports.contains(port)) {
            return false;
        }
        blockedConnections.add(sender);
        return true;
    }

    long drawLatencyNanos(String sourceName, String targetName) {
        return drawRouteNanos(sourceName, targetName)
                + simulation.drawDelayNanos(defaultLatency
                        .plus(latencies.getOrDefault(sourceName, Duration.ZERO))
                        .plus(latencies.getOrDefault(targetName, Duration.ZERO)));
    }

    private long drawRouteNanos(String sourceName, String targetName) {
        Route route = routes.isEmpty()
                ? null
                : routes.get(new Link(locations.getOrDefault(sourceName, ""), locations.getOrDefault(targetName, "")));
        if (route == null) {
            return 0;
        }
        boolean lost = simulation.getRandom().nextDouble() < route.packetLoss();
        return route.roundTrip().toNanos() / 2
                + (lost ? route.roundTrip().plus(MIN_RETRANSMISSION_TIMEOUT).toNanos() : 0);
    }

    private <Q extends MessageLite, R extends MessageLite> void acceptConnection(
            Service<Q, R> service, SimulatedConnection<R, Q> client) {
        @SuppressWarnings("unchecked")
        Server<Q, R> server = (Server<Q, R>) servers.get(new Socket(client.getPeerName(), service.port()));
        if (server == null) {
            client.receiveClose();
            return;
        }
        EventLoop eventLoop = server.eventLoops.get(simulation.getRandom().nextInt(server.eventLoops.size()));
        SimulatedConnection<Q, R> accepted = new SimulatedConnection<>(
                simulation,
                server.process,
                eventLoop,
                client.getProcess().getName(),
                service.port(),
                service.maxResponseBytes());
        connections.add(accepted);
        accepted.accept(client, server.acceptor);
    }
}
