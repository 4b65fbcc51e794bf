package dev.koru.controller.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.api.json.Json;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.PauseRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.cluster.ControllerClient;
import dev.koru.cluster.NodeContext;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.EdgeNode;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class IsolatedReplicaTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();
    private final EdgeNode edge = cluster.getEdge();
    private final String leader = cluster.awaitLeader();
    private final String follower = ControllerCluster.listOthers(leader).get(0);

    @BeforeEach
    void startRelease() {
        cluster.startRelease();
        cluster.mutate((api, context) -> api.rollouts().pauseRollout(context, "release", new PauseRequest(null, null)));
        cluster.runSeconds(3);
    }

    @Test
    void outdatedFollowerActsOnlyOnceTheMajorityIsLost() {
        cluster.isolateController(follower);
        cluster.registerModel("v3", false);
        cluster.runSeconds(6);
        cluster.getMachine(leader).stallThread("controller-gate", Duration.ofSeconds(60));
        edge.harmCanaries();

        cluster.runSeconds(40);
        assertThat(edge.getReceivedOrders()).isEmpty();

        ControllerCluster.listOthers(follower)
                .forEach(name -> cluster.getMachine(name).kill());
        cluster.runSeconds(6);
        edge.setTakeoverFactors(cohortId -> edge.isCanary(cohortId) ? 300 : 1);
        cluster.runSeconds(60);
        assertThat(edge.getReceivedOrders()).isNotEmpty();
    }

    @Test
    void outdatedFollowerActsOnCountsThatTheLeaderDoesNotReceive() {
        NodeContext gateway = cluster.startProcess("gateway");
        new ControllerClient(gateway, gateway.environment().createEventLoop("control"), view -> {}).start();
        cluster.getSimulation()
                .getNetwork()
                .partition(List.of(follower, ControllerCluster.EDGE_NAME), ControllerCluster.listOthers(follower));
        cluster.registerModel("v3", false);
        cluster.runSeconds(6);
        edge.harmCanaries();

        cluster.runSeconds(40);

        assertThat(edge.getReceivedOrders()).isNotEmpty();
    }

    @Test
    void outdatedFollowerActsOnAnAlarmThatFollowedTheLossOfTheMajority() {
        cluster.await(cluster.requestRollback(leader));
        cluster.registerModel("v3", false);
        startCriticalRollout("next", List.of());
        cluster.isolateController(follower);
        cluster.registerModel("v4", false);
        cluster.runSeconds(6);
        edge.getReceivedOrders().clear();

        ControllerCluster.listOthers(follower)
                .forEach(name -> cluster.getMachine(name).kill());
        edge.crashRobot();
        cluster.runSeconds(7);

        assertThat(edge.getReceivedOrders()).isNotEmpty();
    }

    /** The transfer of the leadership takes longer, and needs a follower that lacks fewer partitions than the leader. */
    @Test
    void followerActsOnCountsThatItsLeaderDoesNotReceive() {
        cluster.getSimulation().getNetwork().partition(List.of(leader), List.of(ControllerCluster.EDGE_NAME));

        edge.setTakeoverFactors(cohortId -> edge.isCanary(cohortId) ? 300 : 1);
        cluster.runSeconds(5);

        assertThat(cluster.awaitLeader()).isEqualTo(leader);
        assertThat(cluster.getReleaseStatus().rolledBackCohortCount()).isPositive();
    }

    /** At this factor, a leader or an up-to-date follower sends no order for the whole promoted model. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void outdatedFollowerDoesNotRollBackAPromotionForItsFormerCanaries() {
        List<Integer> formerCanaries = loseMajorityAfterAPromotion();

        edge.setTakeoverFactors(cohortId -> formerCanaries.contains(cohortId) ? 30 : 1);
        cluster.runSeconds(60);

        assertThat(edge.getReceivedOrders()).isNotEmpty();
        assertAll(() -> assertThat(edge.getReceivedOrders()).allMatch(order -> order.getStableCohortIdsCount() > 0));
    }

    @Test
    void criticalEventCountsWithoutALeaderAfterAPilotOfTheSameModel() {
        cluster.await(cluster.requestRollback(leader));
        cluster.registerModel("v3", false);
        promoteRollout(startCriticalRollout("pilot", List.of("site-9")));
        long rolloutId = HexFormat.fromHexDigitsToLong(
                startCriticalRollout("fleet", List.of()).id());
        cluster.runSeconds(6);
        ControllerCluster.listOthers(follower)
                .forEach(name -> cluster.getMachine(name).kill());

        edge.crashRobot();
        cluster.runSeconds(7);

        assertThat(edge.getReceivedOrders()).anyMatch(order -> order.getRolloutId() == rolloutId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedReplicaActsAloneUnlessItsLogIsOutdated(boolean outdated) {
        if (outdated) {
            cluster.getMachine(follower).kill();
        }
        cluster.registerModel("v3", false);
        cluster.runSeconds(1);
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        cluster.startController(follower);
        cluster.runSeconds(20);
        assertThat(edge.getReceivedOrders()).isEmpty();

        edge.harmCanaries();
        cluster.runSeconds(60);

        assertThat(edge.getReceivedOrders().isEmpty()).isEqualTo(outdated);
        ControllerCluster.listOthers(follower).forEach(cluster::startController);
        cluster.awaitRelease(status -> status.state() == RolloutState.ROLLED_BACK);
    }

    @Test
    void removedControllerSendsNoOrder() {
        cluster.mutate((api, context) -> api.cluster().removeNode(context, follower));
        cluster.runSeconds(10);
        cluster.getMachine(cluster.awaitLeader()).stallThread("controller-gate", Duration.ofSeconds(60));
        edge.harmCanaries();

        cluster.runSeconds(40);

        assertThat(edge.getReceivedOrders()).isEmpty();
    }

    @Test
    void controllerThatMissedItsRemovalSendsNoOrder() {
        cluster.isolateController(follower);
        cluster.mutate((api, context) -> api.cluster().removeNode(context, follower));
        cluster.runSeconds(10);
        ControllerCluster.listOthers(follower)
                .forEach(name -> cluster.getMachine(name).kill());
        edge.harmCanaries();

        cluster.runSeconds(60);

        assertThat(edge.getReceivedOrders()).isEmpty();
    }

    @Test
    void pauseOfAnIngestNodeDoesNotMakeAnOutdatedFollowerAct() {
        cluster.isolateController(follower);
        cluster.registerModel("v3", false);
        cluster.runSeconds(6);
        cluster.getMachine(leader).stallThread("controller-gate", Duration.ofMinutes(2));
        edge.harmCanaries();

        for (int pauseCount = 0; pauseCount < 10; pauseCount++) {
            cluster.runSeconds(6);
            cluster.getMachine(ControllerCluster.EDGE_NAME).pause();
            cluster.runSeconds(4);
            cluster.getMachine(ControllerCluster.EDGE_NAME).resume();
        }

        assertThat(edge.getReceivedOrders()).isEmpty();
    }

    /** The former canaries have had the model for longest, so harm that builds up shows in them first. */
    @Test
    void outdatedFollowerTakesALeakingPromotionOffTheWholeFleet() {
        List<Integer> formerCanaries = loseMajorityAfterAPromotion();

        edge.setTakeoverFactors(cohortId -> formerCanaries.contains(cohortId) ? 300 : 1);
        cluster.runSeconds(20);
        assertThat(edge.getReceivedOrders()).isNotEmpty();
        // The former canaries obey the order, and the harm reaches the others later.
        edge.setTakeoverFactors(cohortId -> 1);
        cluster.runSeconds(600);
        edge.setTakeoverFactors(cohortId -> formerCanaries.contains(cohortId) ? 1 : 300);
        cluster.runSeconds(600);

        assertThat(edge.getReceivedOrders()).anyMatch(order -> order.getStableCohortIdsCount() == 0);
    }

    @Test
    void leaderWithoutCountsTransfersTheLeadership() {
        cluster.getSimulation().getNetwork().partition(List.of(leader), List.of(ControllerCluster.EDGE_NAME));
        edge.harmCanaries();

        cluster.runSeconds(30);

        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.ROLLED_BACK);
    }

    /** Starts a rollout of "v3" that stops at the first crash. Empty {@code sites} select all. */
    private RolloutStatus startCriticalRollout(String name, List<String> sites) {
        return cluster.startRollout(Json.MAPPER.convertValue(
                Map.ofEntries(
                        Map.entry("name", name),
                        Map.entry("model", "v3"),
                        Map.entry("selector", Map.of("sites", sites)),
                        Map.entry("stages", List.of(Map.of("percent", 100))),
                        Map.entry("critical_events", List.of(Map.of("metric", "crash", "count", 1)))),
                RolloutSpec.class));
    }

    /** Leaves only a follower that has missed the promotion, and returns the canaries that it knows. */
    private List<Integer> loseMajorityAfterAPromotion() {
        List<Integer> formerCanaries = edge.listCanaries();
        cluster.isolateController(follower);
        promoteRollout(cluster.mutate(
                (api, context) -> api.rollouts().resumeRollout(context, "release", new PauseRequest(null, null))));
        cluster.runSeconds(6);
        ControllerCluster.listOthers(follower)
                .forEach(name -> cluster.getMachine(name).kill());
        return formerCanaries;
    }

    private void promoteRollout(RolloutStatus started) {
        for (RolloutStatus status = started; status.state().isActive(); ) {
            AdvanceRequest request = new AdvanceRequest(status.revision(), true, "test");
            status = cluster.mutate((api, context) -> api.rollouts().advanceRollout(context, started.name(), request));
        }
    }
}
