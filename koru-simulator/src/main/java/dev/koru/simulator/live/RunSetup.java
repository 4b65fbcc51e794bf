package dev.koru.simulator.live;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.koru.api.ApiException;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.report.HistoryRow;
import dev.koru.cluster.NodeContext;
import dev.koru.cluster.NodeDirectory;
import dev.koru.cluster.RolloutSuspender;
import dev.koru.netty.FreePorts;
import dev.koru.netty.SystemEnvironment;
import dev.koru.protocol.Components;
import dev.koru.runtime.NodeAddress;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.server.ClusterDirectory;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.local.LocalCluster;
import dev.koru.server.local.LocalNode;
import dev.koru.simulator.cluster.ClusterLayouts;
import dev.koru.simulator.cluster.ClusterProbe;
import dev.koru.simulator.cluster.RunClock;
import dev.koru.simulator.cluster.ServerUsage;
import dev.koru.simulator.fault.LinkProxy;
import dev.koru.simulator.fault.NodeFaults;
import dev.koru.simulator.fault.NodeStarter;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.HistoryGenerator;
import dev.koru.simulator.scenario.Action;
import dev.koru.simulator.scenario.Checks;
import dev.koru.simulator.scenario.Geography;
import dev.koru.simulator.scenario.LiveRun;
import dev.koru.simulator.wire.WorkerAssignment;
import dev.koru.simulator.worker.RobotRange;
import dev.koru.simulator.worker.WorkerProtocol;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Starts or attaches to the cluster, loads the fleet into it, and starts the workers. */
record RunSetup(
        RunOptions options,
        FleetModel model,
        RunClock clock,
        BackgroundTasks tasks,
        Path workDirectory,
        LinkProxy proxy) {
    /** No robot downloads a baseline, so its size does not matter. */
    private static final int BASELINE_BYTES = 32;

    private static final Duration POLL_PERIOD = Duration.ofMillis(500);

    /** Each cluster status costs the servers several handshakes, and only node faults need a recent one. */
    private static final Duration IDLE_POLL_PERIOD = Duration.ofSeconds(5);

    RunContext createContext() throws IOException, InterruptedException {
        Instant historyStart = Instant.now().minus(model.getScenario().history().duration());
        CompletableFuture<List<HistoryRow>> historyRows =
                CompletableFuture.supplyAsync(() -> HistoryGenerator.generateRows(model, historyStart));
        LocalCluster cluster = options.clusterDirectory() == null
                ? createCluster()
                : new LocalCluster(new ClusterDirectory(options.clusterDirectory()));
        ClusterDirectory directory = cluster.directory();
        ClusterDirectory.Description description = directory.readDescription();
        Geography geography = model.getScenario().live().geography();
        Checks.require(
                geography.zones().isEmpty()
                        || description.cluster().listNodes(NodeRole.GATEWAY).stream()
                                .allMatch(node -> node.region() != null
                                        && geography.listRegionNames().contains(node.region())),
                "live.geography.zones requires that each gateway has one of the regions "
                        + geography.listRegionNames());
        ClusterAuthority authority = ClusterAuthority.load(directory.root());
        NodeStarter starter = new NodeStarter(model.getScenario().live(), workDirectory);
        if (options.clusterDirectory() == null) {
            for (LocalNode node : cluster.listNodes()) {
                starter.startNode(node);
            }
            cluster.start();
        }

        NodeAddress address = options.listenAddress() != null
                ? options.listenAddress()
                : WorkerProtocol.createAddress(
                        SystemEnvironment.LOOPBACK_HOST,
                        FreePorts.findBasePorts(1).get(0));
        Credentials credentials = authority.issueNodeCredentials(address.name(), address.host());
        SystemEnvironment environment =
                new SystemEnvironment(workDirectory, credentials, address.host(), address.basePort());
        NodeContext nodeContext = new NodeContext(
                environment,
                description.clusterId(),
                address.name(),
                new NodeDirectory(description.cluster().toTopology()),
                credentials);
        RolloutEvents events = new RolloutEvents();
        Canaries canaries = new Canaries(model.getLayout());
        ClusterObserver observer = new ClusterObserver(
                nodeContext,
                model.getLayout(),
                model.getScenario().getMeasuredComponent().getWireName(),
                directory.connect(),
                events,
                canaries,
                clock,
                tasks);
        WorkerPool workers = createWorkerPool(environment, description.cluster(), observer);
        if (options.listenAddress() == null) {
            LocalWorkers.startWorkers(
                    workers.getSize(),
                    model.getLayout().getRobotCount(),
                    model.getScenario(),
                    address,
                    directory.root(),
                    workDirectory);
        }

        Operator operator = new Operator(directory.connect(), authority.operator(), clock);
        loadFleet(operator, historyRows.join());
        observer.start();
        ClusterProbe probe = new ClusterProbe(directory.connect(), nodeContext, clock);
        RolloutSuspender suspender = new RolloutSuspender(
                environment.createNetwork(authority.getOperatorCredentials()),
                environment.createEventLoop("suspend"),
                authority.operator());
        RunContext context = new RunContext(
                model,
                clock,
                tasks,
                new RunErrors(clock),
                workDirectory,
                directory,
                operator,
                suspender,
                workers,
                observer,
                events,
                canaries,
                probe,
                new ServerUsage(cluster),
                new NodeFaults(cluster, starter, proxy, workers::cutGateways, probe, clock));
        startPolling(context);
        return context;
    }

    static InventoryRow createInventoryRow(FleetLayout layout, int robotIndex, FleetLayout.Cohort cohort) {
        return new InventoryRow(
                layout.getRobotName(robotIndex),
                cohort.siteName(),
                cohort.hardwareRevision(),
                cohort.task(),
                layout.getLabels(cohort));
    }

    /** Returns the name of the model with which robots start, by the display name of its component. Every robot has the main one. */
    private Map<String, String> listBaselineNames() {
        Map<String, String> names = new TreeMap<>();
        model.getScenario().listComponents().forEach(component -> names.put(component.name(), component.name() + "-0"));
        names.put(Components.MAIN_DISPLAY_NAME, "model-0");
        return names;
    }

    private LocalCluster createCluster() throws IOException {
        LiveRun settings = model.getScenario().live();
        ClusterSpec spec = ClusterLayouts.createSpec(settings, model.getLayout().getRobotCount());
        clock.printProgress("Starting a cluster of " + spec.nodes().size() + " nodes in " + workDirectory);
        LocalCluster cluster = LocalCluster.create(workDirectory.resolve("cluster"), spec);
        if (!settings.geography().regions().isEmpty()
                || settings.actions().stream().map(Action::kind).anyMatch(NodeFaults.LINK_KINDS::contains)) {
            proxy.interpose(cluster.listNodes(), settings.geography());
        }
        return cluster;
    }

    private WorkerPool createWorkerPool(SystemEnvironment environment, ClusterSpec spec, WorkerPool.Listener listener) {
        WorkerAssignment.Builder template = WorkerAssignment.newBuilder()
                .setScenarioYaml(options.scenarioYaml())
                .setSeed(options.seed());
        listBaselineNames()
                .forEach((component, name) -> template.putInstalledModels(
                        Components.toWireName(component),
                        ByteString.copyFrom(Operator.createModel(name, BASELINE_BYTES))));
        for (NodeSpec gateway : spec.listNodes(NodeRole.GATEWAY)) {
            template.addGatewaysBuilder()
                    .setName(gateway.name())
                    .setHost(gateway.host())
                    .setBasePort(gateway.basePort())
                    .setRegion(requireNonNullElse(gateway.region(), ""));
        }
        int robotCount = model.getLayout().getRobotCount();
        List<RobotRange> ranges = new RobotRange(0, robotCount)
                .split(
                        requireNonNullElse(options.workerCount(), LocalWorkers.countWorkers(robotCount)),
                        model.getLayout());
        WorkerPool workers =
                new WorkerPool(environment.createEventLoop("workers"), clock, template.build(), ranges, listener);
        workers.listen(environment.getNetwork());
        return workers;
    }

    private void loadFleet(Operator operator, List<HistoryRow> historyRows) throws IOException {
        Checks.require(
                operator.getClient().fleet().listCohorts().isEmpty(),
                "the cluster already has a fleet; the simulator needs a new cluster");
        FleetLayout layout = model.getLayout();
        clock.printProgress("Importing %d robots in %d cohorts at %d sites, with their history"
                .formatted(
                        layout.getRobotCount(),
                        layout.getCohorts().size(),
                        layout.getSites().size()));
        List<InventoryRow> rows = IntStream.range(0, layout.getRobotCount())
                .mapToObj(index -> createInventoryRow(layout, index, layout.getCohortOfRobot(index)))
                .toList();
        operator.getClient().fleet().importInventory(new InventoryImport(rows, false));
        for (Map.Entry<String, String> baseline : listBaselineNames().entrySet()) {
            operator.registerModel(baseline.getValue(), baseline.getKey(), BASELINE_BYTES, true, workDirectory);
        }
        model.getScenario().metrics().forEach(operator::defineMetric);
        if (!historyRows.isEmpty()) {
            operator.getClient().reports().importHistory(historyRows);
        }
    }

    private void startPolling(RunContext context) {
        tasks.startRepeating(
                context.getSettings().hasNodeFaults() ? POLL_PERIOD : IDLE_POLL_PERIOD, context.probe()::pollCluster);
        tasks.startRepeating(POLL_PERIOD, context.usage()::sampleProcesses);
        if (options.clusterDirectory() == null) {
            tasks.startRepeating(POLL_PERIOD, context.faults()::requireNodesRunning);
        }
        tasks.startRepeating(POLL_PERIOD, () -> {
            try {
                context.operator().readLog();
            } catch (ApiException e) {
                if (!e.code().isRetryable()) {
                    throw e;
                }
            }
        });
    }
}
