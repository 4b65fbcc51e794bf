package dev.koru.consensus.transport;

import dev.koru.consensus.wire.RaftMessage;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One outgoing connection that is reopened with backoff while it is in use. The replication window and the response
 * timeout bound its send queue.
 */
final class OutboundLink implements ConnectionListener<RaftMessage> {
    private static final Logger LOG = LoggerFactory.getLogger(OutboundLink.class);
    private static final long BACKOFF_STEP_MILLIS = 50;
    private static final long MAX_BACKOFF_MILLIS = 500;
    private static final long IDLE_TIMEOUT_MILLIS = 30_000;

    private final EventLoop eventLoop;
    private final RaftMessage hello;
    private final Function<ConnectionListener<RaftMessage>, Optional<Connection<RaftMessage>>> connector;
    private final Consumer<RaftMessage> responseConsumer;
    private final Runnable closeListener;
    private @Nullable Connection<RaftMessage> connection;
    private long backoffMillis;
    private long reconnectTimeMillis = Long.MIN_VALUE;
    private long responseDeadlineMillis = Long.MAX_VALUE;
    private long useTimeMillis;

    OutboundLink(
            EventLoop eventLoop,
            RaftMessage hello,
            Function<ConnectionListener<RaftMessage>, Optional<Connection<RaftMessage>>> connector,
            Consumer<RaftMessage> responseConsumer,
            Runnable closeListener) {
        this.eventLoop = eventLoop;
        this.hello = hello;
        this.connector = connector;
        this.responseConsumer = responseConsumer;
        this.closeListener = closeListener;
    }

    void sendRequest(RaftMessage request) {
        keepConnected();
        if (connection != null && connection.isOpen()) {
            connection.send(request);
            responseDeadlineMillis = Math.min(
                    responseDeadlineMillis, useTimeMillis + Lane.of(hello).getResponseTimeoutMillis());
        }
    }

    void keepConnected() {
        useTimeMillis = eventLoop.getTimeMillis();
        if (connection == null && useTimeMillis >= reconnectTimeMillis) {
            connection = connector.apply(this).orElse(null);
        }
    }

    void resetBackoff() {
        backoffMillis = 0;
        reconnectTimeMillis = Long.MIN_VALUE;
    }

    boolean isUnused() {
        return connection == null && isIdle();
    }

    void checkTimeouts() {
        if (isIdle() || eventLoop.getTimeMillis() >= responseDeadlineMillis) {
            close();
        }
    }

    void close() {
        if (connection != null) {
            connection.close();
        }
    }

    @Override
    public void onOpen() {
        Objects.requireNonNull(connection).send(hello);
    }

    @Override
    public void onMessage(RaftMessage response) {
        if (HostTransport.verifySender(Objects.requireNonNull(connection), response)) {
            resetBackoff();
            responseDeadlineMillis = Long.MAX_VALUE;
            responseConsumer.accept(response);
        }
    }

    @Override
    public void onClose(String reason) {
        LOG.debug("A connection of group {} closed: {}", hello.getHello().getGroupName(), reason);
        connection = null;
        responseDeadlineMillis = Long.MAX_VALUE;
        reconnectTimeMillis = eventLoop.getTimeMillis() + backoffMillis;
        backoffMillis = Math.min(MAX_BACKOFF_MILLIS, backoffMillis + BACKOFF_STEP_MILLIS);
        closeListener.run();
    }

    private boolean isIdle() {
        return eventLoop.getTimeMillis() - useTimeMillis > IDLE_TIMEOUT_MILLIS;
    }
}
