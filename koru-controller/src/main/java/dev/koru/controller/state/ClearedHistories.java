package dev.koru.controller.state;

import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.Lineage;
import dev.koru.protocol.FeatureLevels;
import java.util.List;
import java.util.function.Predicate;

/**
 * The history of a cohort between a restore and its next baseline. It assigns no model, because later decisions are lost.
 * It still determines which models the robots depend on, and which fallbacks the baseline gets.
 */
final class ClearedHistories {
    private ClearedHistories() {}

    /** A history that is cleared already keeps its revoked models, of which one can be the last fallback. */
    static Lineage clearHistory(Lineage lineage) {
        return lineage.toBuilder()
                .clearPromotions()
                .addAllClearedPromotions(lineage.getPromotionsList())
                .build();
    }

    /** Returns {@code lineage} with its cleared history, if it has one, less the revoked models. */
    static Lineage getLastKnownLineage(Lineage lineage) {
        return lineage.toBuilder()
                .clearClearedPromotions()
                .addAllPromotions(Lists.removeMatches(
                        lineage.getClearedPromotionsList(),
                        promotion -> lineage.getRevokedDigestsList().contains(promotion.getDigest())))
                .build();
    }

    /** Returns whether {@code digest} is the last known-good model, and {@code rolloutId} did not promote it. */
    static boolean hasModelFromOtherDecision(Lineage lineage, String digest, long rolloutId) {
        Lineage lastKnown = getLastKnownLineage(lineage);
        return Lineages.isKnownGood(lastKnown, digest) && Lineages.getPromotingRolloutId(lastKnown) != rolloutId;
    }

    /** A cohort without any history of its own may be one that a restore erased, and have copied any promotion. */
    static boolean mayHavePromotion(Lineage lineage, long rolloutId) {
        List<Lineage.Promotion> promotions = getLastKnownLineage(lineage).getPromotionsList();
        return (promotions.isEmpty() && !lineage.getNeverAssigned())
                || lineage.getCopiedAfterRestore()
                || promotions.stream().anyMatch(promotion -> promotion.getRolloutId() == rolloutId);
    }

    /** Returns whether the cleared history ends with {@code digest}, and a rollback of {@code rolloutId} would leave it so. */
    static boolean keepsModel(Lineage lineage, String digest, long rolloutId) {
        Lineage lastKnown = getLastKnownLineage(lineage);
        return lineage.getPromotionsCount() == 0
                && Lineages.isKnownGood(lastKnown, digest)
                && Lineages.getRevertibleRolloutId(lastKnown, digest) != rolloutId;
    }

    /**
     * Makes {@code digest} the known-good model of a lineage that has none. A cleared history resumes at that model, or else
     * gains it as the lost promotion of {@code interruptedRolloutId}, which can be 0.
     */
    static Lineage resumeHistory(Lineage lineage, String digest, long interruptedRolloutId) {
        Lineage lastKnown = getLastKnownLineage(lineage);
        List<Lineage.Promotion> promotions = lastKnown.getPromotionsList();
        int index =
                promotions.stream().map(Lineage.Promotion::getDigest).toList().lastIndexOf(digest);
        if (index < 0) {
            return Lineages.promoteModel(lastKnown, digest, promotions.isEmpty() ? 0 : interruptedRolloutId);
        }
        Lineage older = lastKnown.toBuilder()
                .clearPromotions()
                .addAllPromotions(promotions.subList(0, index))
                .build();
        return Lineages.promoteModel(older, digest, promotions.get(index).getRolloutId());
    }

    /**
     * Returns {@code resumed} with the revoked baseline that began the history of {@code cleared}, if its promotion has no other
     * fallback. This rule ends with {@link RevokedFallbacks}.
     */
    static Lineage keepLastFallback(ControllerStateOrBuilder state, Lineage cleared, Lineage resumed) {
        if (!ControllerFeature.RESUMED_HISTORIES.isSupportedBy(state)
                || FeatureLevels.supportsRevokedFallbackRemoval(state.getSettings())
                || cleared.getClearedPromotionsCount() == 0
                || Lineages.getPromotingRolloutId(resumed) == 0
                || !Lineages.listFallbacks(resumed).isEmpty()) {
            return resumed;
        }
        Lineage.Promotion oldest = cleared.getClearedPromotions(0);
        return oldest.getRolloutId() == 0 && resumed.getRevokedDigestsList().contains(oldest.getDigest())
                ? resumed.toBuilder().addPromotions(0, oldest).build()
                : resumed;
    }

    static Lineage removePromotions(Lineage lineage, Predicate<Lineage.Promotion> filter) {
        return lineage.toBuilder()
                .clearClearedPromotions()
                .addAllClearedPromotions(Lists.removeMatches(lineage.getClearedPromotionsList(), filter))
                .build();
    }
}
