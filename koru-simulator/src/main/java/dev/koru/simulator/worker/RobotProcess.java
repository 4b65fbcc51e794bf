package dev.koru.simulator.worker;

import com.google.protobuf.MessageLite;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Service;
import dev.koru.simulator.robot.GeneratedModelDisk;
import dev.koru.testkit.SimulatedDisk;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One boot of a robot, as a view of an event loop that many robots share. It has its own clock rate, and after {@link
 * #kill} its tasks no longer run and its sockets are closed. Confined to the shared event loop.
 */
final class RobotProcess implements Environment, EventLoop, Network {
    /** What a robot keeps across boots. */
    record Machine(
            EventLoop sharedLoop,
            Network network,
            SimulatedDisk disk,
            SplittableRandom random,
            double clockRate,
            Duration wallClockOffset) {}

    private final Machine machine;
    private final long bootNanos;
    private final List<Connection<?>> connections = new ArrayList<>(1);
    private boolean alive = true;

    RobotProcess(Machine machine) {
        this.machine = machine;
        bootNanos = machine.sharedLoop().getNanoTime();
    }

    void kill() {
        alive = false;
        connections.forEach(Connection::close);
    }

    @Override
    public void execute(Runnable task) {
        machine.sharedLoop().execute(() -> runIfAlive(task));
    }

    @Override
    public long getNanoTime() {
        return (long) ((machine.sharedLoop().getNanoTime() - bootNanos) * machine.clockRate());
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        return machine.sharedLoop().schedule(toTrueDuration(delay), () -> runIfAlive(task));
    }

    @Override
    public Cancellable scheduleRepeating(Duration period, Runnable task) {
        return machine.sharedLoop().scheduleRepeating(toTrueDuration(period), () -> runIfAlive(task));
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> Cancellable listen(
            Service<Q, R> service,
            List<EventLoop> eventLoops,
            Function<Connection<R>, ConnectionListener<Q>> acceptor) {
        throw new UnsupportedOperationException("a robot accepts no connections");
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> Connection<Q> connect(
            Service<Q, R> service, NodeAddress address, EventLoop eventLoop, ConnectionListener<R> listener) {
        GuardedListener<R> guarded = new GuardedListener<>(listener);
        Connection<Q> connection = machine.network().connect(service, address, machine.sharedLoop(), guarded);
        guarded.connection = connection;
        connections.add(connection);
        return connection;
    }

    @Override
    public EventLoop createEventLoop(String name) {
        return this;
    }

    @Override
    public Executor createWorker(String name) {
        return this;
    }

    @Override
    public Network getNetwork() {
        return this;
    }

    @Override
    public Disk getDisk() {
        return new GeneratedModelDisk(machine.disk().getRoot());
    }

    @Override
    public RandomGenerator createRandom() {
        return machine.random().split();
    }

    @Override
    public Instant getWallTime() {
        return Instant.now().plus(machine.wallClockOffset());
    }

    @Override
    public void halt(Throwable cause) {
        throw new IllegalStateException("an agent halted", cause);
    }

    private Duration toTrueDuration(Duration duration) {
        return Duration.ofNanos((long) Math.ceil(duration.toNanos() / machine.clockRate()));
    }

    private void runIfAlive(Runnable task) {
        if (alive) {
            task.run();
        }
    }

    private final class GuardedListener<M> implements ConnectionListener<M> {
        private final ConnectionListener<M> listener;
        private @Nullable Connection<?> connection;

        GuardedListener(ConnectionListener<M> listener) {
            this.listener = listener;
        }

        @Override
        public void onOpen() {
            runIfAlive(listener::onOpen);
        }

        @Override
        public void onMessage(M message) {
            runIfAlive(() -> listener.onMessage(message));
        }

        @Override
        public void onClose(String reason) {
            connections.remove(connection);
            runIfAlive(() -> listener.onClose(reason));
        }
    }
}
