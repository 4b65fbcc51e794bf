package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.report.SplitRequest;
import dev.koru.api.robot.TimelineQuery;
import dev.koru.simulator.history.ExactTimelines;
import dev.koru.simulator.history.Interval;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OfflineTimelineTest {
    private final Simulation simulation = new Simulation(1);
    private RunningFleet fleet;
    private VirtualRobot canary;

    @BeforeEach
    void letTheLeaseOfAnOfflineCanaryEnd() throws IOException {
        fleet = RunningFleet.start(simulation);
        String digest = fleet.operator().startRollout(false).getDigest();
        simulation.runFor(Duration.ofSeconds(10));
        canary = fleet.robots().stream()
                .filter(robot -> robot.isRunning(digest))
                .findFirst()
                .orElseThrow();
        canary.getRobot().setLinkUp(false);
        simulation.runFor(Duration.ofSeconds(160));
        assertThat(canary.isRunning(digest)).isFalse();
    }

    @Test
    void datesTheEndOfALeaseByTheSpooledReports() {
        assertExactTimelineAfterReconnection();
    }

    /** The spooled reports go to the partition that now has the former site, and that never had the robot. */
    @Test
    void datesItAlsoAfterAMoveAndASplit() {
        InventoryImport move = new InventoryImport(
                List.of(new InventoryRow(canary.getMachine().getName(), "site-2", "r1", "pick")), false, true);
        fleet.client().mutate((api, context) -> api.fleet().importInventory(context, move));
        for (int round = 0; round < 2; round++) {
            simulation.runFor(Duration.ofSeconds(10));
            int partitionCount = fleet.client()
                    .call(api -> api.cluster().getStatus())
                    .partitions()
                    .size();
            fleet.client()
                    .mutate((api, context) ->
                            api.reports().splitPartitions(context, new SplitRequest(2 * partitionCount)));
        }
        simulation.runFor(Duration.ofSeconds(10));

        assertExactTimelineAfterReconnection();
    }

    private void assertExactTimelineAfterReconnection() {
        canary.getRobot().setLinkUp(true);
        simulation.runFor(Duration.ofSeconds(40));

        TimelineQuery query = new TimelineQuery(canary.getMachine().getName());
        assertThat(ExactTimelines.findMismatches(
                        canary.getRobot().getHistory(),
                        fleet.client()
                                .call(api -> api.robots().getTimeline(query))
                                .changes(),
                        Simulation.START_TIME,
                        new Interval(0, simulation.getTimeMillis())))
                .isEmpty();
    }
}
