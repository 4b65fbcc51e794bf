package dev.koru.controller.api;

import dev.koru.api.rollout.Explanation;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.controller.gate.StageTimeouts;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.protocol.Components;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * Builds the API's descriptions of rollouts from one consistent observation.
 *
 * @param explanations the verdict of each rollout that is active or watched in {@code state}, by rollout id
 */
record RolloutDescriber(ControllerState state, Map<Long, Explanation> explanations, Instant time) {
    RolloutStatus describeStatus(String nameOrId) {
        return describeStatus(Rollouts.getRollout(state, nameOrId));
    }

    RolloutStatus describeStatus(RolloutRecord rollout) {
        RolloutSpec spec = StoredDocuments.readSpec(rollout);
        BitSet canaries = Rollouts.getCanaryCohorts(rollout);
        BitSet rolledBack = Cohorts.toSet(rollout.getRolledBackCohortIdsList());
        if (rollout.getState() == RolloutRecord.State.ROLLED_BACK) {
            rolledBack.or(Rollouts.getExposedCohorts(rollout));
        }
        BitSet assigned = findAssignedCohorts(rollout);
        Explanation explanation = explanations.get(rollout.getId());
        return new RolloutStatus(
                Rollouts.formatId(rollout),
                rollout.getName(),
                rollout.getModel().getName(),
                rollout.getModel().getDigest(),
                RolloutState.valueOf(rollout.getState().name()),
                rollout.getRevision(),
                rollout.getStageIndex() + 1,
                spec.stages(),
                spec.shadow(),
                Rollouts.getTargetCohorts(rollout).cardinality(),
                canaries.cardinality(),
                Rollouts.isActive(rollout)
                        ? Cohorts.countRobots(state.getInventory(), canaries)
                        : rollout.getCanaryRobotCount(),
                rolledBack.cardinality(),
                Rollouts.isAwaitingApproval(rollout),
                StageTimeouts.isOverdue(rollout, spec, time),
                explanation == null || !Rollouts.isActive(rollout) ? List.of() : explanation.reasons(),
                explanation == null ? null : explanation.dataAgeMillis(),
                Instant.ofEpochMilli(rollout.getStartEpochMillis()),
                Instant.ofEpochMilli(rollout.getStageStartEpochMillis()),
                Decisions.toApiStamp(rollout.getLastDecisionStamp()),
                rollout.getExcludedCohortIdsCount(),
                rollout.getOldArmCohortIdsCount(),
                Rollouts.hasUnacknowledgedRollback(rollout),
                Rollouts.isWatched(rollout) ? Instant.ofEpochMilli(rollout.getWatchEndEpochMillis()) : null,
                List.of(),
                assigned.cardinality(),
                Cohorts.countRobots(state.getInventory(), assigned),
                Components.toDisplayName(rollout.getModel().getComponent()));
    }

    private BitSet findAssignedCohorts(RolloutRecord rollout) {
        BitSet cohortIds = Rollouts.getCandidateCohorts(rollout);
        if (!Rollouts.isActive(rollout)) {
            ControllerState scoped = ComponentStates.selectComponent(state, rollout);
            cohortIds.and(Lineages.findCohorts(
                    scoped.getLineages(), lineage -> Lineages.getPromotingRolloutId(lineage) == rollout.getId()));
            Rollouts.listSelectedActive(scoped)
                    .forEach(active -> cohortIds.andNot(Rollouts.getCandidateCohorts(active)));
        }
        return cohortIds;
    }

    Explanation explainRollout(String nameOrId) {
        RolloutRecord rollout = Rollouts.getRollout(state, nameOrId);
        SavedFindings findings = new SavedFindings(state, rollout);
        Explanation current = explanations.get(rollout.getId());
        return current == null ? findings.explainOutcome() : findings.addAlarms(findings.restoreWorstScopes(current));
    }
}
