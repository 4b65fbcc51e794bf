package dev.koru.simulator.history;

import dev.koru.api.Stamp;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** What the decisions through one stamp allow in one cohort. It assumes that no two rollouts have the same model. */
final class CohortAssignment {
    /** The known-good models that a cohort remembers. */
    private static final int HISTORY_LENGTH = 8;

    private final List<Long> promotedModelIds = new ArrayList<>();
    /** The promotions of other cohorts. A cohort that no decision has listed may be imported later, and then copies a history. */
    private final Set<Long> foreignModelIds = new HashSet<>();

    private final Set<Long> ownPromotedModelIds = new HashSet<>();
    private final Set<Long> withdrawnModelIds = new HashSet<>();
    private final Set<Long> probedModelIds = new HashSet<>();
    private boolean wasListed;
    private long canaryModelId;
    private long drawnModelId;
    private long swappingModelId;

    CohortAssignment(List<Decision> decisions, Predicate<Decision> listsCohort, Stamp stamp) {
        decisions.stream()
                .takeWhile(decision -> decision.stamp().compareTo(stamp) <= 0)
                .forEach(decision -> applyDecision(decision, listsCohort.test(decision)));
    }

    /**
     * Returns whether the cohort's candidate can be {@code modelId}, which is 0 for none. The periods of probes and swaps
     * are no decisions, so either arm is allowed while one lasts.
     */
    boolean allowsCandidate(long modelId) {
        if (modelId == 0) {
            return canaryModelId == 0 || canaryModelId == swappingModelId || probedModelIds.contains(canaryModelId);
        }
        return modelId == canaryModelId || probedModelIds.contains(modelId) || modelId == drawnModelId;
    }

    boolean isProbed(long modelId) {
        return probedModelIds.contains(modelId);
    }

    /** Returns whether the model was promoted, and not withdrawn from the cohort. */
    boolean isPromoted(long modelId) {
        return promotedModelIds.contains(modelId) && !withdrawnModelIds.contains(modelId);
    }

    /** Returns whether the model was installed or is promoted, and later promotions have not pushed it out of the history. */
    boolean isInHistory(long modelId, long installedModelId) {
        long laterCount = promotedModelIds.stream()
                .skip(promotedModelIds.indexOf(modelId) + 1)
                .filter(laterId -> isPromoted(laterId) && !foreignModelIds.contains(laterId))
                .count();
        return (modelId == installedModelId || isPromoted(modelId)) && laterCount < HISTORY_LENGTH;
    }

    /** Returns whether the promotion of the model omits the cohort, which then has it only if an import has copied it. */
    boolean isPromotedOnlyElsewhere(long modelId) {
        return promotedModelIds.contains(modelId) && !ownPromotedModelIds.contains(modelId);
    }

    /** Returns whether both models are promoted in the cohort, and {@code successorId} later than {@code modelId}. */
    boolean isSuperseded(long modelId, long successorId) {
        return isPromoted(modelId)
                && isPromoted(successorId)
                && promotedModelIds.indexOf(successorId) > promotedModelIds.indexOf(modelId);
    }

    private void applyDecision(Decision decision, boolean listsCohort) {
        long modelId = DecisionLog.getModelId(decision);
        switch (decision.kind()) {
            case SWAP_START -> swappingModelId = modelId;
            case ADVANCE -> endSwap();
            case PROMOTE -> {
                promotedModelIds.add(modelId);
                if (wasListed && !listsCohort) {
                    foreignModelIds.add(modelId);
                }
                endCandidate(modelId);
            }
            case RECALL -> promotedModelIds.removeIf(promotedId -> promotedId == modelId);
            default -> {}
        }
        if (listsCohort) {
            wasListed = true;
            applyToCohort(decision, modelId);
        }
    }

    private void applyToCohort(Decision decision, long modelId) {
        switch (decision.kind()) {
            case START, ADVANCE -> {
                canaryModelId = modelId;
                withdrawnModelIds.remove(modelId);
            }
            case PROMOTE -> ownPromotedModelIds.add(modelId);
            case DRAW -> drawnModelId = modelId;
            case PROBE_START -> probedModelIds.add(modelId);
            case PROBE_CLEAR, PROBE_UNDECIDED -> probedModelIds.remove(modelId);
            default -> {}
        }
        if (DecisionLog.isRollback(decision) || decision.kind() == DecisionKind.EXCLUDE) {
            withdrawnModelIds.add(modelId);
            probedModelIds.remove(modelId);
            endCandidate(modelId);
        }
    }

    private void endCandidate(long modelId) {
        canaryModelId = canaryModelId == modelId ? 0 : canaryModelId;
        drawnModelId = drawnModelId == modelId ? 0 : drawnModelId;
    }

    private void endSwap() {
        swappingModelId = 0;
        drawnModelId = 0;
    }
}
