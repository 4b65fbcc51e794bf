package dev.koru.simulator.robot;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.Capability;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Service;
import dev.koru.testkit.ForwardingConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The network of an agent's gateway connections. It records every message at the moment at which the agent sends or
 * receives it, and injects the faults that depend on message content. Confined to the agent's event loop.
 */
final class GatewayTap implements Network {
    /** How long an isolated robot has to act on the delayed commands before it hears of the new epoch. */
    private static final Duration ISOLATION_AFTER_DELIVERY = Duration.ofSeconds(3);

    /** The end of a younger connection is no loss: the agent opens and closes connections to find a healthy gateway. */
    private static final long ESTABLISHED_MILLIS = 10_000;

    private final Network network;
    private final RobotRecorder recorder;
    private final RandomGenerator random;
    private @Nullable TappedConnection activeConnection;
    private @Nullable GatewayMessage newestDirective;
    private @Nullable DelayedCommands delayedCommands;
    private double acknowledgementLoss;
    private boolean componentSupportHidden;

    GatewayTap(Network network, RobotRecorder recorder, RandomGenerator random) {
        this.network = network;
        this.recorder = recorder;
        this.random = random;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> Cancellable listen(
            Service<Q, R> service,
            List<EventLoop> eventLoops,
            Function<Connection<R>, ConnectionListener<Q>> acceptor) {
        return network.listen(service, eventLoops, acceptor);
    }

    @Override
    @SuppressWarnings("unchecked") // The service determines the message types.
    public <Q extends MessageLite, R extends MessageLite> Connection<Q> connect(
            Service<Q, R> service, NodeAddress address, EventLoop eventLoop, ConnectionListener<R> listener) {
        return service.equals(Services.ROBOT)
                ? (Connection<Q>)
                        new TappedConnection(address, eventLoop, (ConnectionListener<GatewayMessage>) listener)
                : network.connect(service, address, eventLoop, listener);
    }

    void setAcknowledgementLoss(double probability) {
        acknowledgementLoss = probability;
    }

    /** Makes the agent appear to predate components, so that gateways send it none. */
    void hideComponentSupport() {
        componentSupportHidden = true;
    }

    void delayCommands(boolean isolated) {
        if (newestDirective != null) {
            delayedCommands = new DelayedCommands(newestDirective, isolated);
        }
    }

    void deliverDelayedCommands(EventLoop eventLoop) {
        if (delayedCommands != null) {
            delayedCommands.listMessages().forEach(this::injectMessage);
            eventLoop.schedule(ISOLATION_AFTER_DELIVERY, () -> {
                delayedCommands = null;
                injectMessage(requireNonNull(newestDirective));
            });
        }
    }

    private static RobotMessage removeComponentSupport(RobotMessage message) {
        List<Capability> capabilities = new ArrayList<>(message.getHello().getCapabilitiesList());
        capabilities.remove(Capability.CAPABILITY_COMPONENTS);
        return RobotMessage.newBuilder()
                .setHello(message.getHello().toBuilder().clearCapabilities().addAllCapabilities(capabilities))
                .build();
    }

    private void injectMessage(GatewayMessage message) {
        if (activeConnection != null && activeConnection.isOpen()) {
            activeConnection.deliverMessage(message);
        }
    }

    private final class TappedConnection extends ForwardingConnection<RobotMessage>
            implements ConnectionListener<GatewayMessage> {
        private final ConnectionListener<GatewayMessage> listener;
        private final Connection<RobotMessage> connection;
        private final String gatewayName;
        private final EventLoop eventLoop;
        private boolean awaitingFirstMessage = true;
        private long establishedMillis = Long.MAX_VALUE;
        private boolean standby;

        TappedConnection(NodeAddress address, EventLoop eventLoop, ConnectionListener<GatewayMessage> listener) {
            this.listener = listener;
            this.eventLoop = eventLoop;
            gatewayName = address.name();
            recorder.recordDial();
            connection = network.connect(Services.ROBOT, address, eventLoop, this);
        }

        @Override
        public void send(RobotMessage message) {
            if (isOpen()) {
                if (message.hasFrame()) {
                    activeConnection = this;
                }
                standby = message.hasHello() ? message.getHello().getStandby() : standby;
                recorder.recordSent(message);
                connection.send(
                        componentSupportHidden && message.hasHello() ? removeComponentSupport(message) : message);
            }
        }

        @Override
        public void onMessage(GatewayMessage message) {
            if (message.getDirectiveUpdate().hasDirective()) {
                newestDirective = message;
            }
            if (acknowledgementLoss > 0
                    && message.getAcknowledgement().getRangesCount() > 0
                    && random.nextDouble() < acknowledgementLoss) {
                close();
            } else if (delayedCommands != null) {
                delayedCommands.filterMessage(message).ifPresent(this::deliverMessage);
            } else {
                deliverMessage(message);
            }
        }

        void deliverMessage(GatewayMessage message) {
            recorder.recordReceived(message, awaitingFirstMessage, gatewayName, standby);
            awaitingFirstMessage = false;
            listener.onMessage(message);
        }

        @Override
        public void onOpen() {
            establishedMillis = eventLoop.getTimeMillis() + ESTABLISHED_MILLIS;
            listener.onOpen();
        }

        @Override
        public void onClose(String reason) {
            if (eventLoop.getTimeMillis() >= establishedMillis) {
                recorder.recordConnectionLoss();
            }
            listener.onClose(reason);
        }

        @Override
        protected Connection<RobotMessage> getDelegate() {
            return connection;
        }
    }
}
