package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.BaselineRequest;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.Inventories;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ObservedModels;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cohorts have no known-good model, and the robots of the first one report "installed". */
class ConfirmationTest {
    private final ControllerCluster cluster = new ControllerCluster();

    @BeforeEach
    void importFleet() {
        cluster.mutate((api, context) ->
                api.fleet().importInventory(context, new InventoryImport(Inventories.createRows(1, 1), false)));
        cluster.registerModel("installed", false);
        cluster.registerModel("other", false);
        cluster.getEdge()
                .setObservedModels(ObservedModels.newBuilder()
                        .addCounts(ObservedModels.Count.newBuilder()
                                .setModelId(ModelDigests.toModelId(ControllerCluster.getDigest("installed")))
                                .setConnectedRobotCount(1))
                        .build());
        cluster.runSeconds(3);
    }

    @Test
    void recallOfAnInstalledModelNeedsAConfirmation() {
        assertFails(ErrorCode.CONFLICT, "stop up to 1 robots in 1 cohorts", () -> recallModel("installed", false));

        assertThat(recallModel("other", false).recalled()).isTrue();
        assertThat(recallModel("installed", true).recalled()).isTrue();
        assertThat(recallModel("installed", false).recalled()).isTrue();
    }

    @Test
    void withoutRobotStatusesOnlyConfirmedCommandsAreSaved() {
        cluster.getEdge().setPublishing(false);
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        ControllerCluster.NAMES.forEach(cluster::startController);

        assertFails(ErrorCode.UNAVAILABLE, "has not reported", () -> cluster.registerModel("other", true));
        assertFails(ErrorCode.CONFLICT, "has not reported", () -> recallModel("installed", false));
        assertThatThrownBy(() -> recallModel("installed", false))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        refusal -> assertThat(refusal.isProvisional()).isTrue());
        assertThat(recallModel("installed", true).recalled()).isTrue();
    }

    @Test
    void restartedReplicaJudgesARecallByTheEndOfItsLog() {
        cluster.mutate(
                (api, context) -> api.models().setBaseline(context, "other", BaselineRequest.of(Selector.ALL, true)));
        cluster.getSimulation().runFor(Duration.ofMillis(50));
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).losePower());
        cluster.startController("c1");
        cluster.runSeconds(3);

        assertFails(
                ErrorCode.OUTCOME_UNKNOWN,
                "keeps sending it",
                () -> cluster.await(cluster.getApi("c1")
                        .models()
                        .recallModel(cluster.createContext(), "installed", new RecallRequest(null, false))));
    }

    @Test
    void recallThatEndsNoRolloutIsOneDecision() {
        cluster.registerModel("installed", true);

        recallModel("installed", true);
        recallModel("installed", true);

        assertThat(cluster.listDecisions())
                .singleElement()
                .extracting(Decision::kind, Decision::rollout, Decision::modelName, Decision::cohortIds)
                .containsExactly(DecisionKind.RECALL, "", "installed", List.of(0, 1, 2, 3));
    }

    private ModelInfo recallModel(String name, boolean confirm) {
        return cluster.mutate(
                (api, context) -> api.models().recallModel(context, name, new RecallRequest(null, confirm)));
    }
}
