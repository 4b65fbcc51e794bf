package dev.koru.controller.replica;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.access.EnrollmentRequest;
import dev.koru.api.access.Role;
import dev.koru.api.access.TokenRequest;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.RetryRequest;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.cluster.ClusterView;
import dev.koru.cluster.ControllerClient;
import dev.koru.cluster.NodeContext;
import dev.koru.controller.Controller;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.Inventories;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.NodeHeartbeat;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.runtime.EventLoop;
import dev.koru.security.Identity;
import dev.koru.security.OrderSignatures;
import dev.koru.security.Pem;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class ReverterTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();
    private final RolloutStatus release = cluster.startRelease();
    private final String leader = cluster.awaitLeader();
    private final String follower = ControllerCluster.listOthers(leader).get(0);

    @Test
    void supersededControllerIsReadyForRevertsOnlyWhileItsSuccessorIsDown() throws IOException {
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        Controller.recover(cluster.getMachine("c1").getDisk().getRoot(), "c1", Instant.EPOCH);
        Controller recovered = cluster.startController("c1");
        Controller superseded = cluster.startController("c2");
        cluster.runSeconds(20);

        assertThat(recovered.canRevert()).isTrue();
        assertThat(superseded.canRevert()).isFalse();

        cluster.getMachine("c1").kill();
        cluster.runSeconds(5);
        assertThat(superseded.canRevert()).isTrue();
    }

    @Test
    void followerSavesARollbackWithoutAGateway() {
        assertThat(cluster.await(cluster.requestRollback(follower)).state()).isEqualTo(RolloutState.ROLLED_BACK);
    }

    @Test
    void equalRequestsToAllReplicasShareOneOrder() {
        ScriptedGateway gateway = new ScriptedGateway();
        MutationContext context = cluster.createContext();

        ControllerCluster.NAMES.stream()
                .map(name -> requestRollback(name, context))
                .toList()
                .forEach(cluster::await);

        assertThat(gateway.orders).hasSize(1);
        assertThat(cluster.listDecisions()).extracting(Decision::kind).containsOnlyOnce(DecisionKind.ROLLBACK);
    }

    @Test
    void restartedReplicaRevertsAloneAndALaterMajoritySavesTheOrder() {
        ScriptedGateway gateway = new ScriptedGateway();
        restartAlone(follower);

        assertFails(
                ErrorCode.REVERTING,
                "reverting, not yet saved",
                () -> cluster.await(cluster.requestRollback(follower)));

        gateway.assertOrderForRelease();
        ControllerCluster.NAMES.forEach(cluster::startController);
        cluster.awaitRelease(status -> status.state() == RolloutState.ROLLED_BACK);
    }

    @Test
    void outcomeIsUnknownUntilAGatewayHasStoredTheOrder() {
        restartAlone(follower);

        assertFails(ErrorCode.OUTCOME_UNKNOWN, "nor a gateway", () -> cluster.await(cluster.requestRollback(follower)));
    }

    @Test
    void outcomeIsUnknownWhileOnlyAGatewayWithoutRobotsHasStoredTheOrder() {
        ScriptedGateway gateway = new ScriptedGateway();
        gateway.connectedRobotCount = 0;
        restartAlone(follower);
        MutationContext context = cluster.createContext();

        assertFails(ErrorCode.OUTCOME_UNKNOWN, "with robots", () -> cluster.await(requestRollback(follower, context)));
        gateway.assertOrderForRelease();

        gateway.connectedRobotCount = 1;
        assertFails(ErrorCode.REVERTING, "not yet saved", () -> cluster.await(requestRollback(follower, context)));
    }

    @Test
    void outcomeIsUnknownWhileTheGatewayHasNoAffectedRobot() {
        ScriptedGateway gateway = new ScriptedGateway();
        gateway.missesAffectedRobots = true;
        restartAlone(follower);
        MutationContext context = cluster.createContext();

        assertFails(ErrorCode.OUTCOME_UNKNOWN, "affects", () -> cluster.await(requestRollback(follower, context)));
        gateway.missesAffectedRobots = false;
        assertFails(ErrorCode.REVERTING, "not yet saved", () -> cluster.await(requestRollback(follower, context)));
    }

    @Test
    void anyConnectedRobotIsEvidenceIfNoRobotOfTheRolloutHasEnrolled() {
        ScriptedGateway gateway = new ScriptedGateway();
        gateway.missesAffectedRobots = true;
        gateway.connectedRobotCount = 0;
        enrollRobotOfCohort(false);
        restartAlone(follower);
        MutationContext context = cluster.createContext();

        assertFails(ErrorCode.OUTCOME_UNKNOWN, "affects", () -> cluster.await(requestRollback(follower, context)));
        gateway.connectedRobotCount = 1;
        assertFails(
                ErrorCode.REVERTING,
                "no robot of the rollout has enrolled",
                () -> cluster.await(requestRollback(follower, context)));
        gateway.assertOrderForRelease();
    }

    @Test
    void outcomeIsUnknownWhileTheOnlyEnrolledCanaryIsNotConnected() {
        new ScriptedGateway().missesAffectedRobots = true;
        enrollRobotOfCohort(false);
        enrollRobotOfCohort(true);
        restartAlone(follower);

        assertFails(ErrorCode.OUTCOME_UNKNOWN, "affects", () -> cluster.await(cluster.requestRollback(follower)));
        assertFails(ErrorCode.OUTCOME_UNKNOWN, "affects", () -> cluster.await(cluster.requestRollback(follower)));
    }

    @Test
    void outcomeIsUnknownIfAnEnrolledRobotHasTheModelFromAnotherRollout() {
        new ScriptedGateway().missesAffectedRobots = true;
        cluster.await(cluster.requestRollback(leader));
        cluster.registerModel("v3", false);
        startAtSite("pilot", "v3", "site-0");
        promoteRollout("pilot");
        startAtSite("second", "v3", "site-1");
        enrollRobot("robot-0");
        restartAlone(follower);

        assertFails(
                ErrorCode.OUTCOME_UNKNOWN,
                "affects",
                () -> cluster.await(cluster.getApi(follower)
                        .rollouts()
                        .rollBack(cluster.createContext(), "second", new RollbackRequest(List.of(), null))));
    }

    @Test
    void revertingNamesTheCohortsThatKeepTheModel() {
        new ScriptedGateway();
        promoteRollout("release");
        cluster.mutate((api, context) -> api.rollouts().rollBack(context, "release", selectSites(0, 1)));
        for (String name : List.of("v3", "v4")) {
            cluster.registerModel(name, false);
            cluster.startRollout(RolloutSpec.of(name, name, List.of(ControllerCluster.LAST_STAGE), 1L));
            promoteRollout(name);
        }
        cluster.mutate((api, context) -> api.models().recallModel(context, "v1", new RecallRequest(null, true)));
        cluster.runSeconds(1);
        restartAlone(follower);
        Consumer<String> rollback = name -> cluster.await(cluster.getApi(follower)
                .rollouts()
                .rollBack(cluster.createContext(), name, new RollbackRequest(List.of(), null)));
        assertFails(ErrorCode.REVERTING, "not yet saved", () -> rollback.accept("v4"));

        assertFails(
                ErrorCode.REVERTING,
                "But 40 robots in 4 cohorts, such as site-0/rev-0/pick, keep the model",
                () -> rollback.accept("v3"));
    }

    @Test
    void rollbackOfThousandsOfCohortsNeedsNoMajority() {
        ScriptedGateway gateway = new ScriptedGateway();
        promoteRollout("release");
        List<InventoryRow> rows = Inventories.createRows(1000, 1).stream()
                .skip(40)
                .map(row -> new InventoryRow("new-" + row.robotId(), row.site(), row.hardwareRevision(), row.task()))
                .toList();
        cluster.mutate((api, context) -> api.fleet().importInventory(context, new InventoryImport(rows, false, true)));
        cluster.runSeconds(1);
        restartAlone(follower);
        RollbackRequest request = selectSites(1, 1000);

        assertFails(
                ErrorCode.REVERTING,
                "not yet saved",
                () -> cluster.await(
                        cluster.getApi(follower).rollouts().rollBack(cluster.createContext(), "release", request)));

        assertThat(gateway.orders.values())
                .allMatch(order -> order.getSerializedSize() <= RevertOrders.MAX_ORDER_BYTES)
                .flatMap(RevertOrder::getStableCohortIdsList)
                .doesNotHaveDuplicates()
                .hasSize(3996);
        ControllerCluster.listOthers(follower).forEach(cluster::startController);
        cluster.runSeconds(10);
        assertThat(cluster.getReleaseStatus().rolledBackCohortCount()).isEqualTo(3996);
    }

    @Test
    void twoUnsavedRollbacksWithOneKeyAreBothSaved() {
        new ScriptedGateway();
        promoteRollout("release");
        String other = ControllerCluster.listOthers(leader).get(1);
        List.of(follower, other).forEach(cluster::isolateController);
        cluster.runSeconds(5);
        MutationContext context = cluster.createContext();
        List<CompletableFuture<RolloutStatus>> responses = List.of(
                cluster.getApi(follower).rollouts().rollBack(context, "release", selectSites(0, 1)),
                cluster.getApi(other).rollouts().rollBack(context, "release", selectSites(1, 2)));
        responses.forEach(response -> assertFails(ErrorCode.REVERTING, "not yet", () -> cluster.await(response)));

        cluster.getSimulation().getNetwork().heal();
        cluster.runSeconds(10);

        assertThat(cluster.getReleaseStatus().rolledBackCohortCount()).isEqualTo(8);
    }

    /** Below feature level 3, the receiving controller saves a selector as these cohort ids. */
    @Test
    void selectorRepeatsARequestThatWasSavedWithItsCohortIds() {
        MutationContext context = cluster.createContext();
        cluster.call(api ->
                api.rollouts().rollBack(context, "release", new RollbackRequest(List.of(0, 1, 2, 3), null)));

        assertThat(cluster.call(api -> api.rollouts().rollBack(context, "release", selectSites(0, 1)))
                        .rolledBackCohortCount())
                .isEqualTo(4);
        assertFails(
                ErrorCode.CONFLICT,
                "different request",
                () -> cluster.call(api -> api.rollouts().rollBack(context, "release", selectSites(1, 2))));
    }

    /** The order of a start that was never committed is settled before the start is repeated. */
    @Test
    void settledOrderDoesNotMatchALaterRolloutOfTheSameName() {
        ControllerCluster divergent = ControllerCluster.createWithFleet();
        RevertOrder order = OrderSignatures.signAsOperator(
                RevertOrders.createSuspension(
                        ControllerCluster.CLUSTER_ID,
                        ControllerCluster.getDigest("v2"),
                        HexFormat.fromHexDigitsToLong(release.id()),
                        ""),
                ControllerCluster.AUTHORITY.operator());
        divergent.getEdge().broadcast(ControllerRequest.newBuilder().setRevertOrder(order));
        divergent.runSeconds(1);

        RetryRequest retry = new RetryRequest(
                "release", null, RolloutSpec.of("release", "v2", List.of(ControllerCluster.LAST_STAGE), 1L));
        assertThat(divergent
                        .mutate((api, context) -> api.rollouts().retryRollout(context, "v2", retry))
                        .id())
                .isNotEqualTo(release.id());
    }

    @Test
    void restartedReplicaDeliversTheRollbackAtTheEndOfItsLog() {
        NodeContext gatewayContext = cluster.startProcess("gateway");
        cluster.await(cluster.requestRollback(follower));
        cluster.getSimulation().runFor(Duration.ofMillis(50));
        restartAlone(follower);

        ScriptedGateway gateway = new ScriptedGateway(gatewayContext);

        assertThat(gateway.view.fleet().getRobotNamesCount()).isEqualTo(400);
        gateway.assertOrderForRelease();
    }

    @Test
    void restartedReplicaWithoutAMajorityAppliesTheSelectorOfAToken() {
        Selector selector = new Selector(List.of("site-0"), List.of(), List.of());
        cluster.mutate((api, context) -> api.access()
                .createToken(context, new TokenRequest("local", Role.OPERATOR, "2".repeat(64), null, selector)));
        cluster.runSeconds(1);
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        cluster.startController(follower);
        cluster.runSeconds(5);

        assertFails(
                ErrorCode.FORBIDDEN,
                "limited by a selector",
                () -> cluster.await(requestRollback(follower, new MutationContext("local", "key"))));
        assertThatThrownBy(() -> cluster.await(requestRollback(follower, new MutationContext("local", "key"))))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        refusal -> assertThat(refusal.isProvisional()).isTrue());
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void isolatedReplicaSendsNoOrderForARevokedToken() {
        ScriptedGateway gateway = new ScriptedGateway();
        revokeTokenWhileTheFollowerIsIsolated("former");

        assertThatThrownBy(() -> cluster.await(requestRollback(follower, new MutationContext("former", "key"))))
                .isInstanceOf(ApiException.class);

        assertAll(() -> assertThat(gateway.orders).isEmpty());
    }

    @Test
    void orderOfARevokedTokenIsSettledWithoutARollback() {
        ScriptedGateway gateway = new ScriptedGateway();
        revokeTokenWhileTheFollowerIsIsolated("former");

        assertFails(
                ErrorCode.REVERTING,
                "not yet saved",
                () -> cluster.await(requestRollback(follower, new MutationContext("former", "key"))));

        assertThat(gateway.view.revocations().getSettledOrderIdsList())
                .isNotEmpty()
                .containsExactlyElementsOf(gateway.orders.keySet());
        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.RUNNING);
    }

    @Test
    void repeatedRequestSucceedsAfterARobotsCopyOfItsOrderWasSaved() {
        ScriptedGateway gateway = new ScriptedGateway();
        cluster.getSimulation()
                .getNetwork()
                .partition(List.of(follower, "gateway"), ControllerCluster.listOthers(follower));
        MutationContext context = cluster.createContext();
        assertFails(ErrorCode.REVERTING, "not yet saved", () -> cluster.await(requestRollback(follower, context)));

        gateway.orders
                .values()
                .forEach(order -> cluster.getEdge()
                        .broadcast(ControllerRequest.newBuilder()
                                .setRevertOrder(order.toBuilder().clearCommand())));
        cluster.awaitRelease(status -> status.state() == RolloutState.ROLLED_BACK);

        assertThat(cluster.await(requestRollback(leader, context)).state()).isEqualTo(RolloutState.ROLLED_BACK);
    }

    @Test
    void orderOfAnErasedRolloutRevokesItsModel() {
        String digest = ControllerCluster.getDigest("erased");
        RevertOrder order = OrderSignatures.signAsOperator(
                RevertOrders.createSuspension(ControllerCluster.CLUSTER_ID, digest, 5, ""),
                ControllerCluster.AUTHORITY.operator());

        cluster.getEdge().broadcast(ControllerRequest.newBuilder().setRevertOrder(order));
        cluster.runSeconds(1);

        assertThat(cluster.awaitView().assignments().getStatesList())
                .allMatch(desired -> desired.getRevokedDigestsList().contains(digest));
    }

    /** A deposed leader resolves a name in its log tail, which may have an attempt that was never committed. */
    @Test
    void attemptsOfOneStartShareTheirRolloutId() {
        ControllerCluster divergent = ControllerCluster.createWithFleet();
        divergent.getMachine(divergent.awaitLeader()).kill();
        divergent.runSeconds(10);

        assertThat(divergent.startRelease().id()).isEqualTo(release.id());
    }

    @Test
    void isolatedReplicaSavesItsSelectorForASiteThatItLacks() {
        new ScriptedGateway();
        promoteRollout("release");
        cluster.isolateController(follower);
        cluster.mutate((api, context) ->
                api.fleet().importInventory(context, new InventoryImport(Inventories.createRows(11, 10), false, true)));
        String task = Inventories.createRows(1, 1).get(0).task();
        RollbackRequest request =
                new RollbackRequest(List.of(), null, List.of(), new Selector(List.of(), List.of(), List.of(task)));
        MutationContext context = cluster.createContext();
        cluster.runSeconds(5);

        assertFails(
                ErrorCode.NO_MAJORITY,
                "is not a target",
                () -> cluster.await(cluster.getApi(follower)
                        .rollouts()
                        .rollBack(cluster.createContext(), "release", new RollbackRequest(List.of(40), null))));
        assertFails(
                ErrorCode.REVERTING,
                "not yet saved",
                () -> cluster.await(cluster.getApi(follower).rollouts().rollBack(context, "release", request)));
        cluster.runSeconds(3);

        assertThat(cluster.callForList(api -> api.fleet().listCohorts()))
                .hasSize(44)
                .allMatch(cohort -> cluster.getEdge()
                        .getDesiredDigest(cohort.id())
                        .equals(ControllerCluster.getDigest(cohort.task().equals(task) ? "v1" : "v2")));
        assertThat(cluster.call(api -> api.rollouts().rollBack(context, "release", request))
                        .omittedCohorts())
                .isEmpty();
    }

    @Test
    void thirdRollbackInARowNeedsAMajority() {
        ScriptedGateway gateway = new ScriptedGateway();
        promoteRollout("release");
        for (String name : List.of("v3", "v4")) {
            cluster.registerModel(name, false);
            cluster.startRollout(RolloutSpec.of(name, name, List.of(ControllerCluster.LAST_STAGE), 1L));
            promoteRollout(name);
        }
        restartAlone(follower);
        Consumer<String> rollback = name -> cluster.await(cluster.getApi(follower)
                .rollouts()
                .rollBack(cluster.createContext(), name, new RollbackRequest(List.of(), null)));

        assertFails(ErrorCode.REVERTING, "not yet saved", () -> rollback.accept("v4"));
        assertFails(ErrorCode.REVERTING, "not yet saved", () -> rollback.accept("v3"));
        assertFails(ErrorCode.NO_MAJORITY, "", () -> rollback.accept("release"));

        assertThat(gateway.orders).hasSize(2);
    }

    private static RollbackRequest selectSites(int firstSite, int endSite) {
        List<String> sites = IntStream.range(firstSite, endSite)
                .mapToObj(site -> "site-" + site)
                .toList();
        return new RollbackRequest(List.of(), null, List.of(), new Selector(sites, List.of(), List.of()));
    }

    private void promoteRollout(String name) {
        for (RolloutStatus status = cluster.call(api -> api.rollouts().getStatus(name));
                status.state().isActive(); ) {
            AdvanceRequest request = new AdvanceRequest(status.revision(), true, "test", false);
            status = cluster.mutate((api, context) -> api.rollouts().advanceRollout(context, name, request));
        }
        cluster.runSeconds(1);
    }

    private CompletableFuture<RolloutStatus> requestRollback(String nodeName, MutationContext context) {
        return cluster.getApi(nodeName).rollouts().rollBack(context, "release", new RollbackRequest(List.of(), null));
    }

    private void revokeTokenWhileTheFollowerIsIsolated(String tokenName) {
        cluster.mutate((api, context) ->
                api.access().createToken(context, new TokenRequest(tokenName, Role.OPERATOR, "1".repeat(64), null)));
        cluster.runSeconds(1);
        cluster.isolateController(follower);
        cluster.mutate((api, context) -> api.access().revokeToken(context, tokenName));
    }

    private void enrollRobotOfCohort(boolean isCanary) {
        int cohortId = cluster.callForList(api -> api.fleet().listCohorts()).stream()
                .filter(cohort -> ControllerCluster.getDigest("v2").equals(cohort.desiredModel()) == isCanary)
                .findFirst()
                .orElseThrow()
                .id();
        FleetTable fleet = cluster.awaitView().fleet();
        enrollRobot(fleet.getRobotNames(fleet.getRobotCohortIdsList().indexOf(cohortId)));
    }

    private void startAtSite(String name, String model, String site) {
        Selector selector = new Selector(List.of(site), List.of(), List.of());
        cluster.startRollout(new RolloutSpec(
                name, model, selector, List.of(ControllerCluster.LAST_STAGE), List.of(), 1L, false, true, List.of()));
    }

    private void enrollRobot(String robotName) {
        EnrollmentRequest request = new EnrollmentRequest(
                robotName, Pem.formatPublicKey(Identity.generateKeyPair().getPublic()));
        cluster.mutate((api, context) -> api.enrollment().enrollRobot(context, request));
        cluster.runSeconds(1);
    }

    private void restartAlone(String nodeName) {
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).losePower());
        cluster.startController(nodeName);
        cluster.runSeconds(1);
    }

    /** Acknowledges each order, and repeats it to the controllers. */
    private final class ScriptedGateway implements ControllerClient.Listener {
        private final Map<Long, RevertOrder> orders = new LinkedHashMap<>();
        private final ControllerClient client;
        private ClusterView view = ClusterView.EMPTY;

        int connectedRobotCount = 1;
        boolean missesAffectedRobots;

        ScriptedGateway() {
            this(cluster.startProcess("gateway"));
        }

        ScriptedGateway(NodeContext context) {
            EventLoop eventLoop = context.environment().createEventLoop("control");
            client = new ControllerClient(context, eventLoop, this);
            client.start();
            eventLoop.scheduleRepeating(
                    Duration.ofSeconds(1),
                    () -> orders.values()
                            .forEach(order -> client.broadcast(ControllerRequest.newBuilder()
                                    .setRevertOrder(order)
                                    .build())));
            cluster.runSeconds(1);
        }

        @Override
        public void onView(ClusterView next) {
            view = next;
        }

        @Override
        public void onOrder(RevertOrder order) {
            orders.put(order.getOrderId(), order);
            client.broadcast(ControllerRequest.newBuilder()
                    .setStoredOrderId(order.getOrderId())
                    .setMissesAffectedRobots(missesAffectedRobots)
                    .build());
        }

        @Override
        public NodeHeartbeat createHeartbeat() {
            return NodeHeartbeat.newBuilder()
                    .setConnectedRobotCount(connectedRobotCount)
                    .build();
        }

        void assertOrderForRelease() {
            assertThat(orders.values())
                    .extracting(RevertOrder::getDigest, RevertOrder::getRolloutId)
                    .containsExactly(
                            tuple(ControllerCluster.getDigest("v2"), HexFormat.fromHexDigitsToLong(release.id())));
        }
    }
}
