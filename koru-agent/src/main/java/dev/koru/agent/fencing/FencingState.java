package dev.koru.agent.fencing;

import dev.koru.agent.storage.Activation;
import dev.koru.agent.storage.AgentState;
import dev.koru.agent.storage.AgentStateOrBuilder;
import dev.koru.agent.storage.ClockReading;
import dev.koru.agent.storage.StateStorage;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.ActivationLog;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.Summary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The persistent fencing state. A change takes effect at once and becomes durable in the background.
 *
 * <p>The stamp is a fencing token, and the robot is the resource that rejects lower ones.
 */
final class FencingState {
    private static final int MAX_FAILURES = 32;
    private static final int MAX_HELD_ORDERS = 64;
    private static final int MAX_SAVED_ORDERS = 16;

    private final StateStorage storage;
    private final SignatureVerifier verifier;
    private final Runnable onDurable;
    private AgentState state;
    private int pendingSaveCount;
    private int pendingKnownGoodChangeCount;

    FencingState(StateStorage storage, SignatureVerifier verifier, String installedDigest, Runnable onDurable) {
        this.storage = storage;
        this.verifier = verifier;
        this.onDurable = onDurable;

        AgentState.Builder initialState = storage.loadState().orElse(AgentState.getDefaultInstance()).toBuilder();
        if (storage.needsInstalledModel()) {
            initialState.getKnownGoodBuilder().setDigest(installedDigest);
            if (initialState.getRevokedModelIdsList().contains(ModelDigests.toModelId(installedDigest))) {
                initialState.clearKnownGood();
            }
        }
        // An earlier release stored the cohort in the slots only.
        if (!initialState.hasCohortId()) {
            initialState.setCohortId(initialState.getKnownGood().getCohortId());
        }
        state = initialState.build();
    }

    AgentState getState() {
        return state;
    }

    boolean isDurable() {
        return pendingSaveCount == 0 && !storage.hasUnreadState();
    }

    /** Returns true if the robot would start with its current known-good model after a power loss. */
    boolean isKnownGoodDurable() {
        return pendingKnownGoodChangeCount == 0 && !storage.hasUnreadState();
    }

    @Nullable
    String getKnownGoodDigest() {
        return state.hasKnownGood() ? state.getKnownGood().getDigest() : null;
    }

    private boolean isOwnCluster(String clusterId) {
        return state.getClusterId().isEmpty() || state.getClusterId().equals(clusterId);
    }

    /**
     * Applies the directive, and then every unsettled order. Returns false if the directive is absent, stale or foreign.
     * Orders apply even then, because they can only take a model away.
     *
     * @param activations those of the known directives, for which the robot keeps orders as it does for its slots
     */
    boolean acceptUpdate(DirectiveUpdate update, List<Activation> activations) {
        Directive directive = update.getDirective();
        AgentState.Builder next = state.toBuilder();
        boolean accepted = update.hasDirective() && isAcceptable(directive);
        if (accepted) {
            recordRevokedFallbacks(next, directive);
            next.setClusterId(directive.getClusterId())
                    .setHighestStamp(directive.getStamp())
                    .setSiteId(directive.getStableSiteId())
                    .setSiteName(directive.getSiteName())
                    .setCohortId(directive.getStableCohortId());
            recordRevocations(next, directive.getDesired());
            ModelSlots.applyDirective(next, directive);
            HoldRules.applyDirective(next, directive.getDesired());
        }
        Map<Long, RevertOrder> orders = new LinkedHashMap<>();
        if (next.getHighestStamp().getGeneration() != state.getHighestStamp().getGeneration()) {
            // A restore may have lost these decisions, so they are unsettled again.
            state.getSavedOrdersList().forEach(order -> orders.put(order.getOrderId(), order));
            next.clearSavedOrders();
        }
        state.getHeldOrdersList().forEach(order -> orders.put(order.getOrderId(), order));
        update.getRevertOrdersList().stream()
                .filter(order -> isRelevant(order, next, activations))
                .filter(verifier::isAuthentic)
                .forEach(order -> orders.put(order.getOrderId(), order));
        if (accepted) {
            update.getSettledOrderIdsList().stream()
                    .map(orders::remove)
                    .filter(Objects::nonNull)
                    .forEach(next::addSavedOrders);
            retainSavedOrders(next);
            if (update.getSettledOrderIdsCount() > 0) {
                // A rejected order may have kept the robot on a revoked fallback.
                ModelSlots.applyDirective(next.clearHeldOrders().addAllHeldOrders(orders.values()), directive);
            }
        }
        next.clearHeldOrders().addAllHeldOrders(selectHeldOrders(orders.values(), activations));
        ModelSlots.applyHeldOrders(next);
        updateState(next);
        return accepted;
    }

