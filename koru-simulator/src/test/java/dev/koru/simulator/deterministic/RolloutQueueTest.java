package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.fleet.Selector;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.DequeueRequest;
import dev.koru.api.rollout.QueuedRollout;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.api.rollout.StageSpec;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RolloutQueueTest {
    private final Simulation simulation = new Simulation(1);
    private final RunningFleet fleet = RunningFleet.start(simulation);
    private final VirtualClient client = fleet.client();

    RolloutQueueTest() throws IOException {
        fleet.operator().startRollout(false);
        List.of(2, 3, 4).forEach(number -> fleet.operator().registerModel(new VirtualModel(number)));
    }

    @Test
    void rolloutsStartInTheirOrderAfterARestartOfAllControllers() {
        List.of(3, 2, 4, 3).forEach(number -> enqueueRollout(number, 3600));
        client.mutate((api, context) -> api.rollouts().dequeueRollout(context, new DequeueRequest("model-4", null)));
        assertThat(listQueue()).extracting(QueuedRollout::waitingFor).containsExactly("model-1", "model-1");

        fleet.cluster().listControllers().forEach(node -> node.getMachine().losePower());
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(replaceActiveRollout()).isEqualTo("model-3");
        assertThat(listQueue()).extracting(QueuedRollout::waitingFor).containsExactly("model-3");
        assertThat(replaceActiveRollout()).isEqualTo("model-2");
        assertThat(listQueue()).isEmpty();
    }

    @Test
    void refusedStartPagesAndLetsTheNextOneStart() {
        enqueueRollout(2, 3600);
        enqueueRollout(3, 3600);
        client.mutate((api, context) -> api.models().recallModel(context, "model-2", new RecallRequest(null, false)));

        assertThat(replaceActiveRollout()).isEqualTo("model-3");
        assertThat(listQueue())
                .singleElement()
                .satisfies(entry -> assertThat(entry.failure()).contains("recalled"));
        assertThat(client.readLog())
                .filteredOn(decision -> decision.kind() == DecisionKind.PAGE)
                .singleElement()
                .satisfies(page -> assertThat(page.reason()).contains("'model-2' cannot start"));
    }

    @Test
    void invalidOrChangedSpecIsRefusedAtOnce() {
        enqueueRollout(2, 3600);

        assertThatThrownBy(() -> enqueueRollout(2, 60)).hasMessageContaining("queued with another spec");
        assertThatThrownBy(() -> enqueueRollout(1, 60)).hasMessageContaining("already exists");
        assertThatThrownBy(() -> enqueueRollout(9, 60)).hasMessageContaining("model-9");
    }

    private void enqueueRollout(int modelNumber, long soakSeconds) {
        String name = new VirtualModel(modelNumber).getName();
        List<StageSpec> stages = List.of(StageSpec.of(100, false, soakSeconds));
        RolloutSpec spec = new RolloutSpec(name, name, Selector.ALL, stages, List.of(), null, false, true, List.of());
        client.mutate((api, context) -> api.rollouts().enqueueRollout(context, spec));
    }

    /** Rolls the active rollout back, and returns the name of the next. */
    private String replaceActiveRollout() {
        fleet.operator().rollBack(fleet.operator().findActiveRollout().orElseThrow());
        simulation.runFor(Duration.ofSeconds(8));
        return fleet.operator().findActiveRollout().map(RolloutStatus::name).orElseThrow();
    }

    private List<QueuedRollout> listQueue() {
        return client.call(api -> api.rollouts().listQueue());
    }
}
