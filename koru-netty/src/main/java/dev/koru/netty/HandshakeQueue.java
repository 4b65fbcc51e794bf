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
 * Starts the TLS handshakes of one event loop a few at a time, so that open connections are served in between. A socket
 * whose peer has given up meanwhile costs no handshake. The
 * acceptor's socket limit bounds the queue. Confined to the event loop.
 */
final class HandshakeQueue {
    private static final int TCP_ESTABLISHED = 1;
    private static final int BATCH_SIZE = 16;
    private static final Duration BATCH_DELAY = Duration.ofMillis(1);

    private final EventLoop eventLoop;
    private final Supplier<ChannelHandler> initializerFactory;
    private final Queue<Channel> channels = new ArrayDeque<>();

    HandshakeQueue(EventLoop eventLoop, Supplier<ChannelHandler> initializerFactory) {
        this.eventLoop = eventLoop;
        this.initializerFactory = initializerFactory;
    }

    /** {@code channel} must be registered with automatic reading off. */
    void addChannel(Channel channel) {
        if (channels.isEmpty()) {
            eventLoop.schedule(BATCH_DELAY, this::startBatch);
        }
        channel.pipeline().addLast(new ResetHandler());
        channels.add(channel);
    }

    private void startBatch() {
        int startedCount = 0;
        while (startedCount < BATCH_SIZE && !channels.isEmpty()) {
            Channel channel = channels.remove();
            if (isEstablished(channel)) {
                channel.pipeline().remove(ResetHandler.class);
                channel.pipeline().addLast(initializerFactory.get());
                channel.config().setAutoRead(true);
                startedCount++;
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
