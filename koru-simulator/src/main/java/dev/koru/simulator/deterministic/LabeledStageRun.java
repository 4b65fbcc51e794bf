package dev.koru.simulator.deterministic;

import dev.koru.api.ApiException;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.StageSpec;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Runs two stages of one region under random faults. The model must reach all of that region's robots, and no other. */
final class LabeledStageRun {
    private static final String FIRST_REGION = "region=first";
    private static final Duration FAULT_DURATION = Duration.ofMinutes(2);
    private static final Duration RECOVERY_DURATION = Duration.ofMinutes(2);
    private static final List<StageSpec> STAGES =
            List.of(createStage(50), createStage(100), StageSpec.of(100, false, null));

    private LabeledStageRun() {}

    /** Returns the failures. */
    static List<String> runSeed(long seed) throws IOException {
        Simulation simulation = new Simulation(seed);
        VirtualCluster cluster = new VirtualCluster(simulation);
        VirtualFleet fleet = new VirtualFleet(simulation, 4, 2);
        VirtualClient client = new VirtualClient(simulation, cluster);
        VirtualOperator operator = new VirtualOperator(simulation, cluster, fleet, client);
        simulation.runFor(Duration.ofSeconds(5));
        operator.loadFleet();
        List<InventoryRow> rows = fleet.getInventory().robots().stream()
                .map(LabeledStageRun::addRegion)
                .toList();
        client.mutate((api, context) -> api.fleet().importInventory(context, new InventoryImport(rows, false)));
        fleet.startRobots(cluster.listGatewayAddresses());
        simulation.runFor(Duration.ofSeconds(10));
        VirtualModel model = operator.createNextModel();
        operator.registerModel(model);
        RolloutSpec spec = RolloutSpec.of(model.getName(), model.getName(), STAGES, seed);
        client.mutate((api, context) -> api.rollouts().startRollout(context, spec));

        long faultEndMillis = simulation.getTimeMillis() + FAULT_DURATION.toMillis();
        long advanceMillis = simulation.getRandom().nextLong(simulation.getTimeMillis(), faultEndMillis);
        FaultSchedule unused =
                new FaultSchedule(simulation, cluster, new FaultCatalog(simulation, cluster, fleet), faultEndMillis);
        Set<String> exposedNames = new TreeSet<>();
        while (simulation.getTimeMillis() < faultEndMillis + RECOVERY_DURATION.toMillis()) {
            if (simulation.getTimeMillis() >= advanceMillis && tryLeaveFirstStage(operator)) {
                advanceMillis = Long.MAX_VALUE;
            }
            simulation.runFor(Duration.ofMillis(500));
            fleet.listRobots().stream()
                    .filter(robot -> robot.isRunning(model.getDigest()))
                    .forEach(robot -> exposedNames.add(robot.getMachine().getName()));
        }
        Set<String> expectedNames = rows.stream()
                .filter(row -> row.labels().contains(FIRST_REGION))
                .map(InventoryRow::robotId)
                .collect(Collectors.toCollection(TreeSet::new));
        return exposedNames.equals(expectedNames)
                ? List.of()
                : List.of("the stages of " + FIRST_REGION + " reached " + exposedNames + ", expected " + expectedNames);
    }

    private static boolean tryLeaveFirstStage(VirtualOperator operator) {
        try {
            return operator.findActiveRollout()
                    .map(rollout -> {
                        if (rollout.stage() == 1) {
                            operator.advance(rollout);
                        }
                        return rollout.stage() > 1;
                    })
                    .orElse(false);
        } catch (ApiException e) {
            return false;
        }
    }

    private static InventoryRow addRegion(InventoryRow row) {
        String label = Set.of("site-0", "site-2").contains(row.site()) ? FIRST_REGION : "region=second";
        return new InventoryRow(row.robotId(), row.site(), row.hardwareRevision(), row.task(), List.of(label));
    }

    private static StageSpec createStage(double percent) {
        return new StageSpec(percent, false, 3600L, null, false, null, null, List.of(), List.of(FIRST_REGION));
    }
}
