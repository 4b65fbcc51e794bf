package dev.koru.controller.state;

import dev.koru.controller.proto.ControllerStateOrBuilder;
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
