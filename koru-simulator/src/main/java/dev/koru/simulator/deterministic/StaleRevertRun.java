package dev.koru.simulator.deterministic;

import dev.koru.api.ApiException;
import dev.koru.api.ControllerApi;
import dev.koru.api.MutationContext;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.rollout.FreezeWindow;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.runtime.Port;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one random revert to a controller that has missed random imports and recalls. Each robot must end on the model that
 * the request gives it in the majority's state, whether it was offline, moved or in a freeze window.
 */
final class StaleRevertRun {
    private enum Request {
        RECALL,
        ROLLBACK,
        SELECTOR_ROLLBACK
    }

    private static final Logger LOG = LoggerFactory.getLogger(StaleRevertRun.class);
    private static final String REASON = "simulated";

    private final Simulation simulation;
    private final SplittableRandom random;
    private final VirtualCluster cluster;
    private final VirtualFleet fleet;
    private final VirtualClient client;
    private final VirtualOperator operator;
    private final Request requestKind;
    private final Map<String, InventoryRow> rowsByRobotId = new HashMap<>();
    /** Newest first. */
    private final List<VirtualModel> fallbacks = new ArrayList<>();
    /** The robots that missed the promotion, and return in a freeze window. */
    private final List<VirtualRobot> frozenRobots = new ArrayList<>();

    private StaleRevertRun(long seed) throws IOException {
        simulation = new Simulation(seed);
        random = simulation.getRandom();
        cluster = new VirtualCluster(simulation);
        fleet = new VirtualFleet(simulation, false);
        client = new VirtualClient(simulation, cluster);
        operator = new VirtualOperator(simulation, cluster, fleet, client);
        requestKind = simulation.choose(List.of(Request.values()));
    }

    /** Returns the failures. */
    static List<String> runSeed(long seed) throws IOException {
        StaleRevertRun run = new StaleRevertRun(seed);
        VirtualModel model = run.promoteModels();
        VirtualNode stale = run.isolateController();
        run.changeMajorityState();
        return run.checkRobots(model, run.revertModel(stale, model));
    }

    private VirtualModel promoteModels() {
        runSeconds(5);
        operator.loadFleet();
        fleet.getInventory().robots().forEach(row -> rowsByRobotId.put(row.robotId(), row));
        fleet.startRobots(cluster.listGatewayAddresses());
        runSeconds(5);
        fallbacks.addAll(List.of(operator.promoteModel(), VirtualModel.INSTALLED));
        runSeconds(15);
        List<FreezeWindow> windows = List.of();
        if (random.nextInt(3) == 0) {
            frozenRobots.add(simulation.choose(fleet.listRobots()));
            frozenRobots.forEach(robot -> robot.getRobot().setLinkUp(false));
            windows = List.of(operator.createFreezeWindow(List.of(), 20, 3600));
        }
        VirtualModel model = operator.startRollout(false, windows);
        operator.promoteActiveRollout();
        runSeconds(25);
        return model;
    }

    /** If the whole node is cut off, only robots can carry its order to the others. */
    private VirtualNode isolateController() {
        VirtualNode stale = simulation.choose(cluster.listControllers());
        Port[] ports = random.nextBoolean() ? Port.values() : new Port[] {Port.CONTROLLER_RAFT};
        LOG.info("Isolating {} on the ports {}", stale.getName(), List.of(ports));
        simulation
                .getNetwork()
                .partition(
                        List.of(stale.getName()),
                        cluster.listNodes().stream()
                                .filter(node -> !node.equals(stale))
                                .map(VirtualNode::getName)
                                .toList(),
                        ports);
        runSeconds(6);
        return stale;
    }

    private void changeMajorityState() {
        for (int moveCount = random.nextInt(1, 5); moveCount > 0; moveCount--) {
            InventoryImport move = fleet.drawMove();
            InventoryRow row = move.robots().get(0);
            if (random.nextBoolean()) {
                fleet.listRobots().stream()
                        .filter(robot -> robot.getMachine().getName().equals(row.robotId()))
                        .forEach(robot -> robot.getRobot().setLinkUp(false));
            }
            LOG.info("Importing {}", row);
            client.mutate((api, context) -> api.fleet().importInventory(context, move));
            rowsByRobotId.put(row.robotId(), row);
        }
        if (requestKind == Request.ROLLBACK && random.nextBoolean()) {
            moveRobotToCohortWithoutModel();
            return;
        }
        for (VirtualModel fallback : List.copyOf(fallbacks)) {
            if (frozenRobots.isEmpty() && random.nextInt(3) == 0) {
                LOG.info("Recalling {}", fallback.getName());
                client.mutate((api, context) ->
                        api.models().recallModel(context, fallback.getName(), new RecallRequest(REASON, true)));
                fallbacks.remove(fallback);
            }
        }
    }

