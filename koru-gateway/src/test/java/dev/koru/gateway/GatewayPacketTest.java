package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.FleetChange;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.SequenceRange;
import dev.koru.protocol.wire.SiteCache;
import dev.koru.protocol.wire.ViewUpdate;
import dev.koru.runtime.Port;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayPacketTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final GatewayFixture.Robot robot = fixture.connectAgent("canary", Hello.newBuilder());

    @Test
    void acknowledgesOnlyOnRequest() {
        robot.sendEverySecond(1, 2);
        assertThat(robot.getAcknowledgements()).isEmpty();

        robot.sendFrame(GatewayFixture.Robot.createFrame(3).setAcknowledgementRequested(true));
        fixture.runForMillis(50);

        assertThat(robot.getAcknowledgements())
                .extracting(Acknowledgement::getSummarySequence)
                .containsExactly(2L);
        Acknowledgement answer = robot.getAcknowledgements().get(0);
        assertThat(answer.getEarlierDelaysMillis(0) - answer.getDelayMillis()).isBetween(900, 1100);
    }

    @Test
    void demotedSessionStoresNothingUntilItIsActiveAgain() {
        robot.sendHello(Hello.newBuilder().setStandby(true));
        robot.sendEverySecond(1, 1);
        robot.sendHello(Hello.newBuilder());
        robot.sendEverySecond(2, 2);
        fixture.runForMillis(2000);

        assertThat(robot.getAcknowledgements())
                .flatMap(Acknowledgement::getRangesList)
                .extracting(SequenceRange::getFirstSequence)
                .containsExactly(2L);
    }

    @Test
    void reportsIsolationWithinHalfASecondButNotASilentPartition() {
        fixture.simulation.getNetwork().partition(List.of("gateway"), List.of("server"), Port.INGEST);
        fixture.runForMillis(1000);
        assertThat(robot.getAcknowledgements()).isEmpty();

        fixture.simulation.getNetwork().partition(List.of("gateway"), List.of("server"));
        fixture.runForMillis(500);

        assertThat(robot.getAcknowledgements())
                .extracting(Acknowledgement::getDegraded)
                .containsExactly(true);
    }

    @Test
    void sendsTheAddressesOnlyToARobotThatLacksThem() {
        ClusterAddresses addresses = robot.getLastUpdate().getAddresses();
        assertThat(addresses.getGatewaysList())
                .extracting(ClusterAddresses.Address::getHost)
                .containsExactly("gateway");

        GatewayFixture.Robot other =
                fixture.connectAgent("control", Hello.newBuilder().setAddressListId(addresses.getListId()));

        assertThat(other.getLastUpdate().hasAddresses()).isFalse();
    }

    @Test
    void announcesTheCacheOfTheRobotsSite() {
        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setSettings(ClusterSettings.newBuilder()
                        .addSiteCaches(
                                SiteCache.newBuilder().setRobotName("control").setHost("cache.local"))
                        .addSiteCaches(
                                SiteCache.newBuilder().setRobotName("retired").setHost("elsewhere"))));
        fixture.runForMillis(50);

        assertThat(robot.getLastUpdate().getAddresses().getSiteCachesList())
                .extracting(ClusterAddresses.Address::getHost)
                .containsExactly("cache.local");
    }

    @Test
    void pacesTheStartOfAStageButNotItsRollback() {
        List<GatewayFixture.Robot> robots = connectStandbysBeyondTheBurst();

        fixture.publishAssignments(true);
        assertThat(robots).anyMatch(GatewayPacketTest::hasCandidate).anyMatch(other -> !hasCandidate(other));
        robots.forEach(other -> other.sendFrame(ReportFrame.newBuilder().setLeaseNonce(1)));
        fixture.runForMillis(50);
        assertThat(robots).allMatch(GatewayPacketTest::hasCandidate);

        fixture.publishAssignments(false);
        assertThat(robots).noneMatch(GatewayPacketTest::hasCandidate);
    }

    @Test
    void sendsAnOrderOnAStandbyThatHasNotAnnouncedTheCandidate() {
        List<GatewayFixture.Robot> robots = connectStandbysBeyondTheBurst();
        fixture.publishAssignments(true);

        fixture.sendFromController(
                RevertOrders.createSuspension("cluster", GatewayFixture.CANDIDATE, GatewayFixture.ROLLOUT_ID, "")
                        .build());

        assertThat(robots).allMatch(other -> other.getLastUpdate().getRevertOrdersCount() == 1);
    }

    @Test
    void sendsTheNewStampOnAStandbyThatSkippedTheCandidate() {
        List<GatewayFixture.Robot> robots = connectStandbysBeyondTheBurst();
        fixture.publishAssignments(true);

        fixture.publishAssignments(false);

        assertThat(robots)
                .extracting(other -> other.getLastUpdate().getDirective().getStamp())
                .containsOnly(fixture.connectRobot("control")
                        .getLastUpdate()
                        .getDirective()
                        .getStamp());
    }

    @Test
    void sendsALossProbeOnlyBehindAWithdrawalThatHasNotArrived() {
        robot.messages.clear();
        fixture.publishAssignments(false);
        fixture.publishAssignments(true);
        assertThat(robot.messages).hasSize(2).allMatch(GatewayMessage::hasDirectiveUpdate);
        robot.messages.clear();

        fixture.simulation.getNetwork().partition(List.of("gateway"), List.of("canary"));
        fixture.publishAssignments(false);
        fixture.simulation.getNetwork().heal();
        fixture.runForMillis(50);

        assertThat(robot.messages)
                .extracting(GatewayMessage::getBodyCase)
                .containsExactly(GatewayMessage.BodyCase.DIRECTIVE_UPDATE, GatewayMessage.BodyCase.ACKNOWLEDGEMENT);
    }

    @Test
    void largeFleetGetsTheLongerSummaryPeriod() {
        GatewayFixture.Robot robot = fixture.connectRobot("control");
        robot.waitForHeartbeat();
        addRobots(FleetView.LARGE_FLEET_ROBOT_COUNT);
        robot.waitForHeartbeat();

        assertThat(robot.getAcknowledgements())
                .extracting(Acknowledgement::getSummaryPeriodMillis)
                .startsWith(0)
                .endsWith(2000);
    }

    @Test
    void largeFleetDelaysTheHeartbeatsOfOnlyTheRobotsThatAcceptIt() {
        GatewayFixture.Robot accepting =
                fixture.connectAgent("control", Hello.newBuilder().setAcceptsAcknowledgementDelay(true));
        addRobots(RobotLimits.ACKNOWLEDGEMENT_DELAY_ROBOT_COUNT);
        fixture.runForMillis(50);
        List.of(robot, accepting)
                .forEach(sender -> sender.sendFrame(ReportFrame.newBuilder().setAcknowledgementRequested(true)));

        fixture.runForMillis(4200);
        assertThat(robot.getAcknowledgements())
                .extracting(Acknowledgement::getAcknowledgementDelayMillis)
                .containsExactly(0, 0);
        assertThat(accepting.getAcknowledgements())
                .extracting(Acknowledgement::getAcknowledgementDelayMillis)
                .containsExactly(2000);

        fixture.runForMillis(350);
        assertThat(accepting.getAcknowledgements()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"6, false", "7, true"})
    void largeFleetHasTheDoublePeriodAndALongerIdleTimeoutFromLevelSeven(int featureLevel, boolean expected) {
        GatewayFixture.Robot accepting =
                fixture.connectAgent("control", Hello.newBuilder().setAcceptsAcknowledgementDelay(true));
        addRobots(RobotLimits.ACKNOWLEDGEMENT_DELAY_ROBOT_COUNT);
        fixture.publishUpdate(
                ViewUpdate.newBuilder().setSettings(ClusterSettings.newBuilder().setFeatureLevel(featureLevel)));
        fixture.runForMillis(50);
        List.of(robot, accepting)
                .forEach(sender -> sender.sendFrame(ReportFrame.newBuilder().setAcknowledgementRequested(true)));

        fixture.runForMillis(9000);
        assertThat(robot.getAcknowledgements()).isNotEmpty().noneMatch(Acknowledgement::getPermitsDoublePeriod);
        assertThat(robot.connection.isOpen()).isFalse();
        assertThat(accepting.getAcknowledgements().get(0).getPermitsDoublePeriod())
                .isEqualTo(expected);
        assertThat(accepting.connection.isOpen()).isEqualTo(expected);

        fixture.runForMillis(1500);
        assertThat(accepting.connection.isOpen()).isFalse();
    }

    private List<GatewayFixture.Robot> connectStandbysBeyondTheBurst() {
        fixture.publishView(false);
        return addRobots(1100).stream()
                .map(name -> fixture.connectAgent(name, Hello.newBuilder().setStandby(true)))
                .toList();
    }

    private List<String> addRobots(int robotCount) {
        List<String> names = IntStream.range(0, robotCount)
                .mapToObj(index -> "robot-" + index)
                .toList();
        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setFleetChange(FleetChange.newBuilder()
                        .setAdditions(FleetTable.newBuilder()
                                .addAllRobotNames(names)
                                .addAllRobotCohortIds(Collections.nCopies(names.size(), 0)))));
        return names;
    }

    private static boolean hasCandidate(GatewayFixture.Robot robot) {
        return robot.getLastUpdate().getDirective().getDesired().hasCandidate();
    }
}
