package dev.koru.netty;

import dev.koru.runtime.EventLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Starts the TLS handshakes of one event loop in batches, which shrink while the loop is late, so that open connections are
 * served in between. A socket whose peer has given up meanwhile, or is about to, costs no handshake. The acceptor's socket
 * limit bounds the queue. Confined to the event loop.
 */
final class HandshakeQueue {
    private static final int TCP_ESTABLISHED = 1;
    private static final int MAX_BATCH_SIZE = 16;
    private static final Duration BATCH_DELAY = Duration.ofMillis(1);

    /** A longer time from one batch to the next halves their size. A robot suspects its gateway after 200 ms. */
    private static final long MAX_ROUND_MILLIS = 100;

    /** An agent abandons its attempt after 9 s, which must also cover the handshake and the answer to its Hello. */
    private static final long MAX_WAIT_MILLIS = 7000;

    private record QueuedChannel(Channel channel, long arrivalMillis) {}

    private final EventLoop eventLoop;
    private final Supplier<ChannelHandler> initializerFactory;
    private final Queue<QueuedChannel> channels = new ArrayDeque<>();
    private int batchSize = MAX_BATCH_SIZE;
    private long roundStartMillis;

    HandshakeQueue(EventLoop eventLoop, Supplier<ChannelHandler> initializerFactory) {
        this.eventLoop = eventLoop;
        this.initializerFactory = initializerFactory;
    }

    /** {@code channel} must be registered with automatic reading off. */
    void addChannel(Channel channel) {
        long nowMillis = eventLoop.getTimeMillis();
        if (channels.isEmpty()) {
            roundStartMillis = nowMillis;
            eventLoop.schedule(BATCH_DELAY, this::startBatch);
        }
        channel.pipeline().addLast(new ResetHandler());
        channels.add(new QueuedChannel(channel, nowMillis));
    }

    private void startBatch() {
        long nowMillis = eventLoop.getTimeMillis();
        batchSize = nowMillis - roundStartMillis > MAX_ROUND_MILLIS
                ? Math.max(1, batchSize / 2)
                : Math.min(MAX_BATCH_SIZE, batchSize + 1);
        roundStartMillis = nowMillis;
        int startedCount = 0;
        while (startedCount < batchSize && !channels.isEmpty()) {
            QueuedChannel queued = channels.remove();
            Channel channel = queued.channel();
            if (nowMillis - queued.arrivalMillis() <= MAX_WAIT_MILLIS && isEstablished(channel)) {
                channel.pipeline().remove(ResetHandler.class);
                channel.pipeline().addLast(initializerFactory.get());
                channel.config().setAutoRead(true);
                startedCount++;
            } else {
                channel.close();
            }
        }
        if (!channels.isEmpty()) {
            eventLoop.schedule(BATCH_DELAY, this::startBatch);
        }
    }

    /** Asks the kernel, because the event loop can run several timers without polling its sockets in between. */
    private static boolean isEstablished(Channel channel) {
        return channel.isActive()
                && (!(channel instanceof EpollSocketChannel socket)
                        || socket.tcpInfo().state() == TCP_ESTABLISHED);
    }

    /** Closes a waiting socket that its peer has reset. Netty would log a stack trace for each. */
    private static final class ResetHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
