package dev.koru.agent.daemon;

import dev.koru.agent.Agent;
import dev.koru.agent.AgentConfig;
import dev.koru.agent.AgentPorts;
import dev.koru.agent.fencing.SignatureVerifier;
import dev.koru.agent.local.ControlSocket;
import dev.koru.agent.local.HookControlProcess;
import dev.koru.agent.local.HookRunner;
import dev.koru.agent.local.Hooks;
import dev.koru.agent.local.LocalControlProcess;
import dev.koru.agent.local.SocketControlProcess;
import dev.koru.agent.model.DownloadingModelSource;
import dev.koru.agent.model.ModelSource;
import dev.koru.agent.storage.DiskStorage;
import dev.koru.netty.SystemEnvironment;
import dev.koru.protocol.ModelDigests;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.LocalDisk;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.security.Credentials;
import dev.koru.transfer.ModelDownloader;
import dev.koru.transfer.ModelServices;
import dev.koru.transfer.ModelStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles an agent with real files, sockets and hooks. */
public final class AgentDaemon implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(AgentDaemon.class);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

    private final Closeable directoryLock;
    private final SystemEnvironment environment;
    private final EventLoop eventLoop;
    private final Agent agent;
    private final ControlSocket socket;

    /** Starts the agent of {@code directory}. */
    public AgentDaemon(AgentDirectory directory) throws IOException {
        DaemonConfig config = directory.readConfig();
        directoryLock = LocalDisk.open(directory.root()).lock();
        Credentials credentials = Credentials.load(directory.getCredentialsDirectory());
        environment = new SystemEnvironment(directory.getDataDirectory(), credentials);
        eventLoop = new BootTimeEventLoop(environment.createEventLoop("agent"));
        RobotNetwork network = new RobotNetwork(environment, credentials);
        // The previous agent may have died between the rename of its state file and the sync of the directory.
        environment.getDisk().sync();
        DiskStorage storage = new DiskStorage(environment, eventLoop, environment.createWorker("storage"));
        // LocalDisk would create a private directory, and the control process may run as another user.
        ModelStore store = ModelStore.open(LocalDisk.open(Files.createDirectories(directory.getModelDirectory())));
        String installedModel = config.installedModel();
        AgentConfig agentConfig = config.toAgentConfig(
                installedModel == null || !storage.needsInstalledModel()
                        ? ""
                        : importModel(store, directory.root().resolve(installedModel)));
        LocalControlProcess control = createControlProcess(eventLoop, directory, config);
        List<NodeAddress> modelServers = listModelServers(config);
        ModelSource modelSource = new DownloadingModelSource(new ModelDownloader.Context(
                store,
                network,
                ModelServices.ROBOT_MODELS,
                () -> modelServers,
                eventLoop,
                environment.createWorker("models"),
                environment.createRandom()));
        AgentPorts ports =
                new AgentPorts(storage, modelSource, control, new SignatureVerifier(credentials.trustRoots()));
        agent = startAgent(eventLoop, network, environment.createRandom(), agentConfig, ports);
        socket = ControlSocket.listen(directory.getSocketFile(), eventLoop, agent, control);
        CertificateRenewer.start(environment, eventLoop, directory, config.apiEndpoints(), network);
        LOG.info("The agent of robot {} listens on {}", credentials.identity().getName(), directory.getSocketFile());
    }

    /** Saves the spool and stops all threads. The control process reverts when this process exits. */
    @Override
    public void close() throws IOException {
        try (directoryLock;
                environment) {
            socket.close();
            CompletableFuture<Boolean> saved = new CompletableFuture<>();
            eventLoop.execute(() -> agent.stop(() -> saved.complete(true)));
            if (!saved.completeOnTimeout(false, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join()) {
                throw new IOException("the spool was not saved within " + STOP_TIMEOUT.toSeconds() + " s");
            }
        }
    }

    private static Agent startAgent(
            EventLoop eventLoop, Network network, RandomGenerator random, AgentConfig config, AgentPorts ports) {
        Supplier<Agent> factory = () -> {
            Agent agent = new Agent(eventLoop, network, random, config, ports);
            agent.start();
            return agent;
        };
        return CompletableFuture.supplyAsync(factory, eventLoop).join();
    }

    private static LocalControlProcess createControlProcess(
            EventLoop eventLoop, AgentDirectory directory, DaemonConfig config) {
        Hooks hooks = Objects.requireNonNullElse(config.hooks(), Hooks.NONE);
        HookRunner hookRunner = new HookRunner(eventLoop, hooks, directory.root(), directory.getModelDirectory());
        return hooks.activate().isEmpty()
                ? new SocketControlProcess(eventLoop, directory.getModelDirectory(), hookRunner)
                : new HookControlProcess(eventLoop, hookRunner);
    }

    private static List<NodeAddress> listModelServers(DaemonConfig config) {
        Stream<NodeAddress> caches = Stream.ofNullable(config.siteCache())
                .map(cache -> DaemonConfig.parseAddress(cache.robotId(), cache.address()));
        return Stream.concat(caches, config.shuffleGateways().stream()).toList();
    }

    private static String importModel(ModelStore store, Path file) throws IOException {
        try (InputStream hashedContent = Files.newInputStream(file);
                InputStream storedContent = Files.newInputStream(file)) {
            String digest = ModelDigests.computeDigest(hashedContent);
            store.importModel(digest, storedContent);
            return digest;
        }
    }
}
