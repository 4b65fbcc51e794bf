package dev.koru.controller.state;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.controller.proto.CommitImport;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.proto.InventoryFragment;
import dev.koru.protocol.wire.FleetChange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InventoryControlTest {
    private final StateFixture fixture = new StateFixture();

    @Test
    void importIsInvisibleUntilCommitted() {
        Inventory before = fixture.getState().getInventory();
        stageMove(7, 0);
        assertThat(fixture.getState().getInventory()).isEqualTo(before);

        commitImport(7, 1);

        assertThat(fixture.getState().getInventory().getCohortRobotCountsList()).startsWith(0, 2);
        assertThat(fixture.getState().getStagedFragmentsList()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"4, 0", "5, 1234"})
    void publishesTheTimeOfTheLastMoveFromLevel5(int featureLevel, long expectedEpochMillis) {
        StateFixture cluster = new StateFixture(featureLevel);
        cluster.applyCommand(command -> command.setStageFragment(InventoryFragment.newBuilder()
                .setChange(FleetChange.newBuilder().addMovedRobotIds(0).addMovedCohortIds(1))));

        cluster.applyCommand(command -> command.setOrigin(
                        command.getOrigin().toBuilder().setEpochMillis(1234))
                .setCommitImport(CommitImport.newBuilder().setFragmentCount(1).setExpectedRevision(2)));
        cluster.addSite("c", "pick");

        assertThat(cluster.getState().getSettings().getMoveEpochMillis()).isEqualTo(expectedEpochMillis);
    }

    @Test
    void rejectsIncompleteOrInterleavedImports() {
        stageMove(7, 0);
        assertFails(ErrorCode.CONFLICT, "nothing was imported", () -> commitImport(7, 2));

        stageMove(8, 0);

        assertFails(ErrorCode.CONFLICT, "nothing was imported", () -> stageMove(7, 1));
        assertFails(ErrorCode.CONFLICT, "nothing was imported", () -> commitImport(7, 1));
    }

    @Test
    void newCohortInheritsKnownGoodModelOfItsClassButNoCandidate() {
        fixture.promoteModel("second", "v2");
        fixture.startRollout("third", "v3", false);

        fixture.addSite("c", "pick", "weld");

        assertThat(fixture.formatDesiredModels()).isEqualTo("v3 v3 v2 v2 v2 v2 v1 v1 v2 -");
    }

    private void stageMove(long importId, int index) {
        fixture.applyCommand(command -> command.setStageFragment(InventoryFragment.newBuilder()
                .setImportId(importId)
                .setIndex(index)
                .setChange(FleetChange.newBuilder().addMovedRobotIds(0).addMovedCohortIds(1))));
    }

    private void commitImport(long importId, int fragmentCount) {
        fixture.applyCommand(command -> command.setCommitImport(CommitImport.newBuilder()
                .setImportId(importId)
                .setFragmentCount(fragmentCount)
                .setExpectedRevision(2)));
    }
}
