package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.controller.proto.CommitImport;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.InventoryFragment;
import dev.koru.protocol.wire.FleetChange;
import dev.koru.protocol.wire.RecentMoves;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class MoveHistoryTest {
    private final StateFixture fixture = new StateFixture();

    @Test
    void hasTheTimeAndTheFormerCohortsOfEachImport() {
        moveRobot(0, 1, 1000);
        fixture.addSite("c", "pick");
        moveRobot(0, 2, 2000);

        assertThat(listImports())
                .extracting(
                        RecentMoves.Import::getEpochMillis,
                        RecentMoves.Import::getRobotIdsList,
                        RecentMoves.Import::getFormerCohortIdsList)
                .containsExactly(tuple(1000L, List.of(0), List.of(0)), tuple(2000L, List.of(0), List.of(1)));
    }

    @Test
    void keepsTheLastImportsAcrossAuditPages() {
        int importCount = AuditLog.PAGE_SIZE + 10;
        for (int index = 1; index <= importCount; index++) {
            moveRobot(0, index % 2, index);
        }

        assertThat(listImports())
                .extracting(RecentMoves.Import::getEpochMillis)
                .hasSize(MoveHistory.MAX_IMPORT_COUNT)
                .isSorted()
                .endsWith((long) importCount);
    }

    @Test
    void beginsWithTheTimeOfAnImportThatIsTooLarge() {
        moveRobot(0, 1, 1000);
        moveRobot(0, 2, 2000);
        moveRobot(0, 3, 3000);
        ControllerState.Builder state = fixture.getState().toBuilder();
        state.getInventoryBuilder()
                .getDeparturesBuilder(1)
                .addAllRobotIds(Collections.nCopies(MoveHistory.MAX_MOVE_COUNT, 0));
        fixture.setState(state.build());

        assertThat(listImports())
                .extracting(RecentMoves.Import::getEpochMillis, RecentMoves.Import::getRobotIdsCount)
                .containsExactly(tuple(2000L, 0), tuple(3000L, 1));
    }

    private List<RecentMoves.Import> listImports() {
        return MoveHistory.listRecentMoves(fixture.getState()).getImportsList();
    }

    private void moveRobot(int robotId, int cohortId, long epochMillis) {
        ControllerState.Builder state = fixture.getState().toBuilder();
        state.getStampBuilder().setIndex(state.getStamp().getIndex() + 1);
        fixture.setState(state.build());
        fixture.applyCommand(command -> command.setStageFragment(InventoryFragment.newBuilder()
                .setChange(FleetChange.newBuilder().addMovedRobotIds(robotId).addMovedCohortIds(cohortId))));
        fixture.applyCommand(
                command -> command.setOrigin(command.getOrigin().toBuilder().setEpochMillis(epochMillis))
                        .setOperation(Commands.createOperation("fleet.import", "fleet", ""))
                        .setCommitImport(CommitImport.newBuilder()
                                .setFragmentCount(1)
                                .setExpectedRevision(state.getInventory().getRevision())));
    }
}
