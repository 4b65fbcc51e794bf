package dev.koru.agent.daemon;

import com.google.protobuf.MessageLite;
import dev.koru.netty.SystemEnvironment;
import dev.koru.netty.TlsNetwork;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.ProxySettings;
import dev.koru.runtime.Service;
import dev.koru.security.Credentials;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The daemon's network. New connections use the latest certificate. An address with a name is a site cache, which must
 * present that robot's certificate; any other is a gateway, which is reached through the proxy in the environment.
 */
final class RobotNetwork implements Network {
    private final SystemEnvironment environment;
    private final Predicate<String> directHosts;
    private final Networks networks;

    private record Networks(TlsNetwork gateways, TlsNetwork directGateways, TlsNetwork siteCache) {}

    /** {@code directHosts} matches the IP addresses of names that {@code no_proxy} excludes. */
    RobotNetwork(
            SystemEnvironment environment,
            Credentials credentials,
            ProxySettings proxies,
            Predicate<String> directHosts) {
        this.environment = environment;
        this.directHosts = directHosts;
        networks = createNetworks(environment, credentials, proxies);
    }

    /** See {@link TlsNetwork#setCredentials}. */
    void setCredentials(Credentials credentials) {
        List.of(networks.gateways(), networks.directGateways(), networks.siteCache(), environment.getNetwork())
                .forEach(network -> network.setCredentials(credentials));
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
        Network gateways = directHosts.test(address.host()) ? networks.directGateways() : networks.gateways();
        Network network = address.name().isEmpty() ? gateways : networks.siteCache();
        return network.connect(
                service,
                address,
                eventLoop instanceof BootTimeEventLoop wrapper ? wrapper.getDelegate() : eventLoop,
                listener);
    }

    private static Networks createNetworks(
            SystemEnvironment environment, Credentials credentials, ProxySettings proxies) {

        return new Networks(
                environment.createNetwork(credentials, proxies),
                environment.createNetwork(credentials),
                environment.createSiteNetwork(credentials));
    }
}
