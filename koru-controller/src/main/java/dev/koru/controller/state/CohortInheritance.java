package dev.koru.controller.state;

import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.FleetTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/**
 * Chooses the known-good model of each cohort that an import gives its first robots. The first matching rule applies:
 *
 * <ol>
 *   <li>The model that most of its robots had in cohorts of the same class, as after the renaming of a site.
 *   <li>The model of most robots of its class in the fleet, unless a cohort of its site has revoked that model.
 *   <li>The model that most of its robots had in any cohort.
 *   <li>In the first import, the default model. Otherwise none, so that the robots keep their installed model.
 * </ol>
 *
 * <p>A history that a restore has cleared counts too, and is copied as a cleared one.
 */
final class CohortInheritance {
    private final ControllerState.Builder state;
    private final Inventory previous;
    private final FleetTable table;
    private final LineageTable lineages;

    /** By destination cohort, the number of robots from each source cohort. */
    private final Map<Integer, Map<Integer, Integer>> arrivalCounts = new HashMap<>();

    private final Map<List<String>, Lineage> lineagesByClass = new HashMap<>();
    private final Map<Integer, Set<Integer>> lineageIndexesBySite = new HashMap<>();

    private CohortInheritance(ControllerState.Builder state, Inventory previous) {
        this.state = state;
        this.previous = previous;
        table = state.getInventory().getTable();
        lineages = state.getLineages();
    }

    static void assignLineages(ControllerState.Builder state, Inventory previous) {
        BitSet cohortIds = Cohorts.subtract(Cohorts.findOccupied(state.getInventory()), Cohorts.findOccupied(previous));
        cohortIds.set(previous.getCohortRobotCountsCount(), state.getInventory().getCohortRobotCountsCount());
        Rollouts.listMonitored(state).stream()
                .filter(rollout -> ComponentStates.isSelected(state, rollout))
                .forEach(rollout -> cohortIds.andNot(
                        Rollouts.isActive(rollout)
                                ? Rollouts.getMemberCohorts(rollout)
                                : Rollouts.getCohortsWithArms(rollout)));
        if (!cohortIds.isEmpty()) {
            new CohortInheritance(state, previous).assignLineages(cohortIds);
        }
    }

    private void assignLineages(BitSet cohortIds) {
        countArrivals(cohortIds);
        indexPreviousCohorts();
        LineageTable.Builder changed = lineages.toBuilder();
        Map<Lineage, Integer> addedIndexes = new LinkedHashMap<>();
        Map<Map.Entry<Lineage, String>, Lineage> supportedLineages = new HashMap<>();
        Map<Lineage, Lineage> portableTemplates = new HashMap<>();
        Lineage initial = createInitialLineage();
        cohortIds.stream().forEach(cohortId -> {
            boolean existed = cohortId < lineages.getCohortLineageIndexesCount();
            Lineage own = existed
                    ? Lineages.getLineage(lineages, cohortId)
                    : LostCohorts.applyDeferredRevocations(state, cohortId, initial);
            Lineage inherited = findTemplate(cohortId)
                    .filter(template -> !existed
                            || !ControllerFeature.EXCLUDED_COHORT_INHERITANCE.isSupportedBy(state)
                            || !WatchCopies.isExcluded(state, template, cohortId))
                    .map(template -> portableTemplates.computeIfAbsent(template, this::removeLocalRevocations))
                    .map(template -> template.toBuilder()
                            .setCopiedAfterRestore(template.getPromotionsCount() == 0)
                            .build())
                    .map(template -> mergeRevocations(template, own))
                    .orElseGet(() -> existed ? own : LostCohorts.applyDeferredRollbacks(state, own));
            Lineage supported = supportedLineages.computeIfAbsent(
                    Map.entry(inherited, table.getCohorts(cohortId).getHardwareRevision()),
                    key -> removeUnsupportedModels(key.getKey(), key.getValue()));
            Lineage lineage = ControllerFeature.INHERITED_CLEARED_HISTORIES.isSupportedBy(state)
                            && !existed
                            && supported.getPromotionsCount() + supported.getClearedPromotionsCount() == 0
                    ? supported.toBuilder()
                            .setNeverAssigned(true)
                            .setCopiedAfterRestore(state.getStamp().getGeneration() > 1)
                            .build()
                    : supported;
            int index =
                    lineages.getLineagesCount() + addedIndexes.computeIfAbsent(lineage, absent -> addedIndexes.size());
            if (existed) {
                changed.setCohortLineageIndexes(cohortId, index);
            } else {
                changed.addCohortLineageIndexes(index);
            }
        });
        // The identity change removes duplicate and unused lineages.
        Lineages.changeAllCohorts(
                state.setLineages(changed.addAllLineages(addedIndexes.keySet())), UnaryOperator.identity());
    }

