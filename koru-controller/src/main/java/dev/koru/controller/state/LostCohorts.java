package dev.koru.controller.state;

import dev.koru.cluster.SitePartitions;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.DeferredRevocation;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.RevertOrder;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** Keeps what gateways and robots return about the sites and cohorts that a restore has erased. */
final class LostCohorts {
    private LostCohorts() {}

    /**
     * Adds the sites and cohorts of {@code earlier} that the inventory lacks, without robots or models. They get their earlier
     * ids unless an import has taken those.
     */
    static void addMissingCohorts(Transaction transaction, FleetTable earlier) {
        ControllerState.Builder state = transaction.getState();
        Inventory inventory = state.getInventory();
        FleetTable.Builder table = inventory.getTable().toBuilder();
        int[] siteIds = addMissingSites(table, earlier, state.getTopology().getPartitionsCount());
        Set<List<String>> knownNames =
                Cohorts.indexCohorts(inventory.getTable()).keySet();
        for (int cohortId = 0; cohortId < earlier.getCohortsCount(); cohortId++) {
            if (!knownNames.contains(Cohorts.getNames(earlier, cohortId))) {
                FleetTable.Cohort cohort = earlier.getCohorts(cohortId);
                table.addCohorts(cohort.toBuilder()
                        .setSiteId(siteIds[cohort.getSiteId()])
                        .setStableId(StableIds.getStableCohortId(earlier, cohortId)));
            }
        }
        int addedCount = table.getCohortsCount() - inventory.getTable().getCohortsCount();
        if (addedCount == 0) {
            return;
        }
        state.setInventory(inventory.toBuilder()
                .setRevision(inventory.getRevision() + 1)
                .setTable(StableIds.assignStableIds(table.build(), inventory.getTable()))
                .addAllCohortRobotCounts(Collections.nCopies(addedCount, 0)));
        transaction.forEachComponent(scoped -> addMissingLineages(state));
    }

    private static void addMissingLineages(ControllerState.Builder state) {
        LineageTable.Builder lineages = state.getLineages().toBuilder();
        Lineage initial = Lineage.newBuilder()
                .addAllRevokedDigests(RecoveryControl.listRecalledDigests(state))
                .build();
        for (int cohortId = lineages.getCohortLineageIndexesCount();
                cohortId < state.getInventory().getTable().getCohortsCount();
                cohortId++) {
            lineages.addCohortLineageIndexes(lineages.getLineagesCount())
                    .addLineages(applyDeferredRevocations(state, cohortId, initial));
        }
        state.setLineages(lineages);
        // The identity change removes duplicate lineages.
        Lineages.changeAllCohorts(state, UnaryOperator.identity());
    }

    /** Keeps the revocation of {@code order} for those of its cohorts that the inventory lacks. */
    static void deferRevocation(ControllerState.Builder state, RevertOrder order) {
        FleetTable table = state.getInventory().getTable();
        Set<Integer> absentIds = new TreeSet<>(order.getStableCohortIdsList());
        StableIds.findCohortIds(table, absentIds)
                .forEach(cohortId -> absentIds.remove(StableIds.getStableCohortId(table, cohortId)));
        if (!absentIds.isEmpty()) {
            state.addDeferredRevocations(
                    DeferredRevocation.newBuilder().setDigest(order.getDigest()).addAllStableCohortIds(absentIds));
        }
    }

    /**
     * Keeps the returned rollback of a whole lost rollout, which may have had erased cohorts. That of a downgrade to a baseline is
     * not kept, because new robots can have it as their only model.
     */
    static void deferRollback(ControllerState.Builder state, String digest) {
        boolean isBaseline = Models.findIndex(state, digest).stream()
                        .anyMatch(index -> state.getModels(index).getBaseline())
                && Rollouts.findLatest(state, digest).isEmpty();
        if (!isBaseline && !state.getDeferredRollbackDigestsList().contains(digest)) {
            state.addDeferredRollbackDigests(digest);
        }
    }

    static void removeDeferredRollback(ControllerState.Builder state, String digest) {
        List<String> remaining = Lists.removeMatches(state.getDeferredRollbackDigestsList(), digest::equals);
        state.clearDeferredRollbackDigests().addAllDeferredRollbackDigests(remaining);
    }

    /** Returns the lineage of a new cohort that copies no other, with the deferred rollbacks. */
    static Lineage applyDeferredRollbacks(ControllerStateOrBuilder state, Lineage own) {
        Lineage lineage = own;
        for (String digest : state.getDeferredRollbackDigestsList()) {
            lineage = Lineages.hasModel(lineage, digest) ? lineage : Lineages.addRevocation(lineage, digest);
        }
        return lineage;
    }

    /** Returns {@code initial} with the deferred revocations of the new cohort {@code cohortId}. */
    static Lineage applyDeferredRevocations(ControllerStateOrBuilder state, int cohortId, Lineage initial) {
        int stableId = StableIds.getStableCohortId(state.getInventory().getTable(), cohortId);
        Lineage lineage = initial;
        for (DeferredRevocation deferred : state.getDeferredRevocationsList()) {
            if (Collections.binarySearch(deferred.getStableCohortIdsList(), stableId) >= 0) {
                lineage = Lineages.revokeModel(lineage, deferred.getDigest());
            }
        }
        return lineage;
    }

    /** Returns the id in {@code table} of each site of {@code earlier}. */
    private static int[] addMissingSites(FleetTable.Builder table, FleetTable earlier, int partitionCount) {
        Map<String, Integer> idsByName = new HashMap<>();
        table.getSitesList().forEach(site -> idsByName.put(site.getName(), idsByName.size()));
        int[] siteIds = new int[earlier.getSitesCount()];
        for (int earlierId = 0; earlierId < siteIds.length; earlierId++) {
            FleetTable.Site site = earlier.getSites(earlierId);
            siteIds[earlierId] = idsByName.getOrDefault(site.getName(), table.getSitesCount());
            if (siteIds[earlierId] == table.getSitesCount()) {
                table.addSites(site.toBuilder()
                        .setStableId(StableIds.getStableSiteId(earlier, earlierId))
                        .setPartitionId(SitePartitions.getPartitionId(siteIds[earlierId], partitionCount)));
            }
        }
        return siteIds;
    }
}
