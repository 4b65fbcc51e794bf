package dev.koru.controller.state;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.Lineage;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.ClusterSettings;

/** Keeps revoked models out of the histories, so that only a retry brings one back. */
final class RevokedFallbacks {
    private RevokedFallbacks() {}

    static Lineage removeFromLineage(ControllerStateOrBuilder state, Lineage lineage) {
        if (!FeatureLevels.supportsRevokedFallbackRemoval(state.getSettings())) {
            return lineage;
        }
        Lineage remainder = lineage;
        for (String digest : Lineages.listFallbacks(lineage)) {
            if (lineage.getRevokedDigestsList().contains(digest)) {
                remainder = Lineages.removeModel(remainder, digest);
            }
        }
        return remainder;
    }

    /** Runs after each command. It finds those of a state that the command has upgraded, and of the histories that it has merged. */
    static void removeFromState(ClusterSettings previousSettings, Transaction transaction) {
        ControllerState.Builder state = transaction.getState();
        boolean unchanged = transaction.getPreviousState().getLineages().equals(state.getLineages())
                && previousSettings.getFeatureLevel() == state.getSettings().getFeatureLevel();
        if (!unchanged
                && state.getLineages().getLineagesList().stream()
                        .anyMatch(lineage -> !removeFromLineage(state, lineage).equals(lineage))) {
            Lineages.changeAllCohorts(state, lineage -> removeFromLineage(state, lineage));
            RolloutReconciler.reconcileRollouts(transaction);
        }
    }
}
