package dev.koru.controller.state;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.protocol.wire.FleetTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Queries and changes of the cohorts' known-good and revoked models. Cohorts with equal lineages share one entry. */
public final class Lineages {
    /** The number of successive recalls that a cohort can follow, plus one. */
    static final int MAX_PROMOTION_COUNT = 8;
    /** Bounds the size of a directive. An agent remembers the revocation of a model that it holds. */
    static final int MAX_REVOKED_COUNT = 32;

    private Lineages() {}

    public static Lineage getLineage(LineageTable table, int cohortId) {
        return table.getLineages(table.getCohortLineageIndexes(cohortId));
    }

    public static Optional<Lineage.Promotion> findKnownGood(Lineage lineage) {
        int count = lineage.getPromotionsCount();
        return count == 0 ? Optional.empty() : Optional.of(lineage.getPromotions(count - 1));
    }

    public static boolean isKnownGood(Lineage lineage, String digest) {
        return findKnownGood(lineage)
                .filter(promotion -> promotion.getDigest().equals(digest))
                .isPresent();
    }

    /** Returns the cohorts that have the promotion of {@code rolloutId}, including later cohorts that inherited it. */
    static BitSet findPromotedCohorts(LineageTable table, long rolloutId) {
        return IntStream.range(0, table.getCohortLineageIndexesCount())
                .filter(cohortId -> getLineage(table, cohortId).getPromotionsList().stream()
                        .anyMatch(promotion -> promotion.getRolloutId() == rolloutId))
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    static Lineage promoteModel(Lineage lineage, String digest, long rolloutId) {
        return Lineage.newBuilder()
                .setWithdrawnRolloutId(lineage.getWithdrawnRolloutId())
                .addAllPromotions(Lists.takeLast(lineage.getPromotionsList(), MAX_PROMOTION_COUNT - 1))
                .addPromotions(Lineage.Promotion.newBuilder().setDigest(digest).setRolloutId(rolloutId))
                .addAllRevokedDigests(Lists.removeMatches(lineage.getRevokedDigestsList(), digest::equals))
                .build();
    }

    /** Removes every promotion of the model, so that no later recall can return to it. */
    static Lineage revokeModel(Lineage lineage, String digest) {
        List<String> otherDigests = Lists.removeMatches(lineage.getRevokedDigestsList(), digest::equals);
        return Lineage.newBuilder()
                .setWithdrawnRolloutId(lineage.getWithdrawnRolloutId())
                .addAllPromotions(Lists.removeMatches(
                        lineage.getPromotionsList(),
                        promotion -> promotion.getDigest().equals(digest)))
                .addAllRevokedDigests(Lists.takeLast(otherDigests, MAX_REVOKED_COUNT - 1))
                .addRevokedDigests(digest)
                .build();
    }

    static void changeAllCohorts(ControllerState.Builder state, UnaryOperator<Lineage> change) {
        changeCohorts(state, cohortId -> true, change);
    }

    /** Applies {@code change} once to each distinct lineage of the cohorts that match {@code filter}. */
    static void changeCohorts(ControllerState.Builder state, IntPredicate filter, UnaryOperator<Lineage> change) {
        LineageTable table = state.getLineages();
        LineageTable.Builder changed = LineageTable.newBuilder();
        Map<Lineage, Integer> newIndexes = new LinkedHashMap<>();
        // Element 2i is the new index of lineage i, and element 2i + 1 that of its changed form.
        int[] indexMapping = new int[2 * table.getLineagesCount()];
        Arrays.fill(indexMapping, -1);
        for (int cohortId = 0; cohortId < table.getCohortLineageIndexesCount(); cohortId++) {
            boolean matches = filter.test(cohortId);
            int key = 2 * table.getCohortLineageIndexes(cohortId) + (matches ? 1 : 0);
            if (indexMapping[key] < 0) {
                Lineage lineage = getLineage(table, cohortId);
                indexMapping[key] = newIndexes.computeIfAbsent(
                        matches ? change.apply(lineage) : lineage, absent -> newIndexes.size());
            }
            changed.addCohortLineageIndexes(indexMapping[key]);
        }
        state.setLineages(changed.addAllLineages(newIndexes.keySet()));
    }

    /**
     * Gives each new cohort the lineage of the most robots with its hardware revision and task, or else the default
     * model. A new class therefore never receives a model that was only tested on other classes.
     */
    static void addNewCohorts(ControllerState.Builder state, Inventory previous) {
        LineageTable.Builder table = state.getLineages().toBuilder();
        FleetTable fleet = state.getInventory().getTable();
        Map<List<String>, Map<Integer, Integer>> robotCountsByClass = new HashMap<>();
        for (int cohortId = 0; cohortId < previous.getCohortRobotCountsCount(); cohortId++) {
            robotCountsByClass
                    .computeIfAbsent(getClassKey(fleet, cohortId), absent -> new TreeMap<>())
                    .merge(
                            table.getCohortLineageIndexes(cohortId),
                            previous.getCohortRobotCounts(cohortId),
                            Integer::sum);
        }
        int defaultIndex = table.getLineagesCount();
        table.addLineages(createDefaultLineage(state));
        for (int cohortId = previous.getCohortRobotCountsCount(); cohortId < fleet.getCohortsCount(); cohortId++) {
            table.addCohortLineageIndexes(
                    robotCountsByClass.getOrDefault(getClassKey(fleet, cohortId), Map.of()).entrySet().stream()
                            .max(Map.Entry.comparingByValue())
                            .map(Map.Entry::getKey)
                            .orElse(defaultIndex));
        }
        // The identity change removes the default lineage if it is unused or a duplicate.
        changeAllCohorts(state.setLineages(table), UnaryOperator.identity());
    }

    /** A robot can bring a recalled model into a new cohort. */
    private static Lineage createDefaultLineage(ControllerState.Builder state) {
        Lineage lineage = Lineage.getDefaultInstance();
        for (ModelRecord model : state.getModelsList()) {
            if (model.getRecalled()) {
                lineage = revokeModel(lineage, model.getManifest().getDigest());
            }
        }
        return state.getDefaultModelDigest().isEmpty()
                ? lineage
                : promoteModel(lineage, state.getDefaultModelDigest(), 0);
    }

    private static List<String> getClassKey(FleetTable fleet, int cohortId) {
        FleetTable.Cohort cohort = fleet.getCohorts(cohortId);
        return List.of(cohort.getHardwareRevision(), cohort.getTask());
    }
}
