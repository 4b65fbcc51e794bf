package dev.koru.controller.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.report.ReportQuery;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.ModelDigests;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RolloutScopeTest {
    private final ControllerState.Builder state = ControllerState.newBuilder();

    /** Cohort 0 is at site "north", and cohort 1 at "south". */
    RolloutScopeTest() {
        for (String site : List.of("north", "south")) {
            var table = state.getInventoryBuilder().getTableBuilder();
            table.addCohortsBuilder()
                    .setSiteId(table.getSitesCount())
                    .setHardwareRevision("r1")
                    .setTask("pick");
            table.addSitesBuilder().setName(site);
        }
        addRollout("good", "a", 100, RolloutRecord.State.PROMOTED, 0, 1);
        addDecision(DecisionRecord.Kind.PROMOTE, 200);
        addDecision(DecisionRecord.Kind.WATCH_END, 600);
        addRollout("bad", "b", 300, RolloutRecord.State.ROLLED_BACK, 0);
        addDecision(DecisionRecord.Kind.ROLLBACK, 400);
        addDecision(DecisionRecord.Kind.PAGE, 450);
        addRollout("retry", "b", 700, RolloutRecord.State.PROMOTED, 0);
        addDecision(DecisionRecord.Kind.PROMOTE, 800);
        addRollout("running", "c", 900, RolloutRecord.State.RUNNING, 1);
        addRollout("wrist", "d", 950, RolloutRecord.State.RUNNING, 0, 1)
                .getModelBuilder()
                .setComponent("wrist");
    }

    @ParameterizedTest
    @CsvSource({
        "north, e, 99,",
        "north, e, 100, good/control",
        "north, a, 150, good/candidate",
        "north, a, 300, bad/control",
        "south, a, 300, good/candidate",
        "north, b, 399, bad/candidate",
        "north, a, 400, good/candidate",
        "north, b, 650, bad/candidate",
        "north, a, 600,",
        "north, b, 799, retry/candidate",
        "north, b, 800,",
        "north, a, 1000,",
        "south, a, 1000, running/control",
        "unknown, a, 150,"
    })
    void assignsAReportByItsCohortModelAndEnd(String site, String model, long endMillis, String expected) {
        assertThat(createScope(null, null)
                        .findAssignment(List.of(site, "r1", "pick"), getModelId(model), endMillis)
                        .map(found -> found.rollout().getName() + "/" + found.arm())
                        .orElse(null))
                .isEqualTo(expected);
    }

    @Test
    void narrowsAQueryToTheSitesAndTimesOfItsRollout() {
        var query = createScope(null, "bad").narrowQuery(dev.koru.protocol.wire.ReportQuery.newBuilder());

        assertThat(query.getSiteNamesList()).containsExactly("north");
        assertThat(query.getFromEpochMillis()).isEqualTo(300);
        assertThat(query.getCutoff().getEndEpochMillis()).isEqualTo(400);
        assertThat(query.getCutoff().getExemptModelId()).isEqualTo(getModelId("b"));
        assertThat(query.getBoundaryEpochMillisList()).containsExactlyInAnyOrder(300L, 400L, 700L, 800L);
    }

    @Test
    void aRolloutImpliesItsComponent() {
        RolloutScope scope = createScope(null, "wrist");

        assertThat(scope.getComponent()).isEqualTo("wrist");
        assertThat(scope.isSelected(scope.findAssignment(List.of("north", "r1", "pick"), 0, 950)))
                .isTrue();
        assertThat(scope.isSelected(scope.findAssignment(List.of("north", "r1", "pick"), 0, 949)))
                .isFalse();
        assertThatThrownBy(() -> createScope("main", "wrist")).hasMessageContaining("belongs to component 'wrist'");
        assertThatThrownBy(() -> createScope(null, "absent")).hasMessageContaining("'absent' does not exist");
    }

    private RolloutScope createScope(String component, String rollout) {
        return new RolloutScope(
                state.build(), new ReportQuery(null, null, null, null, false, null, 0, component, rollout));
    }

    private RolloutRecord.Builder addRollout(
            String name, String model, long startMillis, RolloutRecord.State rolloutState, Integer... cohortIds) {
        RolloutRecord.Builder rollout = state.addRolloutsBuilder()
                .setId(state.getRolloutsCount())
                .setName(name)
                .setState(rolloutState)
                .setStartEpochMillis(startMillis)
                .addAllTargetCohortIds(List.of(cohortIds));
        rollout.getModelBuilder().setDigest(model.repeat(64));
        return rollout;
    }

    private void addDecision(DecisionRecord.Kind kind, long epochMillis) {
        state.addDecisionsBuilder()
                .setRolloutIndex(state.getRolloutsCount() - 1)
                .setKind(kind)
                .getOriginBuilder()
                .setEpochMillis(epochMillis);
    }

    private static long getModelId(String model) {
        return ModelDigests.toModelId(model.repeat(64));
    }
}
