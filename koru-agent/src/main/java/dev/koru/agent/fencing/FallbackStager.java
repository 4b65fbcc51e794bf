package dev.koru.agent.fencing;

import dev.koru.agent.control.Diagnosis;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.ModelManifest;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Stores the cohort's fallbacks ahead of time, so that a rollback needs no download. It verifies each once per run. */
final class FallbackStager {
    private final FencingState state;
    private final ModelStager stager;
    private final Set<String> verifiedDigests = new HashSet<>();

    FallbackStager(FencingState state, ModelStager stager) {
        this.state = state;
        this.stager = stager;
    }

    void setLinkQueueMillis(long queueMillis) {
        stager.setLinkQueueMillis(queueMillis);
    }

    void recordDamage(String digest) {
        verifiedDigests.remove(digest);
    }

    void reset() {
        stager.cancelStaging();
        verifiedDigests.clear();
    }

    void stageFallbacks(Directive directive) {
        DesiredState desired = directive.getDesired();
        List<ModelManifest> fallbacks = desired.getKnownGood().getDigest().equals(state.getKnownGoodDigest())
                ? desired.getFallbacksList()
                : List.of();
        if (!stager.getStagedDigest().isEmpty()) {
            verifiedDigests.add(stager.getStagedDigest());
            state.recordStoredFallback(directive, stager.getStagedDigest());
        }
        verifiedDigests.removeIf(digest -> state.getState().getFallbacksList().stream()
                .noneMatch(slot -> slot.getDigest().equals(digest)));
        stager.stageModel(
                fallbacks.stream()
                        .filter(model -> !verifiedDigests.contains(model.getDigest()))
                        .findFirst()
                        .orElse(ModelManifest.getDefaultInstance()),
                directive.getHardwareRevision());
    }

    Optional<Diagnosis> findProblem() {
        return stager.findProblem();
    }
}
