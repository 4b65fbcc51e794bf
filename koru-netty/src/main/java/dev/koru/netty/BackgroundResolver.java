package dev.koru.netty;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.DefaultNameResolver;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** Resolves host names off the event loop, so that an unreachable DNS server cannot delay a lease expiry or a heartbeat. */
final class BackgroundResolver extends DefaultNameResolver {
    static final AddressResolverGroup<InetSocketAddress> GROUP = new AddressResolverGroup<>() {
        @Override
        protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
            return new BackgroundResolver(executor).asAddressResolver();
        }
    };

    @SuppressWarnings("AddressSelection")
    private static final HostLookups LOOKUPS = new HostLookups(InetAddress::getByName);

    private BackgroundResolver(EventExecutor executor) {
        super(executor);
    }

    @Override
    protected void doResolve(String host, Promise<InetAddress> promise) {
        LOOKUPS.resolveHost(host).whenComplete((address, failure) -> {
            if (failure == null) {
                promise.trySuccess(address);
            } else {
                promise.tryFailure(failure);
            }
        });
    }
}
