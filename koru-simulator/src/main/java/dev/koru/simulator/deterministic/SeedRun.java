package dev.koru.simulator.deterministic;

import com.google.protobuf.TextFormat;
import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.model.PrefetchRequest;
import dev.koru.api.report.ReportPage;
import dev.koru.api.report.ReportQuery;
import dev.koru.api.report.ReportTotals;
import dev.koru.api.report.TotalsQuery;
import dev.koru.api.robot.TimelineQuery;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.protocol.Components;
import dev.koru.simulator.history.Bounds;
import dev.koru.simulator.history.DecisionLog;
import dev.koru.simulator.history.ExactTimelines;
import dev.koru.simulator.history.History;
import dev.koru.simulator.history.HistoryChecker;
import dev.koru.simulator.history.Interval;
import dev.koru.simulator.history.Violations;
import dev.koru.simulator.wire.RobotHistory;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed: a safety phase with random commands under random faults, then a liveness phase, then the history check. A {@link StaleRevertRun} with the same seed follows, for every third seed a {@link RestoreRun}, for every fourth a {@link SiteOutageRun}, for every fifth a {@link GateCountRun}, and for every sixth a {@link LabeledStageRun}. Every fourth seed repeats its own run and its restore with three components. Every eighth repeats its own run with {@link VirtualHolds}, and another eighth with {@link VirtualDownloads}. A third eighth repeats it with {@link VirtualTeams}. */
public final class SeedRun {
    private static final Logger LOG = LoggerFactory.getLogger(SeedRun.class);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration WATCH_TIMEOUT = Duration.ofMinutes(10);
    private static final int WATCH_SEED_INTERVAL = 5;
    private static final int REPLACEMENT_SEED_INTERVAL = 2;
    private static final int HOLD_SEED_INTERVAL = 8;
    private static final int DOWNLOAD_SEED_INTERVAL = 8;
    private static final int TEAM_SEED_INTERVAL = 8;
    private static final int REGION_SEED_INTERVAL = 3;
    private static final int RESTORE_SEED_INTERVAL = 3;
    private static final int GATE_COUNT_SEED_INTERVAL = 5;
    private static final int LABEL_SEED_INTERVAL = 6;
    private static final int ROTATION_SEED_INTERVAL = 7;
    private static final int COMPONENT_SEED_INTERVAL = 4;
    private static final int REQUIREMENT_SEED_INTERVAL = 8;
    private static final List<String> OTHER_COMPONENTS = List.of("grasping", "navigation");
    private static final int SITE_OUTAGE_SEED_INTERVAL = 4;
    private static final Duration PROBE_FAULT_DURATION = Duration.ofMinutes(3);
    /** The reference clock is exact. A robot's lease is up to 60 ms longer because its own clock is slow. */
    private static final Bounds BOUNDS = Bounds.withTolerances(2, 70);

    private final long seed;
    private final Simulation simulation;
    private final VirtualCluster cluster;
    private final VirtualFleet fleet;
    private final VirtualClient client;
    private final VirtualOperator operator;
    private final Optional<VirtualRotation> rotation;

    /** One for each component. The first is {@link #operator}. */
    private final List<VirtualOperator> operators;

    private final List<String> otherComponents;
    private Optional<VirtualRequirements> requirements = Optional.empty();
    private Optional<VirtualHolds> holds = Optional.empty();
    private Optional<VirtualDownloads> downloads = Optional.empty();
    private Optional<VirtualTeams> teams = Optional.empty();

    private SeedRun(long seed, List<String> otherComponents) throws IOException {
        this.seed = seed;
        this.otherComponents = otherComponents;
        simulation = new Simulation(seed);
        boolean regional = seed % REGION_SEED_INTERVAL == 2;
        cluster = regional
                ? new VirtualCluster(simulation, VirtualRegions.drawSpec(simulation))
                : new VirtualCluster(simulation);
        fleet = new VirtualFleet(simulation);
        if (regional) {
            VirtualRegions.drawRoutes(simulation, fleet.getInventory().robots());
        }
        client = new VirtualClient(simulation, cluster);
        operator = new VirtualOperator(simulation, cluster, fleet, client);
        rotation = seed % ROTATION_SEED_INTERVAL == 3 && otherComponents.isEmpty()
                ? Optional.of(new VirtualRotation(simulation, cluster, client, operator))
                : Optional.empty();
        operators = operator.createTeam(otherComponents);
    }

