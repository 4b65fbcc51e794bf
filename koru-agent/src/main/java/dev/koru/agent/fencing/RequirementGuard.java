package dev.koru.agent.fencing;

import dev.koru.agent.control.ModelAssignment;
import dev.koru.agent.storage.ModelSlot;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.ModelManifest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One component's side of a {@link RequirementArbiter}. Confined to the agent's event loop. */
final class RequirementGuard implements RequirementArbiter.Member {
    private final String component;
    private final RequirementArbiter arbiter;
    private final FencingState state;
    private final Supplier<DesiredState> desiredState;
    private final Runnable onChange;

    /** By digest. Those with requirements are saved, because a control process can outlive its agent. */
    private final Map<String, ModelManifest> possibleModels = new LinkedHashMap<>();

    RequirementGuard(ComponentPorts ports, FencingState state, Supplier<DesiredState> desiredState, Runnable onChange) {
        component = ports.component();
        arbiter = ports.arbiter();
        this.state = state;
        this.desiredState = desiredState;
        this.onChange = onChange;
        state.getState().getPossibleDependentsList().forEach(model -> possibleModels.put(model.getDigest(), model));
        arbiter.addMember(component, this);
    }

    /**
     * Replaces a known-good model whose requirements are unmet. As after a hold, its return needs a grant. Returns false if no
     * fallback suits the other components either.
     */
    boolean selectKnownGood() {
        if (!arbiter.hasRequirements() || state.getKnownGoodDigest() == null) {
            return true;
        }
        Optional<ModelManifest> selected = arbiter.selectModel(component);
        selected.map(ModelManifest::getDigest)
                .filter(digest -> !digest.equals(state.getKnownGoodDigest()))
                .ifPresent(state::demoteKnownGood);
        selected.ifPresent(model -> arbiter.reconcileDependents(component, model));
        return selected.isPresent();
    }

    /** Returns why the model may not run now. */
    Optional<String> findConflict(String digest) {
        return arbiter.hasRequirements() ? arbiter.findConflict(component, describeModel(digest)) : Optional.empty();
    }

    Optional<String> findKnownGoodConflict() {
        return Optional.ofNullable(state.getKnownGoodDigest()).flatMap(this::findConflict);
    }

    /**
     * Records the models that the control process may run from now on.
     *
     * @param leasedDigest the model that it ran under a valid permit until {@code assignment}, so that it has not entered the
     *     previous fallback
     * @param revertsCompleted it has left the models of all earlier assignments
     */
    void recordAssignment(ModelAssignment assignment, Optional<String> leasedDigest, boolean revertsCompleted) {
        ModelAssignment.Permit permit = assignment.permit();
        List<String> digests = Stream.of(assignment.fallbackDigest(), permit == null ? null : permit.digest())
                .filter(Objects::nonNull)
                .toList();
        digests.forEach(digest -> possibleModels.put(digest, describeModel(digest)));
        leasedDigest.ifPresent(leased ->
                possibleModels.keySet().removeIf(digest -> !digest.equals(leased) && !digests.contains(digest)));
        if (revertsCompleted) {
            possibleModels.keySet().retainAll(digests);
        }
        // A preloaded model cannot run yet, so no other component waits for it. It is saved before its grant is
        // requested.
        Map<String, ModelManifest> savedModels = new LinkedHashMap<>(possibleModels);
        Optional.ofNullable(assignment.preloadDigest())
                .ifPresent(digest -> savedModels.put(digest, describeModel(digest)));
        state.recordPossibleDependents(savedModels.values().stream()
                .filter(model -> model.getRequiredVersionsCount() > 0)
                .toList());
    }

    void propagateChanges() {
        arbiter.propagateChanges();
    }

    @Override
    public boolean hasRequirements() {
        DesiredState desired = desiredState.get();
        return desired.getKnownGood().getRequiredVersionsCount() > 0
                || desired.getCandidate().getRequiredVersionsCount() > 0
                || state.getState().getKnownGood().getRequiredVersionsCount() > 0
                || state.getState().getPossibleDependentsCount() > 0;
    }

    @Override
    public List<ModelManifest> listPreferences() {
        return state.getKnownGoodDigest() == null
                ? List.of()
                : Stream.concat(
                                Stream.of(state.getState().getKnownGood()),
                                HoldRules.streamUsableFallbacks(state.getState()))
                        .map(RequirementGuard::describeSlot)
                        .toList();
    }

    @Override
    public List<ModelManifest> listPossibleModels() {
        return possibleModels.keySet().stream().map(this::describeModel).toList();
    }

    @Override
    public void reconcile() {
        onChange.run();
    }

    /** A model that neither the slot nor the directive describes any longer keeps its last description. */
    private ModelManifest describeModel(String digest) {
        if (digest.equals(state.getKnownGoodDigest())) {
            return describeSlot(state.getState().getKnownGood());
        }
        DesiredState desired = desiredState.get();
        return Stream.of(desired.getCandidate(), desired.getKnownGood())
                .filter(model -> model.getDigest().equals(digest))
                .findFirst()
                .map(model -> createDescription(digest, model.getVersion(), model.getRequiredVersionsMap()))
                .orElseGet(() -> possibleModels.getOrDefault(digest, createDescription(digest, 0, Map.of())));
    }

    private static ModelManifest describeSlot(ModelSlot slot) {
        return createDescription(slot.getDigest(), slot.getVersion(), slot.getRequiredVersionsMap());
    }

    private static ModelManifest createDescription(String digest, int version, Map<String, Integer> requiredVersions) {
        return ModelManifest.newBuilder()
                .setDigest(digest)
                .setVersion(version)
                .putAllRequiredVersions(requiredVersions)
                .build();
    }
}
