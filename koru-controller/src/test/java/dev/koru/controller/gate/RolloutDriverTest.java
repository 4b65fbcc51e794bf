package dev.koru.controller.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.fleet.Selector;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.StageSpec;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.EdgeNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The verdicts of a replica whose state or counts are behind. */
class RolloutDriverTest {
    private static final int WARM_UP_SECONDS = 30;

    private final ControllerCluster cluster = ControllerCluster.createWithFleet();
    private final EdgeNode edge = cluster.getEdge();
    private final String leader = cluster.awaitLeader();
    private final String follower = ControllerCluster.listOthers(leader).get(0);

    @Test
    void isolatedFollowerIgnoresWarmUpOfStageThatItLacks() {
        startReleaseWithWarmUp();
        cluster.isolateController(follower);

        advanceRelease();
        cluster.runSeconds(2 * WARM_UP_SECONDS);
        assertThat(edge.getReceivedOrders()).isEmpty();

        ControllerCluster.listOthers(follower)
                .forEach(name -> cluster.getMachine(name).kill());
        cluster.runSeconds(600);
        edge.harmCanaries();
        cluster.runSeconds(10);
        assertThat(edge.getReceivedOrders()).isNotEmpty();
    }

    @Test
    void updatesThatWaitedForStalledGateAreNoSuddenRise() {
        startRelease(0, List.of());
        advanceRelease();
        advanceRelease();
        cluster.runSeconds(120);

        cluster.getMachine(leader).stallThread("controller-gate", Duration.ofSeconds(60));
        cluster.runSeconds(70);

        assertThat(edge.getReceivedOrders()).isEmpty();
    }

    @Test
    void criticalEventRevertsWithoutMajority() {
        startReleaseWithCriticalEvent();
        ControllerCluster.listOthers(follower)
                .forEach(name -> cluster.getMachine(name).kill());
        cluster.runSeconds(5);
        assertThat(edge.getReceivedOrders()).isEmpty();

        reportCriticalEvent();
        cluster.runSeconds(1);

        assertThat(edge.getReceivedOrders()).isNotEmpty();
    }

    @Test
    void isolatedFollowerIgnoresCriticalEventAfterPromotionThatItLacks() {
        startReleaseWithCriticalEvent();
        cluster.isolateController(follower);
        advanceRelease();
        cluster.runSeconds(2);

        reportCriticalEvent();
        cluster.runSeconds(5);

        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.PROMOTED);
        assertThat(edge.getReceivedOrders()).isEmpty();
    }

    @Test
    void criticalEventCountsIfPromotionOvertakesItsUpdate() {
        startReleaseWithCriticalEvent();
        // The delay grows gradually, so that the connections do not time out.
        for (int delaySeconds = 2; delaySeconds <= 6; delaySeconds += 2) {
            cluster.getSimulation()
                    .getNetwork()
                    .setLatency(ControllerCluster.EDGE_NAME, Duration.ofSeconds(delaySeconds));
            cluster.runSeconds(30);
        }
        reportCriticalEvent();
        cluster.runSeconds(1);

        advanceRelease();
        cluster.runSeconds(10);

        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.ROLLED_BACK);
    }

    private void startReleaseWithWarmUp() {
        Map<Integer, Integer> canarySeconds = new HashMap<>();
        edge.setTakeoverFactors(id -> {
            int seconds = edge.isCanary(id) ? canarySeconds.getOrDefault(id, 0) + 1 : 0;
            canarySeconds.put(id, seconds);

            return seconds > 0 && seconds < WARM_UP_SECONDS - 5 ? 30 : 1;
        });
        startRelease(WARM_UP_SECONDS, List.of());
        cluster.runSeconds(3 * WARM_UP_SECONDS);
    }

    /** Leaves the rollout in its last stage. */
    private void startReleaseWithCriticalEvent() {
        startRelease(0, List.of(new RolloutSpec.CriticalEvent("crash", 1)));
        advanceRelease();
        cluster.runSeconds(2);
    }

    private void reportCriticalEvent() {
        edge.crashRobot();
        cluster.runSeconds(1);
    }

    private void startRelease(int warmUpSeconds, List<RolloutSpec.CriticalEvent> criticalEvents) {
        List<StageSpec> stages = List.of(StageSpec.of(25, false, 3600L), StageSpec.of(100, false, 3600L));
        cluster.startRollout(new RolloutSpec(
                "release",
                "v2",
                Selector.ALL,
                stages,
                List.of(),
                1L,
                false,
                false,
                List.of(),
                warmUpSeconds,
                true,
                null,
                null,
                criticalEvents,
                false,
                null));
    }

    private void advanceRelease() {
        AdvanceRequest request = new AdvanceRequest(cluster.getReleaseStatus().revision(), true, "test");
        cluster.mutate((api, context) -> api.rollouts().advanceRollout(context, "release", request));
    }
}
