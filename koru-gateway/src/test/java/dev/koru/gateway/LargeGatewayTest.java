package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.FleetChange;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.GrantRequest;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.LocalGuard;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.Revocations;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.protocol.wire.Topology;
import dev.koru.protocol.wire.ViewUpdate;
import java.time.Duration;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of the two shards has about 800 canaries of one site, which have all just failed over to this gateway. */
class LargeGatewayTest {
    private static final int ROBOT_COUNT = 1600;
    private static final RevertOrder ORDER = RevertOrders.createSuspension(
                    "cluster", GatewayFixture.CANDIDATE, GatewayFixture.ROLLOUT_ID, "test")
            .build();

    private static final ModelManifest NEXT_MODEL =
            ModelManifest.newBuilder().setDigest("d".repeat(64)).build();

    private final GatewayFixture fixture = new GatewayFixture();
    private final List<GatewayFixture.Robot> robots;
    private final GatewayFixture.Robot standby;

    LargeGatewayTest() {
        List<String> names = IntStream.range(0, ROBOT_COUNT)
                .mapToObj(index -> "robot-" + index)
                .toList();
        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setFleet(FleetTable.newBuilder()
                        .addSites(FleetTable.Site.getDefaultInstance())
                        .addAllCohorts(Collections.nCopies(2, FleetTable.Cohort.getDefaultInstance()))
                        .addAllRobotNames(names)
                        .addAllRobotCohortIds(Collections.nCopies(ROBOT_COUNT, 0))));
        // Only a standby has no idle timeout while the others connect.
        List<GatewayFixture.Robot> connected = names.stream()
                .map(name -> fixture.connectAgent(name, Hello.newBuilder().setStandby(true)))
                .toList();
        connected.forEach(robot -> robot.messages.clear());
        standby = connected.get(0);
        robots = connected.subList(1, ROBOT_COUNT);
        robots.forEach(robot -> robot.connection.send(RobotMessage.newBuilder()
                .setHello(Hello.newBuilder().setBootId(5))
                .build()));
        fixture.runForMillis(50);
    }

    @Test
    void orderReachesTheStandbyWithoutADelay() {
        fixture.sendFromController(ORDER);

        assertThat(robots).allMatch(robot -> robot.getLastUpdate().getRevertOrdersCount() == 1);
        assertThat(standby.getLastUpdate().getRevertOrdersList()).containsExactly(ORDER);
    }

    @Test
    void orderReachesTheStandbyOfAVeryLargeFleetShortlyAfterTheActiveConnections() {
        enlargeFleet();
        fixture.sendFromController(ORDER);
        assertThat(robots).allMatch(robot -> robot.getLastUpdate().getRevertOrdersCount() == 1);
        assertThat(standby.messages).isEmpty();

        fixture.runForMillis(30);

        assertThat(standby.getLastUpdate().getRevertOrdersList()).containsExactly(ORDER);
    }

    @Test
    void spreadsTheDirectivesThatOnlySettleAnOrder() {
        sendSavedOrder(GatewayFixture.createAssignments(false));

        runWithFrames(1);
        assertThat(countSettledRobots()).isZero();
        runWithFrames(1);
        assertThat(countSettledRobots()).isBetween(robots.size() / 2L, robots.size() * 4L / 5);
        runWithFrames(1);
        assertThat(countSettledRobots()).isEqualTo(robots.size());
    }

    @Test
    void doesNotDeferTheSettlementOfARejectedOrder() {
        sendSavedOrder(GatewayFixture.createAssignments(true));

        runWithFrames(1);

        assertThat(countSettledRobots()).isEqualTo(robots.size());
    }

    @Test
    void doesNotDeferTheRevocationOfAnotherModel() {
        Assignments.Builder assignments = GatewayFixture.createAssignments(false).toBuilder();
        assignments.getStatesBuilder(0).addRevokedDigests(NEXT_MODEL.getDigest());
        sendSavedOrder(assignments.build());

        runWithFrames(1);

        assertThat(countSettledRobots()).isEqualTo(robots.size());
    }

    @Test
    void sendsLossProbesInAVeryLargeFleetOnlyOnceFewOrdersAreUnacknowledged() {
        enlargeFleet();
        fixture.simulation.getNetwork().partition(List.of("gateway"), List.of("robot-1"));
        IntStream.range(2, ROBOT_COUNT)
                .forEach(index -> fixture.simulation.getNetwork().setLatency("robot-" + index, Duration.ofMillis(100)));
        robots.forEach(robot -> robot.messages.clear());

        fixture.sendFromController(ORDER);
        fixture.runForMillis(150);
        fixture.simulation.getNetwork().heal();
        fixture.runForMillis(300);

        assertThat(robots.get(0).getAcknowledgements()).hasSize(1);
        assertThat(robots.stream().filter(robot -> robot.messages.size() > 1).count())
                .isLessThanOrEqualTo(2L * LossProber.MAX_PROBE_COUNT);
    }

    @Test
    void evictsOnlyTheExcessOfStandbys() {
        robots.forEach(robot -> robot.connection.send(RobotMessage.newBuilder()
                .setHello(Hello.newBuilder().setBootId(5).setStandby(true))
                .build()));
        fixture.runForMillis(1500);

        fixture.gatewayMachine.setExcessConnectionCount(10);
        fixture.runForMillis(250);
        fixture.gatewayMachine.setExcessConnectionCount(0);
        fixture.runForMillis(1000);

        assertThat(robots).filteredOn(robot -> !robot.connection.isOpen()).hasSize(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void pacesTheDirectivesThatStartADownload(int guardCount) {
        publishDesiredState(desired -> desired.setPrefetch(NEXT_MODEL)
                .addAllLocalGuards(Collections.nCopies(guardCount, LocalGuard.getDefaultInstance())));

        runWithFrames(2);
        assertThat(countPrefetchingRobots()).isBetween(320L, 2 * (160 + 2 * 80L));

        runWithFrames(9);
        assertThat(countPrefetchingRobots()).isEqualTo(robots.size());
    }

    @Test
    void orderOvertakesTheDirectivesThatWaitForADownload() {
        publishDesiredState(desired -> desired.setPrefetch(NEXT_MODEL));
        runWithFrames(1);

        fixture.sendFromController(ORDER);

        assertThat(robots).allMatch(robot -> robot.getLastUpdate().getRevertOrdersCount() == 1);
    }

    @Test
    void doesNotPaceADownloadTogetherWithAnotherChange() {
        publishDesiredState(desired -> desired.setPrefetch(NEXT_MODEL).setFrozen(true));

        runWithFrames(1);

        assertThat(countPrefetchingRobots()).isEqualTo(robots.size());
    }

    @Test
    void spreadsTheDialsThatFollowAFailover() {
        IntSummaryStatistics delays = summarizeRetryDelays();

        assertThat(delays.getMin()).isZero();
        assertThat(delays.getMax()).isBetween(1900, 2300);
    }

    @Test
    void boundsTheRateOfDialsWithoutAMajority() {
        fixture.hasMajority = false;
        fixture.runForMillis(4000);

        IntSummaryStatistics delays = summarizeRetryDelays();
        assertThat(delays.getMin()).isGreaterThan(900);
        assertThat(delays.getMax()).isLessThan(3300);
    }

    @ParameterizedTest
    @CsvSource({"'', 100", "east, 400"})
    void gatewayWithAllRobotsOfASiteHasItsWholeActivationRateOnlyWithRegions(String region, int expectedCount) {
        Topology.Builder topology = GatewayFixture.TOPOLOGY.toBuilder();
        topology.getNodesBuilder(1).setRegion(region);
        IntStream.range(0, 3)
                .forEach(index ->
                        topology.addNodesBuilder().setName("other-" + index).setGateway(true));
        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setTopology(topology)
                .setSettings(ClusterSettings.newBuilder().setSiteActivationsPerSecond(400)));
        fixture.runForMillis(50);

        robots.forEach(robot -> robot.connection.send(RobotMessage.newBuilder()
                .setGrantRequest(GrantRequest.newBuilder().setDigest("a".repeat(64)))
                .build()));
        fixture.runForMillis(100);

        assertThat(robots.stream()
                        .filter(robot -> robot.messages.stream().anyMatch(GatewayMessage::hasGrant))
                        .count())
                .isBetween(expectedCount - 1L, expectedCount + 5L);
    }

    private void enlargeFleet() {
        List<String> names = IntStream.range(0, RobotLimits.ACKNOWLEDGEMENT_DELAY_ROBOT_COUNT)
                .mapToObj(index -> "other-" + index)
                .toList();
        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setFleetChange(FleetChange.newBuilder()
                        .setAdditions(FleetTable.newBuilder()
                                .addAllRobotNames(names)
                                .addAllRobotCohortIds(Collections.nCopies(names.size(), 1)))));
        fixture.runForMillis(50);
    }

    private void sendSavedOrder(Assignments assignments) {
        fixture.sendFromController(ORDER);
        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setAssignments(assignments)
                .setRevocations(Revocations.newBuilder().addSettledOrderIds(ORDER.getOrderId())));
        fixture.runForMillis(250);
    }

    private long countSettledRobots() {
        return robots.stream()
                .filter(robot -> robot.getLastUpdate().getSettledOrderIdsList().contains(ORDER.getOrderId()))
                .count();
    }

    private void publishDesiredState(Consumer<DesiredState.Builder> change) {
        Assignments.Builder assignments = GatewayFixture.createAssignments(true).toBuilder();
        change.accept(assignments.getStatesBuilder(0));
        fixture.publishUpdate(ViewUpdate.newBuilder().setAssignments(assignments));
        fixture.runForMillis(50);
    }

    private void runWithFrames(int seconds) {
        for (int second = 0; second < seconds; second++) {
            robots.forEach(robot -> robot.sendFrame(ReportFrame.newBuilder()));
            fixture.runForMillis(1000);
        }
    }

    private long countPrefetchingRobots() {
        return robots.stream()
                .filter(robot ->
                        robot.getLastUpdate().getDirective().getDesired().hasPrefetch())
                .count();
    }

    private IntSummaryStatistics summarizeRetryDelays() {
        return robots.stream()
                .mapToInt(robot -> robot.messages.get(robot.messages.size() - 1).getRetryAfterMillis())
                .summaryStatistics();
    }
}
