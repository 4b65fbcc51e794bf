package dev.koru.agent.daemon;

import dev.koru.agent.local.SiteSocket;
import dev.koru.agent.site.SiteNode;
import dev.koru.agent.site.SiteSynchronizer;
import dev.koru.api.cluster.SiteSync;
import dev.koru.api.cluster.SiteSyncResult;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.netty.SystemdNotifier;
import dev.koru.runtime.Disk;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.LocalDisk;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Port;
import dev.koru.security.SiteKey;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a site cache and a {@link SiteNode} in one process, with real files and sockets. It needs no uplink to start. */
public final class SiteNodeDaemon implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(SiteNodeDaemon.class);
    private static final String KEY_FILE_NAME = "site.key";

    private final AgentDirectory directory;
    private final SiteCacheDaemon cache;
    private final EventLoop eventLoop;
    private final SiteNode node;
    private final SiteSynchronizer synchronizer;
    private final SiteSocket socket;
    private final @Nullable SiteMetrics metrics;

    /** Starts serving on the robot port and the model port of {@code listenAddress}. */
    public SiteNodeDaemon(
            AgentDirectory directory,
            NodeAddress listenAddress,
            OptionalLong capacityBytes,
            Optional<InetSocketAddress> metricsAddress)
            throws IOException {
        this.directory = directory;
        cache = new SiteCacheDaemon(directory, listenAddress, capacityBytes);
        Disk disk = LocalDisk.open(directory.getSiteDirectory());
        SiteKey key = SiteKey.loadOrCreate(directory.getSiteDirectory().resolve(KEY_FILE_NAME));
        eventLoop = cache.environment.createEventLoop("site");
        node = new SiteNode(cache.credentials.identity().getName(), key, cache.environment, eventLoop, disk);
        node.start(cache.network);
        synchronizer = new SiteSynchronizer(node, key, eventLoop, new ApiControllers());
        eventLoop.execute(synchronizer::start);
        socket = new SiteSocket(
                directory.getSiteSocketFile(), cache.environment.createWorker("site-socket"), this::handleRequest);
        metrics = metricsAddress.isEmpty()
                ? null
                : new SiteMetrics(metricsAddress.get(), () -> handleRequest(new SiteSocket.Request(null, null)));
        SystemdNotifier.startNotifying(System.getenv(), eventLoop);
        LOG.info(
                "The site node listens on {}:{}, with the key {}",
                listenAddress.host(),
                listenAddress.getPort(Port.ROBOT),
                key);
    }

    @Override
    public void close() throws IOException {
        try (cache;
                socket;
                metrics) {
            LOG.info("The site node stops");
        }
    }

    private SiteSocket.Response handleRequest(SiteSocket.Request request) {
        var cacheStatus = cache.statusReader.get();
        return CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                List<String> holdIds = request.reason() == null
                                        ? List.of()
                                        : node.revertSite(request.model(), request.reason());
                                return new SiteSocket.Response(synchronizer.getStatus(), cacheStatus, holdIds, null);
                            } catch (IllegalArgumentException e) {
                                return new SiteSocket.Response(
                                        synchronizer.getStatus(), cacheStatus, List.of(), e.getMessage());
                            }
                        },
                        eventLoop)
                .join();
    }

    /**
     * Each address has its own thread, so that an unreachable controller delays no other. Each request has its own connection, so that a
     * load balancer spreads them over all controllers.
     */
    private final class ApiControllers implements SiteSynchronizer.Controllers {
        private final Map<String, Executor> workersByAddress = new HashMap<>();

        @Override
        public List<String> listAddresses() {
            return cache.addresses.listApiEndpoints().stream()
                    .map(URI::toString)
                    .toList();
        }

        @Override
        public CompletableFuture<SiteSyncResult> sendRequest(String address, SiteSync request) {
            return CompletableFuture.supplyAsync(
                    () -> new ApiCertificateSource(directory, cache.addresses)
                            .connect(cache.credentials.trustRoots(), List.of(URI.create(address)))
                            .withRetryTimeout(Duration.ZERO)
                            .call(ClusterEndpoints.SYNC_SITE_NODE, request),
                    workersByAddress.computeIfAbsent(address, absent -> cache.environment.createWorker("site-sync")));
        }
    }
}
