package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.controller.proto.ControllerState;
import dev.koru.protocol.Components;
import dev.koru.protocol.FeatureLevels;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ComponentStatesTest {
    private final StateFixture fixture = new StateFixture();

    @Test
    void aSelectionLosesNothing() {
        fixture.registerModel("g1", "grasping", true);
        ControllerState grasping = ComponentStates.selectByName(fixture.getState(), "grasping");

        assertThat(grasping.getDefaultModelDigest()).isEqualTo("g1");
        assertThat(ComponentStates.selectByName(grasping, "main")).isEqualTo(fixture.getState());
        assertThatThrownBy(() -> ComponentStates.selectByName(grasping, "gasping"))
                .hasMessage("component 'gasping' does not exist; the components are [main, grasping]");
    }

    @Test
    void componentsNeedTheSeventhLevel() {
        assertThatThrownBy(() -> new StateFixture(FeatureLevels.SIXTH).registerModel("g1", "grasping", false))
                .hasMessageContaining("need feature level 7");
    }

    @Test
    void deletingTheOnlyModelOfAComponentFreesItsNameAndTheModel() {
        for (int index = 1; index < Components.MAX_COUNT; index++) {
            fixture.registerModel("m" + index, "c" + index, false);
        }
        fixture.registerModel("second", "c2", false);
        assertThatThrownBy(() -> fixture.registerModel("g1", "grasping", false))
                .hasMessageContaining("limit of 8 components");
        assertThatThrownBy(() -> fixture.registerModel("m1", "c2", false))
                .hasMessageContaining("already registered for component 'c1'");

        fixture.applyCommand(command -> command.setDeleteModel("m1"));
        fixture.registerModel("m1", "grasping", true);

        assertThat(ComponentStates.listComponents(fixture.getState()))
                .contains("grasping")
                .doesNotContain("c1");
        assertThat(ComponentStates.selectByModel(fixture.getState(), "m1").getDefaultModelDigest())
                .isEqualTo("m1");
    }

    @Test
    void aRolloutNeedsAKnownGoodModelOfItsOwnComponent() {
        fixture.registerModel("g2", "grasping", false);

        assertThatThrownBy(() -> fixture.startRollout("release", "g2", false))
                .hasMessageContaining("no known-good model of component 'grasping'")
                .hasMessageContaining("--component grasping --known-good");
    }

    @Test
    void aReturnedViewRevokesTheModelsOfAComponentThatTheBackupLacks() {
        ControllerState backup = fixture.getState();
        fixture.registerModel("g1", "grasping", true);
        fixture.registerModel("g2", "grasping", false);
        fixture.promoteModel("release", "g2");
        fixture.rollBack("release");
        ControllerState lost = fixture.getState().toBuilder()
                .setStamp(backup.getStamp().toBuilder().setIndex(9))
                .build();

        fixture.setState(new SurvivingState(lost)
                .recoverRevocations(Generations.createRecoveredState(backup, Instant.EPOCH), Instant.EPOCH));

        ControllerState grasping = ComponentStates.selectByName(fixture.getState(), "grasping");
        assertThat(Cohorts.toList(StartValidator.findRevokingCohorts(grasping, "g2")))
                .containsExactly(0, 1, 2, 3, 4, 5);
        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).isEmpty();
    }
}
