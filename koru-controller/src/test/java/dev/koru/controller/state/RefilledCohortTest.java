package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.controller.proto.CommitImport;
import dev.koru.controller.proto.InventoryFragment;
import dev.koru.protocol.wire.FleetChange;
import dev.koru.protocol.wire.GateStep;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cohort that an undecided probe has left on the old model, and that imports empty and refill. */
class RefilledCohortTest {
    @ParameterizedTest
    @CsvSource({"5, false, v2", "6, false, v1", "6, true, v2"})
    void copiesNoPromotionWhoseWatchHasExcludedItFromTheSixthLevel(int level, boolean endsWatch, String expectedModel) {
        StateFixture fixture = new StateFixture(level);
        fixture.promoteWatchedModel("release", "v2", spec -> spec);
        fixture.applyStep(
                "release",
                step -> step.addRollbacks(GateStep.Rollback.newBuilder()
                                .setUndecided(true)
                                .addCohortIds(0))
                        .setEndWatch(endsWatch));
        assertThat(fixture.formatDesiredModels()).startsWith("v1 v2");

        moveFirstRobot(fixture, 4);
        moveFirstRobot(fixture, 0);

        assertThat(fixture.formatDesiredModels()).startsWith(expectedModel + " v2");
    }

    private static void moveFirstRobot(StateFixture fixture, int cohortId) {
        fixture.applyCommand(command -> command.setStageFragment(InventoryFragment.newBuilder()
                .setChange(FleetChange.newBuilder().addMovedRobotIds(0).addMovedCohortIds(cohortId))));
        fixture.applyCommand(command -> command.setConfirmed(true)
                .setCommitImport(CommitImport.newBuilder()
                        .setFragmentCount(1)
                        .setExpectedRevision(fixture.getState().getInventory().getRevision())));
    }
}
