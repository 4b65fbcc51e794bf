package dev.koru.controller.api;

import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.DecisionQuery;
import dev.koru.controller.gate.EvidenceDescriber;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.Origin;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.wire.Stamp;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Queries on the saved decisions. */
final class Decisions {
    private Decisions() {}

    static List<Decision> selectDecisions(ControllerState state, DecisionQuery query) {
        Integer rolloutIndex = query.rollout() == null ? null : Rollouts.getIndex(state, query.rollout());
        Integer cohortId = query.cohortId();
        int firstIndex = (int) Math.min(Math.max(0, query.afterSequence()), state.getDecisionsCount());
        return IntStream.range(firstIndex, state.getDecisionsCount())
                .filter(index ->
                        rolloutIndex == null || state.getDecisions(index).getRolloutIndex() == rolloutIndex)
                .filter(index -> cohortId == null
                        || Collections.binarySearch(state.getDecisions(index).getCohortIdsList(), cohortId) >= 0)
                .limit(Objects.requireNonNullElse(query.limit(), Integer.MAX_VALUE))
                .mapToObj(index -> describeDecision(state, index))
                .toList();
    }

    static dev.koru.api.Stamp toApiStamp(Stamp stamp) {
        return new dev.koru.api.Stamp(stamp.getGeneration(), stamp.getEpoch(), stamp.getIndex());
    }

    private static Decision describeDecision(ControllerState state, int index) {
        DecisionRecord decision = state.getDecisions(index);
        boolean hasRollout = Rollouts.hasRollout(decision);
        RolloutRecord rollout = hasRollout
                ? state.getRollouts(decision.getRolloutIndex())
                : RolloutRecord.newBuilder()
                        .setModel(Models.getModel(state, decision.getModelDigest())
                                .getManifest())
                        .build();
        Origin origin = decision.getOrigin();
        return new Decision(
                index + 1L,
                toApiStamp(decision.getStamp()),
                Instant.ofEpochMilli(origin.getEpochMillis()),
                DecisionKind.valueOf(decision.getKind().name()),
                origin.getActor(),
                origin.getIdempotencyKey().isEmpty() ? null : origin.getIdempotencyKey(),
                hasRollout ? Rollouts.formatId(rollout) : "",
                rollout.getName(),
                decision.getRevision(),
                hasRollout ? decision.getStageIndex() + 1 : 0,
                rollout.getModel().getDigest(),
                decision.getCohortIdsList(),
                decision.getReason(),
                new EvidenceDescriber(state.getInventory().getTable()).describeDecision(decision),
                rollout.getModel().getName(),
                decision.getCohortIdsList().stream()
                        .limit(Decision.MAX_NAMED_COHORT_COUNT)
                        .map(cohortId -> Cohorts.formatName(state.getInventory().getTable(), cohortId))
                        .toList());
    }
}
