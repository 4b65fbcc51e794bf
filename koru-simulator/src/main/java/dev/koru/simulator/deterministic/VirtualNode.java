package dev.koru.simulator.deterministic;

import dev.koru.api.ApiException;
import dev.koru.api.ControllerApi;
import dev.koru.api.ErrorCode;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.cluster.NodeTrust;
import dev.koru.consensus.LogOptions;
import dev.koru.controller.Controller;
import dev.koru.count.FleetCounts;
import dev.koru.ingest.IngestOptions;
import dev.koru.ingest.segment.DiskObjectStore;
import dev.koru.protocol.Components;
import dev.koru.protocol.wire.NodeKeys;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.security.Credentials;
import dev.koru.security.NodeKeyring;
import dev.koru.security.TrustRoots;
import dev.koru.server.Node;
import dev.koru.server.config.NodeConfig;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A production node on a simulated machine, under a supervisor that restarts it unless a fault holds it down. */
final class VirtualNode {
    private static final Logger LOG = LoggerFactory.getLogger(VirtualNode.class);
    /** Small, so that segments are sealed and logs are compacted many times in each run. */
    private static final IngestOptions INGEST_OPTIONS =
            new IngestOptions(4096, 3, 1 << 20, new LogOptions(32 << 10, 8 << 20), Optional.empty());

    private record Instance(
            EventLoop clientLoop, Node node, @Nullable Controller controller) {}

    private final Simulation simulation;
    private final NodeConfig config;

    private final SimulatedMachine machine;
    /** The content of the credentials directory, which survives every disk fault. */
    private NodeKeyring keyring;

    private @Nullable Instance process;
    private IngestOptions ingestOptions = INGEST_OPTIONS;
    private int holdCount;
    private boolean diskFaulty;

    VirtualNode(Simulation simulation, NodeConfig config, TrustRoots trustRoots) {

        this.simulation = simulation;
        this.config = config;
        keyring = NodeKeyring.fromCredentials(
                new Credentials(SharedCredentials.NODE.identity(), trustRoots),
                config.node().roles().contains(NodeRole.CONTROLLER)
                        ? List.of(SharedCredentials.AUTHORITY.robots().root())
                        : List.of());
        machine = simulation.addMachine(config.node().name());
        machine.setClockRate(VirtualCluster.drawClockRate(simulation));
        machine.setHaltHandler(cause -> requireDiskError(getName(), cause, diskFaulty));
        simulation.schedule(Duration.ZERO, this::supervise);
    }

    /** Fails the run unless an injected disk error is the {@code cause} of a halt. */
    static void requireDiskError(String machineName, Throwable cause, boolean diskFaulty) {
        if (!diskFaulty
                || Stream.iterate(cause, Objects::nonNull, Throwable::getCause)
                        .noneMatch(IOException.class::isInstance)) {
            throw new IllegalStateException(machineName + " halted: " + cause, cause);
        }
    }

    String getName() {
        return machine.getName();
    }

    /** Returns the empty string for a node without a region. */
    String getRegion() {
        return Objects.requireNonNullElse(getSpec().region(), "");
    }

    NodeSpec getSpec() {
        return config.node();
    }

    SimulatedMachine getMachine() {
        return machine;
    }

    boolean isController() {
        return getSpec().roles().contains(NodeRole.CONTROLLER);
    }

    boolean isReady() {
        return machine.isRunning() && process != null && process.node.isReady();
    }

    /** Starts the disk probe of the running process. */
    void startHealthChecks() {
        Objects.requireNonNull(process).node.startHealthChecks();
    }

    void format(Instant time) throws IOException {
        Node.format(machine.getDisk().getRoot(), config, "token", time);
    }

    /** Keeps a killed or paused node in that state until the result runs. */
    Runnable hold() {
        holdCount++;
        return () -> {
            if (--holdCount == 0) {
                machine.resume();
            }
        };
    }

    /** Adds to the credentials of a node that has not started yet. */
    void addKeys(NodeKeys keys) {
        keyring = keyring.addStoredKeys(keys);
    }

    /** Gives the node an archive from its next start. */
    void setArchive(Disk archive) {
        ingestOptions = INGEST_OPTIONS.withArchive(new DiskObjectStore(() -> archive, machine.getName()));
    }

    /** From now on, a halt that an I/O error causes is expected. */
    void markDiskFaulty() {
        diskFaulty = true;
    }

    /** Calls the API from a thread of the node, as the HTTP server does. The future stays incomplete if the node dies. */
    <T> CompletableFuture<T> callApi(Function<ControllerApi, CompletableFuture<T>> request) {
        ControllerApi api = process == null || process.controller == null ? null : process.controller.getApi();
        if (process == null || api == null || !machine.isRunning()) {
            return CompletableFuture.failedFuture(new ApiException(ErrorCode.UNAVAILABLE, "connection refused"));
        }
        return CompletableFuture.completedFuture(api).thenComposeAsync(request, process.clientLoop);
    }

    /** Applies {@code reader} to the counts of the controller's gates. The future stays incomplete unless that controller runs. */
    <T> CompletableFuture<T> readCounts(Function<FleetCounts, T> reader) {
        return readCounts(Components.MAIN, reader);
    }

    <T> CompletableFuture<T> readCounts(String component, Function<FleetCounts, T> reader) {
        return process == null || process.controller == null || !machine.isRunning()
                ? new CompletableFuture<>()
                : process.controller.readCounts(counts -> reader.apply(counts.getCounts(component)));
    }

    private void supervise() {
        if (holdCount == 0 && !machine.isRunning()) {
            try {
                startProcess();
            } catch (IOException e) {
                if (!diskFaulty) {
                    throw new UncheckedIOException(e);
                }
                machine.losePower();
            }
        }
        simulation.schedule(Duration.ofMillis(simulation.getRandom().nextLong(100, 1500)), this::supervise);
    }

    private void startProcess() throws IOException {
        LOG.info("Starting {}", getName());
        Environment environment = machine.start();
        NodeTrust trust = NodeTrust.open(environment, keyring);
        trust.addListener(changed -> keyring = changed);
        Node node = new Node(environment, config, trust, new CompositeMeterRegistry());
        Controller controller = null;
        if (isController()) {
            controller = node.startController();
        }
        if (getSpec().roles().contains(NodeRole.INGEST)) {
            node.startIngest(ingestOptions);
        }
        if (getSpec().roles().contains(NodeRole.GATEWAY)) {
            node.startGateway(2);
        }
        process = new Instance(environment.createEventLoop("client"), node, controller);
    }
}
