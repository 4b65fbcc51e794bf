package dev.koru.controller.gate;

import static dev.koru.controller.testing.ControllerCluster.FIRST_STAGE;
import static dev.koru.controller.testing.ControllerCluster.LAST_STAGE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.EdgeNode;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AlarmDelegationTest {
    private static final int STALL_SECONDS = 4;

    private final ControllerCluster cluster = ControllerCluster.createWithFleet();
    private final EdgeNode edge = cluster.getEdge();
    private final String leader = cluster.awaitLeader();

    @BeforeEach
    void startRelease() {
        cluster.startRelease();
        cluster.runSeconds(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followerRollsBackWhileLeaderStartsStage(boolean byOperator) {
        if (byOperator) {
            requestAdvance();
        }
        runWithSlowGateUntil(() -> edge.listCanaries().size() == 40);

        harmDuringStall();

        assertThat(edge.listCanaries()).isEmpty();
        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.ROLLED_BACK);
    }

    @Test
    void delegationEndsOnceLeaderHasAdoptedStage() {
        requestAdvance();
        runWithSlowGateUntil(() -> edge.listCanaries().size() == 40);
        cluster.runSeconds(STALL_SECONDS + 1);

        harmDuringStall();

        assertThat(edge.getReceivedOrders()).isEmpty();
    }

    @Test
    void delegationEndsIfDrawIsNeverSaved() {
        cluster.registerModel("v3", false);
        RolloutSpec spec = RolloutSpec.of("next", "v3", List.of(FIRST_STAGE, LAST_STAGE), 1L);
        cluster.awaitRelease(status -> status.state() == RolloutState.PROMOTED);
        runWithSlowGateUntil(cluster.getApi(leader).rollouts().planRollout(spec)::isDone);
        cluster.runSeconds(STALL_SECONDS + 3);

        List<String> promotedDigests = listDesiredDigests();
        edge.setTakeoverFactors(cohortId -> 200);
        stallGate();
        cluster.runSeconds(STALL_SECONDS - 1);

        assertThat(edge.getReceivedOrders()).isEmpty();
        assertThat(listDesiredDigests()).isEqualTo(promotedDigests);

        cluster.runSeconds(2);
        assertThat(listDesiredDigests()).doesNotContainAnyElementsOf(promotedDigests);
        assertThat(edge.getReceivedOrders()).isNotEmpty();
    }

    private List<String> listDesiredDigests() {
        return IntStream.range(0, edge.getView().fleet().getCohortsCount())
                .mapToObj(edge::getDesiredDigest)
                .toList();
    }

    private void requestAdvance() {
        AdvanceRequest request = new AdvanceRequest(cluster.getReleaseStatus().revision(), true, "test");
        var unused = cluster.getApi(leader).rollouts().advanceRollout(cluster.createContext(), "release", request);
    }

    /** Each task that the leader's gate thread queues for itself runs {@link #STALL_SECONDS} later. */
    private void runWithSlowGateUntil(BooleanSupplier condition) {
        cluster.runUntil(() -> {
            stallGate();
            return condition.getAsBoolean();
        });
    }

    private void harmDuringStall() {
        edge.setTakeoverFactors(cohortId -> edge.isCanary(cohortId) ? 200 : 1);
        stallGate();
        cluster.runSeconds(STALL_SECONDS - 1);
    }

    private void stallGate() {
        cluster.getMachine(leader).stallThread("controller-gate", Duration.ofSeconds(STALL_SECONDS));
    }
}