    public static SeedResult runSeed(long seed) {
        try {
            SeedRun run = new SeedRun(seed, List.of());
            FaultSchedule faults = run.runSafetyPhase();
            run.runLivenessPhase();
            List<String> otherFailures = new ArrayList<>(StaleRevertRun.runSeed(seed));
            if (seed % RESTORE_SEED_INTERVAL == 0) {
                otherFailures.addAll(RestoreRun.runSeed(seed, List.of()));
            }
            if (seed % SITE_OUTAGE_SEED_INTERVAL == 0) {
                otherFailures.addAll(SiteOutageRun.runSeed(seed));
            }
            if (seed % GATE_COUNT_SEED_INTERVAL == 0) {
                otherFailures.addAll(GateCountRun.runSeed(seed));
            }
            if (seed % LABEL_SEED_INTERVAL == 4) {
                otherFailures.addAll(LabeledStageRun.runSeed(seed));
            }
            if (seed % COMPONENT_SEED_INTERVAL == 1) {
                otherFailures.addAll(runWithComponents(seed).failures());
            }
            if (seed % HOLD_SEED_INTERVAL == 2) {
                otherFailures.addAll(runWithHolds(seed).failures());
            }
            if (seed % DOWNLOAD_SEED_INTERVAL == 7) {
                otherFailures.addAll(runWithDownloads(seed).failures());
            }
            if (seed % TEAM_SEED_INTERVAL == 3) {
                otherFailures.addAll(runWithTeams(seed).failures());
            }
            return run.checkHistory(faults, otherFailures);
        } catch (IOException | RuntimeException | AssertionError e) {
            LOG.info("Seed {} failed", seed, e);
            return new SeedResult(seed, 0, 0, 0, 0, 0, List.of(e.toString()));
        }
    }

    static SeedResult runWithComponents(long seed) throws IOException {
        LOG.info("Repeating seed {} with the components {}", seed, OTHER_COMPONENTS);
        SeedRun run = new SeedRun(seed, OTHER_COMPONENTS);
        FaultSchedule faults = run.runSafetyPhase();
        run.runLivenessPhase();
        return run.checkHistory(
                faults, seed % RESTORE_SEED_INTERVAL == 0 ? RestoreRun.runSeed(seed, OTHER_COMPONENTS) : List.of());
    }

    static SeedResult runWithHolds(long seed) throws IOException {
        LOG.info("Repeating seed {} with holds, guards and pins", seed);
        SeedRun run = new SeedRun(seed, List.of());
        VirtualHolds holds = new VirtualHolds(run.simulation, run.fleet, run.client);
        run.holds = Optional.of(holds);
        FaultSchedule faults = run.runSafetyPhase();
        run.waitUntil("release every hold", CONVERGENCE_TIMEOUT, holds::tryReleaseAll);
        run.runLivenessPhase();
        return run.checkHistory(faults, List.of());
    }

    static SeedResult runWithDownloads(long seed) throws IOException {
        LOG.info("Repeating seed {} with listings, deltas and prefetches", seed);
        SeedRun run = new SeedRun(seed, List.of());
        run.downloads = Optional.of(new VirtualDownloads(run.simulation, run.fleet, run.client, run.operator));
        FaultSchedule faults = run.runSafetyPhase();
        run.runLivenessPhase();
        return run.checkHistory(faults, List.of());
    }

    static SeedResult runWithTeams(long seed) throws IOException {
        LOG.info("Repeating seed {} with scoped tokens", seed);
        SeedRun run = new SeedRun(seed, OTHER_COMPONENTS);
        run.teams = Optional.of(new VirtualTeams(run.simulation, run.client, run.operators));
        FaultSchedule faults = run.runSafetyPhase();
        run.runLivenessPhase();
        return run.checkHistory(faults, List.of());
    }

    /** A prefetch waits for the end of its cohort's rollout or probe, so a good model must have been promoted. */
    private void prefetchOnAllRobots(VirtualDownloads present) {
        retryCommand("start a prefetch", () -> present.prefetchNextModel(new PrefetchRequest(null, null, false)));
        VirtualModel model = operator.createNextModel();
        waitUntil(
                "prefetch " + model.getName() + " on every robot", CONVERGENCE_TIMEOUT, () -> present.isStored(model));
    }

