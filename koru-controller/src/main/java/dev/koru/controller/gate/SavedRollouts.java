package dev.koru.controller.gate;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.MoveDestinations;
import dev.koru.controller.state.Rollouts;
import dev.koru.gate.state.SavedRollout;
import java.util.BitSet;

/** Describes a rollout of the replicated state to its gate. */
public final class SavedRollouts {
    private SavedRollouts() {}

    public static SavedRollout describeRollout(ControllerState state, RolloutRecord rollout) {
        BitSet rolledBack = Cohorts.toSet(rollout.getRolledBackCohortIdsList());
        return new SavedRollout(
                rollout.getGateStepCount(),
                rollout.getGateRecordsMap(),
                rollout.getStageIndex(),
                Rollouts.getReachedCohorts(rollout),
                Rollouts.isWatched(rollout),
                rolledBack,
                Cohorts.subtract(
                        Rollouts.getTargetCohorts(rollout),
                        Cohorts.unite(rolledBack, Rollouts.getMonitoredCohorts(state, rollout))),
                state.getInventory().getCohortRobotCountsList(),
                Cohorts.subtract(Rollouts.getTargetCohorts(rollout), Rollouts.getCohortsWithArms(rollout)),
                MoveDestinations.findCohorts(state, rollout),
                rollout.getId());
    }
}
