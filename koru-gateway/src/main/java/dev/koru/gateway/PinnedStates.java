package dev.koru.gateway;

import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.RobotOverrides;

/** Derives a pinned robot's state from its cohort's. The pinned model is a candidate, so grants, leases and recalls apply to it. */
final class PinnedStates {
    private PinnedStates() {}

    static CohortState applyPin(CohortState cohort, String component, RobotOverrides.Pin pin) {
        DesiredState saved = cohort.getSaved();
        DesiredState.Builder desired = saved.toBuilder().setPinned(true);
        String digest = pin.getModel().getDigest();
        // A probe of the pinned model still moves the robot, because its orders name the rollout.
        boolean probed = digest.equals(saved.getCandidate().getDigest())
                || digest.equals(saved.getPrefetch().getDigest());
        if (component.equals(pin.getModel().getComponent()) && !probed) {
            if (saved.hasCandidate() && !saved.hasPrefetch()) {
                desired.setPrefetch(saved.getCandidate());
            }
            desired.clearCandidate().clearCandidateUnpromoted().setRolloutId(saved.getKnownGoodRolloutId());
            if (!digest.equals(saved.getKnownGood().getDigest())) {
                desired.setCandidate(pin.getModel()).setRolloutId(pin.getPinId());
            }
        }
        return new CohortState(desired.build(), cohort.getOrders());
    }
}
