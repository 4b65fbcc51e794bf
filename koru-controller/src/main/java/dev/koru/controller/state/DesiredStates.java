package dev.koru.controller.state;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.ModelManifest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Derives what each cohort must run from its lineage and the active rollouts. */
public final class DesiredStates {
    /** The part that a cohort has in an active rollout: it is a canary, or it prefetches the model. */
    private record Participation(RolloutRecord rollout, boolean canary) {}

    private DesiredStates() {}

    public static Assignments buildAssignments(ControllerState state) {
        LineageTable table = state.getLineages();
        List<Participation> participations = new ArrayList<>();
        // 0 for a cohort with no part in a rollout, and otherwise 1 plus an index into participations.
        int[] participationNumbers = new int[table.getCohortLineageIndexesCount()];
        for (RolloutRecord rollout : Rollouts.listActive(state)) {
            participations.add(new Participation(rollout, true));
            Rollouts.getCanaryCohorts(rollout).stream().forEach(id -> participationNumbers[id] = participations.size());
            participations.add(new Participation(rollout, false));
            Rollouts.getNextCohorts(rollout).stream().forEach(id -> participationNumbers[id] = participations.size());
        }
        Assignments.Builder assignments = Assignments.newBuilder();
        int[] stateIndexes = new int[table.getLineagesCount() * (participations.size() + 1)];
        Arrays.fill(stateIndexes, -1);
        for (int cohortId = 0; cohortId < participationNumbers.length; cohortId++) {
            int number = participationNumbers[cohortId];
            int key = number * table.getLineagesCount() + table.getCohortLineageIndexes(cohortId);
            if (stateIndexes[key] < 0) {
                stateIndexes[key] = assignments.getStatesCount();
                assignments.addStates(buildState(
                        state,
                        Lineages.getLineage(table, cohortId),
                        number == 0 ? null : participations.get(number - 1)));
            }
            assignments.addCohortStateIndexes(stateIndexes[key]);
        }
        return assignments.build();
    }

    public static DesiredState getState(Assignments assignments, int cohortId) {
        return assignments.getStates(assignments.getCohortStateIndexes(cohortId));
    }

    /** Returns the digest of the model that should run, or empty if the robots keep the model that they have. */
    public static Optional<String> findDesiredDigest(DesiredState desired) {
        ModelManifest model = desired.hasCandidate() ? desired.getCandidate() : desired.getKnownGood();
        return Optional.of(model.getDigest()).filter(digest -> !digest.isEmpty());
    }

    private static DesiredState buildState(
            ControllerState state, Lineage lineage, @Nullable Participation participation) {
        DesiredState.Builder desired = DesiredState.newBuilder().setWithdrawnRolloutId(lineage.getWithdrawnRolloutId());
        Lineages.findKnownGood(lineage)
                .ifPresent(promotion -> desired.setKnownGood(
                                Models.getModel(state, promotion.getDigest()).getManifest())
                        .setRolloutId(promotion.getRolloutId()));
        List<String> revokedDigests = lineage.getRevokedDigestsList();
        if (participation != null) {
            ModelManifest model = participation.rollout.getModel();
            if (participation.canary) {
                // In a retry, the revocation is lifted for the canaries only.
                desired.setCandidate(model).setRolloutId(participation.rollout.getId());
                revokedDigests = Lists.removeMatches(revokedDigests, model.getDigest()::equals);
            } else if (!revokedDigests.contains(model.getDigest())) {
                desired.setPrefetch(model);
            }
        }
        return desired.addAllRevokedDigests(revokedDigests).build();
    }
}