    /** A robot that returns from retirement arrives from its last cohort. */
    private void countArrivals(BitSet cohortIds) {
        int[] sources = Cohorts.getLastCohortIds(previous);
        for (int robotId = 0; robotId < sources.length; robotId++) {
            int destination = table.getRobotCohortIds(robotId);
            if (destination != Cohorts.RETIRED && cohortIds.get(destination) && sources[robotId] != Cohorts.RETIRED) {
                arrivalCounts
                        .computeIfAbsent(destination, absent -> new TreeMap<>())
                        .merge(sources[robotId], 1, Integer::sum);
            }
        }
    }

    private void indexPreviousCohorts() {
        Map<List<String>, List<Integer>> cohortsByClass = new HashMap<>();
        Cohorts.findOccupied(previous).stream().forEach(cohortId -> {
            cohortsByClass
                    .computeIfAbsent(Cohorts.getClassKey(table, cohortId), absent -> new ArrayList<>())
                    .add(cohortId);
            lineageIndexesBySite
                    .computeIfAbsent(table.getCohorts(cohortId).getSiteId(), absent -> new HashSet<>())
                    .add(lineages.getCohortLineageIndexes(cohortId));
        });
        cohortsByClass.forEach((classKey, cohortIds) -> findMajority(
                        cohortIds,
                        previous::getCohortRobotCounts,
                        cohortIds.stream()
                                .mapToInt(previous::getCohortRobotCounts)
                                .sum())
                .ifPresent(lineage -> lineagesByClass.put(classKey, lineage)));
    }

    private Optional<Lineage> findTemplate(int cohortId) {
        List<String> classKey = Cohorts.getClassKey(table, cohortId);
        Map<Integer, Integer> arrivals = arrivalCounts.getOrDefault(cohortId, Map.of());
        IntUnaryOperator arrivalCount = source -> arrivals.getOrDefault(source, 0);
        int robotCount = state.getInventory().getCohortRobotCounts(cohortId);
        List<Integer> sameClassSources = arrivals.keySet().stream()
                .filter(source -> Cohorts.getClassKey(table, source).equals(classKey))
                .toList();
        return findMajority(sameClassSources, arrivalCount, robotCount)
                .or(() -> Optional.ofNullable(lineagesByClass.get(classKey))
                        .filter(lineage -> !isRevokedAtSite(cohortId, getKnownGoodDigest(lineage))))
                .or(() -> findMajority(arrivals.keySet(), arrivalCount, robotCount));
    }

    /** Finds the known-good model of over half of {@code robotCount} robots, and returns the lineage of its largest cohort. */
    private Optional<Lineage> findMajority(Collection<Integer> cohortIds, IntUnaryOperator weights, int robotCount) {
        return findMajority(cohortIds, weights, robotCount, UnaryOperator.identity())
                .or(() -> ControllerFeature.INHERITED_CLEARED_HISTORIES.isSupportedBy(state)
                        ? findMajority(cohortIds, weights, robotCount, ClearedHistories::getLastKnownLineage)
                        : Optional.empty());
    }

    private Optional<Lineage> findMajority(
            Collection<Integer> cohortIds, IntUnaryOperator weights, int robotCount, UnaryOperator<Lineage> history) {
        if (cohortIds.isEmpty()) {
            return Optional.empty();
        }
        Map<String, Map<Integer, Integer>> weightsByModel = new HashMap<>();
        for (int cohortId : cohortIds) {
            Lineages.findKnownGood(history.apply(Lineages.getLineage(lineages, cohortId)))
                    .ifPresent(promotion -> weightsByModel
                            .computeIfAbsent(promotion.getDigest(), absent -> new LinkedHashMap<>())
                            .put(cohortId, weights.applyAsInt(cohortId)));
        }
        return weightsByModel.values().stream()
                .filter(byCohort -> 2L
                                * byCohort.values().stream()
                                        .mapToInt(Integer::intValue)
                                        .sum()
                        > robotCount)
                .flatMap(byLineage -> byLineage.entrySet().stream())
                .max(Map.Entry.comparingByValue())
                .map(entry -> Lineages.getLineage(lineages, entry.getKey()));
    }