    /** Puts the virtual time into each log line, through the thread name. */
    private void labelLogLines() {
        if (LOG.isInfoEnabled()) {
            Thread.currentThread().setName(simulation.getTimeMillis() + " ms");
        }
        simulation.schedule(Duration.ofMillis(100), this::labelLogLines);
    }

    private FaultSchedule runSafetyPhase() {
        labelLogLines();
        retryCommand("load the fleet", operator::loadFleet);
        for (String component : otherComponents) {
            retryCommand(
                    "register " + component, () -> operator.registerModel(VirtualModel.createInstalled(component)));
        }
        if (seed % REPLACEMENT_SEED_INTERVAL == 0) {
            // Many faults then outlast it, so the leader replaces replicas during the others.
            retryCommand("shorten the node failure timeout", () -> operator.setNodeFailureTimeout(10));
        }
        teams.ifPresent(present -> retryCommand("create the tokens", present::createTokens));
        fleet.startRobots(
                cluster.listGatewayAddresses(),
                rotation.map(VirtualRotation::getRobotVerifier).orElse(SharedCredentials.VERIFIER));
        holds.ifPresent(present -> {
            retryCommand("start the holds", () -> present.start(operator));
            retryCommand("promote a model", operator::promoteModel);
        });
        SplittableRandom random = simulation.getRandom();
        long endMillis = simulation.getTimeMillis() + random.nextLong(40_000, 240_000);
        if (!otherComponents.isEmpty()) {
            installComponents(endMillis);
            if (seed % REQUIREMENT_SEED_INTERVAL > REQUIREMENT_SEED_INTERVAL / 2) {
                promoteDependentModel();
            }
        }

        long maxCommandGapMillis = simulation.choose(List.of(3000L, 12_000L, 40_000L));
        FaultSchedule faults =
                new FaultSchedule(simulation, cluster, new FaultCatalog(simulation, cluster, fleet), endMillis);
        while (simulation.getTimeMillis() <= endMillis) {
            try {
                chooseOperator().issueRandomCommand();
                holds.ifPresent(VirtualHolds::issueRandomCommand);
                downloads.ifPresent(VirtualDownloads::issueRandomCommand);
                teams.ifPresent(VirtualTeams::issueRandomCommand);
                rotation.filter(present -> random.nextBoolean()).ifPresent(VirtualRotation::tryAdvance);
            } catch (ApiException e) {
                LOG.info("A command failed at {} ms: {}", simulation.getTimeMillis(), e.getMessage());
            }
            simulation.runFor(Duration.ofMillis(random.nextLong(maxCommandGapMillis) / operators.size()));
        }
        // A random draw would make the number of watches in a range of seeds depend on every timing before it.
        if (seed % WATCH_SEED_INTERVAL == 0) {
            runWatch(faults);
        }
        return faults;
    }

    /** Two robots have agents of release 9eedafde, and one of those is upgraded before {@code endMillis}. */
    private void installComponents(long endMillis) {
        List<VirtualRobot> robots = new ArrayList<>(fleet.listRobots());
        robots.remove(simulation.getRandom().nextInt(robots.size())).removeComponentSupport();
        VirtualRobot upgraded = robots.remove(simulation.getRandom().nextInt(robots.size()));
        upgraded.removeComponentSupport();
        robots.forEach(robot -> robot.installComponents(otherComponents));
        simulation.schedule(
                Duration.ofMillis(simulation.getRandom().nextLong(endMillis - simulation.getTimeMillis())), () -> {
                    LOG.info("Upgrading the agent of {}", upgraded.getMachine().getName());
                    upgraded.installComponents(otherComponents);
                    if (upgraded.getMachine().isRunning()) {
                        upgraded.crash(false);
                        upgraded.start();
                    }
                });
    }

    /** From now on, the models of the third component require those of the second. */
    private void promoteDependentModel() {
        requirements = Optional.of(new VirtualRequirements(client, operators.get(1), operators.get(2)));
        // A rollout omits a cohort of which only an old agent has connected yet, so a retry repeats the required
        // component's too.
        retryCommand("promote the models", () -> operators.stream().skip(1).forEach(VirtualOperator::promoteModel));
        simulation.runFor(Duration.ofSeconds(10));
    }

