package dev.koru.agent.daemon;

import dev.koru.agent.local.CacheStatusSocket;
import dev.koru.agent.model.CacheStatus;
import dev.koru.agent.model.SiteCache;
import dev.koru.netty.SystemEnvironment;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.LocalDisk;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Port;
import dev.koru.runtime.ProxySettings;
import dev.koru.security.Credentials;
import dev.koru.transfer.ModelDownloader;
import dev.koru.transfer.ModelServer;
import dev.koru.transfer.ModelServices;
import dev.koru.transfer.ModelStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link SiteCache} under the identity of an enrolled robot. */
public final class SiteCacheDaemon implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(SiteCacheDaemon.class);

    /** One event loop encrypts and sends about 5 Gbit/s. */
    private static final int SERVER_COUNT = 4;

    private static final String ADDRESS_FILE_NAME = "addresses";

    private final Closeable directoryLock;
    final SystemEnvironment environment;
    final AddressBook addresses;

    /** The latest, which a renewal replaces. */
    volatile Credentials credentials;

    final RobotNetwork network;
    final Supplier<CacheStatus> statusReader;
    private final CacheStatusSocket statusSocket;

    /** Starts serving on the model port of {@code listenAddress}. */
    public SiteCacheDaemon(AgentDirectory directory, NodeAddress listenAddress, OptionalLong capacityBytes)
            throws IOException {
        DaemonConfig config = directory.readConfig();
        directoryLock = LocalDisk.open(directory.root()).lock();
        credentials = Credentials.load(directory.getCredentialsDirectory());
        environment = new SystemEnvironment(
                directory.getCacheDirectory(), credentials, listenAddress.host(), listenAddress.basePort());
        EventLoop eventLoop = environment.createEventLoop("cache");
        Executor worker = environment.createWorker("models");
        ModelStore store = ModelStore.open(environment.getDisk());
        ProxySettings proxies = ProxySettings.readEnvironment();
        addresses = new AddressBook(
                config,
                eventLoop,
                environment.createWorker("addresses"),
                address -> AddressBook.resolveHost(proxies, address));
        network = new RobotNetwork(environment, credentials, proxies, addresses::isResolvedAddress);
        addresses.useStorage(loadAddresses(), changed -> worker.execute(() -> saveAddresses(changed)));
        addresses.start(() -> {});
        SiteCache cache = new SiteCache(
                new ModelDownloader.Context(
                        store,
                        network,
                        ModelServices.ROBOT_MODELS,
                        () -> addresses.listModelServers().stream()
                                .filter(server -> server.name().isEmpty())
                                .toList(),
                        eventLoop,
                        worker,
                        environment.createRandom()),
                environment.getDisk(),
                capacityBytes,
                addresses::acceptAddresses);
        List<ModelServer> servers = IntStream.range(0, SERVER_COUNT)
                .mapToObj(index -> environment.createEventLoop("model-server"))
                .map(loop ->
                        new ModelServer(store, loop, environment.createWorker("model-reads"), cache.createPolicy(loop)))
                .toList();
        ModelServer.listen(network, ModelServices.ROBOT_MODELS, servers);
        statusReader =
                () -> CompletableFuture.supplyAsync(cache::getStatus, eventLoop).join();
        statusSocket =
                new CacheStatusSocket(directory.getCacheSocketFile(), environment.createWorker("status"), statusReader);
        CertificateRenewer.create(directory, credentials, addresses, true, changed -> {
                    network.setCredentials(changed);
                    credentials = changed;
                })
                .start(environment, eventLoop, () -> false);
        LOG.info("The site cache listens on {}:{}", listenAddress.host(), listenAddress.getPort(Port.ROBOT_MODELS));
    }

    @Override
    public void close() throws IOException {
        statusSocket.close();
        environment.close();
        directoryLock.close();
    }

    private ClusterAddresses loadAddresses() {
        try {
            return ClusterAddresses.parseFrom(
                    environment.getDisk().readFile(ADDRESS_FILE_NAME).orElse(new byte[0]));
        } catch (IOException e) {
            LOG.warn("Cannot read the discovered addresses: {}", e.toString());
            return ClusterAddresses.getDefaultInstance();
        }
    }

    private void saveAddresses(ClusterAddresses addresses) {
        try {
            environment.getDisk().replaceFile(ADDRESS_FILE_NAME, addresses.toByteArray());
        } catch (IOException e) {
            LOG.warn("Cannot save the discovered addresses: {}", e.toString());
        }
    }
}
