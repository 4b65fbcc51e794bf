package dev.koru.netty;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.DefaultNameResolver;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Resolves host names off the event loop, so that an unreachable DNS server cannot delay a lease expiry or a heartbeat. */
final class BackgroundResolver extends DefaultNameResolver {
    static final AddressResolverGroup<InetSocketAddress> GROUP = new AddressResolverGroup<>() {
        @Override
        protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
            return new BackgroundResolver(executor).asAddressResolver();
        }
    };

    private static final Executor THREADS = Executors.newFixedThreadPool(4, new DefaultThreadFactory("resolver", true));

    private BackgroundResolver(EventExecutor executor) {
        super(executor);
    }

    @Override
    @SuppressWarnings("AddressSelection")
    protected void doResolve(String host, Promise<InetAddress> promise) {
        THREADS.execute(() -> {
            try {
                promise.trySuccess(InetAddress.getByName(host));
            } catch (UnknownHostException e) {
                promise.tryFailure(e);
            }
        });
    }
}
