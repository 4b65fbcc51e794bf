package dev.koru.testkit;

import com.google.protobuf.MessageLite;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Port;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a connection, with the packets that it has sent and that are still in flight. */
final class SimulatedConnection<I extends MessageLite, O extends MessageLite> implements Connection<O> {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);
    private static final int HIGH_WATER_MARK_BYTES = 1024 * 1024;

    private record Packet(long arrivalNanos, int sizeBytes, Runnable delivery) {}

    private final Simulation simulation;
    private final SimulatedProcess process;
    private final EventLoop eventLoop;
    private final String peerName;
    private final Port port;
    private final int maxMessageBytes;
    private final Queue<Packet> packets = new ArrayDeque<>();
    private @Nullable SimulatedConnection<O, I> peer;
    private @Nullable ConnectionListener<I> listener;
    private boolean open;
    private boolean closed;
    private long inFlightBytes;

    SimulatedConnection(
            Simulation simulation,
            SimulatedProcess process,
            EventLoop eventLoop,
            String peerName,
            Port port,
            int maxMessageBytes) {
        this.simulation = simulation;
        this.process = process;
        this.eventLoop = eventLoop;
        this.peerName = peerName;
        this.port = port;
        this.maxMessageBytes = maxMessageBytes;
    }

    void connect(ConnectionListener<I> clientListener, Runnable onArrival) {
        listener = clientListener;
        transmit(0, onArrival);
        eventLoop.schedule(CONNECT_TIMEOUT, () -> closeIf(peer == null));
        eventLoop.schedule(HANDSHAKE_TIMEOUT, () -> closeIf(!open));
    }

    void accept(SimulatedConnection<O, I> client, Function<Connection<O>, ConnectionListener<I>> acceptor) {
        peer = client;
        client.peer = this;
        eventLoop.execute(() -> {
            if (!closed) {
                transmit(
                        0,
                        () -> client.notifyListener(clientListener -> {
                            client.open = true;
                            clientListener.onOpen();
                        }));
                open = true;
                listener = acceptor.apply(this);
                listener.onOpen();
            }
        });
    }

    @Override
    public void send(O message) {
        SimulatedConnection<O, I> receiver = peer;
        if (!open || receiver == null || process.hasEnded()) {
            return;
        }
        int sizeBytes = message.getSerializedSize();
        if (sizeBytes > maxMessageBytes) {
            throw new IllegalArgumentException(
                    "a message of " + sizeBytes + " bytes exceeds the limit of port " + port);
        }
        transmit(sizeBytes, () -> {
            if (receiver.process.hasEnded()) {
                receiver.close();
            }
            receiver.notifyListener(peerListener -> peerListener.onMessage(message));
        });
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public boolean isWritable() {
        return open && inFlightBytes < HIGH_WATER_MARK_BYTES;
    }

    @Override
    public boolean hasUnacknowledgedData() {
        return open && inFlightBytes > 0;
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        open = false;
        simulation.getNetwork().removeConnection(this);
        transmit(0, () -> {
            if (peer != null) {
                peer.receiveClose();
            }
        });
        eventLoop.execute(() -> {
            if (listener != null) {
                listener.onClose("closed");
            }
        });
    }

    @Override
    public String getPeerName() {
        return peerName;
    }

    @Override
    public EventLoop getEventLoop() {
        return eventLoop;
    }

    SimulatedProcess getProcess() {
        return process;
    }

    void receiveClose() {
        eventLoop.execute(this::close);
    }

    void scheduleDelivery() {
        simulation.scheduleAt(packets.element().arrivalNanos, this::deliverPacket);
    }

    private void closeIf(boolean condition) {
        if (condition) {
            close();
        }
    }

    private void notifyListener(Consumer<ConnectionListener<I>> event) {
        eventLoop.execute(() -> {
            if (!closed && listener != null) {
                event.accept(listener);
            }
        });
    }

    private void transmit(int sizeBytes, Runnable delivery) {
        long latencyNanos = simulation.getNetwork().drawLatencyNanos(process.getName(), peerName);
        packets.add(new Packet(simulation.getNanoTime() + latencyNanos, sizeBytes, delivery));
        inFlightBytes += sizeBytes;
        if (packets.size() == 1) {
            scheduleDelivery();
        }
    }

    private void deliverPacket() {
        if (simulation.getNetwork().holdIfBlocked(this, port)) {
            return;
        }
        boolean wasWritable = isWritable();
        Packet packet = packets.remove();
        inFlightBytes -= packet.sizeBytes;
        if (!packets.isEmpty()) {
            scheduleDelivery();
        }
        if (!wasWritable && isWritable()) {
            notifyListener(ConnectionListener::onWritable);
        }
        packet.delivery.run();
    }
}
