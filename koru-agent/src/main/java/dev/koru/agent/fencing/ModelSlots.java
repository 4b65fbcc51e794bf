package dev.koru.agent.fencing;

import dev.koru.agent.storage.AgentState;
import dev.koru.agent.storage.AgentStateOrBuilder;
import dev.koru.agent.storage.ModelSlot;
import dev.koru.agent.storage.ModelSlotOrBuilder;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Releases;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RevertOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The rules by which directives and revert orders change the models that a robot may run without a grant. */
final class ModelSlots {
    /** A directive with fewer fallbacks lists its cohort's whole history. */
    private static final int MAX_LISTED_FALLBACKS = 2;

    private ModelSlots() {}

    static void applyDirective(AgentState.Builder state, Directive directive) {
        DesiredState desired = directive.getDesired();
        state.setCohortLacksModel(!desired.hasKnownGood());
        if (state.hasPrevious()) {
            state.getPreviousBuilder().setProbed(isProbed(state.getPrevious(), directive));
        }
        labelSlots(state, directive);
        if (isRevoked(state.getPrevious(), directive)) {
            state.clearPrevious();
        }
        retainFallbacks(
                state,
                slot -> !isRevoked(slot, directive)
                        || (isKnownGood(state.getKnownGood(), desired)
                                && listFallbackDigests(desired).contains(slot.getDigest())));
        if (isRevoked(state.getKnownGood(), directive) && !anticipatesOrders(state, desired)) {
            replaceKnownGood(
                    state,
                    streamSpareSlots(state)
                            .filter(slot -> isKnownGood(slot, desired))
                            .findFirst()
                            .or(() -> findReplacement(state)));
        }
        if (isDemoted(state, desired)) {
            ModelSlot demoted = state.getKnownGood();
            replaceKnownGood(
                    state,
                    state.getFallbacksList().stream()
                            .filter(slot -> isKnownGood(slot, desired))
                            .findFirst());
            state.setPrevious(demoted.toBuilder().setUnlisted(true).setProbed(isProbed(demoted, directive)));
        }
        if (isKnownGood(state.getPrevious(), desired)) {
            state.getPreviousBuilder().setRolloutId(getPromotingRolloutId(desired));
        }
        if (isKnownGood(state.getKnownGood(), desired)) {
            state.getKnownGoodBuilder()
                    .setCohortId(directive.getStableCohortId())
                    .setRolloutId(getPromotingRolloutId(desired));
        }
        updateFallbacks(state, directive, "");
    }

    /** Lists the directive's fallbacks that the robot has: in a slot, or as {@code storedDigest}. */
    static void updateFallbacks(AgentState.Builder state, Directive directive, String storedDigest) {
        if (isKnownGood(state.getKnownGood(), directive.getDesired())) {
            List<ModelSlot> fallbacks = listFallbackDigests(directive.getDesired()).stream()
                    .flatMap(digest -> digest.equals(storedDigest)
                            ? Stream.of(createSlot(digest, directive))
                            : streamSpareSlots(state)
                                    .filter(slot -> slot.getDigest().equals(digest))
                                    .limit(1))
                    .map(slot -> slot.toBuilder()
                            .setRolloutId(RevertOrders.getFallbackRolloutId(directive.getDesired(), slot.getDigest()))
                            .setCohortId(directive.getStableCohortId())
                            .build())
                    .toList();
            state.clearFallbacks().addAllFallbacks(fallbacks);
        }
    }

    /** Creates the slot of a model that was staged under {@code directive}. */
    static ModelSlot createSlot(String digest, Directive directive) {
        ModelSlot.Builder slot = ModelSlot.newBuilder().setDigest(digest);
        labelSlot(slot, directive);
        return slot.build();
    }

    /** Returns the cohort's known-good model or fallback that has {@code digest}. */
    static Optional<ModelManifest> findManifest(DesiredState desired, String digest) {
        return Stream.concat(Stream.of(desired.getKnownGood()), desired.getFallbacksList().stream())
                .filter(model -> !digest.isEmpty() && model.getDigest().equals(digest))
                .findFirst();
    }