    private VirtualOperator chooseOperator() {
        return operators.size() == 1 ? operator : simulation.choose(operators);
    }

    /** Promotes a model that then turns bad. The gate must react, and its probe then runs under further faults. */
    private void runWatch(FaultSchedule faults) {
        waitUntil("recover every member", RECOVERY_TIMEOUT, this::hasRecovered);
        AtomicReference<VirtualModel> promoted = new AtomicReference<>(VirtualModel.INSTALLED);
        requirements.ifPresent(VirtualRequirements::stopRequiring);
        VirtualOperator promoter = chooseOperator();
        retryCommand("promote a model", () -> promoted.set(promoter.promoteModel()));
        VirtualModel model = Objects.requireNonNull(promoted.get());
        fleet.markBad(model, 60);
        waitUntil("react to a bad promoted model", WATCH_TIMEOUT, () -> {
            simulation.runFor(Duration.ofSeconds(10));
            return client.readLog().stream()
                    .anyMatch(decision -> decision.modelDigest().equals(model.getDigest())
                            && (decision.kind() == DecisionKind.PROBE_START || DecisionLog.isRollback(decision)));
        });
        faults.resumeFaults(simulation.getTimeMillis() + PROBE_FAULT_DURATION.toMillis());
        simulation.runFor(PROBE_FAULT_DURATION);
    }

    /** Every member must recover, and a rollout must reach every robot, in half of the runs with one node down for good, and with regions in all runs without one of them. */
    private void runLivenessPhase() {
        waitUntil("recover every member", RECOVERY_TIMEOUT, this::hasRecovered);
        rotation.ifPresent(present -> waitUntil("retire the previous roots", RECOVERY_TIMEOUT, present::tryAdvance));
        operators.forEach(each ->
                waitUntil("confirm the last rollback on every robot", RECOVERY_TIMEOUT, each::isLastRollbackConfirmed));
        if (cluster.hasInitialMembers()
                && (cluster.hasRegions() || simulation.getRandom().nextBoolean())) {
            simulation.runFor(Duration.ofSeconds(20));
            FaultCatalog catalog = new FaultCatalog(simulation, cluster, fleet);
            Runnable unused = cluster.hasRegions() ? catalog.loseRegion() : catalog.stopNode();
        }
        requirements.ifPresent(VirtualRequirements::stopRequiring);
        Map<VirtualOperator, VirtualModel> models = new LinkedHashMap<>();
        // A bad model of one component must not run beside the good ones of the others.
        operators.stream()
                .skip(1)
                .forEach(each -> retryCommand(
                        "end a rollout", () -> each.findActiveRollout().ifPresent(each::rollBack)));
        if (!otherComponents.isEmpty()) {
            operators.forEach(this::rollBackPromotedBadModels);
        }
        operators.forEach(each -> retryCommand("start a rollout", () -> {
            each.findActiveRollout().ifPresent(each::rollBack);
            models.put(each, each.startRollout(false));
        }));
        teams.ifPresent(present -> retryCommand("enforce the scopes of the tokens", present::sendEveryRequest));
        models.forEach(this::promoteOnAllRobots);
        downloads.ifPresent(this::prefetchOnAllRobots);
        models.forEach(this::rollBackOnAllRobots);
        List<VirtualRobot> robots = fleet.listRobots();
        robots.forEach(VirtualRobot::stopReporting);
        waitUntil(
                "acknowledge every report",
                RECOVERY_TIMEOUT,
                () -> robots.stream().allMatch(robot -> robot.getRobot().getUnacknowledgedReportCount() == 0));
        VirtualRobot revoked = simulation.choose(robots);
        retryCommand(
                "revoke a robot",
                () -> operator.revokeRobot(revoked.getMachine().getName()));
        simulation.runFor(Duration.ofSeconds(4));
    }

    /** Waits for the confirmation of each rollback, as {@code rollout rollback --wait} does. */
    private void rollBackPromotedBadModels(VirtualOperator owner) {
        AtomicReference<List<RolloutStatus>> rollouts = new AtomicReference<>(List.of());
        retryCommand("list the rollouts", () -> rollouts.set(owner.listPromotedBadRollouts()));
        for (RolloutStatus rollout : Objects.requireNonNull(rollouts.get())) {
            retryCommand("roll back " + rollout.name(), () -> owner.rollBack(rollout));
            waitUntil(
                    "confirm the rollback of " + rollout.name() + " on every robot",
                    RECOVERY_TIMEOUT,
                    owner::isLastRollbackConfirmed);
        }
    }

