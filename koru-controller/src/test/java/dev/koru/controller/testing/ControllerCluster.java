package dev.koru.controller.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ApiException;
import dev.koru.api.ControllerApi;
import dev.koru.api.MutationContext;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.model.ModelUpload;
import dev.koru.api.report.EventCounts;
import dev.koru.api.report.HistoryRow;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionQuery;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.api.rollout.StageSpec;
import dev.koru.cluster.ClusterView;
import dev.koru.cluster.DiskHealth;
import dev.koru.cluster.NodeContext;
import dev.koru.cluster.NodeDirectory;
import dev.koru.cluster.NodeTrust;
import dev.koru.controller.ClusterBootstrap;
import dev.koru.controller.Controller;
import dev.koru.controller.ControllerOptions;
import dev.koru.controller.api.NodeSpecs;
import dev.koru.controller.state.PartitionPlacement;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Environment;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.NodeKeyring;
import dev.koru.security.Signatures;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three production controllers and an {@link EdgeNode} in a deterministic simulation. */
public final class ControllerCluster {
    public static final String CLUSTER_ID = "test-cluster";
    public static final String ADMIN_SECRET = "test-secret";
    public static final String EDGE_NAME = "edge";
    public static final List<String> NAMES = List.of("c1", "c2", "c3");
    public static final ClusterAuthority AUTHORITY = ClusterAuthority.create();
    /** The wide limits let a good model pass within a few minutes. */
    public static final StageSpec FIRST_STAGE = new StageSpec(25, false, 10L, null, false, 4.0, 6.0);

    public static final StageSpec LAST_STAGE = StageSpec.of(100, false, 10L);
    private static final Credentials NODE_CREDENTIALS = AUTHORITY.issueNodeCredentials("node", "node");
    private static final Duration TIMEOUT = Duration.ofMinutes(20);

    private final Simulation simulation = new Simulation(1);
    private final Map<String, SimulatedMachine> machines = new TreeMap<>();
    private final Map<String, Controller> controllers = new TreeMap<>();
    private final Map<String, MeterRegistry> registries = new TreeMap<>();
    private final Map<String, Topology> knownTopologies = new TreeMap<>();
    private EdgeNode edge;
    private int requestCount;

