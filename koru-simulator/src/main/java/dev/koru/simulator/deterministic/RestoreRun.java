package dev.koru.simulator.deterministic;

import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.BaselineRequest;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a backup at a random point of a history with two promotions and a revert, and restores it. No robot may stop or
 * return to a reverted model, a robot that missed the revert must still get it, and the cluster must roll out again.
 * With several components, each has that history, and the backup can fall between two components' parts of one step.
 */
final class RestoreRun {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreRun.class);
    private static final String REASON = "simulated";

    private final Simulation simulation;
    private final SplittableRandom random;
    private final VirtualCluster cluster;
    private final VirtualFleet fleet;
    private final VirtualClient client;
    private final VirtualOperator operator;
    private final boolean disksLost;
    private final Map<String, InventoryRow> rowsByRobotId = new HashMap<>();
    private final List<String> otherComponents;
    private final List<ComponentRun> components;
    private final List<String> failures = new ArrayList<>();

    private RestoreRun(long seed, List<String> otherComponents) throws IOException {
        this.otherComponents = otherComponents;
        simulation = new Simulation(seed);
        random = simulation.getRandom();
        cluster = new VirtualCluster(simulation);
        fleet = new VirtualFleet(simulation, false);
        client = new VirtualClient(simulation, cluster);
        operator = new VirtualOperator(simulation, cluster, fleet, client);
        components = operator.createTeam(otherComponents).stream()
                .map(ComponentRun::new)
                .toList();
        disksLost = random.nextBoolean();
    }

    /** Returns the failures. */
    static List<String> runSeed(long seed, List<String> otherComponents) throws IOException {
        RestoreRun run = new RestoreRun(seed, otherComponents);
        run.restoreBackup(run.runHistory());
        run.components.forEach(component -> component.checkRobots("a restore"));
        run.components.forEach(ComponentRun::resumeRollouts);
        return run.failures;
    }

    /** Returns the backup. */
    private byte[] runHistory() {
        runSeconds(5);
        operator.loadFleet();
        otherComponents.forEach(component -> operator.registerModel(VirtualModel.createInstalled(component)));
        fleet.getInventory().robots().forEach(row -> rowsByRobotId.put(row.robotId(), row));
        fleet.startRobots(cluster.listGatewayAddresses());
        fleet.listRobots().forEach(robot -> robot.installComponents(otherComponents));
        runSeconds(5);
        List<Runnable> steps = new ArrayList<>();
        components.forEach(component -> steps.add(component::promoteModel));
        steps.add(this::moveRobot);
        components.forEach(component -> steps.add(component::promoteModel));
        components.forEach(component -> steps.add(component::revertModel));
        int backupIndex = random.nextInt(steps.size() + 1);
        LOG.info("The backup precedes step {}; disks lost: {}", backupIndex, disksLost);
        steps.subList(0, backupIndex).forEach(Runnable::run);
        byte[] backup = client.call(api -> api.cluster().createBackup());
        steps.subList(backupIndex, steps.size()).forEach(Runnable::run);
        return backup;
    }

    private void moveRobot() {
        InventoryImport move = fleet.drawMove();
        LOG.info("Importing {}", move.robots());
        client.mutate((api, context) -> api.fleet().importInventory(context, move));
        move.robots().forEach(row -> rowsByRobotId.put(row.robotId(), row));
        runSeconds(5);
    }

    /** The operator repeats the import that the backup may lack. */
    private void restoreBackup(byte[] backup) throws IOException {
        cluster.restoreBackup(backup, disksLost);
        runSeconds(40);
        InventoryImport inventory = new InventoryImport(
                fleet.getInventory().robots().stream()
                        .map(row -> Objects.requireNonNull(rowsByRobotId.get(row.robotId())))
                        .toList(),
                false,
                true);
        client.mutate((api, context) -> api.fleet().importInventory(context, inventory));
        fleet.listRobots().forEach(robot -> robot.getRobot().setLinkUp(true));
        runSeconds(30);
    }

    private static boolean matchesRow(Selector selector, InventoryRow row) {
        return selector.matches(row.site(), row.hardwareRevision(), row.task());
    }

    private void runSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    /** The releases of one component. */
    private final class ComponentRun {
        private final VirtualOperator componentOperator;
        private final Map<VirtualRobot, VirtualModel> expectedModels = new HashMap<>();
        /** A restore that loses a robot's move returns it to a cohort that the revert covers. */
        private final Set<String> formerlyCoveredIds = new HashSet<>();
        /** Newest first. */
        private final List<VirtualModel> models = new ArrayList<>();

        ComponentRun(VirtualOperator componentOperator) {
            this.componentOperator = componentOperator;
            models.add(VirtualModel.createInstalled(componentOperator.getComponent()));
        }

        void promoteModel() {
            VirtualModel model = componentOperator.promoteModel();
            models.add(0, model);
            fleet.listRobots().forEach(robot -> expectedModels.put(robot, model));
            runSeconds(20);
        }

        /** Without the gateways' disks, no copy of the revert may reach a robot that has missed it. */
        void revertModel() {
            if (!disksLost) {
                simulation.choose(fleet.listRobots()).getRobot().setLinkUp(false);
            }
            String name = models.get(0).getName();
            int choice = random.nextInt(3);
            Selector selector = choice == 0 ? fleet.drawSelector() : Selector.ALL;
            LOG.info("{} {} in {}", choice == 1 ? "Recalling" : "Rolling back", name, selector);
            if (choice == 1) {
                client.mutate(
                        (api, context) -> api.models().recallModel(context, name, new RecallRequest(REASON, false)));
            } else {
                RollbackRequest request =
                        new RollbackRequest(List.of(), REASON, List.of(), choice == 0 ? selector : null);
                client.mutate((api, context) -> api.rollouts().rollBack(context, name, request));
            }
            for (VirtualRobot robot : fleet.listRobots()) {
                InventoryRow row = Objects.requireNonNull(
                        rowsByRobotId.get(robot.getMachine().getName()));
                if (matchesRow(selector, row)) {
                    expectedModels.put(robot, models.get(1));
                }
            }
            fleet.getInventory().robots().stream()
                    .filter(row -> matchesRow(selector, row))
                    .forEach(row -> formerlyCoveredIds.add(row.robotId()));
            runSeconds(5);
        }

        void resumeRollouts() {
            formerlyCoveredIds.clear();
            VirtualModel baseline = models.get(1);
            componentOperator.registerModel(baseline);
            client.mutate((api, context) ->
                    api.models().setBaseline(context, baseline.getName(), BaselineRequest.of(Selector.ALL, true)));
            fleet.listRobots().forEach(robot -> expectedModels.put(robot, baseline));
            runSeconds(15);
            checkRobots("the baseline that follows a restore");
            promoteModel();
            checkRobots("the promotion that follows a restore");
        }

        void checkRobots(String event) {
            for (VirtualRobot robot : fleet.listRobots()) {
                InventoryRow row = rowsByRobotId.get(robot.getMachine().getName());
                VirtualModel expected = Objects.requireNonNull(expectedModels.get(robot));
                if (!robot.isRunning(expected.getDigest())
                        && !(formerlyCoveredIds.contains(robot.getMachine().getName())
                                && robot.isRunning(models.get(1).getDigest()))) {
                    failures.add("after %s, %s does not run %s".formatted(event, row, expected.getName()));
                }
                if (robot.hasStopped()) {
                    failures.add("%s has stopped by the end of %s".formatted(row, event));
                }
            }
        }
    }
}