    /** Makes the directive's known-good model the robot's. The caller holds a grant for it. */
    void acceptKnownGood(Directive directive) {
        AgentState.Builder next = state.toBuilder();
        if (state.hasKnownGood()) {
            next.setPrevious(state.getKnownGood());
        }
        next.setKnownGood(
                ModelSlots.createSlot(directive.getDesired().getKnownGood().getDigest(), directive));
        ModelSlots.applyDirective(next, directive);
        updateState(next);
    }

    void recordKnownGoodRevision(String hardwareRevision) {
        updateState(state.toBuilder()
                .setKnownGood(state.getKnownGood().toBuilder()
                        .setHardwareRevision(hardwareRevision)
                        .clearOutdated()));
    }

    void addHold(Hold hold) {
        AgentState.Builder next = state.toBuilder();
        HoldRules.addHold(next, hold);
        updateState(next);
    }

    boolean isHeld(String digest) {
        return HoldRules.blocksModel(state, digest);
    }

    void demoteKnownGood(String fallbackDigest) {
        AgentState.Builder next = state.toBuilder();
        state.getFallbacksList().stream()
                .filter(slot -> slot.getDigest().equals(fallbackDigest))
                .findFirst()
                .ifPresent(fallback -> ModelSlots.demoteKnownGood(next, fallback));
        updateState(next);
    }

    void recordPossibleDependents(List<ModelManifest> models) {
        if (!models.equals(state.getPossibleDependentsList())) {
            updateState(state.toBuilder().clearPossibleDependents().addAllPossibleDependents(models));
        }
    }

    void discardKnownGood() {
        AgentState.Builder next = state.toBuilder();
        ModelSlots.discardKnownGood(next);
        updateState(next);
    }

    /** Returns the signals that are saved, with their ages at {@code nowMillis}. */
    List<Summary.Builder> listUndeliveredSignals(long nowMillis) {
        long elapsedMillis = Math.max(0, nowMillis - state.getSignalTime().getClockMillis());
        return state.getUndeliveredSignalsList().stream()
                .map(signal -> signal.toBuilder()
                        .setAgeMillis((int) Math.min(Integer.MAX_VALUE, signal.getAgeMillis() + elapsedMillis)))
                .toList();
    }

    void recordUndeliveredSignals(List<Summary> signals, long nowMillis) {
        updateState(state.toBuilder()
                .setSignalTime(ClockReading.newBuilder().setClockMillis(nowMillis))
                .clearUndeliveredSignals()
                .addAllUndeliveredSignals(keepNewest(signals, MAX_FAILURES)));
    }

    void recordActivationLog(ActivationLog log, long nowMillis) {
        AgentState.Builder next = state.toBuilder().clearActivationLog().clearActivationTime();
        if (log.getPeriodsCount() > 0) {
            next.setActivationLog(log)
                    .setActivationTime(ClockReading.newBuilder().setClockMillis(nowMillis));
        }
        updateState(next);
    }

    void recordStoredFallback(Directive directive, String digest) {
        AgentState.Builder next = state.toBuilder();
        ModelSlots.updateFallbacks(next, directive, digest);
        updateState(next);
    }

    void recordRunningModel(String digest, long rolloutId) {
        updateState(state.toBuilder()
                .setRunningModelId(ModelDigests.toModelId(digest))
                .setRunningRolloutId(rolloutId));
    }

    void recordRevertPending(boolean pending) {
        if (pending != state.getRevertPending()) {
            updateState(state.toBuilder().setRevertPending(pending));
        }
    }

