package dev.koru.controller.state;

import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.RolloutRecordOrBuilder;
import java.util.BitSet;
import java.util.List;

/** The cohorts that an import has given a watched promotion. They join its rollout, so that the gate watches them too. */
public final class WatchCopies {
    private WatchCopies() {}

    /** Returns the cohorts with robots that have the promotion as their known-good model and a fallback, and are no targets. */
    public static BitSet findCopies(ControllerStateOrBuilder state, RolloutRecordOrBuilder rollout) {
        BitSet copies = Cohorts.subtract(
                Lineages.findCohorts(
                        state.getLineages(),
                        lineage -> Lineages.getPromotingRolloutId(lineage) == rollout.getId()
                                && !Lineages.listFallbacks(lineage).isEmpty()),
                Rollouts.getTargetCohorts(rollout));
        return Cohorts.toSet(
                copies.stream().filter(cohortId -> state.getInventory().getCohortRobotCounts(cohortId) > 0));
    }

    /** Returns whether the known-good model of {@code template} has a watch that has excluded the cohort, and would not cover its copy. */
    static boolean isExcluded(ControllerStateOrBuilder state, Lineage template, int cohortId) {
        return state.getRolloutsList().stream()
                .anyMatch(rollout -> rollout.getId() == Lineages.getPromotingRolloutId(template)
                        && Rollouts.isWatched(rollout)
                        && rollout.getExcludedCohortIdsList().contains(cohortId));
    }

    /** Returns the targets without the copies that are members. Whoever started the rollout had no rights to those. */
    public static BitSet findOriginalTargets(ControllerStateOrBuilder state, RolloutRecordOrBuilder rollout) {
        int rolloutIndex = Rollouts.getIndex(state, Rollouts.formatId(rollout));
        BitSet targets = Rollouts.getTargetCohorts(rollout);
        state.getDecisionsList().stream()
                .filter(decision ->
                        decision.getKind() == DecisionRecord.Kind.PROMOTE && decision.getRolloutIndex() == rolloutIndex)
                .forEach(promotion -> targets.andNot(Cohorts.subtract(
                        Rollouts.getCanaryCohorts(rollout), Cohorts.toSet(promotion.getCohortIdsList()))));
        return targets;
    }

    /** Adds {@code cohortIds} to the targets and to the last stage. */
    static void addCopies(RolloutRecord.Builder rollout, List<Integer> cohortIds) {
        BitSet targets = Cohorts.unite(Rollouts.getTargetCohorts(rollout), Cohorts.toSet(cohortIds));
        rollout.clearTargetCohortIds().addAllTargetCohortIds(Cohorts.toList(targets));
        RolloutRecord.Stage stage = rollout.getStages(rollout.getStageIndex());
        BitSet added = Cohorts.unite(Cohorts.toSet(stage.getAddedCohortIdsList()), Cohorts.toSet(cohortIds));
        rollout.setStages(
                rollout.getStageIndex(),
                stage.toBuilder().clearAddedCohortIds().addAllAddedCohortIds(Cohorts.toList(added)));
    }
}
