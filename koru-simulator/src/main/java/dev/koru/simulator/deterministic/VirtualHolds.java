package dev.koru.simulator.deterministic;

import dev.koru.api.robot.HoldQuery;
import dev.koru.api.robot.PinRequest;
import dev.koru.api.robot.ReleaseRequest;
import dev.koru.api.robot.UnpinRequest;
import dev.koru.api.rollout.GuardSpec;
import dev.koru.protocol.wire.Hold;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.List;

/** Places random holds on robots and sites, and issues the commands that release holds and pin robots. */
final class VirtualHolds {
    private static final long MAX_GAP_MILLIS = 20_000;

    /** No rollout has this model. */
    private static final VirtualModel PINNED_MODEL = new VirtualModel(1000);

    private final Simulation simulation;
    private final VirtualFleet fleet;
    private final VirtualClient client;
    private boolean placing = true;

    VirtualHolds(Simulation simulation, VirtualFleet fleet, VirtualClient client) {
        this.simulation = simulation;
        this.fleet = fleet;
        this.client = client;
    }

    void start(VirtualOperator operator) {
        operator.registerModel(PINNED_MODEL);
        operator.setGuards(List.of(new GuardSpec("takeover", 2, 600)));
        scheduleHold();
    }

    void issueRandomCommand() {
        int choice = simulation.getRandom().nextInt(8);
        String robotName = simulation.choose(fleet.listRobots()).getMachine().getName();
        if (choice < 3) {
            releaseSite(choice == 0);
        } else if (choice == 3) {
            VirtualModel model = simulation.choose(List.of(PINNED_MODEL, PINNED_MODEL, VirtualModel.INSTALLED));
            PinRequest request = new PinRequest(
                    robotName, model.getName(), simulation.getRandom().nextLong(5, 300), null);
            client.mutate((api, context) -> api.pins().pinRobot(context, request));
        }
    }

    /** Stops placing holds, and ends the pins and some holds. Returns whether no robot has either left. */
    boolean tryReleaseAll() {
        placing = false;
        client.call(api -> api.pins().listPins())
                .forEach(pin -> client.mutate(
                        (api, context) -> api.pins().unpinRobot(context, new UnpinRequest(pin.robotId(), null))));
        releaseSite(false);
        return fleet.listRobots().stream().noneMatch(robot -> robot.getRobot().isHeld());
    }

    private void releaseSite(boolean oneRobot) {
        client.call(api -> api.holds().listHolds(new HoldQuery(null, null, null))).groups().stream()
                .findFirst()
                .map(group -> new ReleaseRequest(
                        null, group.site(), oneRobot ? group.robotIds().get(0) : null, null))
                .ifPresent(
                        request -> client.mutate((api, context) -> api.holds().releaseHolds(context, request)));
    }

    private void scheduleHold() {
        simulation.schedule(Duration.ofMillis(simulation.getRandom().nextLong(MAX_GAP_MILLIS)), () -> {
            if (placing) {
                placeHold();
                scheduleHold();
            }
        });
    }

    /** Neighbors in the inventory share a site, and a site's robots share the id of its hold. */
    private void placeHold() {
        boolean site = simulation.getRandom().nextInt(3) == 0;
        Hold hold = Hold.newBuilder()
                .setSource(site ? Hold.Source.SOURCE_SITE_COMMAND : Hold.Source.SOURCE_ROBOT_COMMAND)
                .setHoldId(site ? simulation.getRandom().nextLong() | 1 : 0)
                .setReason("simulated")
                .build();
        fleet.listRobots().stream()
                .skip(simulation.getRandom().nextInt(fleet.listRobots().size()))
                .limit(site ? 4 : 1)
                .forEach(robot -> robot.placeHold(hold));
    }
}
