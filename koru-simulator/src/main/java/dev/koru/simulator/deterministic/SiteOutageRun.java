package dev.koru.simulator.deterministic;

import dev.koru.api.cluster.Settings;
import dev.koru.api.cluster.SiteCacheAddress;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.robot.ReleaseRequest;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.protocol.report.HealthReport;
import dev.koru.security.SiteKey;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Cuts the uplink of one site after a promotion, while its site node and its robots lose power and the node's clock is wrong. Harm
 * must leave the site within 30 s and page after the reconnection, and nothing may move another site's robots meanwhile.
 */
final class SiteOutageRun {
    static final String SITE = "site-0";
    static final String NODE_NAME = "site-node";
    static final SiteKey KEY = SiteKey.generate();

    /** What happens during the outage. */
    enum Event {
        NOTHING,
        FLOOD,
        COMMAND,
        /** A flood that ends by itself, after the node's key has been revoked. Only the late reports show it. */
        UNWATCHED_FLOOD
    }

    private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(2);

    /** The release follows the probe's start by a multiple of this, so that it can follow a return too. */
    private static final int PROBE_STEP_SECONDS = 150;

    final Simulation simulation;
    final VirtualCluster cluster;
    final VirtualClient client;
    final VirtualOperator operator;
    final VirtualSiteNode node;
    final VirtualModel model;
    final List<VirtualRobot> siteRobots;

    private final SplittableRandom random;
    private final VirtualFleet fleet;
    private final List<String> failures = new ArrayList<>();
    private boolean flooding;

    /** Runs until every robot has the promoted model, and the site node its baselines. */
    SiteOutageRun(long seed) throws IOException {
        simulation = new Simulation(seed);
        random = simulation.getRandom();
        cluster = new VirtualCluster(simulation);
        fleet = new VirtualFleet(simulation, false);
        client = new VirtualClient(simulation, cluster);
        operator = new VirtualOperator(simulation, cluster, fleet, client);
        runSeconds(5);
        operator.loadFleet();
        InventoryImport nodeRow =
                new InventoryImport(List.of(new InventoryRow(NODE_NAME, SITE, "server", "cache")), false, true);
        client.mutate((api, context) -> api.fleet().importInventory(context, nodeRow));
        fleet.startRobots(cluster.listGatewayAddresses());
        List<String> names = fleet.getInventory().robots().stream()
                .filter(row -> row.site().equals(SITE))
                .map(InventoryRow::robotId)
                .toList();
        siteRobots = fleet.listRobots().stream()
                .filter(robot -> names.contains(robot.getMachine().getName()))
                .toList();
        node = new VirtualSiteNode(simulation, cluster, NODE_NAME, KEY);
        runSeconds(5);
        registerKey(KEY.computeDigest());
        model = operator.promoteModel();
        simulation.runUntil(() -> fleet.listRobots().stream().allMatch(this::runsModel), SETUP_TIMEOUT);
        runSeconds(25);
    }

    /** Returns the failures. */
    static List<String> runSeed(long seed) throws IOException {
        SiteOutageRun run = new SiteOutageRun(seed);
        return run.runOutage(run.simulation.choose(List.of(Event.values())));
    }

    List<String> runOutage(Event event) {
        if (event == Event.UNWATCHED_FLOOD) {
            registerKey("");
            runSeconds(5);
        }
        node.getMachine().setWallClockOffset(Duration.ofHours(random.nextLong(-100_000, 100_000)));
        setUplink(false);
        runSeconds(random.nextInt(40));
        cutPowerAtRandom();
        flooding = event == Event.FLOOD || event == Event.UNWATCHED_FLOOD;
        submitFloods();
        if (event == Event.COMMAND) {
            runSeconds(10);
            node.revertSite(random.nextBoolean() ? null : model.getName(), "simulated");
        }
        boolean holds = event == Event.FLOOD || event == Event.COMMAND;
        if (holds) {
            require("leave the model", HOLD_TIMEOUT, () -> siteRobots.stream().allMatch(this::runsFallback));
            runSeconds(2);
            cutPowerAtRandom();
        }
        if (simulation.tryRunUntil(
                () -> siteRobots.stream().anyMatch(holds ? this::runsModel : this::runsFallback),
                Duration.ofSeconds(100))) {
            failures.add("a robot of the offline site switched its model at " + simulation.getTimeMillis()
                    + " ms, after " + event);
        }
        if (!fleet.listRobots().stream()
                .filter(robot -> !siteRobots.contains(robot))
                .allMatch(this::runsModel)) {
            failures.add("a robot of another site left the model, after " + event);
        }
        flooding = false;
        runSeconds(event == Event.UNWATCHED_FLOOD ? 75 : 0);
        setUplink(true);
        checkReconnection(event);
        return failures;
    }

