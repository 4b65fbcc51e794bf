package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.report.SplitRequest;
import dev.koru.api.robot.LiveRobot;
import dev.koru.api.robot.LiveRobotPage;
import dev.koru.api.robot.LiveRobotQuery;
import dev.koru.api.robot.LiveState;
import dev.koru.api.robot.RobotCounts;
import dev.koru.api.robot.RobotCountsQuery;
import dev.koru.api.robot.TimelineQuery;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sites 0 and 1 are in different partitions. */
class ReturnedOfflineRobotTest {
    private final Simulation simulation = new Simulation(1);
    private RunningFleet fleet;
    private VirtualClient client;

    @BeforeEach
    void splitPartitions() throws IOException {
        fleet = RunningFleet.start(simulation);
        client = fleet.client();
        int partitionCount =
                client.call(api -> api.cluster().getStatus()).partitions().size();
        client.mutate((api, context) -> api.reports().splitPartitions(context, new SplitRequest(2 * partitionCount)));
    }

    @Test
    void robotThatReturnsToAPartitionHasTheModelThatItLastReported() {
        importRobot("robot-0", "site-0", "pick");
        importRobot("robot-0", "site-1", "pick");
        String modelName = fleet.operator().promoteModel().getName();
        simulation.runFor(Duration.ofSeconds(20));
        fleet.robots().get(0).getRobot().setLinkUp(false);
        simulation.runFor(Duration.ofSeconds(20));

        importRobot("robot-0", "site-0", "pick");

        LiveRobotPage page = client.call(api ->
                api.robots().listRobots(new LiveRobotQuery("site-0", null, null, null, LiveState.OFFLINE, null, 10)));
        assertThat(page.robots())
                .extracting(LiveRobot::robotId, LiveRobot::model)
                .containsExactly(tuple("robot-0", modelName));
        assertThat(page.matchCount()).isEqualTo(1);
        assertThat(client.call(api -> api.robots().getTimeline(new TimelineQuery("robot-0")))
                        .robot())
                .extracting(LiveRobot::model)
                .isEqualTo(modelName);
        List<RobotCounts> cohorts = client.call(api -> api.robots().countRobots(new RobotCountsQuery("site-0")));
        assertThat(cohorts.stream().mapToInt(RobotCounts::offlineCount).sum()).isEqualTo(1);
        assertThat(cohorts)
                .flatExtracting(RobotCounts::models)
                .extracting(RobotCounts.ModelCount::model)
                .containsOnly(modelName);
    }

    @Test
    void summaryHasTheLastCountsOfASilentPartitionAfterAMoveWithinIt() {
        importRobot("unused", "site-1", "pick");
        importRobot("unused", "site-1", "sort");
        fleet.cluster()
                .listControllers()
                .forEach(node -> node.getMachine().stallThread("ingest-partition-1", Duration.ofHours(1)));
        simulation.runFor(Duration.ofSeconds(10));

        List<RobotCounts> cohorts = client.call(api -> api.robots().countRobots(new RobotCountsQuery("site-1")));

        assertThat(cohorts.stream().mapToInt(RobotCounts::neverConnectedCount).sum())
                .isEqualTo(1);
    }

    private void importRobot(String robotId, String site, String task) {
        List<InventoryRow> rows = List.of(new InventoryRow(robotId, site, "r1", task));
        client.mutate((api, context) -> api.fleet().importInventory(context, new InventoryImport(rows, false, true)));
        simulation.runFor(Duration.ofSeconds(10));
    }
}
