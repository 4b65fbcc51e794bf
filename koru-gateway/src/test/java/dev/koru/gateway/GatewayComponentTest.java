package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.Components;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.Capability;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.GrantRefusal;
import dev.koru.protocol.wire.GrantRequest;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.MonitoredRollout;
import dev.koru.protocol.wire.MonitoredRollouts;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.protocol.wire.SuspendRequest;
import dev.koru.protocol.wire.ViewUpdate;
import dev.koru.security.OrderSignatures;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The robot "canary" has a candidate in "main" and in "grasping". */
class GatewayComponentTest {
    private static final String GRASPING = "grasping";
    private static final String DIGEST = "d".repeat(64);
    private static final long ROLLOUT_ID = 88;

    private final GatewayFixture fixture = new GatewayFixture();

    @BeforeEach
    void publishComponent() {
        DesiredState control = DesiredState.newBuilder()
                .setKnownGood(ModelManifest.newBuilder().setDigest("b".repeat(64)))
                .build();
        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setSettings(ClusterSettings.newBuilder().setFeatureLevel(FeatureLevels.SEVENTH))
                .setRollouts(MonitoredRollouts.newBuilder()
                        .addRollouts(MonitoredRollout.newBuilder()
                                .setRolloutId(ROLLOUT_ID)
                                .setComponent(GRASPING)
                                .setDigest(DIGEST)))
                .setAssignments(GatewayFixture.createAssignments(true).toBuilder()
                        .putComponentAssignments(
                                GRASPING,
                                Assignments.newBuilder()
                                        .addStates(control.toBuilder()
                                                .setCandidate(ModelManifest.newBuilder()
                                                        .setDigest(DIGEST))
                                                .setRolloutId(ROLLOUT_ID))
                                        .addStates(control)
                                        .addAllCohortStateIndexes(List.of(0, 1))
                                        .build())));
        fixture.runForMillis(50);
    }

    @Test
    void grantsAndRenewsBothCandidates() {
        GatewayFixture.Robot robot = connectCanary();
        robot.sendEverySecond(1, 2);

        requestGrant(robot, Components.MAIN, GatewayFixture.CANDIDATE);
        requestGrant(robot, GRASPING, DIGEST);
        fixture.runForMillis(2500);

        assertThat(robot.getLastUpdate().getCapabilitiesList()).contains(Capability.CAPABILITY_COMPONENTS);
        assertThat(robot.getMessages(
                        GatewayMessage::hasGrant, message -> message.getGrant().getComponent()))
                .containsExactlyInAnyOrder(Components.MAIN, GRASPING);
        assertThat(getLastAcknowledgement(robot).getLeaseRolloutId()).isEqualTo(GatewayFixture.ROLLOUT_ID);
        assertThat(getLastAcknowledgement(robot).getComponentLeaseRolloutIdsMap())
                .isEqualTo(Map.of(GRASPING, ROLLOUT_ID));
    }

    @Test
    void refusesTheModelOfAnotherComponent() {
        GatewayFixture.Robot robot = connectCanary();
        robot.sendEverySecond(1, 2);

        requestGrant(robot, GRASPING, GatewayFixture.CANDIDATE);
        requestGrant(robot, "unknown", DIGEST);
        fixture.runForMillis(100);

        assertThat(robot.getRefusalReasons())
                .containsExactly(GrantRefusal.Reason.REASON_NOT_DESIRED, GrantRefusal.Reason.REASON_NOT_DESIRED);
    }

    @Test
    void anOrderEndsOnlyTheGrantsAndLeasesOfItsComponent() {
        GatewayFixture.Robot robot = connectCanary();
        robot.sendEverySecond(1, 2);
        RevertOrder order = createOrder(GRASPING);

        fixture.sendFromController(order);
        assertThat(robot.getLastUpdate().getRevertOrdersList()).containsExactly(order);
        requestGrant(robot, GRASPING, DIGEST);
        fixture.runForMillis(2500);

        assertThat(robot.getRefusalReasons()).containsExactly(GrantRefusal.Reason.REASON_NOT_DESIRED);
        assertThat(getLastAcknowledgement(robot).getLeaseRolloutId()).isEqualTo(GatewayFixture.ROLLOUT_ID);
        assertThat(getLastAcknowledgement(robot).getComponentLeaseRolloutIdsMap())
                .isEmpty();
    }

    @Test
    void deliversTheOrderOfAComponentThatTheViewLacks() {
        GatewayFixture.Robot robot = connectCanary();
        RevertOrder order = createOrder("navigation");

        fixture.sendFromController(order);

        assertThat(robot.getLastUpdate().getRevertOrdersList()).containsExactly(order);
    }

    @Test
    void anAgentWithoutTheCapabilityLearnsOnlyOfMain() {
        GatewayFixture.Robot robot = fixture.connectAgent("canary", Hello.newBuilder());

        fixture.sendFromController(createOrder(GRASPING));
        robot.sendEverySecond(1, 2);

        assertThat(robot.getDirectiveUpdates()).singleElement().satisfies(update -> {
            assertThat(update.getDirective().getComponentsList()).isEmpty();
            assertThat(update.getRevertOrdersList()).isEmpty();
        });
    }

    @Test
    void refusesASuspensionThatLacksTheComponent() {
        assertThat(fixture.sendOrder(createOrder(Components.MAIN)).getError()).contains("predates components");
        assertThat(fixture.sendOrder(createOrder(GRASPING)).getError()).isEmpty();
    }

    @Test
    void signsTheSuspensionOfAComponentForAnEmergencyKey() {
        GatewayFixture.Robot robot = connectCanary();

        SuspendRequest request = SuspendRequest.newBuilder()
                .setSuspension(SuspendRequest.Suspension.newBuilder().setRolloutId(ROLLOUT_ID))
                .build();
        assertThat(fixture.sendRequest(request).getError()).isEmpty();
        fixture.runForMillis(100);

        assertThat(robot.getLastUpdate().getRevertOrdersList()).singleElement().satisfies(order -> {
            assertThat(order.getComponent()).isEqualTo(GRASPING);
            assertThat(order.getDigest()).isEqualTo(DIGEST);
            assertThat(order.getEmergency()).isTrue();
        });
    }

    private GatewayFixture.Robot connectCanary() {
        return fixture.connectAgent("canary", Hello.newBuilder().addCapabilities(Capability.CAPABILITY_COMPONENTS));
    }

    private static RevertOrder createOrder(String component) {
        return OrderSignatures.signAsOperator(
                RevertOrders.createSuspension("cluster", component, DIGEST, ROLLOUT_ID, "collisions", 1),
                GatewayFixture.AUTHORITY.operator());
    }

    private static void requestGrant(GatewayFixture.Robot robot, String component, String digest) {
        robot.connection.send(RobotMessage.newBuilder()
                .setGrantRequest(GrantRequest.newBuilder()
                        .setNonce(1 + component.length())
                        .setComponent(component)
                        .setDigest(digest))
                .build());
    }

    private static Acknowledgement getLastAcknowledgement(GatewayFixture.Robot robot) {
        return robot.getAcknowledgements().get(robot.getAcknowledgements().size() - 1);
    }
}
