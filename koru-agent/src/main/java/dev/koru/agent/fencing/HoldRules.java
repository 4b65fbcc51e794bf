package dev.koru.agent.fencing;

import dev.koru.agent.storage.AgentState;
import dev.koru.agent.storage.AgentStateOrBuilder;
import dev.koru.agent.storage.ModelSlot;
import dev.koru.protocol.HoldLimits;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Hold;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rules by which holds keep a robot off models. A hold names a digest, so neither a promotion, a move nor a restore ends it.
 *
 * <p>A held known-good model changes places with a fallback, as in a probe. A reboot and a hook's watchdog therefore need no
 * knowledge of holds, and the return after a release needs a grant like any other switch.
 */
final class HoldRules {
    private static final int MAX_RELEASED_IDS = 64;

    private HoldRules() {}

    static List<Hold> listHolds(AgentStateOrBuilder state, String digest) {
        return state.getHoldsList().stream()
                .filter(hold -> hold.getDigest().equals(digest))
                .toList();
    }

    /** Returns true if the robot must not enter the model. A hold never keeps a robot out of service. */
    static boolean blocksModel(AgentStateOrBuilder state, String digest) {
        return state.getHoldsCount() > 0
                && state.hasKnownGood()
                && !listHolds(state, digest).isEmpty();
    }

    /** Returns the holds of the models that the robot would otherwise run, now or in a probe. */
    static List<Hold> listEffectiveHolds(AgentStateOrBuilder state) {
        return state.getHoldsList().stream()
                .filter(hold -> streamAssignedDigests(state).anyMatch(hold.getDigest()::equals))
                .toList();
    }

    static Stream<String> streamAssignedDigests(AgentStateOrBuilder state) {
        return Stream.of(
                        state.getAssignedCandidateDigest(),
                        state.getAssignedKnownGoodDigest(),
                        state.getAssignedPrefetchDigest(),
                        state.getKnownGood().getDigest())
                .filter(digest -> !digest.isEmpty());
    }

    /** At the limit, the oldest hold of a model that is no longer assigned gives way. */
    static void addHold(AgentState.Builder state, Hold hold) {
        List<Hold> effective = listEffectiveHolds(state);
        List<Hold> holds = new ArrayList<>(state.getHoldsList());
        if (holds.size() >= HoldLimits.MAX_HOLD_COUNT) {
            holds.stream().min(Comparator.comparing(effective::contains)).ifPresent(holds::remove);
        }
        state.clearHolds().addAllHolds(holds).addHolds(hold);
    }

    /** Stores the guards, and ends the holds that {@code desired} releases or whose models it has revoked. */
    static void applyDirective(AgentState.Builder state, DesiredState desired) {
        state.clearLocalGuards()
                .addAllLocalGuards(desired.getLocalGuardsList())
                .setAssignedCandidateDigest(desired.getCandidate().getDigest())
                .setAssignedKnownGoodDigest(desired.getKnownGood().getDigest())
                .setAssignedPrefetchDigest(desired.getPrefetch().getDigest());
        List<Long> releasedIds = Stream.concat(
                        state.getReleasedHoldIdsList().stream(), desired.getReleasedHoldIdsList().stream())
                .distinct()
                .toList();
        List<Hold> holds = state.getHoldsList().stream()
                .filter(hold -> !releasedIds.contains(hold.getHoldId()))
                // The candidate of a retry is still revoked.
                .filter(hold -> !isRevoked(state, hold.getDigest())
                        || streamAssignedDigests(state).anyMatch(hold.getDigest()::equals))
                .toList();
        state.clearHolds()
                .addAllHolds(holds)
                .clearReleasedHoldIds()
                .addAllReleasedHoldIds(
                        releasedIds.subList(Math.max(0, releasedIds.size() - MAX_RELEASED_IDS), releasedIds.size()));
    }

    /** A probe revokes nothing, so it moves a robot that holds its old model only if a further fallback can replace that. */
    static boolean allowsDemotion(AgentStateOrBuilder state, DesiredState desired) {
        return listHolds(state, desired.getKnownGood().getDigest()).stream()
                        .allMatch(hold -> desired.getReleasedHoldIdsList().contains(hold.getHoldId()))
                || streamUsableFallbacks(state).findAny().isPresent();
    }

    /** Replaces a held known-good model, as soon as the robot has a fallback for it. */
    static void applyHolds(AgentState.Builder state) {
        if (blocksModel(state, state.getKnownGood().getDigest())) {
            streamUsableFallbacks(state).findFirst().ifPresent(fallback -> ModelSlots.demoteKnownGood(state, fallback));
        }
    }

    /** Returns the fallbacks that may replace a known-good model that is not revoked, best first. */
    static Stream<ModelSlot> streamUsableFallbacks(AgentStateOrBuilder state) {
        return state.getFallbacksList().stream()
                .filter(slot -> !isRevoked(state, slot.getDigest()))
                .filter(slot -> !slot.getOutdated() && !blocksModel(state, slot.getDigest()))
                .filter(slot -> state.getHeldOrdersList().stream()
                        .noneMatch(order -> order.getDigest().equals(slot.getDigest())))
                .filter(slot ->
                        ModelSlots.selectReplacement(state, Stream.of(slot)).isPresent());
    }

    private static boolean isRevoked(AgentStateOrBuilder state, String digest) {
        return state.getRevokedModelIdsList().contains(ModelDigests.toModelId(digest));
    }
}
