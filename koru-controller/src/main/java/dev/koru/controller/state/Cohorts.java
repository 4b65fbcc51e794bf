package dev.koru.controller.state;

import dev.koru.api.Validation;
import dev.koru.api.fleet.FleetSummary;
import dev.koru.api.fleet.Selector;
import dev.koru.controller.proto.CohortLabels;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.Departures;
import dev.koru.controller.proto.Inventory;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.SiteCache;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Queries on the inventory, and conversions of sets of cohort ids. */
public final class Cohorts {
    /** The cohort id of a robot that was removed from the inventory. */
    public static final int RETIRED = -1;

    private Cohorts() {}

    public static BitSet toSet(List<Integer> cohortIds) {
        BitSet set = new BitSet();
        cohortIds.forEach(set::set);
        return set;
    }

    public static BitSet toSet(IntStream cohortIds) {
        return cohortIds.collect(BitSet::new, BitSet::set, BitSet::or);
    }

    /** Returns a new set with the ids that are in both sets. */
    public static BitSet intersect(BitSet first, BitSet second) {
        BitSet result = (BitSet) first.clone();
        result.and(second);
        return result;
    }

    /** Returns a new set with the ids that are in either set. */
    public static BitSet unite(BitSet first, BitSet second) {
        BitSet result = (BitSet) first.clone();
        result.or(second);
        return result;
    }

    /** Returns a new set with the ids of {@code first} that are not in {@code second}. */
    public static BitSet subtract(BitSet first, BitSet second) {
        BitSet result = (BitSet) first.clone();
        result.andNot(second);
        return result;
    }

    /** Returns the cohorts that have robots. */
    public static BitSet findOccupied(Inventory inventory) {
        return toSet(IntStream.range(0, inventory.getCohortRobotCountsCount())
                .filter(cohortId -> inventory.getCohortRobotCounts(cohortId) > 0));
    }

    public static FleetSummary summarizeFleet(Inventory inventory) {
        BitSet occupied = findOccupied(inventory);
        BitSet siteIds = toSet(occupied.stream()
                .map(cohortId -> inventory.getTable().getCohorts(cohortId).getSiteId()));
        return new FleetSummary(countRobots(inventory, occupied), siteIds.cardinality(), occupied.cardinality());
    }

    /** Returns each robot's cohort id, or for a retired robot that of its last cohort if it is known. */
    public static int[] getLastCohortIds(Inventory inventory) {
        FleetTable table = inventory.getTable();
        int[] cohortIds = IntStream.range(0, table.getRobotCohortIdsCount())
                .map(table::getRobotCohortIds)
                .toArray();
        for (Departures departures : inventory.getDeparturesList()) {
            for (int index = 0; index < departures.getRobotIdsCount(); index++) {
                if (table.getRobotCohortIds(departures.getRobotIds(index)) == RETIRED) {
                    cohortIds[departures.getRobotIds(index)] = departures.getCohortIds(index);
                }
            }
        }
        return cohortIds;
    }

    /** Describes a set that is not empty, as in "40 robots in 3 cohorts, such as berlin/rev-b/pick". */
    public static String describeSet(Inventory inventory, BitSet cohortIds) {
        return "%d robots in %d cohorts, such as %s"
                .formatted(
                        countRobots(inventory, cohortIds),
                        cohortIds.cardinality(),
                        formatName(inventory.getTable(), cohortIds.nextSetBit(0)));
    }

    /** Returns the hardware revision and the task. */
    public static List<String> getClassKey(FleetTable table, int cohortId) {
        FleetTable.Cohort cohort = table.getCohorts(cohortId);
        return List.of(cohort.getHardwareRevision(), cohort.getTask());
    }

    public static List<Integer> toList(BitSet cohortIds) {
        return cohortIds.stream().boxed().toList();
    }

    /** Returns {@code site/hardware_revision/task}. */
    public static String formatName(FleetTable table, int cohortId) {
        FleetTable.Cohort cohort = table.getCohorts(cohortId);
        return getSite(table, cohortId).getName() + "/" + cohort.getHardwareRevision() + "/" + cohort.getTask();
    }

    /** Returns the cohort ids by {@link #getNames}. */
    public static Map<List<String>, Integer> indexCohorts(FleetTable table) {
        Map<List<String>, Integer> ids = new HashMap<>();
        for (int cohortId = 0; cohortId < table.getCohortsCount(); cohortId++) {
            ids.put(getNames(table, cohortId), cohortId);
        }
        return ids;
    }

    /** Returns the site, the hardware revision and the task. */
    static List<String> getNames(FleetTable table, int cohortId) {
        FleetTable.Cohort cohort = table.getCohorts(cohortId);
        return List.of(getSite(table, cohortId).getName(), cohort.getHardwareRevision(), cohort.getTask());
    }

    public static FleetTable.Site getSite(FleetTable table, int cohortId) {
        return table.getSites(table.getCohorts(cohortId).getSiteId());
    }

    public static int countRobots(Inventory inventory, BitSet cohortIds) {
        return cohortIds.stream().map(inventory::getCohortRobotCounts).sum();
    }

    /**
     * Returns the cohorts that match {@code selector}.
     *
     * @throws ApiException if the selector has a value that is not in the inventory
     */
    public static BitSet selectCohorts(Inventory inventory, Selector selector) {
        SelectorIndex index = new SelectorIndex(inventory);
        index.checkValues(selector);
        return index.matchCohorts(selector);
    }

    /** Throws {@link ApiException} if {@code selector} has a value that is not in the inventory. */
    public static void checkSelector(Inventory inventory, Selector selector) {
        new SelectorIndex(inventory).checkValues(selector);
    }

    public static List<String> getLabels(Inventory inventory, int cohortId) {
        return inventory
                .getCohortLabelsOrDefault(cohortId, CohortLabels.getDefaultInstance())
                .getLabelsList();
    }

    /** Like {@link #selectCohorts}, but an unknown value merely matches nothing. */
    public static BitSet matchCohorts(Inventory inventory, Selector selector) {
        return new SelectorIndex(inventory).matchCohorts(selector);
    }

    /** Throws {@link ApiException} if one of {@code siteNames} is not in the inventory. */
    public static void checkSites(FleetTable table, List<String> siteNames) {
        Set<String> known = siteNames.isEmpty()
                ? Set.of()
                : table.getSitesList().stream().map(FleetTable.Site::getName).collect(Collectors.toSet());
        for (String name : siteNames) {
            Validation.require(known.contains(name), "the inventory has no site " + Validation.quote(name));
        }
    }

    /** Returns the cohorts whose rows are all site caches. A cache runs no model, so it must not block one. */
    public static BitSet findCacheCohorts(ControllerStateOrBuilder state) {
        Set<String> cacheNames = state.getSettings().getSiteCachesList().stream()
                .map(SiteCache::getRobotName)
                .collect(Collectors.toSet());
        FleetTable table = state.getInventory().getTable();
        BitSet cohortIds = cacheNames.isEmpty() ? new BitSet() : findOccupied(state.getInventory());
        IntStream.range(0, cacheNames.isEmpty() ? 0 : table.getRobotNamesCount())
                .filter(robotId -> !cacheNames.contains(table.getRobotNames(robotId)))
                .map(table::getRobotCohortIds)
                .filter(cohortId -> cohortId != RETIRED)
                .forEach(cohortIds::clear);
        return cohortIds;
    }
}