    static boolean needsOtherFiles(ModelManifest model, String storedRevision, Directive directive) {
        return !Releases.selectFiles(model, storedRevision)
                .equals(Releases.selectFiles(model, directive.getHardwareRevision()));
    }

    static void applyHeldOrders(AgentState.Builder state) {
        if (skipsRevokedFallbacks(state)) {
            retainFallbacks(
                    state, slot -> !state.getRevokedFallbackDigestsList().contains(slot.getDigest()));
        }
        if (isForbidden(
                state, state.getPrevious().getDigest(), state.getPrevious().getRolloutId())) {
            state.clearPrevious();
        }
        if (isForbidden(
                state, state.getKnownGood().getDigest(), state.getKnownGood().getRolloutId())) {
            replaceKnownGood(state, findReplacement(state).or(() -> findProbedModel(state)));
        }
    }

    /** The saved recall of a probe's old model returns the cohort to the probed one without a grant, so its order does too. */
    private static Optional<ModelSlot> findProbedModel(AgentStateOrBuilder state) {
        return streamPrevious(state)
                .filter(slot -> slot.getProbed() && skipsRevokedFallbacks(state))
                .filter(slot ->
                        streamOrders(state).noneMatch(order -> order.getDigest().equals(slot.getDigest())))
                .map(slot -> slot.toBuilder().clearUnlisted().clearProbed().build())
                .findAny();
    }

    static void discardKnownGood(AgentState.Builder state) {
        replaceKnownGood(state, findReplacement(state));
    }

    static boolean isForbidden(AgentStateOrBuilder state, String digest, long rolloutId) {
        for (RevertOrder order : state.getHeldOrdersList()) {
            if (RevertOrders.matchesModel(order, digest, rolloutId)
                    && RevertOrders.coversCohort(order, state.getCohortId())) {
                return true;
            }
        }
        return false;
    }

    /** Returns the model that the robot would enter if it lost its known-good one. */
    static Optional<ModelSlot> findReplacement(AgentStateOrBuilder state) {
        // A model that another rollout's order names is the last resort, as it is once that order is saved.
        Stream<ModelSlot> slots = streamSpareSlots(state)
                .filter(slot -> !isForbidden(state, slot.getDigest(), slot.getRolloutId()))
                .sorted(Comparator.comparing(slot ->
                        streamOrders(state).anyMatch(order -> order.getDigest().equals(slot.getDigest()))));
        return selectReplacement(state, slots);
    }

    /** Returns the first of {@code slots} that the robot may enter without a grant. */
    static Optional<ModelSlot> selectReplacement(AgentStateOrBuilder state, Stream<ModelSlot> slots) {
        // Another cohort's known-good model can be newer than anything that this cohort allows, if it has any model.
        return slots.filter(slot -> !slot.getUnlisted())
                .filter(slot -> !slot.hasCohortId()
                        || slot.getCohortId() == state.getCohortId()
                        || (state.getCohortLacksModel()
                                && slot.getCohortId() == state.getKnownGood().getCohortId()))
                .findFirst();
    }

    static long getPromotingRolloutId(DesiredState desired) {
        return desired.hasCandidate() ? desired.getKnownGoodRolloutId() : desired.getRolloutId();
    }

    static List<String> listFallbackDigests(DesiredState desired) {
        return desired.getFallbacksList().stream().map(ModelManifest::getDigest).toList();
    }

    static Stream<ModelSlot> streamSpareSlots(AgentStateOrBuilder state) {
        return Stream.concat(state.getFallbacksList().stream(), streamPrevious(state));
    }