    void clearRunningModel() {
        updateState(state.toBuilder().clearRunningModelId().clearRunningRolloutId());
    }

    boolean isForbidden(Activation activation) {
        return ModelSlots.isForbidden(state, activation.getDigest(), activation.getRolloutId())
                || (activation.getCandidate()
                        && state.getSuspendedRolloutIdsList().contains(activation.getRolloutId()));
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

    private boolean isAcceptable(Directive directive) {
        if (Stamps.isOlder(directive.getStamp(), state.getHighestStamp())) {
            return false;
        }
        return isOwnCluster(directive.getClusterId());
    }

    private static boolean isRelevant(RevertOrder order, AgentStateOrBuilder state, List<Activation> activations) {
        boolean matches = order.getRolloutId() == 0
                || Stream.concat(Stream.of(state.getKnownGood()), ModelSlots.streamSpareSlots(state))
                        .anyMatch(slot -> slot.getDigest().equals(order.getDigest()))
                || activations.stream()
                        .anyMatch(activation -> activation.getDigest().equals(order.getDigest()));
        return matches
                && order.getClusterId().equals(state.getClusterId())
                && RevertOrders.coversCohort(order, state.getCohortId());
    }

    /** Drops the oldest orders beyond the limit, other than one for each activation that an order forbids. */
    private static List<RevertOrder> selectHeldOrders(Collection<RevertOrder> orders, List<Activation> activations) {
        List<RevertOrder> held = new ArrayList<>(orders);
        if (held.size() > MAX_HELD_ORDERS) {
            List<RevertOrder> effective = activations.stream()
                    .flatMap(activation -> orders.stream()
                            .filter(order ->
                                    RevertOrders.matchesModel(order, activation.getDigest(), activation.getRolloutId()))
                            .limit(1))
                    .toList();
            held.removeAll(orders.stream()
                    .filter(order -> !effective.contains(order))
                    .limit(held.size() - MAX_HELD_ORDERS)
                    .toList());
        }
        return held;
    }

    /** Drops the orders that the log rejected, and those whose revocation a promotion has ended. */
    private static void retainSavedOrders(AgentState.Builder state) {
        List<RevertOrder> orders = state.getSavedOrdersList().stream()
                .filter(order -> state.getRevokedModelIdsList().contains(ModelDigests.toModelId(order.getDigest())))
                .toList();
        state.clearSavedOrders().addAllSavedOrders(keepNewest(orders, MAX_SAVED_ORDERS));
    }

    /** Call it while {@code state} still has the cohort of the previous directive. */
    private static void recordRevokedFallbacks(AgentState.Builder state, Directive directive) {
        DesiredState desired = directive.getDesired();
        Set<String> digests = new LinkedHashSet<>(ModelSlots.listFallbackDigests(desired));
        digests.retainAll(desired.getRevokedDigestsList());
        if (state.getCohortId() == directive.getStableCohortId()) {
            digests.addAll(state.getRevokedFallbackDigestsList());
        }
        digests.remove(desired.getKnownGood().getDigest());
        state.clearRevokedFallbackDigests().addAllRevokedFallbackDigests(digests);
    }

    private static void recordRevocations(AgentState.Builder state, DesiredState desired) {
        Set<Long> modelIds = new LinkedHashSet<>(state.getRevokedModelIdsList());
        desired.getRevokedDigestsList().forEach(digest -> modelIds.add(ModelDigests.toModelId(digest)));
        modelIds.remove(ModelDigests.toModelId(desired.getKnownGood().getDigest()));
        state.clearRevokedModelIds().addAllRevokedModelIds(modelIds);
    }

    private static <T> List<T> appendBounded(List<T> elements, T element, int maxSize) {
        return keepNewest(Stream.concat(elements.stream(), Stream.of(element)).toList(), maxSize);
    }

    private static <T> List<T> keepNewest(Collection<T> elements, int maxSize) {
        return elements.stream().skip(Math.max(0, elements.size() - maxSize)).toList();
    }

    private void updateState(AgentState.Builder builder) {
        HoldRules.applyHolds(builder);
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
