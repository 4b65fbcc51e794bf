package dev.koru.agent.daemon;

import dev.koru.agent.Agent;
import dev.koru.agent.AgentConfig;
import dev.koru.agent.AgentPorts;
import dev.koru.agent.fencing.SignatureVerifier;
import dev.koru.agent.local.ControlProcesses;
import dev.koru.agent.local.ControlSocket;
import dev.koru.agent.local.GapFiles;
import dev.koru.agent.local.ReceiptLedger;
import dev.koru.agent.local.RequestDispatcher;
import dev.koru.agent.local.SharedMemoryFile;
import dev.koru.agent.model.ModelDirectory;
import dev.koru.agent.model.ModelFingerprints;
import dev.koru.agent.storage.ComponentStates;
import dev.koru.agent.storage.DiskStorage;
import dev.koru.agent.storage.SpoolOwner;
import dev.koru.netty.SystemEnvironment;
import dev.koru.netty.SystemdNotifier;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.runtime.Disk;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.LocalDisk;
import dev.koru.runtime.ProxySettings;
import dev.koru.security.Credentials;
import dev.koru.security.OrderSignatures;
import dev.koru.transfer.ModelDownloader;
import dev.koru.transfer.ModelServices;
import dev.koru.transfer.ModelStore;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles an agent with real files, sockets and hooks. */
public final class AgentDaemon implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(AgentDaemon.class);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
    private static final Pattern TLS_FAILURE = Pattern.compile("(?i)certificate|alert");

    private final Closeable directoryLock;
    private final SystemEnvironment environment;
    private final EventLoop eventLoop;
    private final Agent agent;
    private final ControlProcesses controls;
    private final SharedMemoryFile ledgerFile;
    private final ControlSocket socket;

    /** Starts the agent of {@code directory}. */
    public AgentDaemon(AgentDirectory directory) throws IOException {
        StartupFiles startupFiles = new StartupFiles(directory);
        DaemonConfig config =
                LibraryPreloader.callWhilePreloading(directory.getDataDirectory(), startupFiles::readConfig);
        directoryLock = new DirectoryLock(LocalDisk.open(directory.root()));
        Credentials credentials = startupFiles.loadCredentials();
        createDirectories(directory);
        environment = new SystemEnvironment(
                LocalDisk.openLazily(directory.getDataDirectory()), credentials, SystemEnvironment.LOOPBACK_HOST, 0);
        eventLoop = new BootTimeEventLoop(environment.createEventLoop("agent"));
        prepareDataDirectory(environment.getDisk(), credentials.identity().getName());
        DiskStorage storage = new DiskStorage(
                environment,
                eventLoop,
                environment.createWorker("storage"),
                BootTimeEventLoop.readClockId(),
                // The file holds up to 1.25 times a capacity that is at most a third of the heap.
                Runtime.getRuntime().maxMemory() / 2);
        ProxySettings proxies = ProxySettings.readEnvironment();
        AddressBook addresses = new AddressBook(
                config,
                eventLoop,
                environment.createWorker("addresses"),
                address -> AddressBook.resolveHost(proxies, address));
        RobotNetwork network = new RobotNetwork(environment, credentials, proxies, addresses::isResolvedAddress);
        addresses.useStorage(storage);
        ModelStore store = ModelStore.openDespiteErrors(LocalDisk.openLazily(directory.getModelDirectory()));
        ModelFingerprints fingerprints = new ModelFingerprints(
                directory.getModelDirectory(),
                environment.getDisk(),
                environment.createWorker("model-fingerprints"),
                eventLoop);
        ModelDirectory models = new ModelDirectory(
                directory.getModelDirectory(),
                fingerprints,
                new ModelDownloader.Context(
                        store,
                        network,
                        ModelServices.ROBOT_MODELS,
                        addresses::listModelServers,
                        eventLoop,
                        environment.createWorker("models"),
                        environment.createRandom()));
        Function<String, InstalledModel> installedModels = component ->
                new InstalledModel(store, config.findInstalledModel(component).map(directory.root()::resolve));
        ComponentStates states = new ComponentStates(storage, eventLoop);
        Map<String, String> installedDigests = new HashMap<>();
        states.getRegisteredComponents().forEach(component -> installedDigests.put(component, ""));
        for (String component : config.collectComponents().keySet()) {
            installedDigests.put(
                    component,
                    states.openStorage(component).needsInstalledModel()
                            ? installedModels.apply(component).importModel()
                            : "");
        }
        AgentConfig agentConfig = config.toAgentConfig(installedDigests);
        controls = new ControlProcessFactory(
                        directory, config, environment, eventLoop, models, fingerprints, installedModels)
                .createProcesses(installedDigests.keySet());
        SignatureVerifier verifier = new SignatureVerifier(credentials.trustRoots());
        AgentPorts ports = new AgentPorts(storage, models, controls::openProcess, verifier);
        agent = CompletableFuture.supplyAsync(
                        () -> new Agent(eventLoop, network, environment.createRandom(), agentConfig, ports, addresses),
                        eventLoop)
                .join();
        describeInstallation(credentials);
        eventLoop.execute(agent::start);

        Executor backupWorker = environment.createWorker("backup");
        backupWorker.execute(() -> {
            startupFiles.backUpConfig();
            startupFiles.backUpCredentials(credentials);
        });
        CertificateRenewer renewer = CertificateRenewer.create(directory, credentials, addresses, false, changed -> {
            verifier.setTrustRoots(changed.trustRoots());
            network.setCredentials(changed);
            describeInstallation(changed);
            backupWorker.execute(() -> startupFiles.backUpCredentials(changed));
        });
        // With the certificate, a directory that is enrolled anew does not inherit the gaps of another cluster.
        ledgerFile = SharedMemoryFile.fromKey(directory.root().toRealPath() + " "
                + credentials.identity().certificate().getSerialNumber());
        ReceiptLedger ledger = new ReceiptLedger(agent, ledgerFile);
        eventLoop.execute(ledger::start);
        GapFiles gapFiles = new GapFiles(directory.getGapDirectory(), agent, ledger, eventLoop, backupWorker);
        socket = ControlSocket.listen(
                directory.getSocketFile(),
                eventLoop,
                new RequestDispatcher(agent, eventLoop, controls, ledger, gapFiles, renewer::findFailure));
        gapFiles.start();
        renewer.start(
                environment,
                eventLoop,
                () -> agent.findLinkFailure().filter(TLS_FAILURE.asPredicate()).isPresent());
        environment.createWorker("warm-up").execute(() -> OrderSignatures.warmUpVerification(credentials.trustRoots()));
        SystemdNotifier.startNotifying(System.getenv(), eventLoop);
        LOG.info("The agent of robot {} listens on {}", credentials.identity().getName(), directory.getSocketFile());
    }

    /** Saves the spool and stops all threads. Hooks revert before it returns, and a client when the process exits. */
    @Override
    public void close() throws IOException {
        try (directoryLock;
                ledgerFile;
                environment;
                socket) {
            socket.beginShutdown();
            CompletableFuture<Boolean> saved = new CompletableFuture<>();
            CompletableFuture.supplyAsync(
                            () -> {
                                agent.stop(() -> saved.complete(true));
                                return controls.prepareExit();
                            },
                            eventLoop)
                    .join()
                    .join();
            if (!saved.completeOnTimeout(false, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join()) {
                throw new IOException("the spool was not saved within " + STOP_TIMEOUT.toSeconds() + " s");
            }
        }
    }

    /** Without its data or its models, the agent still takes the robot out of service and reports the cause. */
    private static void createDirectories(AgentDirectory directory) {
        try {
            // LocalDisk.open would create a private directory, and the control process may run as another user.
            LocalDisk.createDirectories(directory.getModelDirectory());
        } catch (IOException e) {
            LOG.error("Cannot open the model directory: {}", e.toString());
        }
        try {
            LocalDisk.open(directory.getDataDirectory());
        } catch (IOException e) {
            LOG.error("Cannot open the data directory: {}", e.toString());
        }
    }

    /** A failure must not keep the agent from assigning its known-good model and from reverting. */
    private static void prepareDataDirectory(Disk disk, String robotId) {
        try {
            // The previous agent may have died between the rename of its state file and the sync of the directory.
            disk.sync();
            SpoolOwner.claimSpool(disk, robotId);
        } catch (IOException e) {
            LOG.error("Cannot write to the data directory: {}", e.toString());
        }
    }

    private void describeInstallation(Credentials credentials) {
        RobotStatus installation = RobotStatus.newBuilder()
                .setAgentVersion(
                        Objects.requireNonNullElse(Agent.class.getPackage().getImplementationVersion(), "development"))
                .setTrustVersion(CertificateRenewer.getFollowedVersion(credentials))
                .setCertificateExpiryEpochSeconds(credentials
                        .identity()
                        .certificate()
                        .getNotAfter()
                        .toInstant()
                        .getEpochSecond())
                .build();
        eventLoop.execute(() -> agent.setInstallation(installation));
    }
}
