package dev.koru.controller.state;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.Stamp;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A decision that took a rollout's model from cohorts that had received it.
 *
 * @param leased whether the model could only run under a lease, so that a robot without contact leaves it by itself
 */
public record Withdrawal(Stamp stamp, BitSet cohortIds, boolean leased) {
    public static final Set<DecisionRecord.Kind> KINDS = Set.of(
            DecisionRecord.Kind.ROLLBACK,
            DecisionRecord.Kind.COHORT_ROLLBACK,
            DecisionRecord.Kind.SUSPEND,
            DecisionRecord.Kind.RECALL);

    /** Returns the withdrawals of {@code rollout}, oldest first. */
    public static List<Withdrawal> listWithdrawals(ControllerState state, RolloutRecord rollout) {
        List<DecisionRecord> decisions = listDecisions(state, rollout);
        List<Withdrawal> withdrawals = new ArrayList<>();
        BitSet assignedCohorts = new BitSet();
        boolean leased = true;
        for (DecisionRecord decision : decisions) {
            BitSet cohortIds = Cohorts.toSet(decision.getCohortIdsList());
            // A recovery may have lost a promotion.
            boolean recovered = decision.getStamp().getGeneration()
                    != decisions.get(0).getStamp().getGeneration();
            leased &= !recovered && decision.getKind() != DecisionRecord.Kind.PROMOTE;
            assignedCohorts.or(recovered ? cohortIds : getAssignedCohorts(state, decision));
            if (decision.getKind() == DecisionRecord.Kind.PROMOTE && recovered) {
                // A baseline has promoted the rollout, which the restore had ended.
                withdrawals.removeIf(withdrawal -> Generations.isFirstStamp(withdrawal.stamp()));
            }
            if (KINDS.contains(decision.getKind())) {
                withdrawals.add(
                        new Withdrawal(decision.getStamp(), Cohorts.intersect(cohortIds, assignedCohorts), leased));
            }
        }
        return withdrawals;
    }

    /** Returns whether a decision promoted {@code rollout}, or a restore may have lost such a decision. */
    public static boolean mayHavePromoted(ControllerState state, RolloutRecord rollout) {
        return state.getInterruptedRolloutIdsList().contains(rollout.getId())
                || listDecisions(state, rollout).stream()
                        .anyMatch(decision -> decision.getKind() == DecisionRecord.Kind.PROMOTE);
    }

    /** Returns whether {@code rollout} started before a restore, a rebuild, or a forced recovery of any group. */
    public static boolean predatesRecovery(ControllerState state, RolloutRecord rollout) {
        Stamp start = listDecisions(state, rollout).get(0).getStamp();
        return start.getGeneration() < state.getStamp().getGeneration()
                || state.getInterruptedRolloutIdsList().contains(rollout.getId())
                || Stamps.isOlder(start, state.getPartitionRecoveryStamp());
    }

    static List<DecisionRecord> listDecisions(ControllerStateOrBuilder state, RolloutRecord rollout) {
        return state.getDecisionsList().stream()
                .filter(decision -> Rollouts.hasRollout(decision)
                        && state.getRollouts(decision.getRolloutIndex()).getId() == rollout.getId())
                .toList();
    }

    /** Returns the cohorts that may receive the model through {@code decision}. Any cohort can inherit a promotion. */
    static BitSet getAssignedCohorts(ControllerState state, DecisionRecord decision) {
        return switch (decision.getKind()) {
            case START, ADVANCE, DRAW -> Cohorts.toSet(decision.getCohortIdsList());
            case PROMOTE ->
                Cohorts.toSet(IntStream.range(0, state.getInventory().getTable().getCohortsCount()));
            default -> new BitSet();
        };
    }
}
