package dev.koru.agent.daemon;

import com.google.protobuf.MessageLite;
import dev.koru.netty.SystemEnvironment;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.ProxySettings;
import dev.koru.runtime.Service;
import dev.koru.security.Credentials;
import dev.koru.security.TrustRoots;
import java.util.List;
import java.util.function.Function;

/**
 * The daemon's network. New connections use the latest certificate. An address with a name is a site cache, which must
 * present that robot's certificate; any other is a gateway, which is reached through the proxy in the environment.
 */
final class RobotNetwork implements Network {
    private final SystemEnvironment environment;
    private volatile Networks networks;

    private record Networks(Network gateways, Network siteCache) {}

    RobotNetwork(SystemEnvironment environment, Credentials credentials) {
        this.environment = environment;
        networks = createNetworks(environment, credentials);
    }

    void setCredentials(Credentials credentials) {
        networks = createNetworks(environment, credentials);
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> Cancellable listen(
            Service<Q, R> service,
            List<EventLoop> eventLoops,
            Function<Connection<R>, ConnectionListener<Q>> acceptor) {
        return environment.getNetwork().listen(service, eventLoops, acceptor);
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> Connection<Q> connect(
            Service<Q, R> service, NodeAddress address, EventLoop eventLoop, ConnectionListener<R> listener) {
        Network network = address.name().isEmpty() ? networks.gateways() : networks.siteCache();
        return network.connect(
                service,
                address,
                eventLoop instanceof BootTimeEventLoop wrapper ? wrapper.getDelegate() : eventLoop,
                listener);
    }

    private static Networks createNetworks(SystemEnvironment environment, Credentials credentials) {
        TrustRoots roots = credentials.trustRoots();
        TrustRoots cacheRoots = new TrustRoots(roots.robot(), roots.robot(), roots.operator());
        return new Networks(
                environment.createNetwork(credentials, ProxySettings.readEnvironment()),
                environment.createNetwork(new Credentials(credentials.identity(), cacheRoots)));
    }
}
