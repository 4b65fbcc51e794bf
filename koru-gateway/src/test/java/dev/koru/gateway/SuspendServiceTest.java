package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.cluster.RolloutSuspender;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.GrantRefusal;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.Revocations;
import dev.koru.protocol.wire.SuspendRequest;
import dev.koru.protocol.wire.SuspendResponse;
import dev.koru.protocol.wire.ViewUpdate;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.OrderSignatures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class SuspendServiceTest {
    private static final RevertOrder ORDER = createOrder("cluster", GatewayFixture.AUTHORITY);

    /** Serialized by the classes of 1197fe1. */
    private static final String FIRST_RELEASE_FILE =
            "CmgKB2NsdXN0ZXIRTQAAAAAAAAAaCmNvbGxpc2lvbnMiSDBGAiEAthSKdOoUts+t7n3LTQAUH4dX73O3FjlIBBV0mBVp95ECIQDg+0q5OKMJTgcygJ2h10MI5iFPr1Nae0/0R6K6xIKZzA==";

    private final GatewayFixture fixture = new GatewayFixture();
    private final GatewayFixture.Robot robot = fixture.connectAgent("canary", Hello.newBuilder());

    @Test
    void deliversAnOrderWithoutAMajority() {
        fixture.hasMajority = false;
        fixture.runForMillis(5000);

        assertThat(fixture.sendOrder(ORDER).getError()).isEmpty();
        fixture.runForMillis(10);
        assertThat(robot.getDirectiveUpdates())
                .flatMap(DirectiveUpdate::getRevertOrdersList)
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
    void repeatsAnOrderAfterARestartUntilItIsSettled() {
        fixture.sendOrder(ORDER);
        fixture.runForMillis(300_000);
        fixture.restartGateway();
        fixture.controllerRequests.clear();
        fixture.runForMillis(2000);
        assertThat(fixture.controllerRequests)
                .extracting(ControllerRequest::getRevertOrder)
                .contains(ORDER);

        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setRevocations(Revocations.newBuilder().addSettledOrderIds(ORDER.getOrderId())));
        fixture.runForMillis(100);
        fixture.controllerRequests.clear();
        fixture.runForMillis(2000);
        assertThat(fixture.controllerRequests).isNotEmpty().noneMatch(ControllerRequest::hasRevertOrder);
    }

    @Test
    void obeysAnOrderThatTheFirstReleaseStored() throws IOException {
        fixture.gatewayMachine.kill();
        fixture.gatewayMachine.getDisk().wipe();
        fixture.gatewayMachine
                .getDisk()
                .getRoot()
                .replaceFile("suspend-orders.v1", Base64.getDecoder().decode(FIRST_RELEASE_FILE));

        fixture.restartGateway();

        assertThat(fixture.connectRobot("canary")
                        .getLastUpdate()
                        .getDirective()
                        .getDesired()
                        .hasCandidate())
                .isFalse();
        assertThat(fixture.controllerRequests)
                .extracting(request -> request.getRevertOrder().getReason())
                .contains("collisions");
    }

    @ParameterizedTest
    @MethodSource("listInvalidOrders")
    void refusesAnInvalidOrder(RevertOrder order) {
        SuspendResponse response = fixture.sendOrder(order);

        assertThat(response.getError()).contains("operator key");
        assertThat(robot.getDirectiveUpdates()).hasSize(1);
    }

    @ParameterizedTest
    @MethodSource("listStatesOfALaterRollout")
    void findsARolloutWhateverRoleItsModelHas(DesiredState desired) {
        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setAssignments(Assignments.newBuilder().addStates(desired).addAllCohortStateIndexes(List.of(0, 0))));
        fixture.runForMillis(50);

        assertThat(fixture.sendRequest(SuspendRequest.getDefaultInstance()).getRolloutsList())
                .extracting(SuspendResponse.Rollout::getDigest)
                .containsExactly(GatewayFixture.CANDIDATE);
    }

    @Test
    void refusesTheRequestOfTheFirstReleasesCommand() throws IOException {
        // The first release's file has the encoding of its request.
        SuspendResponse response =
                fixture.sendRequest(SuspendRequest.parseFrom(Base64.getDecoder().decode(FIRST_RELEASE_FILE)));
        fixture.runForMillis(10);

        assertThat(response.getError()).contains("upgrade");
        assertThat(robot.getLastUpdate().getRevertOrdersList()).isEmpty();
    }

    @Test
    void commandSuspendsARolloutAgainAfterARestore() {
        fixture.publishRestoredUpdate(ViewUpdate.newBuilder()
                .setRevocations(Revocations.newBuilder().addSettledOrderIds(ORDER.getOrderId())));
        Environment operator = fixture.simulation.addMachine("operator").start();

        fixture.simulation.awaitResult(
                new RolloutSuspender(
                                operator.getNetwork(),
                                operator.createEventLoop("operator"),
                                GatewayFixture.AUTHORITY.operator())
                        .suspend(
                                List.of(new NodeAddress("gateway", "gateway", 0)),
                                HexFormat.of().toHexDigits(GatewayFixture.ROLLOUT_ID),
                                "collisions"),
                Duration.ofSeconds(10));
        fixture.runForMillis(100);

        assertThat(fixture.connectAgent("canary", Hello.newBuilder())
                        .getLastUpdate()
                        .getRevertOrdersList())
                .extracting(RevertOrder::getRolloutId)
                .containsExactly(GatewayFixture.ROLLOUT_ID);
    }

    /** Each generation has another rollout named v2, whose id is the generation. */
    @ParameterizedTest
    @CsvSource({"50, 2", "2000, 1 2"})
    void commandSuspendsTheRolloutOfTheNewestGeneration(int delayMillis, String expectedGenerations) {
        List<RevertOrder> orders = new ArrayList<>();
        List<NodeAddress> gateways = List.of(
                startScriptedGateway("outdated", 1, Duration.ZERO, order -> {}),
                startScriptedGateway("gateway", 2, Duration.ofMillis(delayMillis), orders::add));
        Environment operator = fixture.simulation.addMachine("operator").start();

        fixture.simulation.awaitResult(
                new RolloutSuspender(
                                operator.getNetwork(),
                                operator.createEventLoop("operator"),
                                GatewayFixture.AUTHORITY.operator())
                        .suspend(gateways, "v2", "collisions"),
                Duration.ofSeconds(10));

        assertThat(orders)
                .extracting(RevertOrder::getOrderId)
                .isEqualTo(Stream.of(expectedGenerations.split(" "))
                        .map(Long::parseLong)
                        .map(generation -> RevertOrders.createSuspension(
                                        "cluster", "", GatewayFixture.CANDIDATE, generation, "collisions", generation)
                                .getOrderId())
                        .toList());
    }

    private NodeAddress startScriptedGateway(
            String name, long generation, Duration delay, Consumer<RevertOrder> orderListener) {
        SuspendResponse status = SuspendResponse.newBuilder()
                .addRollouts(SuspendResponse.Rollout.newBuilder()
                        .setRolloutId(generation)
                        .setName("v2")
                        .setDigest(GatewayFixture.CANDIDATE))
                .setClusterId("cluster")
                .setTopology(GatewayFixture.TOPOLOGY)
                .setGeneration(generation)
                .build();
        Environment gateway =
                (name.equals("gateway") ? fixture.gatewayMachine : fixture.simulation.addMachine(name)).start();
        EventLoop eventLoop = gateway.createEventLoop(name);
        gateway.getNetwork()
                .listen(
                        Services.SUSPEND,
                        List.of(eventLoop),
                        connection -> GatewayFixture.createListener(request -> {
                            request.getOrdersList().forEach(orderListener);
                            eventLoop.schedule(delay, () -> connection.send(status));
                        }));
        return new NodeAddress(name, name, 0);
    }

    static List<DesiredState> listStatesOfALaterRollout() {
        ModelManifest model =
                ModelManifest.newBuilder().setDigest(GatewayFixture.CANDIDATE).build();
        DesiredState later = DesiredState.newBuilder()
                .setCandidate(ModelManifest.newBuilder().setDigest("d".repeat(64)))
                .setRolloutId(GatewayFixture.ROLLOUT_ID + 1)
                .build();
        return List.of(
                later.toBuilder().setKnownGood(model).build(),
                later.toBuilder().setPrefetch(model).build(),
                later.toBuilder().addFallbacks(model).build());
    }

    static List<RevertOrder> listInvalidOrders() {
        return List.of(
                createOrder("cluster", ClusterAuthority.create()),
                createOrder("other", GatewayFixture.AUTHORITY),
                ORDER.toBuilder().setRolloutId(78).build(),
                ORDER.toBuilder().clearSignature().build());
    }

    private static RevertOrder createOrder(String clusterId, ClusterAuthority authority) {
        return OrderSignatures.signAsOperator(
                RevertOrders.createSuspension(
                        clusterId, GatewayFixture.CANDIDATE, GatewayFixture.ROLLOUT_ID, "collisions"),
                authority.operator());
    }
}
