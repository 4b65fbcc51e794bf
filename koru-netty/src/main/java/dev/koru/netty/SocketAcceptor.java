package dev.koru.netty;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.koru.protocol.TokenBucket;
import dev.koru.runtime.EventLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Distributes accepted sockets over event loops, and closes those that would exhaust the file descriptors. */
final class SocketAcceptor extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(SocketAcceptor.class);
    /** Leaves 5% of the file descriptors for logs, segments and connections between nodes. */
    static final long MAX_SOCKET_COUNT =
            ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount()
                    / 20
                    * 19;

    private final List<EventLoop> eventLoops;
    private final AtomicInteger socketCount;
    private final List<HandshakeQueue> handshakeQueues;
    private final TokenBucket warningLimit;
    private int nextLoopIndex;

    SocketAcceptor(
            List<EventLoop> eventLoops,
            AtomicInteger socketCount,
            Function<EventLoop, ChannelHandler> initializerFactory) {
        this.eventLoops = eventLoops;
        this.socketCount = socketCount;
        this.handshakeQueues = eventLoops.stream()
                .map(eventLoop -> new HandshakeQueue(eventLoop, () -> initializerFactory.apply(eventLoop)))
                .toList();
        this.warningLimit = new TokenBucket(0.1, 1, eventLoops.get(0).getTimeMillis());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel channel = (Channel) accepted;
        NettyEventLoop eventLoop = (NettyEventLoop) eventLoops.get(nextLoopIndex);
        HandshakeQueue handshakeQueue = handshakeQueues.get(nextLoopIndex);
        nextLoopIndex = (nextLoopIndex + 1) % eventLoops.size();
        boolean admitted = socketCount.incrementAndGet() <= MAX_SOCKET_COUNT;
        channel.config().setAutoRead(false);
        if (!admitted && warningLimit.tryAcquire(1, eventLoop.getTimeMillis())) {
            LOG.warn("Refusing connections beyond {}: raise the open-file limit or add gateways", MAX_SOCKET_COUNT);
        }
        eventLoop.getGroup().register(channel).addListener(registered -> {
            channel.closeFuture().addListener(closed -> socketCount.decrementAndGet());
            if (admitted) {
                handshakeQueue.addChannel(channel);
            } else {
                channel.close();
            }
        });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.warn("Cannot accept a connection, pausing for 1 s: {}", cause.toString());
        context.channel().config().setAutoRead(false);
        context.executor().schedule(() -> context.channel().config().setAutoRead(true), 1, TimeUnit.SECONDS);
    }
}
