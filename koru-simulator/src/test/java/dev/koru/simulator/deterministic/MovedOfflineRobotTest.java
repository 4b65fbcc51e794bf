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
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Robots 0 and 1 go offline, and are moved to a new cohort of another partition, together with one that never connected. */
class MovedOfflineRobotTest {
    private static final String MODEL_NAME = VirtualModel.INSTALLED.getName();

    private VirtualClient client;

    @BeforeEach
    void moveRobots() throws IOException {
        Simulation simulation = new Simulation(1);
        RunningFleet fleet = RunningFleet.start(simulation);
        client = fleet.client();
        int partitionCount =
                client.call(api -> api.cluster().getStatus()).partitions().size();
        client.mutate((api, context) -> api.reports().splitPartitions(context, new SplitRequest(2 * partitionCount)));
        importRobots("site-0", "pick", List.of("unused"));
        fleet.robots().subList(0, 2).forEach(robot -> robot.getRobot().setLinkUp(false));
        simulation.runFor(Duration.ofSeconds(20));
        importRobots("site-1", "sort", List.of("robot-0", "robot-1", "unused"));
        simulation.runFor(Duration.ofSeconds(3));
    }

    @Test
    void listHasTheirLastStatuses() {
        assertThat(listRobots(null, null, 10).robots())
                .extracting(LiveRobot::robotId, LiveRobot::state, LiveRobot::model)
                .containsExactly(
                        tuple("robot-0", LiveState.OFFLINE, MODEL_NAME),
                        tuple("robot-1", LiveState.OFFLINE, MODEL_NAME),
                        tuple("unused", LiveState.NEVER_CONNECTED, null));

        LiveRobotPage firstPage = listRobots(LiveState.OFFLINE, null, 1);
        LiveRobotPage secondPage = listRobots(LiveState.OFFLINE, firstPage.nextCursor(), 1);
        assertThat(firstPage.robots()).extracting(LiveRobot::robotId).containsExactly("robot-0");
        assertThat(firstPage.matchCount()).isEqualTo(2);
        assertThat(secondPage.robots()).extracting(LiveRobot::robotId).containsExactly("robot-1");
        assertThat(secondPage.nextCursor()).isNull();

        LiveRobotPage neverConnected = listRobots(LiveState.NEVER_CONNECTED, null, 1);
        assertThat(neverConnected.robots()).extracting(LiveRobot::robotId).containsExactly("unused");
        assertThat(neverConnected.matchCount()).isEqualTo(1);
    }

    @Test
    void summaryAndTimelineCountThemAsOffline() {
        List<RobotCounts> cohorts = client.call(api -> api.robots().countRobots(new RobotCountsQuery("site-1")));

        assertThat(cohorts)
                .filteredOn(cohort -> "sort".equals(cohort.task()))
                .extracting(
                        RobotCounts::offlineCount,
                        RobotCounts::neverConnectedCount,
                        cohort -> cohort.models().size())
                .containsExactly(tuple(2, 1, 1));
        LiveRobot robot = client.call(api -> api.robots().getTimeline(new TimelineQuery("robot-0")))
                .robot();
        assertThat(robot).extracting(LiveRobot::state, LiveRobot::site).containsExactly(LiveState.OFFLINE, "site-1");
    }

    private void importRobots(String site, String task, List<String> robotIds) {
        List<InventoryRow> rows = robotIds.stream()
                .map(robotId -> new InventoryRow(robotId, site, "r1", task))
                .toList();
        client.mutate((api, context) -> api.fleet().importInventory(context, new InventoryImport(rows, false, true)));
    }

    private LiveRobotPage listRobots(@Nullable LiveState state, @Nullable String cursor, int limit) {
        return client.call(
                api -> api.robots().listRobots(new LiveRobotQuery("site-1", null, "sort", null, state, cursor, limit)));
    }
}