    private void promoteOnAllRobots(VirtualOperator promoter, VirtualModel model) {
        List<VirtualRobot> robots = fleet.listRobots().stream()
                .filter(robot -> robot.hasComponent(model.component()))
                .toList();
        waitUntil(
                "activate a canary",
                CONVERGENCE_TIMEOUT,
                () -> robots.stream().anyMatch(robot -> robot.isRunning(model.getDigest())));
        rotation.ifPresent(present -> present.suspendWithRetiredKey(model.getName()));
        waitUntil("promote the model", RECOVERY_TIMEOUT, () -> {
            promoter.findActiveRollout().ifPresent(promoter::advance);
            return promoter.findActiveRollout().isEmpty();
        });
        waitUntil(
                "run " + model.getName() + " on every robot",
                CONVERGENCE_TIMEOUT,
                () -> robots.stream().allMatch(robot -> robot.isRunning(model.getDigest())));
        if (downloads.filter(present -> !present.isStored(model)).isPresent()) {
            throw new IllegalStateException("a robot runs " + model.getName() + " without all of its files");
        }
        waitUntil("observe " + model.getName() + " on every robot", RECOVERY_TIMEOUT, () -> {
            var progress = client.call(api -> api.rollouts().getProgress(model.getName()));
            return progress.divergentRobots().isEmpty() && progress.observedCandidateCount() == robots.size();
        });
    }

    private void rollBackOnAllRobots(VirtualOperator promoter, VirtualModel model) {
        retryCommand(
                "roll back the promoted model",
                () -> promoter.rollBack(client.call(api -> api.rollouts().getStatus(model.getName()))));
        waitUntil(
                "confirm the rollback of " + model.getName() + " on every robot",
                RECOVERY_TIMEOUT,
                promoter::isLastRollbackConfirmed);
    }

    private boolean hasRecovered() {
        ClusterStatus status = client.call(api -> api.cluster().getStatus().thenCompose(local -> {
            LOG.info("Warnings of {}: {}", local.respondingNode(), local.warnings());
            return api.rollouts().listRollouts().thenApply(confirmed -> local);
        }));
        List<String> memberNames =
                status.nodes().stream().map(node -> node.node().name()).toList();
        List<String> waitingNames = cluster.listNodes().stream()
                .filter(node -> !node.isReady())
                .map(VirtualNode::getName)
                .filter(memberNames::contains)
                .toList();
        LOG.info("Nodes that are not ready: {}; {}", waitingNames, status);
        return waitingNames.isEmpty();
    }

