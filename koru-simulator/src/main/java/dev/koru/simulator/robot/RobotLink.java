package dev.koru.simulator.robot;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The wireless link of one agent process. It delays the traffic of all connections, and holds it while the link is
 * down, as TCP does. Neither side is told of an outage. Confined to the agent's event loop.
 */
final class RobotLink implements Network {
    /** What a client sends in a TLS handshake with a certificate. */
    private static final int HANDSHAKE_BYTES = 1_400;

    private final Network network;
    private final EventLoop eventLoop;
    private final Consumer<BooleanSupplier> dialAdmission;
    private final LinkModel model;
    private final RandomGenerator random;
    private final List<LinkConnection<?, ?>> connections = new ArrayList<>(1);
    private final @Nullable StoredBytesMeter meter;
    private boolean up;
    private List<String> cutGateways = List.of();

    RobotLink(
            Network network,
            EventLoop eventLoop,
            Consumer<BooleanSupplier> dialAdmission,
            LinkModel model,
            RandomGenerator random,
            boolean up) {
        this.dialAdmission = dialAdmission;
        this.network = network;
        this.eventLoop = eventLoop;
        this.model = model;
        this.random = random;
        this.up = up;
        meter = model.uplink() == null ? null : new StoredBytesMeter(model.uplink());
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> Cancellable listen(
            Service<Q, R> service,
            List<EventLoop> eventLoops,
            Function<Connection<R>, ConnectionListener<Q>> acceptor) {
        return network.listen(service, eventLoops, acceptor);
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> Connection<Q> connect(
            Service<Q, R> service, NodeAddress address, EventLoop connectionLoop, ConnectionListener<R> listener) {
        LinkConnection<Q, R> connection = new LinkConnection<>(
                address.name(),
                listener,
                socketListener -> network.connect(service, address, eventLoop, socketListener));
        connections.add(connection);
        connection.transmitBytes(
                HANDSHAKE_BYTES,
                (queueMillis, wireBytes) -> connection.uplink.addTransfer(
                        2 * queueMillis + connection.path.drawDialMillis(random), connection::requestDial));
        return connection;
    }

    void setUp(boolean newUp) {
        up = newUp;
        resumeTransfers();
    }

    /** Holds the traffic with exactly the named gateways. */
    void setCutGateways(List<String> gatewayNames) {
        cutGateways = gatewayNames;
        resumeTransfers();
    }

    private void resumeTransfers() {
        for (LinkConnection<?, ?> connection : List.copyOf(connections)) {
            if (connection.sender != null) {
                connection.sender.transmitPackets();
            }
            connection.uplink.scheduleDelivery();
            connection.downlink.scheduleDelivery();
        }
    }

    void closeConnections() {
        List.copyOf(connections).forEach(LinkConnection::close);
    }

    private final class LinkConnection<Q extends MessageLite, R extends MessageLite>
            implements Connection<Q>, ConnectionListener<R> {
        private final LinkModel path;
        private final TransferQueue uplink;
        private final TransferQueue downlink;
        private final @Nullable UplinkSender sender;
        private final ConnectionListener<R> listener;
        private final Function<ConnectionListener<R>, Connection<Q>> dialer;
        private @Nullable Connection<Q> socket;
        private boolean open;
        private boolean closed;

        LinkConnection(
                String gatewayName,
                ConnectionListener<R> listener,
                Function<ConnectionListener<R>, Connection<Q>> dialer) {
            this.listener = listener;
            this.dialer = dialer;
            path = model.selectGateway(gatewayName);
            BooleanSupplier reachable = () -> up && !cutGateways.contains(gatewayName);
            uplink = new TransferQueue(eventLoop, reachable);
            downlink = new TransferQueue(eventLoop, reachable);
            sender = path.uplink() == null
                    ? null
                    : new UplinkSender(
                            path.uplink(),
                            eventLoop,
                            reachable,
                            path.roundTrip().toMillis());
        }

        void transmitBytes(int sizeBytes, UplinkSender.Listener transmission) {
            if (sender == null) {
                transmission.onTransmitted(0, sizeBytes);
            } else {
                sender.addMessage(sizeBytes, transmission);
            }
        }

        void requestDial() {
            dialAdmission.accept(() -> {
                eventLoop.execute(() -> uplink.addTransfer(0, this::dial));
                return !closed;
            });
        }

        private void dial() {
            if (!closed) {
                socket = dialer.apply(this);
            }
        }

        @Override
        public void send(Q message) {
            if (open) {
                transmitBytes(message.getSerializedSize(), (queueMillis, wireBytes) -> {
                    if (meter != null && message instanceof RobotMessage robotMessage) {
                        meter.recordFrame(robotMessage.getFrame(), wireBytes);
                    }
                    uplink.addTransfer(
                            queueMillis + path.drawOneWayMillis(random),
                            () -> requireNonNull(socket).send(message));
                });
            }
        }

        @Override
        public boolean isOpen() {
            return open;
        }

        @Override
        public boolean isWritable() {
            return open;
        }

        @Override
        public void close() {
            closeWithReason("closed locally");
        }

        @Override
        public String getPeerName() {
            return requireNonNull(socket).getPeerName();
        }

        @Override
        public EventLoop getEventLoop() {
            return eventLoop;
        }

        @Override
        public void onOpen() {
            downlink.addTransfer(path.drawOneWayMillis(random), () -> {
                if (!closed) {
                    open = true;
                    listener.onOpen();
                }
            });
        }

        @Override
        public void onMessage(R message) {
            downlink.addTransfer(path.drawOneWayMillis(random) + path.reserveDownlinks(message), () -> {
                if (open) {
                    acknowledgeMessage(message);
                    listener.onMessage(message);
                } else if (sender != null) {
                    // Linux answers data for a closed socket with a reset, and discards what it has not sent.
                    sender.discardMessages();
                    uplink.addTransfer(0, this::closeSocket);
                }
            });
        }

        /** TCP acknowledges every second packet with one of its own. */
        private void acknowledgeMessage(R message) {
            if (meter != null && message instanceof GatewayMessage gatewayMessage) {
                meter.recordAcknowledgement(gatewayMessage.getAcknowledgement());
            }
            if (path.uplink() != null) {
                int packetCount = 1 + message.getSerializedSize() / UplinkSender.MAX_SEGMENT_BYTES;
                long unused = path.uplink().offerPacket(packetCount * UplinkSender.HEADER_BYTES / 2);
            }
        }

        @Override
        public void onClose(String reason) {
            downlink.addTransfer(path.drawOneWayMillis(random), () -> {
                if (sender != null) {
                    sender.discardMessages();
                    connections.remove(this);
                }
                closeWithReason(reason);
            });
        }

        private void closeWithReason(String reason) {
            if (!closed) {
                if (socket == null && sender != null) {
                    // A socket that is closed before it has connected sends no handshake.
                    sender.discardMessages();
                }
                closed = true;
                open = false;
                transmitBytes(
                        0,
                        (queueMillis, wireBytes) ->
                                uplink.addTransfer(queueMillis + path.drawOneWayMillis(random), this::closeSocket));
                eventLoop.execute(() -> listener.onClose(reason));
            }
        }

        private void closeSocket() {
            connections.remove(this);
            if (socket != null) {
                socket.close();
            }
        }
    }
}
