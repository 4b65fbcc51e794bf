package dev.koru.runtime;

import com.google.protobuf.MessageLite;
import java.util.List;
import java.util.function.Function;

/** Opens mutually authenticated connections under one identity. Thread-safe. */
public interface Network {
    /** Returns how many connections of robots must close, so that the listeners keep enough file descriptors for new ones. */
    default int getExcessConnectionCount() {
        return 0;
    }

    /**
     * Accepts connections to {@code service} and distributes them over {@code eventLoops}. {@code acceptor} runs on the
     * connection's event loop after the peer is authenticated, and {@link ConnectionListener#onOpen} follows. Blocks
     * until the port is bound, so it must not be called on an event loop.
     */
    <Q extends MessageLite, R extends MessageLite> Cancellable listen(
            Service<Q, R> service, List<EventLoop> eventLoops, Function<Connection<R>, ConnectionListener<Q>> acceptor);

    /**
     * Starts a connection. Call it on {@code eventLoop}. No listener method runs before this method returns. A failure
     * to connect or authenticate within the timeout results in {@link ConnectionListener#onClose}.
     */
    <Q extends MessageLite, R extends MessageLite> Connection<Q> connect(
            Service<Q, R> service, NodeAddress address, EventLoop eventLoop, ConnectionListener<R> listener);
}