    private SeedResult checkHistory(FaultSchedule faults, List<String> otherFailures) {
        long endMillis = simulation.getTimeMillis();
        var robots = fleet.listRobots().stream()
                .map(robot -> robot.getRobot().getHistory())
                .toList();
        Map<String, ReportTotals.RobotTotals> totals =
                client.call(api -> api.reports().getTotals(new TotalsQuery(null, true))).robots().stream()
                        .collect(Collectors.toMap(ReportTotals.RobotTotals::robotId, Function.identity()));
        List<Decision> decisions = client.readLog();
        History history = new History(
                robots,
                client.listCalls(),
                client.listLogReads(),
                operator.listProgressReads(),
                operator.getRevocationMillis(),
                faults.listMajorityLosses(),
                faults.listOutages(),
                totals,
                endMillis);
        Violations violations = HistoryChecker.checkHistory(
                history,
                operator.getComponentsByDigest(),
                requirements.map(VirtualRequirements::getModelsById).orElse(Map.of()),
                BOUNDS);
        List<String> failures = new ArrayList<>(violations.getExamples());
        requirements.ifPresent(present -> robots.forEach(robot -> failures.addAll(present.findViolations(robot))));
        if (!faults.includesWallClockJumps()) {
            Interval window = new Interval(0, endMillis);
            robots.forEach(robot -> listComponentHistories(robot)
                    .forEach((component, componentHistory) -> failures.addAll(ExactTimelines.findMismatches(
                            componentHistory,
                            client.call(api -> api.robots()
                                            .getTimeline(new TimelineQuery(robot.getRobotName(), component)))
                                    .changes(),
                            Simulation.START_TIME,
                            window))));
        }
        robots.stream()
                .filter(robot -> failures.stream().anyMatch(failure -> failure.contains(robot.getRobotName() + " ")))
                .forEach(SeedRun::logEvents);
        failures.addAll(otherFailures);
        List<Decision> gateRollbacks = decisions.stream()
                .filter(decision ->
                        DecisionLog.isRollback(decision) && decision.actor().equals(Decision.GATE_ACTOR))
                .toList();
        gateRollbacks.stream()
                .filter(decision -> !fleet.isBad(decision.modelDigest()))
                .forEach(decision -> failures.add("the gate rolled back a good model: " + decision));
        decisions.stream()
                .filter(decision -> decision.kind() == DecisionKind.WATCH_END
                        && decision.actor().equals(Decision.GATE_ACTOR)
                        && decisions.stream()
                                .noneMatch(other -> other.kind() == DecisionKind.PROMOTE
                                        && other.stamp().equals(decision.stamp())))
                .forEach(decision -> failures.add("the gate ended a watch within minutes: " + decision));
        long storedCount = totals.values().stream()
                .mapToLong(ReportTotals.RobotTotals::reportCount)
                .sum();
        waitUntil("export " + storedCount + " reports", RECOVERY_TIMEOUT, () -> countExportedReports() == storedCount);
        ReportTotals fleetTotals = client.call(api -> api.reports().getTotals(new TotalsQuery(null, false)));
        operators.forEach(each -> retryCommand(
                "export the exposure",
                () -> failures.addAll(new ExposureCheck(client)
                        .findViolations(Components.toDisplayName(each.getComponent()), fleetTotals, endMillis))));
        teams.ifPresent(present -> failures.addAll(present.findViolations(decisions)));
        decisions.forEach(decision -> LOG.info("{}", decision));
        operators.forEach(each -> retryCommand(
                "export each rollout",
                () -> failures.addAll(new RolloutExportCheck(client, Components.toDisplayName(each.getComponent()))
                        .findViolations())));
        return new SeedResult(
                seed,
                simulation.getEventCount(),
                faults.getFaultCount(),
                decisions.size(),
                gateRollbacks.size(),
                (int) decisions.stream()
                        .filter(decision -> decision.kind() == DecisionKind.PROBE_START)
                        .count(),
                failures);
    }

    /** Returns the histories by display name. */
    private static Map<String, RobotHistory> listComponentHistories(RobotHistory robot) {
        Map<String, RobotHistory> histories = new TreeMap<>(robot.getComponentHistoriesMap());
        histories.put(Components.MAIN_DISPLAY_NAME, robot);
        return histories;
    }

    private static void logEvents(RobotHistory robot) {
        listComponentHistories(robot)
                .forEach((component, history) -> history.getEventsList()
                        .forEach(event -> LOG.info(
                                "{}, {}: {}",
                                robot.getRobotName(),
                                component,
                                TextFormat.printer().emittingSingleLine(true).printToString(event))));
    }

    private long countExportedReports() {
        long reportCount = 0;
        String cursor = null;
        do {
            ReportQuery query = new ReportQuery(null, null, null, null, false, cursor, Validation.MAX_PAGE_SIZE);
            ReportPage page = client.call(api -> api.reports().queryReports(query));
            reportCount += page.reports().size();
            cursor = page.nextCursor();
        } while (cursor != null);
        return reportCount;
    }

    private void retryCommand(String goal, Runnable command) {
        waitUntil(goal, RECOVERY_TIMEOUT, () -> {
            command.run();
            return true;
        });
    }

    private void waitUntil(String goal, Duration timeout, BooleanSupplier condition) {
        long deadlineMillis = simulation.getTimeMillis() + timeout.toMillis();
        String lastError = "";
        while (simulation.getTimeMillis() < deadlineMillis) {
            try {
                if (condition.getAsBoolean()) {
                    return;
                }
            } catch (ApiException e) {
                lastError = "; last error: " + e.getMessage();
            }
            simulation.runFor(Duration.ofMillis(500));
        }
        throw new IllegalStateException(
                "the cluster did not " + goal + " within " + timeout.toSeconds() + " s" + lastError);
    }
}
