package dev.koru.consensus.simulation;

import com.google.protobuf.MessageLite;
import dev.koru.consensus.wire.RaftMessage;
import dev.koru.consensus.wire.TimeoutNow;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Service;
import dev.koru.testkit.ForwardingConnection;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Drops, duplicates and reorders messages, which the simulated TCP connections never do by themselves. */
final class LossyEnvironment implements Environment, Network {
    private static final int MAX_DELAY_MILLIS = 1_500;

    private final Environment delegate;
    private final RandomGenerator random;
    private final DoubleSupplier faultProbability;
    private int forcedElectionCount;

    LossyEnvironment(Environment delegate, DoubleSupplier faultProbability) {
        this.delegate = delegate;
        this.random = delegate.createRandom();
        this.faultProbability = faultProbability;
    }

    /** Turns the next heartbeats into requests to campaign, as delayed leadership transfers would. */
    void forceCompetingElections() {
        forcedElectionCount = random.nextInt(2, 4);
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> Cancellable listen(
            Service<Q, R> service,
            List<EventLoop> eventLoops,
            Function<Connection<R>, ConnectionListener<Q>> acceptor) {
        return delegate.getNetwork()
                .listen(service, eventLoops, connection -> acceptor.apply(new LossyConnection<>(connection)));
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> Connection<Q> connect(
            Service<Q, R> service, NodeAddress address, EventLoop eventLoop, ConnectionListener<R> listener) {
        return new LossyConnection<>(delegate.getNetwork().connect(service, address, eventLoop, listener));
    }

    @Override
    public Network getNetwork() {
        return this;
    }

    @Override
    public EventLoop createEventLoop(String name) {
        return delegate.createEventLoop(name);
    }

    @Override
    public Executor createWorker(String name) {
        return delegate.createWorker(name);
    }

    @Override
    public Disk getDisk() {
        return delegate.getDisk();
    }

    @Override
    public RandomGenerator createRandom() {
        return delegate.createRandom();
    }

    @Override
    public Instant getWallTime() {
        return delegate.getWallTime();
    }

    @Override
    public void halt(Throwable cause) {
        delegate.halt(cause);
    }

    private final class LossyConnection<M> extends ForwardingConnection<M> {
        private final Connection<M> connection;

        LossyConnection(Connection<M> connection) {
            this.connection = connection;
        }

        @Override
        @SuppressWarnings("unchecked")
        public void send(M message) {
            if (forcedElectionCount > 0 && message instanceof RaftMessage original && original.hasHeartbeat()) {
                forcedElectionCount--;
                sendUnreliably((M) original.toBuilder()
                        .setTimeoutNow(TimeoutNow.getDefaultInstance())
                        .build());
            } else {
                sendUnreliably(message);
            }
        }

        private void sendUnreliably(M message) {
            if (((RaftMessage) message).hasHello() || random.nextDouble() >= faultProbability.getAsDouble()) {
                connection.send(message);
                return;
            }
            for (int copyCount = random.nextInt(3); copyCount > 0; copyCount--) {
                Duration delay = Duration.ofMillis(random.nextInt(MAX_DELAY_MILLIS) >> random.nextInt(8));
                getEventLoop().schedule(delay, () -> connection.send(message));
            }
        }

        @Override
        protected Connection<M> getDelegate() {
            return connection;
        }
    }
}
