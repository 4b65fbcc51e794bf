package dev.koru.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.control.ControlProcess;
import dev.koru.agent.control.MemoryControlProcess;
import dev.koru.agent.fencing.SignatureVerifier;
import dev.koru.agent.link.GatewaySource;
import dev.koru.agent.model.ModelSource;
import dev.koru.agent.storage.DiskStorage;
import dev.koru.protocol.Components;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RobotStatus.Condition;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.transfer.ModelDownloader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** An agent with disk storage on a simulated machine. Model A is installed. */
public final class SimulatedRobot {
    public static final HealthReport NORMAL_REPORT = new HealthReport(1000, true, 0, 0, 0, 0, 1);

    private static final SignatureVerifier VERIFIER = new SignatureVerifier(FakeCluster.AUTHORITY.getTrustRoots());

    /** Takes effect at the next start. */
    public SignatureVerifier verifier = VERIFIER;

    /** Replaces the fixed list of gateways. */
    public interface GatewaySourceFactory {
        GatewaySource createSource(EventLoop eventLoop, DiskStorage storage) throws IOException;
    }

    public final SimulatedMachine machine;
    public final List<String> switchedDigests = new ArrayList<>();
    public Consumer<String> switchObserver = digest -> {};
    public Duration switchTime = Duration.ofMillis(50);
    public long spoolCapacityBytes = AgentConfig.DEFAULT_SPOOL_CAPACITY_BYTES;

    public List<String> gatewayHosts;

    /** The digest of each request to verify or download a model. */
    public final List<String> fetchedDigests = new ArrayList<>();

    public Function<ModelManifest, Duration> fetchTime = manifest -> Duration.ofMillis(200);
    public GatewaySourceFactory gatewaySourceFactory;
    public UnaryOperator<Network> networkWrapper = network -> network;
    public Agent agent;
    public EventLoop eventLoop;
    public MemoryControlProcess control;

    /** The installed models of the configured components, by wire name. */
    public final Map<String, String> installedDigests =
            new HashMap<>(Map.of(Components.MAIN, FakeCluster.MODEL_A.getDigest()));

    /** The processes of the components other than the main one, and the digests to which each has switched. */
    public final Map<String, MemoryControlProcess> componentControls = new HashMap<>();

    public final Map<String, List<String>> componentSwitches = new HashMap<>();
    public final Map<String, Duration> componentSwitchTimes = new HashMap<>();
    public List<String> retainedDigests = List.of();
    public final Map<String, List<String>> baseDigestsByModel = new HashMap<>();

    private final FakeCluster cluster;

    public SimulatedRobot(FakeCluster cluster, String name) {
        this.cluster = cluster;
        gatewayHosts = cluster.listGatewayNames();
        machine = cluster.simulation.addMachine(name);
    }

    /** Kills the running agent, if any, and starts a new one. */
    public void start() {
        start(eventLoop -> {
            control = new MemoryControlProcess(eventLoop, digest -> {
                switchedDigests.add(digest);
                switchObserver.accept(digest);
                return switchTime;
            });
            return control;
        });
    }

    public void start(Function<EventLoop, ControlProcess> controlFactory) {
        Environment environment = machine.start();
        EventLoop eventLoop = environment.createEventLoop("agent");
        this.eventLoop = eventLoop;
        List<NodeAddress> gateways =
                gatewayHosts.stream().map(name -> new NodeAddress("", name, 0)).toList();
        AgentConfig config =
                new AgentConfig(gateways, installedDigests, spoolCapacityBytes, AgentConfig.DEFAULT_REVERT_TIMEOUT);
        try {
            DiskStorage storage = new DiskStorage(environment, eventLoop, environment.createWorker("storage"));
            agent = new Agent(
                    eventLoop,
                    networkWrapper.apply(environment.getNetwork()),
                    environment.createRandom(),
                    config,
                    new AgentPorts(
                            storage,
                            new TimedModelSource(eventLoop),
                            component -> component.equals(Components.MAIN)
                                    ? controlFactory.apply(eventLoop)
                                    : createComponentControl(component),
                            verifier),
                    gatewaySourceFactory == null
                            ? config::gateways
                            : gatewaySourceFactory.createSource(eventLoop, storage));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        agent.start();
    }

    public void cyclePower() {
        machine.losePower();
        start();
    }

    public void disconnect() {
        cluster.simulation.getNetwork().partition(List.of(machine.getName()), cluster.listGatewayNames());
    }

    public void submitReports(HealthReport report, int reportCount) {
        for (int index = 0; index < reportCount; index++) {
            cluster.simulation.runFor(Duration.ofMillis(report.intervalMillis()));
            agent.submitReport(report);
        }
    }

    public FakeGateway getGateway() {
        return cluster.gateways.get(cluster.listGatewayNames()
                .indexOf(agent.findGateway().orElseThrow().host()));
    }

    public void waitForModel(ModelManifest model, long timeoutSeconds) {
        cluster.simulation.runUntil(
                () -> model.getDigest().equals(control.getRunningDigest()), Duration.ofSeconds(timeoutSeconds));
    }

    public void assertSwitches(ModelManifest... models) {
        assertThat(switchedDigests)
                .isEqualTo(Stream.of(models).map(ModelManifest::getDigest).toList());
    }

    public void assertCondition(Condition expected) {
        assertThat(agent.getStatus().getCondition()).isEqualTo(expected);
    }

    private ControlProcess createComponentControl(String component) {
        List<String> switches = componentSwitches.computeIfAbsent(component, name -> new ArrayList<>());
        componentControls.put(component, new MemoryControlProcess(eventLoop, digest -> {
            switches.add(digest);
            return componentSwitchTimes.getOrDefault(component, switchTime);
        }));
        return componentControls.get(component);
    }

    private final class TimedModelSource implements ModelSource {
        private final EventLoop loop;

        TimedModelSource(EventLoop loop) {
            this.loop = loop;
        }

        @Override
        public Cancellable fetchModel(
                ModelManifest manifest, List<String> baseDigests, ModelDownloader.Listener listener) {
            fetchedDigests.add(manifest.getDigest());
            baseDigestsByModel.put(manifest.getDigest(), baseDigests);
            return loop.schedule(fetchTime.apply(manifest), listener::onStored);
        }

        @Override
        public void retainModels(List<String> digests, List<ModelManifest> releases) {
            retainedDigests = digests;
        }
    }
}
