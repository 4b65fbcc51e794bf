package dev.koru.controller.state;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Queries and changes of the cohorts' known-good and revoked models. Cohorts with equal lineages share one entry. */
public final class Lineages {
    /** The number of successive recalls that a cohort can follow, plus one. */
    static final int MAX_PROMOTION_COUNT = 8;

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

    /** Returns the digests that successive recalls of the known-good model would return to, in that order. */
    public static List<String> listFallbacks(Lineage lineage) {
        int count = lineage.getPromotionsCount();
        return IntStream.range(0, count)
                .mapToObj(offset -> lineage.getPromotions(count - 1 - offset).getDigest())
                .distinct()
                .skip(1)
                .toList();
    }

    /** Returns the id of the rollout that promoted the known-good model, or 0. */
    public static long getPromotingRolloutId(Lineage lineage) {
        return findKnownGood(lineage).map(Lineage.Promotion::getRolloutId).orElse(0L);
    }

    /** Returns the rollout whose rollback would take the cohort from {@code digest} to an older model, or 0. */
    static long getRevertibleRolloutId(Lineage lineage, String digest) {
        long rolloutId = 0;
        boolean hasOlderModel = false;
        for (Lineage.Promotion promotion : lineage.getPromotionsList()) {
            if (!promotion.getDigest().equals(digest)) {
                hasOlderModel = true;
            } else if (hasOlderModel) {
                rolloutId = promotion.getRolloutId();
            }
        }
        return rolloutId;
    }

    public static boolean hasModel(Lineage lineage, String digest) {
        return lineage.getPromotionsList().stream()
                .anyMatch(promotion -> promotion.getDigest().equals(digest));
    }

    /** Returns the cohorts whose lineage matches {@code filter}, which is called once per distinct lineage. */
    public static BitSet findCohorts(LineageTable table, Predicate<Lineage> filter) {
        BitSet matches = new BitSet();
        IntStream.range(0, table.getLineagesCount())
                .filter(index -> filter.test(table.getLineages(index)))
                .forEach(matches::set);
        return Cohorts.toSet(IntStream.range(0, table.getCohortLineageIndexesCount())
                .filter(cohortId -> matches.get(table.getCohortLineageIndexes(cohortId))));
    }

    /** Returns the cohorts that have the promotion of {@code rolloutId}, including later cohorts that inherited it. */
    public static BitSet findPromotedCohorts(LineageTable table, long rolloutId) {
        return findCohorts(table, lineage -> hasPromotion(lineage, rolloutId));
    }

    static boolean hasPromotion(Lineage lineage, long rolloutId) {
        return lineage.getPromotionsList().stream().anyMatch(promotion -> promotion.getRolloutId() == rolloutId);
    }

    public static Lineage promoteModel(Lineage lineage, String digest, long rolloutId) {
        List<Lineage.Promotion> promotions = new ArrayList<>(lineage.getPromotionsList());
        promotions.add(Lineage.Promotion.newBuilder()
                .setDigest(digest)
                .setRolloutId(rolloutId)
                .build());
        return setPromotions(lineage, Lists.takeLast(promotions, MAX_PROMOTION_COUNT))
                .clearReverted()
                .build();
    }

    /** Removes every promotion of the model, so that no later rollback or recall can return to it. */
    public static Lineage revokeModel(Lineage lineage, String digest) {
        return addRevocation(removeModel(lineage, digest), digest);
    }

    static Lineage removeModel(Lineage lineage, String digest) {
        Predicate<Lineage.Promotion> filter = promotion -> promotion.getDigest().equals(digest);
        return setPromotions(
                        ClearedHistories.removePromotions(lineage, filter),
                        Lists.removeMatches(lineage.getPromotionsList(), filter))
                .build();
    }

    /** If {@code digest} is the known-good model, removes the revoked fallbacks to which its recall would return. */
    static Lineage removeRevokedFallbacks(Lineage lineage, String digest) {
        Lineage remainder = lineage;
        for (String fallback : isKnownGood(lineage, digest) ? listFallbacks(lineage) : List.<String>of()) {
            if (!lineage.getRevokedDigestsList().contains(fallback)) {
                break;
            }
            remainder = removeModel(remainder, fallback);
        }
        return remainder;
    }

    /** Makes the first fallback, which must exist, the known-good model. Revokes nothing. */
    static Lineage demoteKnownGood(Lineage lineage) {
        int count = lineage.getPromotionsCount();
        while (isKnownGood(lineage, lineage.getPromotions(count - 1).getDigest())) {
            count--;
        }
        return setPromotions(lineage, lineage.getPromotionsList().subList(0, count))
                .build();
    }

