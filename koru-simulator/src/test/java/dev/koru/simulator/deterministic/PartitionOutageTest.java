package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.count.CountListener;
import dev.koru.count.FleetCounts;
import dev.koru.count.IncidentKind;
import dev.koru.count.ModelCounts;
import dev.koru.count.RobotGauge;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.report.HealthReport;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Port;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The gate sees harm while no partition can commit ({@code INGEST_RAFT}) or be reached ({@code INGEST}). */
class PartitionOutageTest extends LargeFleetFixture {
    private static final Duration OUTAGE = Duration.ofSeconds(100);

    PartitionOutageTest() throws IOException {}

    @ParameterizedTest
    @EnumSource(names = {"INGEST", "INGEST_RAFT"})
    void harmfulCanariesRevertDuringAnOutage(Port port) {
        VirtualModel model = startHeldRollout(List.of());
        checkRevertDuringOutage(model, port);
    }

    @ParameterizedTest
    @EnumSource(names = {"INGEST", "INGEST_RAFT"})
    void harmfulPromotedModelRevertsDuringAnOutage(Port port) {
        VirtualModel model = promoteModel();
        checkRevertDuringOutage(model, port);
    }

    @Test
    void controllerWithoutAMajorityRevertsCanariesOnUnstoredCounts() {
        VirtualModel model = startHeldRollout(List.of());
        cutPort(Port.INGEST_RAFT);
        cutPort(Port.CONTROLLER_RAFT);
        simulation.runFor(Duration.ofSeconds(10));
        fleet.markBad(model, 8);

        simulation.runUntil(() -> countRobotsOn(model) == 0, Duration.ofSeconds(30));
    }

