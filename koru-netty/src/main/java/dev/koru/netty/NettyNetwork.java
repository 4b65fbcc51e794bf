package dev.koru.netty;

import com.google.protobuf.MessageLite;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.PeerKind;
import dev.koru.runtime.Port;
import dev.koru.runtime.ProxySettings;
import dev.koru.runtime.Service;
import dev.koru.security.Credentials;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** TCP connections with mutual TLS. A frame is a 4-byte big-endian length and one protobuf message. */
final class NettyNetwork implements TlsNetwork {
    private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
    private static final int CONNECT_TIMEOUT_MILLIS = 2000;
    private static final WriteBufferWaterMark NODE_WATER_MARK = new WriteBufferWaterMark(512 * 1024, 1024 * 1024);

    private final TlsChannels channels;
    private final String bindHost;
    private final int basePort;
    private final ProxySettings proxies;
    private final AtomicInteger robotSocketCount = new AtomicInteger();
    private final AtomicBoolean proxyWarningLogged = new AtomicBoolean();

    private record Route(Optional<ProxySettings.HttpProxy> proxy, String failurePrefix) {}

    NettyNetwork(TlsContexts tlsContexts, String bindHost, int basePort) {
        this(tlsContexts, bindHost, basePort, new ProxySettings(Map.of()));
    }

    NettyNetwork(TlsContexts tlsContexts, String bindHost, int basePort, ProxySettings proxies) {
        this.proxies = proxies;
        channels = new TlsChannels(tlsContexts);
        this.bindHost = bindHost;
        this.basePort = basePort;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> Cancellable listen(
            Service<Q, R> service,
            List<EventLoop> eventLoops,
            Function<Connection<R>, ConnectionListener<Q>> acceptor) {
        PeerKind clientKind = service.port().getClientKind();
        channels.prepareServer(clientKind);
        SocketAcceptor socketAcceptor = new SocketAcceptor(
                eventLoops,
                clientKind == PeerKind.ROBOT ? robotSocketCount : new AtomicInteger(),
                eventLoop -> createInitializer(
                        service.port(),
                        true,
                        service.maxRequestBytes(),
                        new NettyConnection<>(eventLoop, service.requestParser(), "", acceptor)));
        int port = basePort + service.port().getOffset();
        ChannelFuture bound = new Bootstrap()
                .group(((NettyEventLoop) eventLoops.get(0)).getGroup())
                .channel(NettyEventLoop.getServerChannelType())
                .option(ChannelOption.SO_REUSEADDR, true)
                // Empties the kernel's queue in each round, because sockets that wait there outlast their peers'
                // timeouts.
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(NetUtil.SOMAXCONN))
                .handler(socketAcceptor)
                .bind(bindHost, port)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IllegalStateException(
                    "cannot listen on " + bindHost + ":" + port + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        return () -> bound.channel().close();
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> Connection<Q> connect(
            Service<Q, R> service, NodeAddress address, EventLoop eventLoop, ConnectionListener<R> listener) {
        NettyConnection<R, Q> connection =
                NettyConnection.createOutgoing(eventLoop, service.responseParser(), address.name(), listener);
        Route route = selectRoute(address.host(), address.getPort(service.port()));
        Optional<ProxySettings.HttpProxy> proxy = route.proxy();
        Bootstrap bootstrap = new Bootstrap()
                .group(((NettyEventLoop) eventLoop).getGroup())
                .channel(NettyEventLoop.getClientChannelType())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                // Lets a restarting node bind a port that this socket took as its ephemeral port.
                .option(ChannelOption.SO_REUSEADDR, true)
                // A close discards unsent frames. The kernel would deliver them after an outage, with stale ages.
                .option(ChannelOption.SO_LINGER, service.port() == Port.ROBOT || service.port() == Port.INGEST ? 0 : -1)
                .resolver(BackgroundResolver.GROUP)
                .handler(createInitializer(service.port(), false, service.maxResponseBytes(), connection));
        InetSocketAddress target = InetSocketAddress.createUnresolved(address.host(), address.getPort(service.port()));
        Future<?> attempt =
                proxy.isEmpty() ? bootstrap.connect(target) : ProxyTunnels.openTunnel(bootstrap, proxy.get(), target);
        attempt.addListener(result -> {
            if (!result.isSuccess()) {
                connection.closeWithReason(route.failurePrefix() + result.cause());
            }
        });
        return connection;
    }

    @Override
    public void setCredentials(Credentials credentials) {
        channels.setCredentials(credentials);
    }

    @Override
    public int getExcessConnectionCount() {
        return (int) Math.max(0, robotSocketCount.get() - SocketAcceptor.MAX_SOCKET_COUNT / 10 * 9);
    }

    /** A host can set a variable for other programs, such as the URL of a SOCKS proxy. That must not cut the robot off. */
    private Route selectRoute(String host, int port) {
        try {
            Optional<ProxySettings.HttpProxy> proxy = proxies.findProxy("https", host, port);
            return new Route(proxy, proxy.map(used -> "proxy " + used + ": ").orElse(""));
        } catch (IllegalArgumentException unusableVariable) {
            if (proxyWarningLogged.compareAndSet(false, true)) {
                LOG.warn("Connecting without a proxy, because {}", unusableVariable.getMessage());
            }
            return new Route(Optional.empty(), unusableVariable.getMessage() + "; without a proxy: ");
        }
    }

    private ChannelInitializer<Channel> createInitializer(
            Port port, boolean isServer, int maxFrameBytes, NettyConnection<?, ?> connection) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                if (port.getClientKind() == PeerKind.NODE) {
                    channel.config().setWriteBufferWaterMark(NODE_WATER_MARK);
                }
                channel.pipeline()
                        .addLast(
                                channels.addChannel(channel, isServer ? port.getClientKind() : null),
                                new WireProtocolCheck(port.getClientKind()),
                                port == Port.ROBOT_MODELS && !isServer
                                        ? new ArrayFrameDecoder(maxFrameBytes)
                                        : new LengthFieldBasedFrameDecoder(
                                                maxFrameBytes + Integer.BYTES, 0, Integer.BYTES, 0, Integer.BYTES));
                if (port == Port.ROBOT && isServer && channel instanceof EpollSocketChannel socket) {
                    channel.pipeline().addLast(new DelayedAckKeeper(socket));
                }
                channel.pipeline().addLast(connection);
            }
        };
    }
}
