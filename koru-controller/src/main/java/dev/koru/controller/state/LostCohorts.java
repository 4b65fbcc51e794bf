package dev.koru.controller.state;

import dev.koru.cluster.SitePartitions;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import dev.koru.protocol.CohortKeys;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.RevertOrder;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** Translates the cohort ids of an earlier generation. After a restore, imports assign the ids that the backup lacks again. */
final class LostCohorts {
    private LostCohorts() {}

    /**
     * Adds the sites and cohorts of {@code earlier} that the inventory lacks, without robots or models. They get their earlier
     * ids unless an import has taken those.
     */
    static void addMissingCohorts(ControllerState.Builder state, FleetTable earlier) {
        Inventory inventory = state.getInventory();
        FleetTable.Builder table = inventory.getTable().toBuilder();
        int[] siteIds = addMissingSites(table, earlier, state.getTopology().getPartitionsCount());
        Set<List<String>> knownNames =
                Cohorts.indexCohorts(inventory.getTable()).keySet();
        for (int cohortId = 0; cohortId < earlier.getCohortsCount(); cohortId++) {
            if (!knownNames.contains(Cohorts.getNames(earlier, cohortId))) {
                FleetTable.Cohort cohort = earlier.getCohorts(cohortId);
                table.addCohorts(cohort.toBuilder().setSiteId(siteIds[cohort.getSiteId()]));
            }
        }
        int addedCount = table.getCohortsCount() - inventory.getTable().getCohortsCount();
        if (addedCount == 0) {
            return;
        }
        state.setInventory(inventory.toBuilder()
                .setRevision(inventory.getRevision() + 1)
                .setTable(table)
                .addAllCohortRobotCounts(Collections.nCopies(addedCount, 0)));
        LineageTable lineages = state.getLineages();
        state.setLineages(lineages.toBuilder()
                .addAllCohortLineageIndexes(Collections.nCopies(addedCount, lineages.getLineagesCount()))
                .addLineages(Lineage.newBuilder().addAllRevokedDigests(Models.listRecalledDigests(state))));
        // The identity change removes duplicate lineages.
        Lineages.changeAllCohorts(state, UnaryOperator.identity());
    }

    /** Returns the ids in {@code table} of the cohorts that {@code order} lists, in ascending order. Omits the absent ones. */
    static List<Integer> resolveCohortIds(FleetTable table, RevertOrder order) {
        Set<Integer> cohortIds = new TreeSet<>();
        Set<Integer> unresolvedKeys = new TreeSet<>();
        int firstKeyedIndex = order.getCohortIdsCount() - order.getCohortKeysCount();
        for (int index = 0; index < order.getCohortIdsCount(); index++) {
            int cohortId = order.getCohortIds(index);
            if (index < firstKeyedIndex
                    || (cohortId < table.getCohortsCount()
                            && CohortKeys.computeKey(table, cohortId)
                                    == order.getCohortKeys(index - firstKeyedIndex))) {
                cohortIds.add(cohortId);
            } else {
                unresolvedKeys.add(order.getCohortKeys(index - firstKeyedIndex));
            }
        }
        for (int cohortId = 0; !unresolvedKeys.isEmpty() && cohortId < table.getCohortsCount(); cohortId++) {
            if (unresolvedKeys.contains(CohortKeys.computeKey(table, cohortId))) {
                cohortIds.add(cohortId);
            }
        }
        return List.copyOf(cohortIds);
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
                        .setPartitionId(SitePartitions.getPartitionId(siteIds[earlierId], partitionCount)));
            }
        }
        return siteIds;
    }
}