    @Test
    void controllerWithoutAMajorityOrControlsOrdersNothingOnUnstoredCounts() {
        VirtualModel model = promoteModel();
        cutPort(Port.INGEST_RAFT);
        cutPort(Port.CONTROLLER_RAFT);
        simulation.runFor(Duration.ofSeconds(10));
        fleet.markBad(model, 8);
        simulation.runFor(Duration.ofSeconds(40));

        assertThat(countRobotsOn(model)).isEqualTo(fleet.listRobots().size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void controllersThatRestartDuringAnOutageSeeHarm(boolean promoted) {
        VirtualModel model = promoted ? promoteModel() : startHeldRollout(List.of());
        restartControllersDuringOutage();

        checkRevertDuringOutage(model, Port.INGEST_RAFT);
    }

    @Test
    void harmThatStartsAsAllServersRestartIsRevertedWithin15Seconds() {
        VirtualModel model = startHeldRollout(List.of());
        List<Runnable> releases =
                cluster.listNodes().stream().map(VirtualNode::hold).toList();
        cluster.listNodes().forEach(node -> node.getMachine().kill());
        simulation.runFor(Duration.ofSeconds(10));
        releases.forEach(Runnable::run);
        fleet.markBad(model, 8);

        simulation.runUntil(() -> countRobotsOn(model) == 0, Duration.ofSeconds(15));
    }

    @Test
    void controllersThatRestartDuringAnOutageSeeACriticalEvent() {
        VirtualModel model = startHeldRollout(List.of(new RolloutSpec.CriticalEvent("safety_stop", 1)));
        restartControllersDuringOutage();
        assertThat(countRobotsOn(model)).isPositive();

        submitSafetyStop(model);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(countRobotsOn(model)).isZero();
    }

    @Test
    void controllersThatRestartDuringAnOutageTakeNoEarlierEventAsNew() {
        VirtualModel model = promoteModel();
        List<VirtualRobot> robots = fleet.listRobots();
        for (int round = 0; round < 3; round++) {
            submitTakeover(robots.get(0));
            simulation.runFor(Duration.ofSeconds(40));
        }
        int decisionCount = client.readLog().size();
        restartControllersDuringOutage();
        int[] announcedCount = new int[1];
        readCounts(counts -> subscribeToBursts(counts, announcedCount));

        submitTakeover(robots.get(0));
        simulation.runFor(Duration.ofSeconds(60));
        assertThat(announcedCount[0]).isEqualTo(1);
        simulation.getNetwork().heal();
        simulation.runFor(Duration.ofSeconds(60));

        assertThat(announcedCount[0]).isEqualTo(1);
        assertThat(sumModels(model, counts -> (double) counts.getRawCount(BuiltInMetrics.TAKEOVER)))
                .isEqualTo(4);
        assertThat(client.readLog()).hasSize(decisionCount);
    }

    @Test
    void crashesRollBackDuringAnOutage() {
        VirtualModel model = promoteModel();
        cutPort(Port.INGEST_RAFT);

        crashAllRobots();
        assertThat(countRobotsOn(model))
                .as("robots on the model after one crash each")
                .isEqualTo(fleet.listRobots().size());
        crashAllRobots();

        assertThat(client.readLog()).extracting(Decision::kind).contains(DecisionKind.ROLLBACK);
        assertThat(countRobotsOn(model)).isZero();
    }

    @Test
    void crashDuringAnOutageCountsOnce() {
        VirtualModel model = promoteModel();
        cutPort(Port.INGEST_RAFT);
        fleet.listRobots().get(0).getRobot().crashControlProcess();

        for (int phase = 0; phase < 2; phase++) {
            simulation.runFor(Duration.ofSeconds(15));
            assertThat(List.of(
                            sumModels(model, counts -> (double) counts.getRawCount(BuiltInMetrics.CRASH)),
                            sumModels(model, counts -> counts.getRobotCount(RobotGauge.CRASHED)),
                            sumModels(model, counts -> counts.getRobotCount(RobotGauge.FAILED))))
                    .containsExactly(1.0, 1.0, 0.0);
            simulation.getNetwork().heal();
        }
    }

    @Test
    void criticalEventRollsBackDuringAnOutage() {
        VirtualModel model = startHeldRollout(List.of(new RolloutSpec.CriticalEvent("safety_stop", 2)));
        submitSafetyStop(model);
        simulation.runFor(Duration.ofSeconds(15));
        cutPort(Port.INGEST_RAFT);
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(countRobotsOn(model)).isPositive();

        submitSafetyStop(model);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(countRobotsOn(model)).isZero();
    }

    @Test
    void eventsBypassAFrozenGatewayBeforeItsRobotsSuspectIt() {
        promoteModel();
        int[] announcedCount = new int[1];
        readCounts(counts -> subscribeToBursts(counts, announcedCount));
        List<VirtualRobot> robots = fleet.listRobots().subList(0, 12);
        String leaderName = client.call(api -> api.cluster().getStatus()).leader();
        String gatewayName = cluster.listGatewayAddresses().stream()
                .map(NodeAddress::host)
                .filter(name -> !name.equals(leaderName))
                .findFirst()
                .orElseThrow();
        simulation
                .getNetwork()
                .partition(
                        robots.stream()
                                .map(robot -> robot.getMachine().getName())
                                .toList(),
                        List.of(gatewayName),
                        Port.ROBOT);

        robots.forEach(robot -> robot.getRobot().submitReport(new HealthReport(0, true, 0, 0, 1, 0, 0)));
        simulation.runFor(Duration.ofMillis(150));

        assertThat(announcedCount[0]).isEqualTo(robots.size());
    }

    @Test
    void candidateIsGrantedOnlyAfterTheGateHasReadTheRecoveredPartition() {
        VirtualModel model = startHeldRollout(List.of());
        cutPort(Port.INGEST_RAFT);
        simulation.runFor(Duration.ofSeconds(130));
        assertThat(countRobotsOn(model)).isZero();

        // The partitions commit again, and the leader's gate reads nothing.
        String leaderName = client.call(api -> api.cluster().getStatus()).leader();
        cluster.listControllers().stream()
                .filter(node -> node.getName().equals(leaderName))
                .forEach(node -> node.getMachine().stallThread("controller-gate", Duration.ofSeconds(30)));
        simulation.getNetwork().heal();
        runWithoutRobotsOn(model, Duration.ofSeconds(30));

        simulation.runUntil(() -> countRobotsOn(model) > 0, Duration.ofMinutes(1));
    }

    @ParameterizedTest
    @EnumSource(names = {"INGEST", "INGEST_RAFT"})
    void eventsAndWorkingTimeOfAnOutageCountOnce(Port port) {
        VirtualModel model = promoteModel();
        int[] announcedCount = new int[1];
        readCounts(counts -> subscribeToBursts(counts, announcedCount));
        double startSeconds = sumModels(model, ModelCounts::getWorkingSeconds);
        cutPort(port);

        // Two robots have a burst each every 40 s, which is their usual rate. The counts of 5 minutes outlast the
        // summaries.
        for (int round = 0; round < 8; round++) {
            simulation.runFor(Duration.ofSeconds(20));
            for (int index = 0; index < 2; index++) {
                fleet.listRobots()
                        .get(7 * (round % 4) + 41 * index)
                        .getRobot()
                        .submitReport(new HealthReport(0, true, 0, 0, 2, 0, 0));
            }
            simulation.runFor(Duration.ofSeconds(20));
            assertThat(announcedCount[0]).isEqualTo(2 * round + 2);
        }
        double robotCount = fleet.listRobots().size();
        assertThat(sumModels(model, ModelCounts::getWorkingSeconds) - startSeconds)
                .isCloseTo(320 * robotCount, within(2 * robotCount));
        simulation.getNetwork().heal();
        simulation.runFor(Duration.ofSeconds(80));

        assertThat(announcedCount[0]).isEqualTo(16);
        assertThat(sumModels(model, counts -> (double) counts.getTotalCount(BuiltInMetrics.TAKEOVER)))
                .isEqualTo(32);
        assertThat(sumModels(model, counts -> (double) counts.getRawCount(BuiltInMetrics.TAKEOVER)))
                .isEqualTo(32);
        assertThat(sumModels(model, counts -> (double) counts.getDebouncedCount(BuiltInMetrics.TAKEOVER)))
                .isEqualTo(16);
        assertThat(sumModels(model, ModelCounts::getWorkingSeconds) - startSeconds)
                .isCloseTo(400 * robotCount, within(4 * robotCount));
        assertThat(countRobotsOn(model)).isEqualTo(fleet.listRobots().size());
    }

    private void checkRevertDuringOutage(VirtualModel model, Port port) {
        int decisionCount = client.readLog().size();
        cutPort(port);
        simulation.runFor(Duration.ofSeconds(10));
        fleet.markBad(model, 8);
        simulation.runUntil(() -> countRobotsOn(model) == 0, Duration.ofSeconds(30));
        runWithoutRobotsOn(model, OUTAGE);
        assertThat(client.readLog().stream().skip(decisionCount).map(decision -> decision.kind()))
                .contains(DecisionKind.ROLLBACK)
                .doesNotContain(DecisionKind.ADVANCE, DecisionKind.PROMOTE);
        simulation.getNetwork().heal();
        runWithoutRobotsOn(model, Duration.ofMinutes(1));
    }

    private void crashAllRobots() {
        fleet.listRobots().forEach(robot -> robot.getRobot().crashControlProcess());
        simulation.runFor(Duration.ofSeconds(15));
    }

    private void restartControllersDuringOutage() {
        cutPort(Port.INGEST_RAFT);
        cluster.listControllers().forEach(node -> node.getMachine().kill());
        simulation.runFor(Duration.ofSeconds(20));
    }

    private static void submitTakeover(VirtualRobot robot) {
        robot.getRobot().submitReport(new HealthReport(0, true, 0, 0, 1, 0, 0));
    }

    private VirtualModel promoteModel() {
        VirtualModel model = operator.promoteModel();
        simulation.runFor(Duration.ofMinutes(2));
        assertThat(countRobotsOn(model)).isEqualTo(fleet.listRobots().size());
        return model;
    }

    private void cutPort(Port port) {
        List<String> names =
                cluster.listNodes().stream().map(VirtualNode::getName).toList();
        simulation.getNetwork().partition(names, names, port);
    }

    private void submitSafetyStop(VirtualModel model) {
        fleet.listRobots().stream()
                .filter(robot -> robot.isRunning(model.getDigest()))
                .findFirst()
                .orElseThrow()
                .getRobot()
                .submitReport(new HealthReport(0, true, 0, 1, 0, 0, 0));
    }

    private void runWithoutRobotsOn(VirtualModel model, Duration duration) {
        for (long millis = 0; millis < duration.toMillis(); millis += 100) {
            simulation.runFor(Duration.ofMillis(100));
            assertThat(countRobotsOn(model))
                    .as("robots on the model after %d ms", millis)
                    .isZero();
        }
    }

    private static CountListener subscribeToBursts(FleetCounts counts, int[] announcedCount) {
        CountListener listener = new CountListener() {
            @Override
            public void onIncident(int cohort, int metricId, long modelId, IncidentKind kind) {
                announcedCount[0] += metricId == BuiltInMetrics.TAKEOVER && kind != IncidentKind.DROPPED ? 1 : 0;
            }

            @Override
            public void onBacklog(int cohort, long modelId, double workingSeconds) {}

            @Override
            public void onRobotChange(int cohort) {}
        };
        IntStream.range(0, GateCountReader.MAX_COHORT_COUNT)
                .forEach(id -> counts.getCohort(id).subscribe(listener, id));
        return listener;
    }
}
