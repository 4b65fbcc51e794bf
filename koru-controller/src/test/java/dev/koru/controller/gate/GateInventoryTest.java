package dev.koru.controller.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.access.AuditEntry;
import dev.koru.api.access.AuditQuery;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.StageSpec;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.EdgeNode;
import dev.koru.controller.testing.Inventories;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gate of a rollout whose cohorts change. */
class GateInventoryTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();
    private final EdgeNode edge = cluster.getEdge();

    @Test
    void watchesTheCohortsThatARenameCreates() {
        cluster.startRollout(RolloutSpec.of("release", "v2", List.of(ControllerCluster.LAST_STAGE), 1L));
        cluster.awaitRelease(status -> status.state() == RolloutState.PROMOTED);
        importRows(row -> new InventoryRow(row.robotId(), row.site(), row.hardwareRevision(), row.task() + "-renamed"));
        cluster.runSeconds(120);
        assertThat(edge.getDesiredDigest(40)).isEqualTo(ControllerCluster.getDigest("v2"));

        edge.setTakeoverFactors(id ->
                id >= 40 && id < 44 && edge.getDesiredDigest(id).equals(ControllerCluster.getDigest("v2")) ? 12 : 1);

        cluster.awaitRelease(status -> status.rolledBackCohortCount() > 0);
        assertThat(cluster.listDecisions())
                .filteredOn(decision -> decision.kind() == DecisionKind.COHORT_ROLLBACK)
                .flatExtracting(Decision::cohortIds)
                .contains(40, 41, 42, 43)
                .doesNotContain(44);
        assertThat(listGateActions()).contains("rollout.probe");
    }

    /** The slow detectors need five windows of four minutes. */
    @Test
    void keepsTheScoresOfAWatchThatImportsExtend() {
        cluster.startRollout(RolloutSpec.of("release", "v2", List.of(ControllerCluster.LAST_STAGE), 1L));
        cluster.awaitRelease(status -> status.state() == RolloutState.PROMOTED);
        edge.setTakeoverFactors(id -> id / Inventories.COHORTS_PER_SITE == 2 ? 3 : 1);
        InventoryRow renamed = Inventories.createRows(10, 10).get(0);

        for (int index = 0; index < 10 && !listGateActions().contains("rollout.probe"); index++) {
            String task = "task-copy-" + index;
            importRows(row -> row.equals(renamed)
                    ? new InventoryRow(row.robotId(), row.site(), row.hardwareRevision(), task)
                    : row);
            cluster.runSeconds(300);
        }

        assertThat(listGateActions()).contains("rollout.probe");
    }

    /** Unless it is {@code shared} by both models, the rise ends 10 s after the import. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finishesTheConfirmationOfGrossHarmBeforeAnImportExtendsTheWatch(boolean shared) {
        cluster.startRollout(RolloutSpec.of("release", "v2", List.of(ControllerCluster.LAST_STAGE), 1L));
        cluster.awaitRelease(status -> status.state() == RolloutState.PROMOTED);
        cluster.runSeconds(600);
        int cohortCount = cluster.getReleaseStatus().targetCohortCount();
        edge.setTakeoverFactors(id -> 18);
        cluster.runUntil(() -> edge.getDesiredDigest(0).equals(ControllerCluster.getDigest("v1")));
        InventoryRow renamed = Inventories.createRows(10, 10).get(0);

        importRows(row -> row.equals(renamed)
                ? new InventoryRow(row.robotId(), row.site(), row.hardwareRevision(), "copy")
                : row);
        cluster.runSeconds(10);
        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.PROMOTED);
        edge.setTakeoverFactors(id -> shared ? 18 : 1);
        cluster.runSeconds(60);

        assertThat(cluster.getReleaseStatus().state())
                .isEqualTo(shared ? RolloutState.PROMOTED : RolloutState.ROLLED_BACK);
        if (shared) {
            assertThat(cluster.getReleaseStatus().targetCohortCount()).isEqualTo(cohortCount + 1);
        } else {
            // The gate never had the imported cohort.
            assertThat(edge.getDesiredDigest(cohortCount)).isEqualTo(ControllerCluster.getDigest("v1"));
        }
    }

    @Test
    void continuesAProbeAfterTheRecallOfItsOldModel() {
        cluster.registerModel("v3", false);
        cluster.startRollout(RolloutSpec.of("previous", "v3", List.of(ControllerCluster.LAST_STAGE), 1L));
        cluster.runSeconds(30);
        cluster.startRollout(RolloutSpec.of("release", "v2", List.of(ControllerCluster.LAST_STAGE), 1L));
        cluster.awaitRelease(status -> status.state() == RolloutState.PROMOTED);
        edge.setTakeoverFactors(id ->
                id < Inventories.COHORTS_PER_SITE && edge.getDesiredDigest(id).equals(ControllerCluster.getDigest("v2"))
                        ? 12
                        : 1);
        cluster.runUntil(() -> edge.getDesiredDigest(0).equals(ControllerCluster.getDigest("v3")));

        cluster.mutate((api, context) -> api.models().recallModel(context, "v3", new RecallRequest("test", true)));
        cluster.runSeconds(5);

        assertThat(edge.getDesiredDigest(0)).isEqualTo(ControllerCluster.getDigest("v1"));
    }

    @Test
    void promotesAfterMostRobotsHaveLeftTheTargets() {
        cluster.startRollout(RolloutSpec.of("release", "v2", List.of(ControllerCluster.LAST_STAGE), 1L));
        importRows(row ->
                row.robotId().matches(".*[012]") ? row : new InventoryRow(row.robotId(), "other", "rev-0", "pick"));
        cluster.awaitRelease(status -> status.state() == RolloutState.PROMOTED);
    }

    @Test
    void drawsAgainWhenAnImportEmptiesTheOnlyCanary() {
        cluster.startRollout(RolloutSpec.of(
                "release", "v2", List.of(StageSpec.of(1, false, 3600L), ControllerCluster.LAST_STAGE), 1L));
        List<Integer> canaries = edge.listCanaries();
        String canarySite = "site-" + canaries.get(0) / Inventories.COHORTS_PER_SITE;
        importRows(
                row -> row.site().equals(canarySite) ? new InventoryRow(row.robotId(), "other", "rev-0", "pick") : row);

        cluster.runSeconds(30);

        assertThat(edge.listCanaries()).anyMatch(id -> !canaries.contains(id));
    }

    @Test
    void holdsAndPagesWhenAnImportLeavesRobotsInOneControlOnly() {
        cluster.startRollout(RolloutSpec.of(
                "release", "v2", List.of(StageSpec.of(1, false, 3600L), ControllerCluster.LAST_STAGE), 1L));
        int controlId = edge.listCanaries().contains(0) ? Inventories.COHORTS_PER_SITE : 0;
        InventoryRow control = Inventories.createRows(10, 10).stream()
                .filter(row -> row.site().equals("site-" + controlId / Inventories.COHORTS_PER_SITE))
                .findFirst()
                .orElseThrow();
        importRows(row -> new InventoryRow(row.robotId(), control.site(), control.hardwareRevision(), control.task()));

        cluster.runSeconds(300);

        assertThat(cluster.listDecisions()).extracting(Decision::kind).doesNotContain(DecisionKind.DRAW);
        assertThat(cluster.listDecisions())
                .filteredOn(decision -> decision.reason().contains("would leave no control"))
                .hasSize(1);
    }

    @Test
    void auditsARedrawAsADraw() {
        cluster.startRollout(RolloutSpec.of(
                "release", "v2", List.of(StageSpec.of(1, false, 3600L), ControllerCluster.LAST_STAGE), 1L));
        Selector canarySite = new Selector(
                List.of("site-" + edge.listCanaries().get(0) / Inventories.COHORTS_PER_SITE), List.of(), List.of());
        cluster.registerModel("v3", false);
        cluster.startRollout(new RolloutSpec(
                "hotfix",
                "v3",
                canarySite,
                List.of(StageSpec.of(100, false, 3600L)),
                List.of(),
                1L,
                false,
                false,
                List.of(),
                0,
                true,
                null,
                null,
                List.of(),
                true,
                null));
        cluster.runSeconds(10);
        assertThat(listGateActions()).containsExactly("rollout.draw");
    }

    @Test
    void refusesALimitInTheLastStage() {
        RolloutSpec spec =
                RolloutSpec.of("release", "v2", List.of(new StageSpec(100, false, 10L, null, false, 2.0, null)), 1L);
        assertThatThrownBy(() -> cluster.startRollout(spec)).hasMessageContaining("the last stage has no controls");
    }

    private void importRows(UnaryOperator<InventoryRow> change) {
        List<InventoryRow> rows =
                Inventories.createRows(10, 10).stream().map(change).toList();
        cluster.mutate((api, context) -> api.fleet().importInventory(context, new InventoryImport(rows, false, true)));
        cluster.awaitView();
    }

    private List<String> listGateActions() {
        return cluster.callForList(api -> api.access().listAuditEntries(new AuditQuery(0, null))).stream()
                .filter(entry -> entry.actor().equals(Decision.GATE_ACTOR))
                .map(AuditEntry::action)
                .toList();
    }
}
