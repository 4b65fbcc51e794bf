package dev.koru.netty;

import dev.koru.runtime.ProxySettings;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.PromiseNotifier;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import org.jspecify.annotations.Nullable;

/** Opens connections through an HTTP proxy with {@code CONNECT}. TLS runs inside the tunnel, from end to end. */
final class ProxyTunnels {
    private ProxyTunnels() {}

    /** The proxy resolves {@code target}. The result tells whether the tunnel opened. */
    static Future<?> openTunnel(Bootstrap bootstrap, ProxySettings.HttpProxy proxy, InetSocketAddress target) {
        EventExecutor executor = bootstrap.config().group().next();
        Promise<Void> result = executor.newPromise();
        ChannelHandler initializer = bootstrap.config().handler();
        Future<InetSocketAddress> proxyAddress = BackgroundResolver.GROUP
                .getResolver(executor)
                .resolve(InetSocketAddress.createUnresolved(proxy.host(), proxy.port()));
        bootstrap.disableResolver().handler(new ChannelInitializer<Channel>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.pipeline().addLast(createHandler(proxyAddress.getNow(), proxy.credentials()), initializer);
            }
        });
        proxyAddress.addListener(resolution -> {
            if (resolution.isSuccess()) {
                bootstrap.connect(target).addListener(new PromiseNotifier<>(result));
            } else {
                result.tryFailure(resolution.cause());
            }
        });
        return result;
    }

    private static HttpProxyHandler createHandler(
            InetSocketAddress address, @Nullable PasswordAuthentication credentials) {
        return credentials == null
                ? new HttpProxyHandler(address)
                : new HttpProxyHandler(address, credentials.getUserName(), new String(credentials.getPassword()));
    }
}