    /**
     * Undoes one rollout, and removes the fallbacks that a baseline or {@code earlierRolloutIds} made of its model. If the model remains,
     * it is revoked only if robots must leave it now, because an agent may delete a revoked model.
     */
    static Lineage withdrawRollout(Lineage lineage, long rolloutId, String digest, Set<Long> earlierRolloutIds) {
        if (ClearedHistories.keepsModel(lineage, digest, rolloutId)) {
            return ClearedHistories.removePromotions(lineage, promotion -> promotion.getRolloutId() == rolloutId)
                    .toBuilder()
                    .setWithdrawnRolloutId(rolloutId)
                    .build();
        }
        boolean demoted = getPromotingRolloutId(lineage) == rolloutId
                && !listFallbacks(lineage).isEmpty();
        Lineage.Builder remainder = demoted
                ? demoteKnownGood(lineage).toBuilder()
                : setPromotions(
                        lineage,
                        Lists.removeMatches(
                                lineage.getPromotionsList(), promotion -> promotion.getRolloutId() == rolloutId));
        Lineage withdrawn = removeFallbacks(
                remainder.setWithdrawnRolloutId(rolloutId).build(),
                promotion -> promotion.getDigest().equals(digest) && isEarlier(promotion, earlierRolloutIds));
        return demoted || !hasModel(withdrawn, digest) ? addRevocation(withdrawn, digest) : withdrawn;
    }

    /** Revokes the model unless it is the known-good one, or a rollout after {@code earlierRolloutIds} has promoted it. */
    static Lineage revokeEarlierModel(Lineage lineage, String digest, Set<Long> earlierRolloutIds) {
        boolean stands = isKnownGood(lineage, digest)
                || lineage.getPromotionsList().stream()
                        .anyMatch(promotion ->
                                promotion.getDigest().equals(digest) && !isEarlier(promotion, earlierRolloutIds));
        return stands ? lineage : revokeModel(lineage, digest);
    }

    static Lineage addRevocation(Lineage lineage, String digest) {
        return lineage.getRevokedDigestsList().contains(digest)
                ? lineage
                : lineage.toBuilder().addRevokedDigests(digest).build();
    }

    public static void changeAllCohorts(ControllerState.Builder state, UnaryOperator<Lineage> change) {
        changeCohorts(state, cohortId -> true, change);
    }

    /** Applies {@code change} once to each distinct lineage of the cohorts that match {@code filter}. */
    public static void changeCohorts(
            ControllerState.Builder state, IntPredicate filter, UnaryOperator<Lineage> change) {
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

    private static boolean isEarlier(Lineage.Promotion promotion, Set<Long> earlierRolloutIds) {
        return promotion.getRolloutId() == 0 || earlierRolloutIds.contains(promotion.getRolloutId());
    }

    /** Keeps the oldest model and the last fallback, because without them a later rollback would be refused. */
    private static Lineage removeFallbacks(Lineage lineage, Predicate<Lineage.Promotion> filter) {
        List<Lineage.Promotion> promotions = lineage.getPromotionsList();
        Lineage remainder = setPromotions(
                        lineage,
                        IntStream.range(0, promotions.size())
                                .filter(index -> index == 0
                                        || isKnownGood(
                                                lineage, promotions.get(index).getDigest())
                                        || !filter.test(promotions.get(index)))
                                .mapToObj(promotions::get)
                                .toList())
                .build();
        return listFallbacks(remainder).isEmpty() ? lineage : remainder;
    }

    /** Lifts the revocation of the resulting known-good model. */
    private static Lineage.Builder setPromotions(Lineage lineage, List<Lineage.Promotion> promotions) {
        String knownGoodDigest = promotions.isEmpty()
                ? ""
                : promotions.get(promotions.size() - 1).getDigest();
        return Lineage.newBuilder()
                .setWithdrawnRolloutId(lineage.getWithdrawnRolloutId())
                .setLiftedRevocationCount(lineage.getLiftedRevocationCount()
                        + Collections.frequency(lineage.getRevokedDigestsList(), knownGoodDigest))
                .setReverted(!promotions.isEmpty() && (lineage.getReverted() || !isKnownGood(lineage, knownGoodDigest)))
                .setCopiedAfterRestore(promotions.isEmpty() && lineage.getCopiedAfterRestore())
                .setNeverAssigned(promotions.isEmpty() && lineage.getNeverAssigned())
                .addAllPromotions(promotions)
                .addAllClearedPromotions(lineage.getClearedPromotionsList())
                .addAllRevokedDigests(Lists.removeMatches(lineage.getRevokedDigestsList(), knownGoodDigest::equals));
    }
}