    void registerKey(String keyDigest) {
        Settings change = new Settings(
                null,
                null,
                null,
                null,
                List.of(new SiteCacheAddress(NODE_NAME, NODE_NAME + ":7400", keyDigest)),
                null,
                null);
        client.mutate((api, context) -> api.cluster().changeSettings(context, change));
    }

    void setUplink(boolean up) {
        node.setUplink(up);
        if (up) {
            simulation.getNetwork().heal();
        } else {
            simulation
                    .getNetwork()
                    .partition(
                            siteRobots.stream()
                                    .map(robot -> robot.getMachine().getName())
                                    .toList(),
                            cluster.listNodes().stream()
                                    .map(VirtualNode::getName)
                                    .toList());
        }
    }

    boolean runsModel(VirtualRobot robot) {
        return robot.isRunning(model.getDigest());
    }

    void runSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    private void checkReconnection(Event event) {
        if (event == Event.NOTHING) {
            runSeconds(30);
            if (hasDecision(decision -> decision.kind() == DecisionKind.PAGE)) {
                failures.add("an outage without harm paged");
            }
            return;
        }
        simulation.runUntil(
                () -> siteRobots.stream().allMatch(robot -> robot.getRobot().isConnected()), SETUP_TIMEOUT);
        if (event == Event.UNWATCHED_FLOOD) {
            require(
                    "page and probe for its late harm",
                    PAGE_TIMEOUT,
                    () -> hasDecision(decision -> decision.kind() == DecisionKind.PROBE_START)
                            && hasDecision(decision -> decision.kind() == DecisionKind.PAGE
                                    && decision.evidence().stream()
                                            .anyMatch(evidence -> "late_harm".equals(evidence.rule()))));
            return;
        }
        require("page for its hold", PAGE_TIMEOUT, () -> hasDecision(decision -> decision.kind() == DecisionKind.PAGE));
        runSeconds(10);
        if (event == Event.FLOOD) {
            operator.rollBack(client.call(api -> api.rollouts().getStatus(model.getName())));
            require("confirm the rollback", PAGE_TIMEOUT, operator::isLastRollbackConfirmed);
        } else {
            runSeconds(random.nextInt(3) * PROBE_STEP_SECONDS);
            client.mutate((api, context) ->
                    api.holds().releaseHolds(context, new ReleaseRequest(null, SITE, null, "simulated")));
            require(
                    "return to the good model",
                    PAGE_TIMEOUT,
                    () -> siteRobots.stream().allMatch(this::runsModel));
            if (simulation.tryRunUntil(() -> !siteRobots.stream().allMatch(this::runsModel), PAGE_TIMEOUT)) {
                failures.add("a robot left the good model again at " + simulation.getTimeMillis() + " ms");
            }
        }
        require(
                "end its node's hold",
                PAGE_TIMEOUT,
                () -> node.getStatus().holds().isEmpty());
        if (event == Event.FLOOD && !siteRobots.stream().allMatch(this::runsFallback)) {
            failures.add("after the rollback, the offline site does not run the previous model");
        }
    }

    private void cutPowerAtRandom() {
        if (random.nextBoolean()) {
            node.getMachine().losePower();
            runSeconds(random.nextInt(20));
            node.start();
        }
        Stream.of(simulation.choose(siteRobots))
                .filter(robot -> random.nextBoolean())
                .forEach(robot -> {
                    robot.crash(true);
                    robot.start();
                    runSeconds(3);
                });
    }

    private void submitFloods() {
        if (flooding) {
            siteRobots.stream()
                    .filter(this::runsModel)
                    .forEach(robot -> robot.getRobot().submitReport(new HealthReport(0, true, 0, 0, 1, 0, 0)));
            simulation.schedule(Duration.ofMillis(random.nextLong(500, 3000)), this::submitFloods);
        }
    }

    private boolean runsFallback(VirtualRobot robot) {
        return robot.isRunning(VirtualModel.INSTALLED.getDigest());
    }

    private boolean hasDecision(Predicate<Decision> filter) {
        return client.readLog().stream().anyMatch(filter);
    }

    private void require(String goal, Duration timeout, BooleanSupplier condition) {
        long deadlineMillis = simulation.getTimeMillis() + timeout.toMillis();
        while (!condition.getAsBoolean()) {
            if (simulation.getTimeMillis() >= deadlineMillis) {
                failures.add("the offline site did not " + goal + " within " + timeout.toSeconds() + " s");
                return;
            }
            runSeconds(1);
        }
    }
}
