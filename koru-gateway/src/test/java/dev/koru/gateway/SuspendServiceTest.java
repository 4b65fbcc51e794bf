package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.GrantRefusal;
import dev.koru.protocol.wire.SuspendOrder;
import dev.koru.protocol.wire.SuspendResponse;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Signatures;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SuspendServiceTest {
    private static final SuspendOrder ORDER = createOrder("cluster", GatewayFixture.AUTHORITY);

    private final GatewayFixture fixture = new GatewayFixture();
    private final GatewayFixture.Robot robot = fixture.connectRobot("canary");

    @Test
    void deliversAnOrderWithoutAMajority() {
        fixture.hasMajority = false;
        fixture.runForMillis(5000);

        assertThat(fixture.sendOrder(ORDER).getRollouts(0).getSuspended()).isTrue();
        fixture.runForMillis(10);
        assertThat(robot.getDirectiveUpdates())
                .flatMap(DirectiveUpdate::getSuspendOrdersList)
                .containsExactly(ORDER);
    }

    @Test
    void refusesGrantsForASuspendedRollout() {
        robot.sendEverySecond(1, 1);
        fixture.sendOrder(ORDER);
        robot.requestGrant();

        assertThat(robot.getRefusalReasons()).containsExactly(GrantRefusal.Reason.REASON_NOT_DESIRED);
    }

    @Test
    void repeatsAnOrderAfterARestartUntilTheRolloutEnds() {
        fixture.sendOrder(ORDER);
        fixture.runForMillis(300_000);
        fixture.restartGateway();
        fixture.controllerRequests.clear();
        fixture.runForMillis(2000);
        assertThat(fixture.controllerRequests)
                .extracting(ControllerRequest::getSuspendOrder)
                .contains(ORDER);

        fixture.publishView(false);
        fixture.runForMillis(160_000);
        fixture.controllerRequests.clear();
        fixture.runForMillis(2000);
        assertThat(fixture.controllerRequests).isNotEmpty().noneMatch(ControllerRequest::hasSuspendOrder);
    }

    @ParameterizedTest
    @MethodSource("listInvalidOrders")
    void refusesAnInvalidOrder(SuspendOrder order) {
        SuspendResponse response = fixture.sendOrder(order);

        assertThat(response.getError()).contains("operator key");
        assertThat(response.getRollouts(0).getSuspended()).isFalse();
    }

    static List<SuspendOrder> listInvalidOrders() {
        return List.of(
                createOrder("cluster", ClusterAuthority.create()),
                createOrder("other", GatewayFixture.AUTHORITY),
                ORDER.toBuilder().setRolloutId(78).build(),
                ORDER.toBuilder().clearSignature().build());
    }

    private static SuspendOrder createOrder(String clusterId, ClusterAuthority authority) {
        return Signatures.signSuspendOrder(clusterId, GatewayFixture.ROLLOUT_ID, "collisions", authority.operator());
    }
}
