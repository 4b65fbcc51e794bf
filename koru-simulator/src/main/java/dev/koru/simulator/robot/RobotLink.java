package dev.koru.simulator.robot;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Service;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The wireless link of one agent process. It delays the traffic of all connections, and holds it while the link is
 * down, as TCP does. Neither side is told of an outage. Confined to the agent's event loop.
 */
final class RobotLink implements Network {
    private record Transfer(long dueMillis, Runnable delivery) {}

    private final Network network;
    private final EventLoop eventLoop;
    private final Consumer<BooleanSupplier> dialAdmission;
    private final long oneWayDelayMillis;
    private final DeadlineTimer timer;
    private final Deque<Transfer> transfers = new ArrayDeque<>(1);
    private final List<LinkConnection<?, ?>> connections = new ArrayList<>(1);
    private boolean up;

    RobotLink(
            Network network,
            EventLoop eventLoop,
            Consumer<BooleanSupplier> dialAdmission,
            Duration roundTrip,
            boolean up) {
        this.dialAdmission = dialAdmission;
        this.network = network;
        this.eventLoop = eventLoop;
        this.oneWayDelayMillis = roundTrip.toMillis() / 2;
        this.up = up;
        timer = new DeadlineTimer(eventLoop, this::deliverDueTransfers);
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
                listener, socketListener -> network.connect(service, address, eventLoop, socketListener));
        connections.add(connection);
        connection.dialIfLinkUp();
        return connection;
    }

    void setUp(boolean newUp) {
        up = newUp;
        connections.forEach(LinkConnection::dialIfLinkUp);
        timer.setDelay(0);
    }

    void closeConnections() {
        List.copyOf(connections).forEach(LinkConnection::close);
    }

    private void transfer(Runnable delivery) {
        if (up && oneWayDelayMillis == 0 && transfers.isEmpty()) {
            delivery.run();
            return;
        }
        transfers.addLast(new Transfer(eventLoop.getTimeMillis() + oneWayDelayMillis, delivery));
        if (up && !timer.isPending()) {
            timer.setDeadline(transfers.getFirst().dueMillis());
        }
    }

    private void deliverDueTransfers() {
        while (up && !transfers.isEmpty()) {
            if (transfers.getFirst().dueMillis() > eventLoop.getTimeMillis()) {
                timer.setDeadline(transfers.getFirst().dueMillis());
                return;
            }
            transfers.removeFirst().delivery().run();
        }
    }

    private final class LinkConnection<Q, R> implements Connection<Q>, ConnectionListener<R> {
        private final ConnectionListener<R> listener;
        private final Function<ConnectionListener<R>, Connection<Q>> dialer;
        private @Nullable Connection<Q> socket;
        private boolean open;
        private boolean closed;

        LinkConnection(ConnectionListener<R> listener, Function<ConnectionListener<R>, Connection<Q>> dialer) {
            this.listener = listener;
            this.dialer = dialer;
        }

        void dialIfLinkUp() {
            if (canDial()) {
                dialAdmission.accept(() -> {
                    eventLoop.execute(this::dial);
                    return canDial();
                });
            }
        }

        private void dial() {
            if (canDial()) {
                socket = dialer.apply(this);
            }
        }

        private boolean canDial() {
            return up && !closed && socket == null;
        }

        @Override
        public void send(Q message) {
            if (open) {
                transfer(() -> requireNonNull(socket).send(message));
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
            transfer(() -> {
                if (!closed) {
                    open = true;
                    listener.onOpen();
                }
            });
        }

        @Override
        public void onMessage(R message) {
            transfer(() -> {
                if (open) {
                    listener.onMessage(message);
                }
            });
        }

        @Override
        public void onClose(String reason) {
            transfer(() -> closeWithReason(reason));
        }

        private void closeWithReason(String reason) {
            if (!closed) {
                closed = true;
                open = false;
                connections.remove(this);
                if (socket != null) {
                    transfer(socket::close);
                }
                eventLoop.execute(() -> listener.onClose(reason));
            }
        }
    }
}
