package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.Revocations;
import dev.koru.protocol.wire.ViewUpdate;
import dev.koru.security.Credentials;
import dev.koru.security.OrderSignatures;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayOrderTest {
    private static final RevertOrder ORDER = signOrder(GatewayFixture.ROLLOUT_ID, GatewayFixture.NODE_CREDENTIALS);

    private final GatewayFixture fixture = new GatewayFixture();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversAnOrderAtOnceAlthoughTheDiskHangs(boolean standby) {
        GatewayFixture.Robot robot =
                fixture.connectAgent("canary", Hello.newBuilder().setStandby(standby));
        fixture.gatewayMachine.setWorkerDelay(Duration.ofHours(1));

        fixture.sendFromController(ORDER.toBuilder()
                .setCommand(ByteString.copyFromUtf8("evidence"))
                .build());

        assertThat(robot.getLastUpdate().getRevertOrdersList()).containsExactly(ORDER);
        assertThat(fixture.controllerRequests).noneMatch(ControllerRequest::hasStoredOrderId);
    }

    @ParameterizedTest
    @ValueSource(strings = {"canary", "control"})
    void receiptTellsWhetherAnAffectedRobotIsConnected(String robotName) {
        fixture.connectAgent(robotName, Hello.newBuilder());

        fixture.sendFromController(ORDER);
        fixture.runForMillis(500);

        assertThat(fixture.controllerRequests)
                .filteredOn(ControllerRequest::hasStoredOrderId)
                .extracting(ControllerRequest::getMissesAffectedRobots)
                .containsOnly(robotName.equals("control"));
    }

    @Test
    void robotWithTheModelFromAnotherRolloutIsNotAffected() {
        fixture.connectAgent("canary", Hello.newBuilder());

        fixture.sendFromController(signOrder(GatewayFixture.ROLLOUT_ID + 1, GatewayFixture.NODE_CREDENTIALS));
        fixture.runForMillis(500);

        assertThat(fixture.controllerRequests)
                .filteredOn(ControllerRequest::hasStoredOrderId)
                .extracting(ControllerRequest::getMissesAffectedRobots)
                .containsOnly(true);
    }

    @Test
    void omitsAnUnchangedDirectiveFromAnOrder() {
        GatewayFixture.Robot robot = fixture.connectAgent("canary", Hello.newBuilder());

        fixture.sendFromController(ORDER);

        assertThat(robot.getDirectiveUpdates())
                .extracting(DirectiveUpdate::hasDirective, DirectiveUpdate::getRevertOrdersCount)
                .containsExactly(tuple(true, 0), tuple(false, 1));
    }

    @Test
    void sendsAnOrderOnlyToTheCohortsThatItNames() {
        GatewayFixture.Robot canary = fixture.connectAgent("canary", Hello.newBuilder());
        GatewayFixture.Robot control = fixture.connectAgent("control", Hello.newBuilder());
        RevertOrder order =
                ORDER.toBuilder().addStableCohortIds(0).addStableCohortIds(99).build();

        fixture.sendFromController(order);
        control.sendEverySecond(1, 1);

        assertThat(canary.getLastUpdate().getRevertOrdersList()).containsExactly(order);
        assertThat(control.getDirectiveUpdates()).hasSize(1);
    }

    @Test
    void limitsTheTotalSizeOfTheOrdersInOneUpdate() {
        RevertOrder.Builder order = ORDER.toBuilder()
                .addAllStableCohortIds(IntStream.range(0, 2700).boxed().toList());
        assertThat(order.build().getSerializedSize()).isLessThan(RevertOrders.MAX_ORDER_BYTES);
        IntStream.rangeClosed(1, 128)
                .forEach(orderId -> fixture.sendFromController(
                        order.setOrderId(orderId).setRolloutId(orderId).build()));

        DirectiveUpdate update =
                fixture.connectAgent("canary", Hello.newBuilder()).getLastUpdate();

        assertThat(update.getSerializedSize()).isBetween(512 * 1024, 1024 * 1024);
    }

    @Test
    void deliversAnAcknowledgedOrderAfterAPowerLossWithoutAController() {
        fixture.sendFromController(ORDER);
        fixture.simulation.runUntil(
                () -> fixture.controllerRequests.stream().anyMatch(ControllerRequest::hasStoredOrderId),
                Duration.ofSeconds(1));

        restartAlone();

        assertThat(fixture.connectAgent("canary", Hello.newBuilder())
                        .getLastUpdate()
                        .getRevertOrdersList())
                .containsExactly(ORDER);
    }

    @Test
    void deliversASavedRollbackAfterAPowerLossWithoutAController() {
        fixture.publishView(false);
        fixture.runForMillis(100);

        restartAlone();

        Directive directive = fixture.connectRobot("canary").getLastUpdate().getDirective();
        assertThat(directive.getStamp()).isEqualTo(GatewayFixture.createStamp(2));
        assertThat(directive.getDesired().hasCandidate()).isFalse();
    }

    @Test
    void admitsNoRobotFromACorruptView() {
        fixture.gatewayMachine.getDisk().corruptFile(path -> path.contains("gateway-view"));

        restartAlone();

        assertThat(fixture.connectRobot("canary").getRejections())
                .containsExactly("the gateway has not reached a controller yet");
    }

    @Test
    void revokesTheModelForAnAgentThatIgnoresOrders() {
        GatewayFixture.Robot robot = fixture.connectRobot("canary");

        fixture.sendFromController(ORDER);

        Directive directive = robot.getLastUpdate().getDirective();
        assertThat(directive.getStamp()).isEqualTo(GatewayFixture.createStamp(1));
        assertThat(directive.getDesired().hasCandidate()).isFalse();
        assertThat(directive.getDesired().getRevokedDigestsList()).containsExactly(GatewayFixture.CANDIDATE);
    }

    @Test
    void grantsTheModelOfALaterRollout() {
        GatewayFixture.Robot robot = fixture.connectRobot("canary");
        robot.sendEverySecond(1, 1);

        fixture.sendFromController(signOrder(GatewayFixture.ROLLOUT_ID - 1, GatewayFixture.NODE_CREDENTIALS));
        robot.requestGrant();

        assertThat(robot.messages)
                .anyMatch(message ->
                        message.getGrant().getDirective().getDesired().hasCandidate());
    }

    @Test
    void passesAHeldOrderToTheControllersAndReportsItsSettlement() {
        GatewayFixture.Robot robot =
                fixture.connectAgent("canary", Hello.newBuilder().addHeldOrders(ORDER));
        fixture.runForMillis(50);
        assertThat(fixture.controllerRequests)
                .extracting(ControllerRequest::getRevertOrder)
                .contains(ORDER);
        assertThat(robot.getLastUpdate().getSettledOrderIdsList()).isEmpty();

        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setRevocations(Revocations.newBuilder().addSettledOrderIds(ORDER.getOrderId())));
        fixture.runForMillis(50);

        assertThat(robot.getLastUpdate().getRevertOrdersList()).isEmpty();
        assertThat(robot.getLastUpdate().getSettledOrderIdsList()).containsExactly(ORDER.getOrderId());
    }

    @Test
    void rejectsARobotWhoseOrderHasARobotsSignature() {
        RevertOrder order =
                signOrder(GatewayFixture.ROLLOUT_ID, GatewayFixture.AUTHORITY.issueRobotCredentials("control"));

        GatewayFixture.Robot robot =
                fixture.connectAgent("control", Hello.newBuilder().addHeldOrders(order));
        fixture.runForMillis(2000);

        assertThat(robot.getRejections()).singleElement().asString().contains("not signed by a node");
        assertThat(fixture.controllerRequests).noneMatch(ControllerRequest::hasRevertOrder);
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 200", "false, 0", "false, 100", "false, 200"})
    void otherOrdersDoNotDisplaceTheOneThatRevertsTheRobot(boolean repeated, int position) {
        for (int index = 0; index <= 200; index++) {
            fixture.sendFromController(
                    index == position
                            ? ORDER
                            : RevertOrder.newBuilder()
                                    .setOrderId(index + 1)
                                    .setDigest("%064x".formatted(repeated ? 0 : index))
                                    .build());
        }

        // The agent keeps the last 64.
        assertThat(fixture.connectAgent("canary", Hello.newBuilder())
                        .getLastUpdate()
                        .getRevertOrdersList())
                .contains(ORDER)
                .hasSize(repeated ? 2 : 64);
        assertThat(fixture.connectRobot("canary")
                        .getLastUpdate()
                        .getDirective()
                        .getDesired()
                        .hasCandidate())
                .isFalse();
    }

    @Test
    void deliversARepetitionOnceTheFirstOrderIsSettled() {
        RevertOrder repetition = ORDER.toBuilder().setOrderId(2).build();
        fixture.sendFromController(ORDER);
        fixture.sendFromController(repetition);
        GatewayFixture.Robot robot = fixture.connectAgent("canary", Hello.newBuilder());

        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setRevocations(Revocations.newBuilder().addSettledOrderIds(ORDER.getOrderId())));
        robot.sendEverySecond(1, 1);

        assertThat(robot.getLastUpdate().getRevertOrdersList()).containsExactly(repetition);
    }

    @Test
    void relaysTheNewestOrderAtOnceAndEveryOrderInTime() {
        List<RevertOrder> orders = IntStream.rangeClosed(1, 200)
                .mapToObj(
                        id -> ORDER.toBuilder().setOrderId(id).setRolloutId(id).build())
                .toList();
        Random random = new Random(1);
        Set<RevertOrder> relayed = new HashSet<>();
        for (int round = 0; round < 60; round++) {
            List<RevertOrder> selected = OrderSelection.selectForGateway(orders, random);
            assertThat(selected).hasSize(64).endsWith(orders.get(199));
            relayed.addAll(selected);
        }

        assertThat(relayed).hasSameElementsAs(orders);
    }

    private void restartAlone() {
        fixture.simulation.getNetwork().partition(List.of("gateway"), List.of("server"));
        fixture.gatewayMachine.losePower();
        fixture.restartGateway();
    }

    private static RevertOrder signOrder(long rolloutId, Credentials issuer) {
        return OrderSignatures.signAsNode(
                RevertOrders.createSuspension("cluster", GatewayFixture.CANDIDATE, rolloutId, ""), issuer.identity());
    }
}
