package dev.koru.simulator.deterministic;

import dev.koru.api.ApiException;
import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.Selector;
import dev.koru.api.metric.MetricKind;
import dev.koru.api.metric.MetricSpec;
import dev.koru.api.report.ReportTotals;
import dev.koru.api.report.SplitRequest;
import dev.koru.api.report.TotalsQuery;
import dev.koru.api.robot.WorstRobot;
import dev.koru.api.robot.WorstRobotQuery;
import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.StageSpec;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.simulator.history.ExactGateCounts;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a rollout with critical events under random faults, moves and splits, and then compares the gate's counts with the robots'
 * records. The rollout is in shadow mode, so that the gate counts until the end. The faults delay, repeat and lose counters on both of
 * their transports, and no controller may ever count more events than the robots have had.
 */
final class GateCountRun {
    private static final Logger LOG = LoggerFactory.getLogger(GateCountRun.class);
    private static final List<String> CRITICAL_METRICS = List.of(EventReporter.COLLISION, EventReporter.SAFETY_STOP);
    private static final List<String> NAMED_METRICS = List.of(EventReporter.COLLISION, EventReporter.SLIP);
    private static final List<String> ALL_METRICS =
            List.of(EventReporter.COLLISION, EventReporter.SAFETY_STOP, EventReporter.SLIP, EventReporter.TAKEOVER);

    /** Above the events of any run. One last report adds this many, and the alarm then shows the gate's count. */
    private static final int CRITICAL_COUNT = 10_000;

    /** In the order in which {@link #startRollout} defines the named ones. */
    private static final Map<String, Integer> METRIC_IDS = new TreeMap<>(Map.of(
            EventReporter.TAKEOVER, BuiltInMetrics.TAKEOVER,
            EventReporter.SAFETY_STOP, BuiltInMetrics.SAFETY_STOP,
            EventReporter.COLLISION, BuiltInMetrics.FIRST_CUSTOM_ID,
            EventReporter.SLIP, BuiltInMetrics.FIRST_CUSTOM_ID + 1));

    private static final Duration SAMPLE_PERIOD = Duration.ofMillis(200);
    private static final Duration SETTLING_TIMEOUT = Duration.ofMinutes(3);

    private final Simulation simulation;
    private final VirtualCluster cluster;
    private final VirtualFleet fleet;
    private final VirtualClient client;
    private final VirtualOperator operator;
    private final VirtualModel model = new VirtualModel(1);
    private final List<EventReporter> reporters = new ArrayList<>();

    /** The first excess of each controller and metric. */
    private final Map<String, String> excessCounts = new TreeMap<>();

    private boolean sampling = true;

    private GateCountRun(long seed) throws IOException {
        simulation = new Simulation(seed);
        cluster = new VirtualCluster(simulation);
        fleet = new VirtualFleet(simulation, false);
        client = new VirtualClient(simulation, cluster);
        operator = new VirtualOperator(simulation, cluster, fleet, client);
    }

    /** Returns the failures. */
    static List<String> runSeed(long seed) throws IOException {
        GateCountRun run = new GateCountRun(seed);
        run.startRollout();
        run.sampleControllerCounts();
        run.runFaults();
        return run.checkCounts();
    }

    private void startRollout() {
        simulation.runFor(Duration.ofSeconds(5));
        operator.loadFleet();
        NAMED_METRICS.forEach(name -> client.mutate((api, context) -> api.metrics()
                .defineMetric(
                        context,
                        new MetricSpec(name, MetricKind.INCIDENTS, null, MetricSpec.Direction.HIGHER, null, null))));
        fleet.startRobots(cluster.listGatewayAddresses());
        fleet.listRobots().forEach(robot -> reporters.add(new EventReporter(simulation, robot, model)));
        simulation.runFor(Duration.ofSeconds(5));
        operator.registerModel(model);
        RolloutSpec spec = new RolloutSpec(
                model.getName(),
                model.getName(),
                Selector.ALL,
                List.of(StageSpec.of(66, false, 20L), StageSpec.of(100, false, 20L)),
                List.of(),
                null,
                true,
                true,
                List.of(),
                0,
                true,
                0L,
                60,
                CRITICAL_METRICS.stream()
                        .map(metric -> new RolloutSpec.CriticalEvent(metric, CRITICAL_COUNT))
                        .toList(),
                false,
                null);
        client.mutate((api, context) -> api.rollouts().startRollout(context, spec));
        simulation.runFor(Duration.ofSeconds(5));
    }

    private void sampleControllerCounts() {
        if (!sampling) {
            return;
        }
        simulation.schedule(SAMPLE_PERIOD, this::sampleControllerCounts);
        for (VirtualNode node : cluster.listControllers()) {
            METRIC_IDS.forEach((metric, id) -> node.readCounts(counts -> GateCountReader.countEvents(counts, model, id))
                    .thenAccept(count -> {
                        long maxCount = reporters.stream()
                                .mapToLong(reporter -> reporter.countEvents(metric))
                                .sum();
                        if (sampling && count > maxCount) {
                            excessCounts.putIfAbsent(
                                    node.getName() + metric,
                                    "%s had %d events of %s at %d ms, expected at most %d"
                                            .formatted(
                                                    node.getName(),
                                                    count,
                                                    metric,
                                                    simulation.getTimeMillis(),
                                                    maxCount));
                        }
                    }));
        }
    }

