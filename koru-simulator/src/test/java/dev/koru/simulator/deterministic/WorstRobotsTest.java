package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.koru.api.ApiException;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.report.SplitRequest;
import dev.koru.api.robot.WorstRobot;
import dev.koru.api.robot.WorstRobotQuery;
import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.RetryRequest;
import dev.koru.protocol.report.HealthReport;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorstRobotsTest {
    private static final WorstRobotQuery SITE_QUERY = new WorstRobotQuery(null, Evidence.Scope.SITE, "site-0", 0);

    @Test
    void needsOtherPartitionsOnlyIfARobotHasEnteredOrLeftTheScope() throws IOException {
        Simulation simulation = new Simulation(1);
        RunningFleet fleet = RunningFleet.start(simulation);
        VirtualClient client = fleet.client();
        int partitionCount =
                client.call(api -> api.cluster().getStatus()).partitions().size();
        client.mutate((api, context) -> api.reports().splitPartitions(context, new SplitRequest(2 * partitionCount)));
        String rolloutName = fleet.operator().startRollout(false).getName();
        fleet.cluster()
                .listControllers()
                .forEach(node -> node.getMachine().stallThread("ingest-partition-1", Duration.ofHours(1)));

        assertThat(listWorstRobots(client, rolloutName)).isEmpty();

        InventoryImport move =
                new InventoryImport(List.of(new InventoryRow("robot-0", "site-1", "r1", "pick")), false, true);
        client.mutate((api, context) -> api.fleet().importInventory(context, move));
        assertThatThrownBy(() -> listWorstRobots(client, rolloutName)).isInstanceOf(ApiException.class);
    }

    @Test
    void namesAPartitionThatIsDownBeforeTheClientsTimeout() throws IOException {
        Simulation simulation = new Simulation(1);
        RunningFleet fleet = RunningFleet.start(simulation);
        String rolloutName = fleet.operator().startRollout(false).getName();
        fleet.cluster()
                .listControllers()
                .forEach(node -> node.getMachine().stallThread("ingest-partition-0", Duration.ofHours(1)));

        // An attempt of this client has the same timeout as the first one of the real client.
        assertThat(fleet.cluster().listControllers().stream()
                        .map(node -> catchThrowable(() -> fleet.client()
                                        .callNode(node, api -> api.robots().listWorstRobots(rolloutName, SITE_QUERY)))
                                .getMessage()))
                .contains("ingest partition 0 has no reachable leader; see 'koru cluster status'");
    }

    @Test
    void listsARobotThatLeftTheScopeAndHasEventsOnlyInAnotherPartition() throws IOException {
        Simulation simulation = new Simulation(1);
        RunningFleet fleet = RunningFleet.start(simulation);
        VirtualClient client = fleet.client();
        int partitionCount =
                client.call(api -> api.cluster().getStatus()).partitions().size();
        client.mutate((api, context) -> api.reports().splitPartitions(context, new SplitRequest(2 * partitionCount)));
        String rolloutName = fleet.operator().promoteModel().getName();
        InventoryImport move =
                new InventoryImport(List.of(new InventoryRow("robot-0", "site-1", "r1", "pick")), false, true);
        client.mutate((api, context) -> api.fleet().importInventory(context, move));
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(listWorstRobots(client, rolloutName)).isEmpty();

        fleet.robots().get(0).getRobot().submitReport(new HealthReport(1000, true, 0, 0, 1, 0, 0));
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(listWorstRobots(client, rolloutName))
                .extracting(WorstRobot::robotId)
                .containsExactly("robot-0");
    }

    @Test
    void listsARobotThatLeftTheScopeWhileTheWallClocksWereBehind() throws IOException {
        Simulation simulation = new Simulation(1);
        RunningFleet fleet = RunningFleet.start(simulation);
        VirtualClient client = fleet.client();
        String rolloutName = fleet.operator().promoteModel().getName();
        simulation.runFor(Duration.ofSeconds(30));
        fleet.robots().get(0).getRobot().submitReport(new HealthReport(1000, true, 0, 0, 1, 0, 0));
        simulation.runFor(Duration.ofSeconds(5));

        fleet.cluster().listNodes().forEach(node -> node.getMachine().setWallClockOffset(Duration.ofHours(-1)));
        InventoryImport move =
                new InventoryImport(List.of(new InventoryRow("robot-0", "site-1", "r1", "pick")), false, true);
        client.mutate((api, context) -> api.fleet().importInventory(context, move));
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(listWorstRobots(client, rolloutName))
                .extracting(WorstRobot::robotId)
                .containsExactly("robot-0");
    }

    @Test
    void retryAndItsEarlierRolloutKeepTheirOwnCounts() throws IOException {
        Simulation simulation = new Simulation(1);
        RunningFleet fleet = RunningFleet.start(simulation);
        VirtualClient client = fleet.client();
        String rolloutName = fleet.operator().promoteModel().getName();
        simulation.runFor(Duration.ofSeconds(30));
        fleet.robots().get(0).getRobot().submitReport(new HealthReport(1000, true, 0, 0, 147, 0, 0));
        simulation.runFor(Duration.ofSeconds(2));
        fleet.operator().rollBack(client.call(api -> api.rollouts().getStatus(rolloutName)));
        simulation.runFor(Duration.ofSeconds(2));

        client.mutate((api, context) ->
                api.rollouts().retryRollout(context, rolloutName, new RetryRequest("again", null, null)));
        fleet.operator().promoteActiveRollout();
        simulation.runFor(Duration.ofSeconds(30));
        fleet.robots().get(0).getRobot().submitReport(new HealthReport(1000, true, 0, 0, 3, 0, 0));
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(listWorstRobots(client, "again"))
                .extracting(WorstRobot::eventCount)
                .containsExactly(3);
        assertThat(listWorstRobots(client, rolloutName))
                .extracting(WorstRobot::eventCount)
                .containsExactly(147);
    }

    private static List<WorstRobot> listWorstRobots(VirtualClient client, String rolloutName) {
        return client.call(api -> api.robots().listWorstRobots(rolloutName, SITE_QUERY));
    }
}