    /** Records which of the robot's models the directive allows, whichever cohort the robot has them from. */
    private static void labelSlots(AgentState.Builder state, Directive directive) {
        List<ModelSlot.Builder> spareSlots = new ArrayList<>(state.getFallbacksBuilderList());
        if (state.hasPrevious()) {
            spareSlots.add(state.getPreviousBuilder());
        }
        Stream.concat(spareSlots.stream(), Stream.ofNullable(state.hasKnownGood() ? state.getKnownGoodBuilder() : null))
                .forEach(slot -> labelSlot(slot, directive));
        DesiredState desired = directive.getDesired();
        if (!desired.hasKnownGood()) {
            return;
        }
        if (listFallbackDigests(desired).contains(state.getKnownGood().getDigest())) {
            adoptSlot(state.getKnownGoodBuilder(), directive);
        }
        for (ModelSlot.Builder slot : spareSlots) {
            if (isKnownGood(slot, desired)
                    || listFallbackDigests(desired).contains(slot.getDigest())
                    || desired.getOlderFallbackDigestsList().contains(slot.getDigest())) {
                adoptSlot(slot, directive);
            } else if (!slot.hasCohortId()
                    || (slot.getCohortId() == directive.getStableCohortId()
                            && desired.getFallbacksCount() < MAX_LISTED_FALLBACKS)) {
                slot.setUnlisted(true);
            }
        }
    }

    private static void labelSlot(ModelSlot.Builder slot, Directive directive) {
        // An earlier release recorded no revision.
        if (slot.getHardwareRevision().isEmpty()) {
            slot.setHardwareRevision(directive.getHardwareRevision());
        }
        findManifest(directive.getDesired(), slot.getDigest())
                .ifPresent(model -> slot.setOutdated(
                                slot.getOutdated() || needsOtherFiles(model, slot.getHardwareRevision(), directive))
                        .setVersion(model.getVersion())
                        .putAllRequiredVersions(model.getRequiredVersionsMap())
                        .setHardwareSpecific(Releases.selectFiles(model, slot.getHardwareRevision()).stream()
                                .anyMatch(file -> !file.getHardwareRevision().isEmpty())));
    }

    private static void adoptSlot(ModelSlot.Builder slot, Directive directive) {
        if (!slot.hasCohortId() || slot.getCohortId() != directive.getStableCohortId()) {
            slot.setCohortId(directive.getStableCohortId());
            // The directive names no rollout for an older fallback. Usually the same one promoted it in both cohorts.
            if (!directive.getDesired().getOlderFallbackDigestsList().contains(slot.getDigest())) {
                slot.setRolloutId(RevertOrders.getFallbackRolloutId(directive.getDesired(), slot.getDigest()));
            }
        }
        slot.clearUnlisted();
    }

    /** A rollback in the cohort that a robot has left applies to the models that it still has from there. */
    private static boolean isRevoked(ModelSlot slot, Directive directive) {
        DesiredState desired = directive.getDesired();
        return desired.getRevokedDigestsList().contains(slot.getDigest())
                || isUnsupported(slot, directive)
                || (slot.hasCohortId()
                        && slot.getCohortId() != directive.getStableCohortId()
                        && !isKnownGood(slot, desired)
                        && desired.getFormerRevokedModelIdsList().contains(ModelDigests.toModelId(slot.getDigest())));
    }

    /** Returns true if the slot has files for other hardware, which the robot cannot replace because its cohort lacks the release. */
    private static boolean isUnsupported(ModelSlot slot, Directive directive) {
        return (slot.getOutdated()
                        || (slot.getHardwareSpecific()
                                && !slot.getHardwareRevision().equals(directive.getHardwareRevision())))
                && findManifest(directive.getDesired(), slot.getDigest()).isEmpty();
    }

    /** Returns whether a probe withholds a model that the robot has had as this cohort's known-good one. */
    private static boolean isProbed(ModelSlot slot, Directive directive) {
        DesiredState desired = directive.getDesired();
        ModelManifest suspect = desired.hasPrefetch() ? desired.getPrefetch() : desired.getCandidate();
        return desired.getWatched()
                && suspect.getDigest().equals(slot.getDigest())
                && (slot.getProbed() || !slot.getUnlisted())
                && slot.getCohortId() == directive.getStableCohortId();
    }

