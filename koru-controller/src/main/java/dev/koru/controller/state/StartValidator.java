package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.rollout.RolloutApi;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.wire.ModelManifest;
import java.util.BitSet;
import java.util.Optional;

/** The preconditions of a new rollout. */
public final class StartValidator {
    private StartValidator() {}

    /** Throws {@link ApiException} unless a rollout with these properties may start. */
    public static void checkStart(
            ControllerStateOrBuilder state,
            String name,
            String digest,
            BitSet targets,
            boolean retry,
            boolean takeOver) {
        ModelManifest model = Models.getUsableModel(state, digest);
        if (state.getRolloutsList().stream()
                .anyMatch(rollout -> rollout.getName().equals(name)
                        || Rollouts.formatId(rollout).equals(name))) {
            throw ApiException.conflict("rollout '" + name + "' already exists");
        }
        for (RolloutRecord active : Rollouts.listSelectedActive(state)) {
            BitSet overlap = Cohorts.intersect(Rollouts.getMemberCohorts(active), targets);
            if (!takeOver && !overlap.isEmpty()) {
                throw ApiException.conflict(RolloutApi.OVERLAP_MESSAGE
                        + " '%s' in %d cohorts, such as %s; to wait for it, add --queue; to take them from it, set take_over: true"
                                .formatted(
                                        active.getName(),
                                        overlap.cardinality(),
                                        Cohorts.formatName(state.getInventory().getTable(), overlap.nextSetBit(0))));
            }
        }
        checkKnownGoodModels(state, targets);
        Models.checkHardware(state.getInventory().getTable(), model, targets);
        RequirementControl.checkStart(state, model, targets);
        Optional<RolloutRecord> rejecting = retry ? Optional.empty() : findRejectingRollout(state, digest, targets);
        if (rejecting.isPresent()) {
            throw ApiException.conflict(
                    "model '%s' was rolled back in rollout '%2$s'; to try it again, run: koru rollout retry %2$s"
                            .formatted(model.getName(), rejecting.get().getName()));
        }
        if (!retry
                && ControllerFeature.LOST_ROLLOUT_RETRIES.isSupportedBy(state)
                && findRevokingCohorts(state, digest).intersects(targets)) {
            throw ApiException.conflict(
                    "model '%s' was rolled back in a rollout that the cluster lacks, as after a restore; to try it again, run: koru rollout retry %1$s --name NAME --spec FILE"
                            .formatted(model.getName()));
        }
    }

    /** Returns the cohorts that have revoked {@code digest}. */
    public static BitSet findRevokingCohorts(ControllerStateOrBuilder state, String digest) {
        return Lineages.findCohorts(
                state.getLineages(), lineage -> lineage.getRevokedDigestsList().contains(digest));
    }

    static void checkKnownGoodModels(ControllerStateOrBuilder state, BitSet targets) {
        int[] cohortIds = targets.stream()
                .filter(cohortId -> Lineages.findKnownGood(Lineages.getLineage(state.getLineages(), cohortId))
                        .isEmpty())
                .toArray();
        if (cohortIds.length > 0) {
            throw ApiException.conflict(
                    ("%d target cohorts, such as %s, have no known-good model%s to roll back to; declare the model "
                                    + "that they run with 'koru model register FILE --name NAME%s --known-good' or 'koru model baseline MODEL'")
                            .formatted(
                                    cohortIds.length,
                                    Cohorts.formatName(state.getInventory().getTable(), cohortIds[0]),
                                    ComponentStates.describeSelection(state),
                                    state.getSelectedComponent().isEmpty()
                                            ? ""
                                            : " --component " + state.getSelectedComponent()));
        }
    }

    /** Finds the rollout whose rollback of the model no later promotion has superseded. */
    static Optional<RolloutRecord> findRejectingRollout(ControllerStateOrBuilder state, String digest, BitSet targets) {
        BitSet revokedTargets = Cohorts.intersect(findRevokingCohorts(state, digest), targets);
        return Rollouts.findLatest(state, digest)
                .filter(latest -> latest.getState() == RolloutRecord.State.ROLLED_BACK)
                .or(() -> state.getRolloutsList().stream()
                        .filter(rollout ->
                                Rollouts.hasModel(rollout, digest) && mayHaveRevoked(state, rollout, revokedTargets))
                        .reduce((earlier, later) -> later))
                .or(() -> ControllerFeature.WITHDRAWN_COHORTS.isSupportedBy(state)
                        ? findWithdrawingRollout(state, digest, targets)
                        : Optional.empty());
    }

    /** A rollback does not revoke a model that remains as a fallback, so only the decisions record it. */
    private static Optional<RolloutRecord> findWithdrawingRollout(
            ControllerStateOrBuilder state, String digest, BitSet targets) {
        BitSet remaining = (BitSet) targets.clone();
        for (int index = state.getRolloutsCount() - 1; index >= 0; index--) {
            RolloutRecord rollout = state.getRollouts(index);
            if (!Rollouts.hasModel(rollout, digest)) {
                continue;
            }
            // A cohort that an import has created since is in no decision, but has copied a lineage.
            BitSet withdrawn = Lineages.findCohorts(
                    state.getLineages(), lineage -> lineage.getWithdrawnRolloutId() == rollout.getId());
            BitSet promoted = Lineages.findPromotedCohorts(state.getLineages(), rollout.getId());
            for (DecisionRecord decision : Withdrawal.listDecisions(state, rollout)) {
                if (Withdrawal.KINDS.contains(decision.getKind())) {
                    decision.getCohortIdsList().forEach(withdrawn::set);
                } else if (decision.getKind() == DecisionRecord.Kind.PROMOTE) {
                    decision.getCohortIdsList().forEach(promoted::set);
                }
            }
            if (withdrawn.intersects(remaining)) {
                return Optional.of(rollout);
            }
            remaining.andNot(promoted);
        }
        return Optional.empty();
    }

    private static boolean mayHaveRevoked(ControllerStateOrBuilder state, RolloutRecord rollout, BitSet cohortIds) {
        return !ControllerFeature.INHERITED_REVOCATIONS.isSupportedBy(state)
                ? Rollouts.getTargetCohorts(rollout).intersects(cohortIds)
                : !cohortIds.isEmpty()
                        && (rollout.getState() == RolloutRecord.State.ROLLED_BACK
                                || rollout.getRolledBackCohortIdsCount() > 0);
    }
}
