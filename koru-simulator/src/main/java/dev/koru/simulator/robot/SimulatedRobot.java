package dev.koru.simulator.robot;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.koru.agent.Agent;
import dev.koru.agent.AgentConfig;
import dev.koru.agent.AgentPorts;
import dev.koru.agent.control.MemoryControlProcess;
import dev.koru.agent.fencing.SignatureVerifier;
import dev.koru.agent.model.DownloadingModelSource;
import dev.koru.agent.model.ModelSource;
import dev.koru.agent.report.ReportContext;
import dev.koru.agent.storage.AgentStorage;
import dev.koru.agent.storage.ComponentStates;
import dev.koru.agent.storage.DiskStorage;
import dev.koru.agent.storage.MemoryStorage;
import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.Hold;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.simulator.wire.RobotHistory;
import dev.koru.transfer.ModelDownloader;
import dev.koru.transfer.ModelServices;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A robot over all of its boots. Call it on the event loop of its current boot. Methods that need a running agent do
 * nothing between {@link #recordCrash} and the next {@link #start}.
 */
public final class SimulatedRobot {
    /**
     * The fixed properties of a robot.
     *
     * @param installedModel the file content of the model that the robot starts with
     * @param diskSpool whether the agent keeps its state and spool on the environment's disk, which a robot that crashes needs
     */
    public record Config(
            String name,
            List<NodeAddress> gateways,
            ByteString installedModel,
            SignatureVerifier verifier,
            Duration switchTime,
            LinkModel link,
            boolean diskSpool) {}

    private record Boot(
            EventLoop eventLoop,
            Agent agent,
            Map<String, MemoryControlProcess> controlProcesses,
            RobotLink link,
            GatewayTap tap) {}

    private final Config config;
    private final RobotHost host;
    private final RobotRecorder recorder;
    private final Map<String, ByteString> installedModels = new TreeMap<>();
    private boolean supportsComponents = true;
    private Optional<Boot> boot = Optional.empty();
    private boolean linkUp = true;
    /** Has one element per cut, so a name can occur more than once. */
    private List<String> cutGateways = List.of();

    private boolean stateLoaded;
    private boolean stateUnread;

    /** Creates a stopped robot whose history uses the milliseconds of {@code referenceClock}. */
    public SimulatedRobot(Config config, LongSupplier referenceClock, RobotHost host) {
        this.config = config;
        this.host = host;
        recorder = new RobotRecorder(config.name(), referenceClock, host);
        addComponent(Components.MAIN, config.installedModel());
    }

    /** Installs a further component. Only those that are added have a history. Call it while no agent runs. */
    public void addComponent(String component, ByteString installedModel) {
        installedModels.put(component, installedModel);
        recorder.addComponent(
                component, ModelDigests.toModelId(ModelDigests.computeDigest(installedModel.toByteArray())));
    }

    /** Sets whether further agents offer components to the gateways. One of release 9eedafde does not. */
    public void setComponentSupport(boolean supported) {
        supportsComponents = supported;
    }

    /** Starts an agent in a new process, on {@code eventLoop} of that process. */
    public void start(Environment environment, EventLoop eventLoop) {
        RandomGenerator random = environment.createRandom();
        RobotLink link = new RobotLink(
                environment.getNetwork(), eventLoop, host::admitConnection, config.link(), random, linkUp);
        link.setCutGateways(cutGateways);
        GatewayTap tap = new GatewayTap(link, recorder, random);
        if (!supportsComponents) {
            tap.hideComponentSupport();
        }
        Map<String, MemoryControlProcess> controlProcesses = new TreeMap<>();
        Executor worker = environment.createWorker("disk");
        stateLoaded = false;
        stateUnread = false;
        try {
            AgentStorage storage =
                    config.diskSpool() ? new DiskStorage(environment, eventLoop, worker) : new MemoryStorage(eventLoop);
            stateUnread = storage.hasUnreadState();
            stateLoaded = !storage.needsInstalledModel();
            ModelStore store = ModelStore.openDespiteErrors(environment.getDisk());
            ComponentStates states = new ComponentStates(storage, eventLoop);
            Map<String, String> installedDigests = new TreeMap<>();
            for (Map.Entry<String, ByteString> installed : installedModels.entrySet()) {
                String digest = ModelDigests.computeDigest(installed.getValue().toByteArray());
                installedDigests.put(installed.getKey(), digest);
                if (states.openStorage(installed.getKey()).needsInstalledModel()) {
                    stateLoaded = false;
                    store.importModel(digest, installed.getValue().newInput());
                }
            }
            stateLoaded = true;
            ModelSource modelSource = new DownloadingModelSource(new ModelDownloader.Context(
                    store, link, ModelServices.ROBOT_MODELS, this::listModelServers, eventLoop, worker, random));
            Agent agent = new Agent(
                    eventLoop,
                    tap,
                    random,
                    new AgentConfig(
                            config.gateways(),
                            installedDigests,
                            AgentConfig.DEFAULT_SPOOL_CAPACITY_BYTES,
                            AgentConfig.DEFAULT_REVERT_TIMEOUT),
                    new AgentPorts(
                            storage,
                            new AdmittedModelSource(
                                    modelSource,
                                    store,
                                    eventLoop,
                                    download -> host.admitDownload(download, recorder.isCanary())),
                            component -> controlProcesses.computeIfAbsent(
                                    component, absent -> createControlProcess(eventLoop, component)),
                            config.verifier()),
                    storage instanceof DiskStorage disk
                            ? new SavedSiteCaches(config.gateways(), disk)
                            : config::gateways);
            boot = Optional.of(new Boot(eventLoop, agent, controlProcesses, link, tap));
            recorder.recordAgentRunning(true);
            agent.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Records that the caller has killed the robot's process, and the control process with it. */
    public void recordCrash() {
        if (boot.isPresent()) {
            boot.get().controlProcesses().values().forEach(process -> process.setDeadlineLoop(null));
            boot = Optional.empty();
            recorder.recordAgentRunning(false);
        }
    }

    /** Records whether disk calls may fail, in which case a crash may lose the reports since the first failure. */
    public void recordDiskFaulty(boolean faulty) {
        recorder.recordDiskFaulty(faulty);
    }

    public void submitReport(HealthReport report) {
        if (boot.isPresent()) {
            recorder.recordProduced(1);
            boot.get().agent().submitReport(report);
        }
    }

    /** Submits a report that ends now, and that a hook's switch may have interrupted. */
    public void submitAmbiguousReport(HealthReport report) {
        boot.ifPresent(current -> {
            recorder.recordProduced(1);
            long nowMillis = current.eventLoop().getTimeMillis();
            current.agent()
                    .submitReport(
                            report,
                            new ReportContext(nowMillis - report.intervalMillis(), nowMillis, null, null, true));
        });
    }

    /** Declares that the control process has lost {@code reportCount} reports. */
    public void submitGap(int reportCount) {
        if (boot.isPresent()) {
            recorder.recordProduced(reportCount);
            boot.get().agent().submitGap(reportCount);
        }
    }

    /** Spools adjacent past reports, the last of which ends now, as a long outage would have. */
    public void submitBacklog(List<HealthReport> reports) {
        if (boot.isPresent()) {
            recorder.recordProduced(reports.size());
            boot.get().agent().submitBacklog(reports);
        }
    }

    public void setLinkUp(boolean up) {
        if (up != linkUp) {
            linkUp = up;
            recorder.recordLinkUp(up);
            boot.ifPresent(current -> current.link().setUp(up));
        }
    }

    /** Starts or ends one of the possibly overlapping cuts between the robot and gateways. */
    public void changeGatewayCut(List<String> gatewayNames, boolean started) {
        List<String> names = new ArrayList<>(cutGateways);
        gatewayNames.forEach(started ? names::add : names::remove);
        cutGateways = List.copyOf(names);
        boot.ifPresent(current -> current.link().setCutGateways(cutGateways));
    }

    public void resetConnections() {
        boot.ifPresent(current -> current.link().closeConnections());
    }

    /** Sets the probability that a connection breaks instead of delivering an acknowledgement, which causes duplicates. */
    public void setAcknowledgementLoss(double probability) {
        boot.ifPresent(current -> current.tap().setAcknowledgementLoss(probability));
    }

    /** Starts to withhold grants. If {@code isolated}, the robot also hears of no later epoch. */
    public void delayCommands(boolean isolated) {
        boot.ifPresent(current -> current.tap().delayCommands(isolated));
    }

    /** Delivers the last directive and the withheld grants of the epoch in which {@link #delayCommands} was called. */
    public void deliverDelayedCommands() {
        boot.ifPresent(current -> current.tap().deliverDelayedCommands(current.eventLoop()));
    }

    /** Places a hold, as {@code koru agent revert} or a site node does. */
    public void placeHold(Hold request) {
        boot.ifPresent(current -> current.agent().placeHold(request));
        recordNewHolds();
    }

    /** Records the holds that the agent has just placed. Otherwise the history has them from their upload. */
    public void recordNewHolds() {
        boot.map(Boot::agent)
                .ifPresent(agent -> agent.listHolds().forEach(hold -> {
                    long fallbackModelId = Components.findStatus(agent.getStatus(), hold.getComponent())
                            .map(status -> status.getKnownGoodModelId())
                            .orElse(0L);
                    if (recorder.recordHold(hold, fallbackModelId)) {
                        agent.saveHolds(hold.getComponent(), () -> recorder.recordSavedHold(hold));
                    }
                }));
    }

    /** Returns whether a hold concerns the assigned model of "main". */
    public boolean isHeld() {
        return boot.isPresent() && boot.get().agent().getStatus().getHoldId() != 0;
    }

    public void crashControlProcess() {
        crashControlProcess(Components.MAIN);
    }

    public void crashControlProcess(String component) {
        recorder.recordControlProcessCrash(component);
        boot.map(current -> current.controlProcesses().get(component)).ifPresent(MemoryControlProcess::crash);
        recordNewHolds();
    }

    /** Returns true if the latest start has read the agent's state, or has installed the first model. */
    public boolean hasLoadedState() {
        return stateLoaded;
    }

    /** Returns true if the agent has started without its state, so that it exits once the disk works. */
    public boolean hasUnreadState() {
        return stateUnread;
    }

    public boolean isRunning() {
        return boot.isPresent();
    }

    public boolean isLinkUp() {
        return linkUp;
    }

    public boolean isConnected() {
        return boot.isPresent() && boot.get().agent().findGateway().isPresent();
    }

    /** Returns the stable id of the cohort that the agent knows as its own. */
    public Optional<Integer> findStableCohortId() {
        return boot.flatMap(running -> running.agent().findStableCohortId());
    }

    public long getUnacknowledgedReportCount() {
        return boot.isPresent() ? boot.get().agent().getUnacknowledgedReportCount() : 0;
    }

    /** Returns the history up to now. */
    public RobotHistory getHistory() {
        return recorder.getHistory();
    }

    private MemoryControlProcess createControlProcess(EventLoop eventLoop, String component) {
        MemoryControlProcess process = new MemoryControlProcess(eventLoop, new SwitchObserver(component));
        host.findDeadlineLoop().ifPresent(process::setDeadlineLoop);
        return process;
    }

    /** Each robot starts at another gateway, as the daemon does. */
    private List<NodeAddress> listModelServers() {
        List<NodeAddress> servers = new ArrayList<>(config.gateways());
        Collections.shuffle(
                servers, new Random(new SplittableRandom(config.name().hashCode()).nextLong()));
        return servers;
    }

    private final class SwitchObserver implements MemoryControlProcess.Observer {
        private final String component;

        SwitchObserver(String component) {
            this.component = component;
        }

        @Override
        public Duration onSwitchStarted(@Nullable String digest) {
            recorder.recordSwitchStarted(component, ModelDigests.toModelId(requireNonNullElse(digest, "")));
            return config.switchTime();
        }

        @Override
        public void onSwitchCompleted(@Nullable String digest) {
            recorder.recordSwitchCompleted(component, ModelDigests.toModelId(requireNonNullElse(digest, "")));
        }
    }
}