    private void runFaults() {
        long endMillis = simulation.getTimeMillis() + simulation.getRandom().nextLong(30_000, 90_000);
        FaultCatalog catalog = new FaultCatalog(simulation, cluster, fleet);
        // Few random faults outlast the summaries, so that the gate depends on the spooled reports.
        simulation.schedule(Duration.ofSeconds(28), catalog.disconnectRobot());
        if (simulation.getRandom().nextBoolean()) {
            long startMillis = simulation.getRandom().nextLong(20_000);
            Duration duration = Duration.ofMillis(simulation.getRandom().nextLong(3000, 100_000));
            simulation.schedule(
                    Duration.ofMillis(startMillis), () -> simulation.schedule(duration, catalog.cutPartitions()));
            endMillis = Math.max(endMillis, simulation.getTimeMillis() + startMillis + duration.toMillis());
        }
        new FaultSchedule(simulation, cluster, catalog, endMillis);
        while (simulation.getTimeMillis() <= endMillis) {
            simulation.runFor(Duration.ofMillis(simulation.getRandom().nextLong(20_000)));
            try {
                issueRandomCommand();
            } catch (ApiException e) {
                LOG.info("A command failed at {} ms: {}", simulation.getTimeMillis(), e.getMessage());
            }
        }
        reporters.forEach(EventReporter::stopEvents);
    }

    private void issueRandomCommand() {
        if (simulation.getRandom().nextInt(8) == 0) {
            int partitionCount =
                    client.call(api -> api.cluster().getStatus()).partitions().size();
            client.mutate((api, context) ->
                    api.reports().splitPartitions(context, new SplitRequest(Math.min(4, 2 * partitionCount))));
        } else {
            InventoryImport move = fleet.drawMove();
            LOG.info("Importing {}", move.robots());
            client.mutate((api, context) -> api.fleet().importInventory(context, move));
        }
    }

    private List<String> checkCounts() {
        simulation.runUntil(() -> reporters.stream().anyMatch(EventReporter::runsCandidate), SETTLING_TIMEOUT);
        reporters.forEach(EventReporter::pauseReports);
        simulation.runUntil(
                () -> fleet.listRobots().stream()
                        .allMatch(robot -> robot.getRobot().isConnected()
                                && robot.getRobot().getUnacknowledgedReportCount() == 0),
                SETTLING_TIMEOUT);
        simulation.runFor(Duration.ofSeconds(5));
        ExactGateCounts checker = new ExactGateCounts(
                reporters.stream().map(EventReporter::getRecord).toList(),
                client.call(api -> api.reports().getTotals(new TotalsQuery(null, true))).robots().stream()
                        .collect(Collectors.toMap(ReportTotals.RobotTotals::robotId, Function.identity())));
        List<String> failures = new ArrayList<>(checker.checkTotals(NAMED_METRICS));
        ALL_METRICS.forEach(metric -> failures.addAll(
                checker.checkRobotCounts(metric, CRITICAL_METRICS.contains(metric), readRobotCounts(metric))));

        failures.addAll(excessCounts.values());
        sampling = false;
        List<Cohort> cohorts = client.call(api -> api.fleet().listCohorts());
        for (VirtualNode node : cluster.listControllers()) {
            METRIC_IDS.forEach((metric, id) -> {
                CompletableFuture<long[]> cohortCounts =
                        node.readCounts(counts -> GateCountReader.countEventsByCohort(counts, model, id));
                simulation.runUntil(cohortCounts::isDone, SETTLING_TIMEOUT);
                checker.checkControllerCount(
                                node.getName(),
                                metric,
                                Arrays.stream(cohortCounts.join()).sum())
                        .ifPresent(failures::add);
                for (Cohort cohort : cohorts) {
                    checker.checkCohortCount(
                                    node.getName() + "'s events in cohort " + cohort.id(),
                                    computeStableId(cohort),
                                    metric,
                                    cohortCounts.join()[cohort.id()])
                            .ifPresent(failures::add);
                }
            });
        }
        simulation
                .choose(reporters.stream().filter(EventReporter::runsCandidate).toList())
                .submitCriticalEvents(CRITICAL_COUNT);
        for (String metric : CRITICAL_METRICS) {
            checker.checkCriticalCount(metric, waitForAlarm(metric).canaryEventCount() - CRITICAL_COUNT)
                    .ifPresent(failures::add);
        }
        return failures;
    }

    private static int computeStableId(Cohort cohort) {
        FleetTable.Builder table = FleetTable.newBuilder();
        table.addSitesBuilder().setName(cohort.site());
        table.addCohortsBuilder().setHardwareRevision(cohort.hardwareRevision()).setTask(cohort.task());
        return StableIds.getStableCohortId(
                StableIds.assignStableIds(table.build(), FleetTable.getDefaultInstance()), 0);
    }

    private Map<String, Long> readRobotCounts(String metric) {
        return client
                .call(api -> api.robots().listWorstRobots(model.getName(), WorstRobotQuery.forFleet(metric)))
                .stream()
                .collect(Collectors.toMap(WorstRobot::robotId, robot -> (long) robot.eventCount()));
    }

    private Evidence waitForAlarm(String metric) {
        long deadlineMillis = simulation.getTimeMillis() + SETTLING_TIMEOUT.toMillis();
        while (simulation.getTimeMillis() < deadlineMillis) {
            Optional<Evidence> alarm = client.readLog().stream()
                    .flatMap(decision -> decision.evidence().stream())
                    .filter(evidence -> evidence.metric().equals(metric) && "critical_event".equals(evidence.rule()))
                    .findFirst();
            if (alarm.isPresent()) {
                return alarm.get();
            }
            simulation.runFor(Duration.ofSeconds(1));
        }
        throw new IllegalStateException("the gate raised no alarm after " + CRITICAL_COUNT + " events of " + metric);
    }
}