    /** With a new robot beside it, the moved one is no majority, so the new hardware revision inherits no model. */
    private void moveRobotToCohortWithoutModel() {
        List<InventoryRow> rows = Stream.of(
                        simulation.choose(fleet.listRobots()).getMachine().getName(), "new-robot")
                .map(robotId -> new InventoryRow(robotId, "site-0", "r2", "pick"))
                .toList();
        LOG.info("Importing {}", rows);
        client.mutate((api, context) -> api.fleet().importInventory(context, new InventoryImport(rows, false, true)));
        rows.forEach(row -> rowsByRobotId.put(row.robotId(), row));
    }

    /** Returns the cohorts that must leave {@code model}, or empty if the majority must reject the request. */
    private Optional<Selector> revertModel(VirtualNode stale, VirtualModel model) {
        MutationContext context = client.createContext();
        boolean hasSelector = requestKind == Request.SELECTOR_ROLLBACK;
        Selector selector = hasSelector ? fleet.drawSelector() : Selector.ALL;
        RollbackRequest rollback = new RollbackRequest(List.of(), REASON, List.of(), hasSelector ? selector : null);
        boolean isRecall = requestKind == Request.RECALL;
        Function<ControllerApi, CompletableFuture<Object>> request = api -> (isRecall
                        ? api.models().recallModel(context, model.getName(), new RecallRequest(REASON, false))
                        : api.rollouts().rollBack(context, model.getName(), rollback))
                .thenApply(Object.class::cast);
        // Without a confirmation, a recall must leave a fallback to every promoted model.
        boolean isValid = isRecall ? fallbacks.contains(VirtualModel.INSTALLED) : !fallbacks.isEmpty();
        try {
            client.callNode(stale, request);
        } catch (ApiException e) {
            LOG.info(
                    "{} answered the {} of {}: {}",
                    stale.getName(),
                    isRecall ? "recall" : "rollback",
                    selector,
                    e.getMessage());
            if (isValid && e.code().isRefusal()) {
                throw e;
            }
        }
        runSeconds(random.nextInt(15));
        simulation.getNetwork().heal();
        runSeconds(10);
        if (isValid && random.nextBoolean()) {
            client.chooseRandomTarget();
            client.call(request);
        }
        return isValid ? Optional.of(selector) : Optional.empty();
    }

    private List<String> checkRobots(VirtualModel model, Optional<Selector> scope) {
        fleet.listRobots().forEach(robot -> robot.getRobot().setLinkUp(true));
        runSeconds(30);
        List<String> failures = new ArrayList<>();
        for (VirtualRobot robot : fleet.listRobots()) {
            InventoryRow row =
                    Objects.requireNonNull(rowsByRobotId.get(robot.getMachine().getName()));
            boolean isCovered = coversRobot(scope, row);
            VirtualModel expected = isCovered || frozenRobots.contains(robot) ? fallbacks.get(0) : model;
            // The order may have reverted a robot in its former cohort. Its return is a switch, which waits for the
            // window.
            boolean mayAwaitWindow = !frozenRobots.isEmpty()
                    && fleet.getInventory().robots().stream()
                            .anyMatch(former -> former.robotId().equals(row.robotId()) && coversRobot(scope, former));
            if (!robot.isRunning(expected.getDigest())
                    && !(mayAwaitWindow && robot.isRunning(fallbacks.get(0).getDigest()))) {
                failures.add(
                        "after a revert on a stale controller, %s does not run %s".formatted(row, expected.getName()));
            }
            // Until the majority rejects it, an order can stop robots whose recalled fallbacks its issuer still knew.
            if (!fallbacks.isEmpty() && robot.hasStopped()) {
                failures.add("a revert on a stale controller stopped " + row);
            }
        }
        return failures;
    }

    private static boolean coversRobot(Optional<Selector> scope, InventoryRow row) {
        return scope.filter(selector -> selector.matches(row.site(), row.hardwareRevision(), row.task()))
                .isPresent();
    }

    private void runSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }
}
