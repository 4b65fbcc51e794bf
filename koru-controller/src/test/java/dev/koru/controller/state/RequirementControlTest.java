package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RegisterModel;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.Requirements;
import dev.koru.protocol.wire.ModelManifest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** "g2" of grasping requires "p2" of perception, and "n2" of navigation requires "g2". */
class RequirementControlTest {
    private final StateFixture fixture = new StateFixture();

    @BeforeEach
    void registerModels() {
        registerModel("p1", "perception", 1, "", true);
        registerModel("p2", "perception", 2, "", false);
        registerModel("g1", "grasping", 1, "perception>=1", true);
        registerModel("g2", "grasping", 2, "perception>=2", false);
        registerModel("n1", "navigation", 0, "", true);
        registerModel("n2", "navigation", 0, "grasping>=2", false);
    }

    @Test
    void aStartNeedsThePromotionOfTheRequiredVersion() {
        fixture.startRollout("see", "p2", false);

        assertThatThrownBy(() -> fixture.startRollout("grip", "g2", false))
                .hasMessageStartingWith("model 'g2' requires perception>=2, which is not promoted in 6 robots")
                .hasMessageEndingWith("model 'p1' with version 1");
    }

    @Test
    void aStartNamesAnUnknownComponent() {
        registerModel("g3", "grasping", 3, "preception>=1", false);

        assertThatThrownBy(() -> fixture.startRollout("grip", "g3", false))
                .hasMessage("model 'g3' requires preception>=1, but that component does not exist");
    }

    @Test
    void anOlderVersionCannotRunBesideItsDependentInEitherOrder() {
        fixture.promoteModel("see", "p2");
        fixture.startRollout("downgrade", "p1", false);
        assertThatThrownBy(() -> fixture.startRollout("grip", "g2", false))
                .hasMessageContaining("active rollout 'downgrade' has version 1");

        fixture.rollBack("downgrade");
        fixture.startRollout("grip", "g2", false);
        assertThatThrownBy(() -> fixture.startRollout("again", "p1", true))
                .hasMessageStartingWith("model 'g2' requires perception>=2, but model 'p1' has version 1");
    }

    @Test
    void aRollbackTakesItsDependentsAndTheirsWithIt() {
        fixture.promoteModel("see", "p2");
        fixture.promoteModel("grip", "g2");
        fixture.startRollout("drive", "n2", false);

        fixture.rollBack("see", 0);
        assertThat(listDesiredModels(0)).containsExactly("v1", "g1", "n1", "p1");
        assertThat(listDesiredModels(1)).containsExactly("v1", "g2", "n2", "p2");

        fixture.recallModel("p2");
        assertThat(listDesiredModels(1)).containsExactly("v1", "g1", "n1", "p1");
        assertThat(fixture.getRollout("drive").getState()).isEqualTo(RolloutRecord.State.ROLLED_BACK);
        assertThat(fixture.getLastDecision().getReason()).contains("'n2' requires grasping>=2");
    }

    @Test
    void aRollbackOfTheDependentLeavesTheRequiredModel() {
        fixture.promoteModel("see", "p2");
        fixture.promoteModel("grip", "g2");

        fixture.rollBack("grip");

        assertThat(listDesiredModels(0)).containsExactly("v1", "g1", "n1", "p2");
    }

    @Test
    void thePlanNamesTheRollbackThatWouldUndoIt() {
        fixture.promoteModel("see", "p2");

        assertThat(RequirementControl.describeDependencies(
                        fixture.getState(),
                        Models.getModel(fixture.getState(), "g2").getManifest(),
                        Cohorts.toSet(List.of(0, 1))))
                .singleElement()
                .asString()
                .startsWith(
                        "A rollback of model 'p2' of component 'perception' would also roll this model back, in 2 robots");
    }

    @Test
    void aFirstModelMustAcceptEveryFallbackOfTheRequiredComponent() {
        fixture.promoteModel("see", "p2");
        registerModel("s1", "speech", 0, "perception>=2", false);

        assertThatThrownBy(() -> fixture.setBaseline("s1", 0))
                .hasMessageContaining("a rollback of that component would stop");
    }

    @Test
    void aDependentWithoutAFallbackPagesOnce() {
        fixture.recallModel("p1");
        fixture.recallModel("p2");

        assertThat(fixture.getState().getDecisionsList())
                .filteredOn(decision -> decision.getKind() == DecisionRecord.Kind.PAGE)
                .extracting(DecisionRecord::getModelDigest)
                .containsExactly("g1");
    }

    @Test
    void aRegistrationCannotChangeTheRequirements() {
        assertThatThrownBy(() -> registerModel("g2", "grasping", 2, "", false))
                .hasMessageContaining("another version or other requirements");
    }

    /** The names are sorted by component. */
    private List<String> listDesiredModels(int cohortId) {
        return ComponentStates.selectEach(fixture.getState()).stream()
                .map(state -> DesiredStates.getDesiredModel(
                                DesiredStates.getState(DesiredStates.buildAssignments(state), cohortId))
                        .getName())
                .toList();
    }

    private void registerModel(String name, String component, int version, String requirements, boolean baseline) {
        fixture.applyCommand(command -> command.setRegisterModel(RegisterModel.newBuilder()
                .setBaseline(baseline)
                .setManifest(ModelManifest.newBuilder()
                        .setName(name)
                        .setDigest(name)
                        .setComponent(component)
                        .setVersion(version)
                        .putAllRequiredVersions(Requirements.parseRequirements(requirements)))));
    }
}
