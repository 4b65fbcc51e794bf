package dev.koru.agent.fencing;

import dev.koru.agent.storage.Activation;
import dev.koru.agent.storage.AgentState;
import dev.koru.agent.storage.AgentStorage;
import dev.koru.agent.storage.ModelSlot;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The persistent fencing state. A change takes effect at once and becomes durable in the background.
 *
 * <p>The stamp is a fencing token, and the robot is the resource that rejects lower ones. See <a
 * href="https://systems.lepei.co/foundations/leases-fencing-tokens">leases and fencing tokens</a>.
 */
final class FencingState {
    private static final int MAX_SUSPENDED_ROLLOUTS = 1024;
    private static final int MAX_FAILURES = 32;

    private final AgentStorage storage;
    private final Runnable onDurable;
    private AgentState state;
    private int pendingSaveCount;
    private int pendingKnownGoodChangeCount;

    FencingState(AgentStorage storage, String installedDigest, Runnable onDurable) {
        this.storage = storage;
        this.onDurable = onDurable;

        AgentState.Builder initialState = storage.loadState().orElse(AgentState.getDefaultInstance()).toBuilder();
        if (storage.needsInstalledModel()) {
            initialState.getKnownGoodBuilder().setDigest(installedDigest);
        }
        state = initialState.build();
    }

    AgentState getState() {
        return state;
    }

    boolean isDurable() {
        return pendingSaveCount == 0;
    }

    /** Returns true if the robot would start with its current known-good model after a power loss. */
    boolean isKnownGoodDurable() {
        return pendingKnownGoodChangeCount == 0;
    }

    @Nullable
    String getKnownGoodDigest() {
        return state.hasKnownGood() ? state.getKnownGood().getDigest() : null;
    }

    boolean isOwnCluster(String clusterId) {
        return state.getClusterId().isEmpty() || state.getClusterId().equals(clusterId);
    }

    /** Records the directive's stamp and revocations. Returns false, and changes nothing, if it is stale or foreign. */
    boolean acceptDirective(Directive directive) {
        if (!isOwnCluster(directive.getClusterId())) {
            return false;
        }
        if (Stamps.isOlder(directive.getStamp(), state.getHighestStamp())) {
            return false;
        }
        AgentState.Builder next = state.toBuilder()
                .setClusterId(directive.getClusterId())
                .setHighestStamp(directive.getStamp())
                .setSiteId(directive.getSiteId());
        updateSlots(next, directive);
        updateState(next);
        return true;
    }

    /** Makes {@code digest} the known-good model. The caller holds a grant for it. */
    void acceptKnownGood(String digest, int cohortId) {
        AgentState.Builder next = state.toBuilder();
        if (state.hasKnownGood()) {
            next.setPrevious(state.getKnownGood());
        }
        updateState(next.setKnownGood(ModelSlot.newBuilder().setDigest(digest).setCohortId(cohortId)));
    }

    boolean isSuspended(long rolloutId) {
        return state.getSuspendedRolloutIdsList().contains(rolloutId);
    }

    void suspendRollout(long rolloutId) {
        updateState(state.toBuilder()
                .clearSuspendedRolloutIds()
                .addAllSuspendedRolloutIds(
                        appendBounded(state.getSuspendedRolloutIdsList(), rolloutId, MAX_SUSPENDED_ROLLOUTS)));
    }

    int countFailures(Activation activation) {
        return Collections.frequency(state.getFailuresList(), activation);
    }

    void addFailure(Activation activation) {
        updateState(state.toBuilder()
                .clearUnprovenActivation()
                .clearFailures()
                .addAllFailures(appendBounded(state.getFailuresList(), activation, MAX_FAILURES)));
    }

    void setUnprovenActivation(Activation activation) {
        updateState(state.toBuilder().setUnprovenActivation(activation));
    }

    void clearUnprovenActivation() {
        updateState(state.toBuilder().clearUnprovenActivation());
    }

    private static void updateSlots(AgentState.Builder slots, Directive directive) {
        DesiredState desired = directive.getDesired();
        List<String> revokedDigests = desired.getRevokedDigestsList();
        if (revokedDigests.contains(slots.getPrevious().getDigest())) {
            slots.clearPrevious();
        }
        if (revokedDigests.contains(slots.getKnownGood().getDigest())) {
            ModelSlot previous = slots.getPrevious();
            // Another cohort's known-good model can be newer than anything that this cohort allows.
            boolean allowed = !previous.hasCohortId()
                    || previous.getCohortId() == directive.getCohortId()
                    || isKnownGood(previous, desired);
            if (slots.hasPrevious() && allowed) {
                slots.setKnownGood(previous);
            } else {
                slots.clearKnownGood();
            }
            slots.clearPrevious();
        }
        if (isKnownGood(slots.getKnownGood(), desired)) {
            slots.getKnownGoodBuilder().setCohortId(directive.getCohortId());
        }
    }

    private static boolean isKnownGood(ModelSlot slot, DesiredState desired) {
        return desired.hasKnownGood()
                && slot.getDigest().equals(desired.getKnownGood().getDigest());
    }

    private static <T> List<T> appendBounded(List<T> elements, T element, int maxSize) {
        List<T> result = new ArrayList<>(elements);
        result.add(element);
        return result.subList(Math.max(0, result.size() - maxSize), result.size());
    }

    private void updateState(AgentState.Builder builder) {
        AgentState next = builder.build();
        if (!next.equals(state)) {
            int knownGoodChangeCount =
                    next.getKnownGood().getDigest().equals(state.getKnownGood().getDigest()) ? 0 : 1;
            state = next;
            pendingSaveCount++;
            pendingKnownGoodChangeCount += knownGoodChangeCount;
            storage.saveState(next, () -> {
                pendingKnownGoodChangeCount -= knownGoodChangeCount;
                pendingSaveCount--;
                onDurable.run();
            });
        }
    }
}