    /** A cleared history can lack a promotion that only some cohorts have rolled back, and that the new cohort's robots run. */
    private Lineage removeLocalRevocations(Lineage template) {
        if (template.getPromotionsCount() > 0) {
            return template;
        }
        return template.toBuilder()
                .clearRevokedDigests()
                .addAllRevokedDigests(Lists.removeMatches(
                        template.getRevokedDigestsList(),
                        digest -> template.getClearedPromotionsList().stream()
                                        .noneMatch(promotion ->
                                                promotion.getDigest().equals(digest))
                                && mayRunElsewhere(digest)))
                .build();
    }

    /**
     * Returns whether a restore may have lost a promotion of {@code digest} in a cohort that has not revoked it.
     */
    private boolean mayRunElsewhere(String digest) {
        BitSet unrevoked = Cohorts.subtract(
                Cohorts.findOccupied(previous),
                Lineages.findCohorts(
                        lineages, lineage -> lineage.getRevokedDigestsList().contains(digest)));
        return Rollouts.findLatest(state, digest)
                .map(latest -> ControllerFeature.INHERITED_RETURNED_ROLLBACKS.isSupportedBy(state)
                        && latest.getState() == RolloutRecord.State.ROLLED_BACK
                        && LostPromotions.isInterrupted(state, latest)
                        && Rollouts.getMemberCohorts(latest).intersects(unrevoked))
                .orElse(!unrevoked.isEmpty());
    }

    /** A cohort for whose hardware the known-good release has no files keeps its installed model. */
    private Lineage removeUnsupportedModels(Lineage lineage, String revision) {
        if (ControllerFeature.INHERITED_CLEARED_HISTORIES.isSupportedBy(state)
                && lineage.getClearedPromotionsCount() > 0) {
            Lineage lastKnown = removeUnsupportedModels(ClearedHistories.getLastKnownLineage(lineage), revision);
            // A revoked model can be the last fallback.
            return ControllerFeature.INHERITED_RETURNED_ROLLBACKS.isSupportedBy(state)
                            && lastKnown.getPromotionsCount() > 0
                    ? ClearedHistories.removePromotions(lineage, promotion -> !supportsRevision(promotion, revision))
                    : ClearedHistories.clearHistory(lastKnown);
        }
        List<Lineage.Promotion> supported = lineage.getPromotionsList().stream()
                .filter(promotion -> supportsRevision(promotion, revision))
                .toList();
        boolean keepsKnownGood =
                Lineages.findKnownGood(lineage).filter(supported::contains).isPresent();
        return lineage.toBuilder()
                .clearPromotions()
                .addAllPromotions(keepsKnownGood ? supported : List.of())
                .build();
    }

    private boolean supportsRevision(Lineage.Promotion promotion, String revision) {
        return Releases.supportsRevision(
                Models.getModel(state, promotion.getDigest()).getManifest(), revision);
    }

    private boolean isRevokedAtSite(int cohortId, String digest) {
        return lineageIndexesBySite.getOrDefault(table.getCohorts(cohortId).getSiteId(), Set.of()).stream()
                .anyMatch(index ->
                        lineages.getLineages(index).getRevokedDigestsList().contains(digest));
    }

    /** A robot can bring a recalled model into a new cohort. */
    private Lineage createInitialLineage() {
        Lineage lineage = Lineage.newBuilder()
                .addAllRevokedDigests(RecoveryControl.listRecalledDigests(state))
                .build();
        return state.getDefaultModelDigest().isEmpty() || previous.getCohortRobotCountsCount() > 0
                ? lineage
                : Lineages.promoteModel(lineage, state.getDefaultModelDigest(), 0);
    }

    /** A cohort that was empty keeps its revocations, and never inherits a model among them. */
    private Lineage mergeRevocations(Lineage template, Lineage own) {
        if (own.getRevokedDigestsList().contains(getKnownGoodDigest(template))) {
            return own;
        }
        Lineage merged = template;
        for (String digest : own.getRevokedDigestsList()) {
            boolean mayBeLastFallback = ControllerFeature.INHERITED_RETURNED_ROLLBACKS.isSupportedBy(state)
                    && template.getPromotionsCount() == 0
                    && template.getRevokedDigestsList().contains(digest);
            merged = Lineages.hasModel(own, digest) || mayBeLastFallback
                    ? Lineages.addRevocation(merged, digest)
                    : Lineages.revokeModel(merged, digest);
        }
        return merged;
    }

    private static String getKnownGoodDigest(Lineage lineage) {
        return Lineages.findKnownGood(ClearedHistories.getLastKnownLineage(lineage))
                .orElseThrow()
                .getDigest();
    }
}
