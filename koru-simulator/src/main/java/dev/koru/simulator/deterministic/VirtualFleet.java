package dev.koru.simulator.deterministic;

import dev.koru.agent.fencing.SignatureVerifier;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.Selector;
import dev.koru.api.report.EventCounts;
import dev.koru.api.report.HistoryRow;
import dev.koru.protocol.ModelDigests;
import dev.koru.runtime.NodeAddress;
import dev.koru.testkit.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The robots of one run, with their inventory and history. One run in eight has a larger fleet, where the gate has more power. */
final class VirtualFleet {
    private static final String HARDWARE_REVISION = "r1";
    private static final List<String> TASKS = List.of("pick", "tote");
    private static final long DAY_SECONDS = 86_400;

    private final Simulation simulation;
    private final List<InventoryRow> inventory = new ArrayList<>();
    private final List<HistoryRow> history = new ArrayList<>();
    private final List<VirtualRobot> robots = new ArrayList<>();

    /** The mean number of seconds between two takeovers of a robot, by the id of a bad model. */
    private final Map<Long, Integer> takeoverIntervals = new HashMap<>();

    VirtualFleet(Simulation simulation) {
        this(simulation, simulation.getRandom().nextInt(8) == 0);
    }

    VirtualFleet(Simulation simulation, boolean large) {
        this(simulation, large ? 8 : 3, large ? 5 : 2);
    }

    VirtualFleet(Simulation simulation, int siteCount, int cohortRobotCount) {
        this.simulation = simulation;
        for (int siteIndex = 0; siteIndex < siteCount; siteIndex++) {
            for (String task : TASKS) {
                addCohort("site-" + siteIndex, task, cohortRobotCount);
            }
        }
    }

    void startRobots(List<NodeAddress> gateways) {
        startRobots(gateways, SharedCredentials.VERIFIER);
    }

    void startRobots(List<NodeAddress> gateways, SignatureVerifier verifier) {
        inventory.forEach(
                row -> robots.add(new VirtualRobot(simulation, row.robotId(), gateways, takeoverIntervals, verifier)));
    }

    List<VirtualRobot> listRobots() {
        return robots;
    }

    InventoryImport getInventory() {
        return new InventoryImport(inventory, false);
    }

    List<HistoryRow> getHistory() {
        return history;
    }

    /** Returns an import that moves one random robot to a random cohort, which may be a new one. */
    InventoryImport drawMove() {
        InventoryRow target = simulation.choose(inventory);
        int choice = simulation.getRandom().nextInt(4);
        return new InventoryImport(
                List.of(new InventoryRow(
                        simulation.choose(inventory).robotId(),
                        choice == 0 ? "new-site" : target.site(),
                        HARDWARE_REVISION,
                        choice == 1 ? "sort" : target.task())),
                false,
                true);
    }

    /** Returns a selector of one site or task of the first import. */
    Selector drawSelector() {
        InventoryRow row = simulation.choose(inventory);
        return simulation.getRandom().nextBoolean()
                ? new Selector(List.of(row.site()), List.of(), List.of())
                : new Selector(List.of(), List.of(), List.of(row.task()));
    }

    void markBad(VirtualModel model, int takeoverIntervalSeconds) {
        takeoverIntervals.put(ModelDigests.toModelId(model.getDigest()), takeoverIntervalSeconds);
    }

    boolean isBad(String digest) {
        return takeoverIntervals.containsKey(ModelDigests.toModelId(digest));
    }

    private void addCohort(String site, String task, int robotCount) {
        for (int index = 0; index < robotCount; index++) {
            inventory.add(new InventoryRow("robot-" + inventory.size(), site, HARDWARE_REVISION, task));
        }
        long eventCount = 24L * robotCount;
        long workingSeconds = DAY_SECONDS * robotCount;
        for (int day = 1; day <= 7; day++) {
            history.add(new HistoryRow(
                    site,
                    HARDWARE_REVISION,
                    task,
                    Simulation.START_TIME.minusSeconds(day * DAY_SECONDS),
                    DAY_SECONDS,
                    workingSeconds,
                    new EventCounts(eventCount, eventCount, eventCount, eventCount, workingSeconds)));
        }
    }
}
