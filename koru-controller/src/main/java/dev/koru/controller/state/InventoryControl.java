package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.cluster.FleetChanges;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.CommitImport;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Departures;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.proto.InventoryFragment;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.wire.FleetTable;
import java.util.Arrays;

/** Applies inventory imports. An import is staged in small entries and becomes visible with its last one. */
public final class InventoryControl {
    private InventoryControl() {}

    /** The first fragment of an import discards the fragments of an abandoned one. */
    static void stageFragment(Transaction transaction, InventoryFragment fragment) {
        ControllerState.Builder state = transaction.getState();
        if (fragment.getIndex() == 0) {
            state.clearStagedFragments();
        } else {
            checkStagedFragments(state, fragment.getImportId(), fragment.getIndex());
        }
        state.addStagedFragments(fragment);
    }

    static void commitImport(Transaction transaction, CommitImport commit) {
        ControllerState.Builder state = transaction.getState();
        Inventory previous = state.getInventory();
        applyFragments(state, commit);
        state.setInventory(state.getInventory().toBuilder()
                .setTable(StableIds.assignStableIds(state.getInventory().getTable(), previous.getTable())));
        transaction.forEachComponent(scoped -> CohortInheritance.assignLineages(state, previous));
        recordDepartures(transaction, previous.getTable());
        transaction.forEachComponent(RolloutReconciler::reconcileRollouts);
        if (transaction.supports(ControllerFeature.MODEL_SPREAD_LIMIT)) {
            ModelSpread.recordImport(transaction);
        }
        if (previous.getTable().getRobotNamesCount() > 0) {
            transaction.requireConfirmation(
                    "the import", new ImportImpact(transaction.getPreviousState(), state.build()).listConsequences());
        }
    }

    /** Changes the inventory only, so the caller must give the new cohorts their lineages. */
    public static void applyFragments(ControllerState.Builder state, CommitImport commit) {
        Inventory previous = state.getInventory();
        checkStagedFragments(state, commit.getImportId(), commit.getFragmentCount());
        if (previous.getRevision() != commit.getExpectedRevision()) {
            throw createConflict();
        }
        FleetTable.Builder table = previous.getTable().toBuilder();
        state.getStagedFragmentsList().forEach(fragment -> FleetChanges.applyChange(table, fragment.getChange()));
        Inventory.Builder inventory =
                previous.toBuilder().setRevision(previous.getRevision() + 1).setTable(table);
        // Even an empty addition would copy the whole map.
        state.getStagedFragmentsList().stream()
                .filter(fragment -> fragment.getCohortLabelsCount() > 0)
                .forEach(fragment -> inventory.putAllCohortLabels(fragment.getCohortLabelsMap()));
        countRobots(inventory);
        state.clearStagedFragments().setInventory(inventory);
    }

    private static void recordDepartures(Transaction transaction, FleetTable previous) {
        ControllerState.Builder state = transaction.getState();
        FleetTable table = state.getInventory().getTable();
        Departures.Builder departures = Departures.newBuilder().setStamp(state.getStamp());
        for (int robotId = 0; robotId < previous.getRobotCohortIdsCount(); robotId++) {
            int cohortId = previous.getRobotCohortIds(robotId);
            if (cohortId != Cohorts.RETIRED && cohortId != table.getRobotCohortIds(robotId)) {
                departures.addRobotIds(robotId).addCohortIds(cohortId);
            }
        }
        if (departures.getRobotIdsCount() > 0) {
            state.setInventory(state.getInventory().toBuilder().addDepartures(departures));
            if (transaction.supports(ControllerFeature.MOVE_TIMES)) {
                state.setSettings(state.getSettings().toBuilder()
                        .setMoveEpochMillis(transaction.getOrigin().getEpochMillis()));
            }
        }
    }

    private static void countRobots(Inventory.Builder inventory) {
        FleetTable table = inventory.getTable();
        int[] robotCounts = new int[table.getCohortsCount()];
        for (int robotId = 0; robotId < table.getRobotCohortIdsCount(); robotId++) {
            if (table.getRobotCohortIds(robotId) != Cohorts.RETIRED) {
                robotCounts[table.getRobotCohortIds(robotId)]++;
            }
        }
        inventory.clearCohortRobotCounts();
        Arrays.stream(robotCounts).forEach(inventory::addCohortRobotCounts);
    }

    private static void checkStagedFragments(ControllerState.Builder state, long importId, int expectedCount) {
        if (expectedCount == 0
                || state.getStagedFragmentsCount() != expectedCount
                || state.getStagedFragments(0).getImportId() != importId) {
            throw createConflict();
        }
    }

    private static ApiException createConflict() {
        return ApiException.conflict("another inventory import ran at the same time; nothing was imported");
    }
}
