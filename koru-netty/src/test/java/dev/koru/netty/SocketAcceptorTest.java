package dev.koru.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultSelectStrategyFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class SocketAcceptorTest {
    private final NettyEventLoop eventLoop =
            new NettyEventLoop("acceptor", DefaultSelectStrategyFactory.INSTANCE, UnaryOperator.identity());

    @AfterEach
    void stopEventLoop() {
        eventLoop.shutDown();
    }

    @Test
    void startsNoHandshakeForPeersThatClosedWhileQueued() throws Exception {
        AtomicInteger startedCount = new AtomicInteger();
        Channel listener = new Bootstrap()
                .group(eventLoop.getGroup())
                .channel(NettyEventLoop.getServerChannelType())
                .option(ChannelOption.AUTO_READ, false)
                .handler(new SocketAcceptor(List.of(eventLoop), new AtomicInteger(), loop -> {
                    startedCount.incrementAndGet();
                    return new EchoHandler();
                }))
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel();
        int port = ((InetSocketAddress) listener.localAddress()).getPort();
        for (int count = 0; count < 100; count++) {
            try (Socket abandoned = new Socket(InetAddress.getLoopbackAddress(), port)) {
                abandoned.getOutputStream().write(1);
            }
        }

        try (Socket waiting = new Socket(InetAddress.getLoopbackAddress(), port)) {
            waiting.setSoTimeout(30_000);
            waiting.getOutputStream().write(7);
            listener.config().setAutoRead(true);

            assertThat(waiting.getInputStream().read()).isEqualTo(7);
        }
        assertThat(startedCount).hasValue(1);
    }

    private static final class EchoHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            context.writeAndFlush(message, context.voidPromise());
        }
    }
}
