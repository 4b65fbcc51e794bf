package dev.koru.agent.daemon;

import dev.koru.agent.link.GatewaySource;
import dev.koru.agent.storage.DiskStorage;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Port;
import dev.koru.runtime.ProxySettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The addresses from {@code agent.yaml} and from the cluster. A host name that has several IP addresses counts as that
 * many gateways. Thread-safe.
 */
final class AddressBook implements GatewaySource {
    private static final Duration RESOLUTION_PERIOD = Duration.ofSeconds(30);

    private final DaemonConfig config;
    private final EventLoop eventLoop;
    private final Executor worker;
    private final Function<NodeAddress, List<String>> resolver;
    private final Map<String, List<String>> ipAddressesByHost = new ConcurrentHashMap<>();
    private final AtomicBoolean resolutionQueued = new AtomicBoolean();
    private final long shuffleSeed = new Random().nextLong();
    private volatile ClusterAddresses clusterAddresses = ClusterAddresses.getDefaultInstance();
    private volatile Consumer<ClusterAddresses> saver = addresses -> {};
    private volatile Runnable onChange = () -> {};

    /** {@code resolver} blocks on {@code worker}, and returns no address if it fails. */
    AddressBook(
            DaemonConfig config, EventLoop eventLoop, Executor worker, Function<NodeAddress, List<String>> resolver) {
        this.config = config;
        this.eventLoop = eventLoop;
        this.worker = worker;
        this.resolver = resolver;
    }

    /** A proxy resolves the names that it serves. */
    static List<String> resolveHost(ProxySettings proxies, NodeAddress address) {
        try {
            if (proxies.findProxy("https", address.host(), address.getPort(Port.ROBOT))
                    .isPresent()) {
                return List.of();
            }
        } catch (IllegalArgumentException unusableVariable) {
            // The connections are direct, and report the variable.
        }
        try {
            return Stream.of(InetAddress.getAllByName(address.host()))
                    .map(InetAddress::getHostAddress)
                    .sorted()
                    .toList();
        } catch (UnknownHostException e) {
            return List.of();
        }
    }

    void useStorage(DiskStorage storage) throws IOException {
        useStorage(storage.loadAddresses(), storage::saveAddresses);
    }

    void useStorage(ClusterAddresses savedAddresses, Consumer<ClusterAddresses> addressSaver) {
        clusterAddresses = savedAddresses;
        saver = addressSaver;
    }

    @Override
    public void start(Runnable listener) {
        onChange = listener;
        queueResolution();
        eventLoop.scheduleRepeating(RESOLUTION_PERIOD, this::queueResolution);
    }

    @Override
    public List<NodeAddress> listConfiguredGateways() {
        return expandHosts(config.parseGateways().stream());
    }

    @Override
    public List<NodeAddress> listDiscoveredGateways() {
        return expandHosts(streamDiscoveredGateways());
    }

    @Override
    public void acceptAddresses(ClusterAddresses addresses) {
        if (!addresses.equals(clusterAddresses)) {
            clusterAddresses = addresses;
            saver.accept(addresses);
            eventLoop.execute(onChange);
            queueResolution();
        }
    }

    @Override
    public List<ClusterAddresses.Address> listSiteCaches() {
        return clusterAddresses.getSiteCachesList();
    }

    /** Returns the site's caches, and then the gateways in an order that spreads the robots over them. */
    List<NodeAddress> listModelServers() {
        List<NodeAddress> configuredCaches = Stream.ofNullable(config.siteCache())
                .map(cache -> DaemonConfig.parseAddress(cache.robotId(), cache.address()))
                .toList();
        List<NodeAddress> caches = clusterAddresses.getSiteCachesList().stream()
                .map(cache -> new NodeAddress(cache.getName(), cache.getHost(), cache.getBasePort()))
                .toList();
        return Stream.of(
                        configuredCaches,
                        caches,
                        shuffleAddresses(listConfiguredGateways()),
                        shuffleAddresses(listDiscoveredGateways()))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    ClusterAddresses getClusterAddresses() {
        return clusterAddresses;
    }

    /** Returns true for the addresses that stand for a name. Only names that no proxy serves have any. */
    boolean isResolvedAddress(String host) {
        return ipAddressesByHost.values().stream().anyMatch(hosts -> hosts.size() > 1 && hosts.contains(host));
    }

    List<URI> listApiEndpoints() {
        Stream<URI> discovered = clusterAddresses.getControllersList().stream()
                .filter(node -> config.discoversNodes())
                .map(node -> {
                    String host = node.getHost().matches("[^\\[].*:.*") ? "[" + node.getHost() + "]" : node.getHost();
                    return URI.create("https://" + host + ":" + (node.getBasePort() + Port.API.getOffset()));
                });
        return Stream.concat(config.apiEndpoints().stream(), discovered)
                .distinct()
                .toList();
    }

    private Stream<NodeAddress> streamDiscoveredGateways() {
        return clusterAddresses.getGatewaysList().stream()
                .filter(node -> config.discoversNodes())
                .map(node -> new NodeAddress("", node.getHost(), node.getBasePort()));
    }

    private List<NodeAddress> shuffleAddresses(List<NodeAddress> addresses) {
        List<NodeAddress> shuffled = new ArrayList<>(addresses);
        Collections.shuffle(shuffled, new Random(shuffleSeed));
        return shuffled;
    }

    private List<NodeAddress> expandHosts(Stream<NodeAddress> addresses) {
        return addresses
                .flatMap(address -> ipAddressesByHost.getOrDefault(address.host(), List.of(address.host())).stream()
                        .map(host -> new NodeAddress("", host, address.basePort())))
                .toList();
    }

    private void queueResolution() {
        if (resolutionQueued.compareAndSet(false, true)) {
            worker.execute(() -> {
                resolutionQueued.set(false);
                Stream.concat(config.parseGateways().stream(), streamDiscoveredGateways())
                        .forEach(this::updateHost);
            });
        }
    }

    /** A name with one address stays a name, which each connection resolves. A failure keeps the last result. */
    private void updateHost(NodeAddress address) {
        List<String> resolved = resolver.apply(address);
        List<String> hosts = resolved.size() == 1 ? List.of(address.host()) : resolved;
        if (!hosts.isEmpty()
                && !hosts.equals(ipAddressesByHost.getOrDefault(address.host(), List.of(address.host())))) {
            ipAddressesByHost.put(address.host(), hosts);
            eventLoop.execute(onChange);
        }
    }
}