    public ControllerCluster() {
        Stream<NodeSpec> nodes = Stream.concat(
                NAMES.stream().map(ControllerCluster::createNodeSpec),
                Stream.of(new NodeSpec(EDGE_NAME, EDGE_NAME, 7000, List.of(NodeRole.INGEST, NodeRole.GATEWAY))));
        Topology topology = PartitionPlacement.createTopology(
                nodes.map(NodeSpecs::toTopologyNode).toList(), 1);
        ClusterBootstrap bootstrap = new ClusterBootstrap(
                ClusterBootstrap.createDefaultSettings(CLUSTER_ID).toBuilder()
                        .setFeatureLevel(FeatureLevels.MAX_SUPPORTED)
                        .build(),
                topology,
                ADMIN_SECRET,
                Instant.EPOCH);
        topology.getNodesList().forEach(node -> knownTopologies.put(node.getName(), topology));
        for (String name : NAMES) {
            try {
                Controller.format(getMachine(name).getDisk().getRoot(), name, bootstrap);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            startController(name);
        }
        edge = new EdgeNode(startProcess(EDGE_NAME));
    }

    /** Creates a cluster with 40 cohorts of 10 robots, a week of history, the baseline "v1" and the model "v2". */
    public static ControllerCluster createWithFleet() {
        ControllerCluster cluster = new ControllerCluster();
        cluster.mutate((api, context) ->
                api.fleet().importInventory(context, new InventoryImport(Inventories.createRows(10, 10), false)));
        cluster.registerModel("v1", true);
        cluster.registerModel("v2", false);
        cluster.awaitView();
        cluster.importHistory(cohortId -> 1);
        return cluster;
    }

    /** Imports a week in which each cohort's takeovers had a multiple of the edge node's usual rate. */
    public void importHistory(IntUnaryOperator takeoverFactors) {
        List<HistoryRow> history = new ArrayList<>();
        for (Cohort cohort : call(api -> api.fleet().listCohorts())) {
            long workingSeconds = cohort.robotCount() * 86_400L;
            long count = EdgeNode.countExpectedEvents(workingSeconds);
            IntStream.range(0, 7)
                    .forEach(day -> history.add(new HistoryRow(
                            cohort.site(),
                            cohort.hardwareRevision(),
                            cohort.task(),
                            Instant.ofEpochSecond(day * 86_400L),
                            86_400,
                            workingSeconds,
                            new EventCounts(takeoverFactors.applyAsInt(cohort.id()) * count, count, count, count, 0))));
        }
        mutate((api, context) -> api.reports().importHistory(context, history));
    }

    public static NodeSpec createNodeSpec(String name) {
        return new NodeSpec(name, name, 7000, List.of(NodeRole.CONTROLLER));
    }

    /** Returns content that spans more than one transfer chunk. */
    public static byte[] createContent(String modelName) {
        return Arrays.copyOf(modelName.getBytes(StandardCharsets.UTF_8), 300_000);
    }

    public static String getDigest(String modelName) {
        return ModelDigests.computeDigest(createContent(modelName));
    }

    public static ModelRegistration createRegistration(String name, boolean baseline, Identity signer) {
        String signature = Base64.getEncoder()
                .encodeToString(Signatures.signModel(getDigest(name), signer).toByteArray());
        return new ModelRegistration(name, getDigest(name), createContent(name).length, signature, baseline);
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public EdgeNode getEdge() {
        return edge;
    }

    /** Restarts the edge node without its view and its history, as after a rebuild. */
    public void replaceEdge() {
        getMachine(EDGE_NAME).kill();
        edge = new EdgeNode(startProcess(EDGE_NAME));
    }

    public SimulatedMachine getMachine(String name) {
        return machines.computeIfAbsent(name, simulation::addMachine);
    }

    public ControllerApi getApi(String name) {
        return controllers.get(name).getApi();
    }

    public MeterRegistry getRegistry(String name) {
        return registries.get(name);
    }

    public Controller startController(String name) {
        try {
            registries.put(name, new SimpleMeterRegistry());
            controllers.put(
                    name, Controller.start(startProcess(name), registries.get(name), new ControllerOptions(2L << 30)));
            return controllers.get(name);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Cuts a controller off from the other controllers. It still reaches the edge node. */
    public void isolateController(String name) {
        simulation.getNetwork().partition(List.of(name), listOthers(name));
    }

    public static List<String> listOthers(String name) {
        return NAMES.stream().filter(other -> !other.equals(name)).toList();
    }

    /** Runs until a controller confirms its leadership. */
    public String awaitLeader() {
        for (int attempt = 0; attempt < 1000; attempt++) {
            List<String> leaders = new ArrayList<>();
            controllers.forEach((name, controller) ->
                    controller.getApi().cluster().getSettings().thenRun(() -> leaders.add(name)));
            if (simulation.tryRunUntil(() -> !leaders.isEmpty(), Duration.ofMillis(50))) {
                return leaders.get(0);
            }
        }
        throw new AssertionError("no controller became leader");
    }

    /** Runs until the edge node has a view with every saved decision. */
    public ClusterView awaitView() {
        for (int attempt = 0; attempt < 200; attempt++) {
            long requestId = edge.requestConfirmation();
            if (simulation.tryRunUntil(() -> edge.findConfirmedView(requestId).isPresent(), Duration.ofMillis(250))) {
                return edge.getView();
            }
        }
        throw new AssertionError("no controller confirmed a view");
    }

    public void runUntil(BooleanSupplier condition) {
        simulation.runUntil(condition, TIMEOUT);
    }

    public void runSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    /** Returns the result of {@code future}, or throws the {@link ApiException} that it fails with. */
    public <T> T await(CompletableFuture<T> future) {
        try {
            return simulation.awaitResult(future, TIMEOUT);
        } catch (CompletionException e) {
            throw e.getCause() instanceof ApiException failure ? failure : e;
        }
    }

    public <T> T call(Function<ControllerApi, CompletableFuture<T>> request) {
        return await(request.apply(getApi(awaitLeader())));
    }

    /** Like {@link #call}, with a result type that selects an overload of {@code assertThat}. */
    public <T> List<T> callForList(Function<ControllerApi, CompletableFuture<List<T>>> request) {
        return call(request);
    }

    public <T> T mutate(BiFunction<ControllerApi, MutationContext, CompletableFuture<T>> request) {
        return call(api -> request.apply(api, createContext()));
    }

    public MutationContext createContext() {
        return new MutationContext("admin", "key-" + ++requestCount);
    }

    public ModelInfo registerModel(String name, boolean baseline) {
        return uploadModel(createRegistration(name, baseline, AUTHORITY.operator()), createContent(name));
    }

    public ModelInfo uploadModel(ModelRegistration registration, byte[] content) {
        ModelUpload upload = call(api -> api.models().openUpload(registration));
        for (int offset = 0; offset < content.length; offset += ModelUpload.MAX_CHUNK_BYTES) {
            await(upload.write(Arrays.copyOfRange(
                    content, offset, Math.min(content.length, offset + ModelUpload.MAX_CHUNK_BYTES))));
        }
        return await(upload.commit(createContext()));
    }

    /** Starts a rollout of "v2" named "release". */
    public RolloutStatus startRelease() {
        return startRollout(RolloutSpec.of("release", "v2", List.of(FIRST_STAGE, LAST_STAGE), 1L));
    }

    public RolloutStatus startRollout(RolloutSpec spec) {
        RolloutStatus status = mutate((api, context) -> api.rollouts().startRollout(context, spec));
        awaitView();
        return status;
    }

    public CompletableFuture<RolloutStatus> requestRollback(String nodeName) {
        return getApi(nodeName).rollouts().rollBack(createContext(), "release", new RollbackRequest(List.of(), null));
    }

    public RolloutStatus getReleaseStatus() {
        return call(api -> api.rollouts().getStatus("release"));
    }

    /** Polls the status of "release" until {@code condition} holds. */
    public RolloutStatus awaitRelease(Predicate<RolloutStatus> condition) {
        for (long second = 0; second < TIMEOUT.toSeconds() && !condition.test(getReleaseStatus()); second++) {
            runSeconds(1);
        }
        RolloutStatus status = getReleaseStatus();
        assertThat(status).as("hold reasons: %s", status.holdReasons()).matches(condition);
        return status;
    }

    public List<Decision> listDecisions() {
        return call(api -> api.rollouts().listDecisions(DecisionQuery.ALL));
    }

    public NodeContext startProcess(String name) {
        Topology topology =
                knownTopologies.computeIfAbsent(name, added -> awaitView().topology());
        NodeDirectory directory = new NodeDirectory(topology, List.of(), changed -> knownTopologies.put(name, changed));
        Environment environment = getMachine(name).start();
        NodeKeyring keyring = NodeKeyring.fromCredentials(
                NODE_CREDENTIALS, List.of(AUTHORITY.robots().root()));
        try {
            return new NodeContext(
                    environment,
                    CLUSTER_ID,
                    name,
                    directory,
                    NodeTrust.open(environment, keyring),
                    DiskHealth.UNPROBED);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