    /** A probe makes a stored fallback the known-good model again. That is a revert, so it needs no grant. */
    private static boolean isDemoted(AgentStateOrBuilder state, DesiredState desired) {
        String digest = state.getKnownGood().getDigest();
        // A pinned model takes the candidate's field, and moves the probed model to that of the prefetch.
        boolean suspected = digest.equals(desired.getCandidate().getDigest())
                || ((!desired.hasCandidate() || desired.getPinned())
                        && digest.equals(desired.getPrefetch().getDigest()));
        return !desired.getFrozen()
                && !digest.isEmpty()
                && suspected
                && state.getFallbacksList().stream().anyMatch(slot -> isKnownGood(slot, desired))
                && HoldRules.allowsDemotion(state, desired);
    }

    /** Returns whether the held orders, once saved, end the revocation of the robot's model, because no other is left. */
    private static boolean anticipatesOrders(AgentStateOrBuilder state, DesiredState desired) {
        List<String> fallbacks = listFallbackDigests(desired);
        int index = fallbacks.indexOf(state.getKnownGood().getDigest());
        return index >= 0
                && isWithdrawn(state, desired.getKnownGood().getDigest(), getPromotingRolloutId(desired))
                && fallbacks.subList(0, index).stream()
                        .allMatch(digest ->
                                isWithdrawn(state, digest, RevertOrders.getFallbackRolloutId(desired, digest)));
    }

    private static boolean isWithdrawn(AgentStateOrBuilder state, String digest, long rolloutId) {
        return streamOrders(state)
                .anyMatch(order -> order.getRolloutId() != 0 && RevertOrders.matchesModel(order, digest, rolloutId));
    }

    /** A recall never returns to a revoked model. */
    private static boolean skipsRevokedFallbacks(AgentStateOrBuilder state) {
        return streamOrders(state)
                .anyMatch(order -> order.getRolloutId() == 0
                        && order.getDigest().equals(state.getKnownGood().getDigest()));
    }

    private static Stream<ModelSlot> streamPrevious(AgentStateOrBuilder state) {
        return state.hasPrevious() ? Stream.of(state.getPrevious()) : Stream.empty();
    }

    private static Stream<RevertOrder> streamOrders(AgentStateOrBuilder state) {
        return state.getHeldOrdersList().stream()
                .filter(order -> RevertOrders.coversCohort(order, state.getCohortId()));
    }

    /** Makes {@code fallback} the known-good model, and keeps the present one stored. */
    static void demoteKnownGood(AgentState.Builder state, ModelSlot fallback) {
        ModelSlot demoted = state.getKnownGood();
        replaceKnownGood(state, Optional.of(fallback));
        state.setPrevious(demoted);
    }

    static void replaceKnownGood(AgentState.Builder state, Optional<ModelSlot> replacement) {
        String digest = replacement.map(ModelSlot::getDigest).orElse("");
        replacement.ifPresentOrElse(state::setKnownGood, state::clearKnownGood);
        retainFallbacks(state, slot -> !slot.getDigest().equals(digest));
        if (replacement.isPresent() && state.getPrevious().getDigest().equals(digest)) {
            if (state.getKnownGood().getRolloutId() == 0) {
                state.getKnownGoodBuilder().setRolloutId(state.getPrevious().getRolloutId());
            }
            state.clearPrevious();
        }
    }

    private static void retainFallbacks(AgentState.Builder state, Predicate<ModelSlot> filter) {
        List<ModelSlot> fallbacks =
                state.getFallbacksList().stream().filter(filter).toList();
        state.clearFallbacks().addAllFallbacks(fallbacks);
    }

    private static boolean isKnownGood(ModelSlotOrBuilder slot, DesiredState desired) {
        return desired.hasKnownGood()
                && slot.getDigest().equals(desired.getKnownGood().getDigest());
    }
}
