package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.Revocations;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.protocol.wire.ViewUpdate;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each of the two shards has about 800 canaries, so its standby delay is about 80 ms. */
class StandbyDelayTest {
    private static final int ROBOT_COUNT = 1600;
    private static final RevertOrder ORDER = RevertOrders.createSuspension(
                    "cluster", GatewayFixture.CANDIDATE, GatewayFixture.ROLLOUT_ID, "test")
            .build();

    private final GatewayFixture fixture = new GatewayFixture();
    private final List<GatewayFixture.Robot> robots;
    private final GatewayFixture.Robot standby;

    StandbyDelayTest() {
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
                .map(name -> fixture.connectAgent(
                        name, Hello.newBuilder().setStandby(true).setActiveGatewayName("active")))
                .toList();
        standby = connected.get(0);
        robots = connected.subList(1, ROBOT_COUNT);
        robots.forEach(robot -> robot.connection.send(RobotMessage.newBuilder()
                .setHello(Hello.newBuilder().setBootId(5))
                .build()));
        fixture.runForMillis(50);
        connected.forEach(robot -> robot.messages.clear());
        fixture.sendFromController(ORDER);
    }

    @Test
    void orderReachesStandbyAfterTheDelay() {
        assertThat(robots).allMatch(robot -> robot.getLastUpdate().getRevertOrdersCount() == 1);
        assertThat(standby.getDirectiveUpdates()).isEmpty();

        fixture.runForMillis(60);

        assertThat(standby.getLastUpdate().getRevertOrdersList()).containsExactly(ORDER);
    }

    @Test
    void standbyWaitsFourTimesAsLongOnceEveryGatewayHasTheOrder() {
        fixture.reportDelivery(ORDER);
        fixture.runForMillis(200);
        assertThat(standby.getDirectiveUpdates()).isEmpty();

        fixture.runForMillis(150);

        assertThat(standby.getLastUpdate().getRevertOrdersList()).containsExactly(ORDER);
    }

    @Test
    void standbyGoesFirstIfItsActiveGatewayLacksTheOrder() {
        fixture.reportDelivery(ORDER, "active");

        fixture.runForMillis(60);

        assertThat(standby.getLastUpdate().getRevertOrdersList()).containsExactly(ORDER);
    }

    @Test
    void standbyWaitsIfAnyReplicaHasHeardFromItsActiveGateway() {
        fixture.reportDelivery(ORDER, "other");
        fixture.reportDelivery(ORDER, "active", "other");

        fixture.runForMillis(200);

        assertThat(standby.getDirectiveUpdates()).isEmpty();
    }

    @Test
    void undeliveredOrderEndsTheLongerDelay() {
        RevertOrder recall = RevertOrders.createSuspension("cluster", GatewayFixture.CANDIDATE, 0, "test")
                .build();
        fixture.reportDelivery(ORDER);
        fixture.runForMillis(60);

        fixture.sendFromController(recall);
        fixture.runForMillis(60);

        assertThat(standby.getLastUpdate().getRevertOrdersList()).contains(recall);
    }

    @Test
    void savedDirectiveWaitsWithTheStandbys() {
        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setAssignments(GatewayFixture.createAssignments(false))
                .setRevocations(Revocations.newBuilder().addSettledOrderIds(ORDER.getOrderId())));
        fixture.runForMillis(5);
        GatewayFixture.Robot robot = robots.get(0);
        robot.sendFrame(GatewayFixture.Robot.createFrame(1));
        fixture.runForMillis(10);
        assertThat(robot.getDirectiveUpdates()).hasSize(1);
        assertThat(standby.getDirectiveUpdates()).isEmpty();

        fixture.runForMillis(50);

        assertThat(robot.getLastUpdate().getSettledOrderIdsList()).containsExactly(ORDER.getOrderId());
        assertThat(standby.getLastUpdate().getDirective().getDesired().hasKnownGood())
                .isTrue();
        assertThat(standby.getLastUpdate().getDirective().getDesired().hasCandidate())
                .isFalse();
    }
}
