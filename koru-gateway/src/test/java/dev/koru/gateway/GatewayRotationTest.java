package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.cluster.SuspendClient;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.NodeKeys;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.Revocations;
import dev.koru.protocol.wire.SuspendRequest;
import dev.koru.protocol.wire.SuspendResponse;
import dev.koru.protocol.wire.ViewUpdate;
import dev.koru.runtime.Environment;
import dev.koru.runtime.NodeAddress;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.OrderSignatures;
import dev.koru.security.RootRole;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The orders that a gateway accepts once the first roots are retired, and from emergency keys. */
class GatewayRotationTest {
    private static final ClusterAuthority RETIRED = GatewayFixture.AUTHORITY
            .rotateRoots(RootRole.values())
            .retireRoots(EnumSet.allOf(RootRole.class), List.of(), List.of());

    private final GatewayFixture fixture = new GatewayFixture();

    @BeforeEach
    void retireRoots() {
        NodeKeys keys = RETIRED.getIssuer().issueNodeKeys("node", List.of("node"), false);
        fixture.installKeys(
                keys.toBuilder().setChain(RETIRED.chain().getMessage()).build());
        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setSettings(ClusterSettings.newBuilder().setFeatureLevel(FeatureLevels.SEVENTH)));
        fixture.runForMillis(100);
    }

    @Test
    void refusesTheRetiredOperatorKey() {
        assertThat(fixture.sendOrder(OrderSignatures.signAsOperator(createOrder(), GatewayFixture.AUTHORITY.operator()))
                        .getError())
                .isNotEmpty();
        assertThat(fixture.sendOrder(OrderSignatures.signAsOperator(createOrder(), RETIRED.operator()))
                        .getError())
                .isEmpty();
    }

    @Test
    void admitsARobotThatHoldsAnOrderOfARetiredKeyWithoutPassingItOn() {
        GatewayFixture.Robot robot =
                fixture.connectAgent("canary", Hello.newBuilder().addHeldOrders(signWithRetiredNodeKey()));
        fixture.runForMillis(2000);

        assertThat(robot.getRejections()).isEmpty();
        assertThat(robot.getLastUpdate().getSettledOrderIdsList()).isEmpty();
        assertThat(fixture.controllerRequests).noneMatch(ControllerRequest::hasRevertOrder);
    }

    @Test
    void signsTheOrderOfAControllerThatHasMissedTheRetirement() {
        GatewayFixture.Robot robot = fixture.connectAgent("canary", Hello.newBuilder());

        fixture.sendFromController(signWithRetiredNodeKey());

        assertThat(robot.getLastUpdate().getRevertOrdersList())
                .singleElement()
                .matches(GatewayRotationTest::isAuthentic);
    }

    @Test
    void signsASuspensionInTheNameOfAnEmergencyKey() {
        GatewayFixture.Robot robot = fixture.connectAgent("canary", Hello.newBuilder());

        assertThat(requestSuspension("alice", 0).getLacksRollout()).isTrue();
        requestSuspension("bob", GatewayFixture.ROLLOUT_ID);

        assertThat(robot.getLastUpdate().getRevertOrdersList())
                .singleElement()
                .matches(order -> isAuthentic(order) && order.getActor().equals("bob") && order.getEmergency());
    }

    @Test
    void refusesARevokedEmergencyKey() {
        fixture.publishUpdate(
                ViewUpdate.newBuilder().setRevocations(Revocations.newBuilder().addTokenNames("alice")));
        fixture.runForMillis(100);

        assertThat(requestSuspension("alice", GatewayFixture.ROLLOUT_ID).getError())
                .contains("'alice' is revoked");
        assertThat(fixture.controllerRequests).noneMatch(ControllerRequest::hasRevertOrder);
    }

    private SuspendResponse requestSuspension(String keyName, long rolloutId) {
        Environment holder = fixture.simulation.addMachine(keyName).start();
        SuspendRequest request = SuspendRequest.newBuilder()
                .setSuspension(SuspendRequest.Suspension.newBuilder().setRolloutId(rolloutId))
                .build();
        SuspendResponse response = fixture.simulation.awaitResult(
                SuspendClient.send(
                        holder.getNetwork(),
                        holder.createEventLoop(keyName),
                        Services.SUSPEND,
                        new NodeAddress("gateway", "gateway", 0),
                        request),
                Duration.ofSeconds(10));
        fixture.runForMillis(100);
        return response;
    }

    private static boolean isAuthentic(RevertOrder order) {
        return OrderSignatures.isAuthentic(order, RETIRED.getTrustRoots());
    }

    private static RevertOrder signWithRetiredNodeKey() {
        return OrderSignatures.signAsNode(createOrder(), GatewayFixture.NODE_CREDENTIALS.identity());
    }

    private static RevertOrder.Builder createOrder() {
        return RevertOrders.createSuspension("cluster", GatewayFixture.CANDIDATE, GatewayFixture.ROLLOUT_ID, "");
    }
}
