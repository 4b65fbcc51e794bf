package dev.koru.controller.state;

import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.wire.GateStep;
import java.util.BitSet;

/** Changes the arms of swaps and probes, which move cohorts between the two models of a rollout without a revocation. */
final class Arms {
    private Arms() {}

    static void assignArms(Transaction transaction, int index, RolloutRecord.Builder rollout, GateStep step) {
        BitSet monitored = Rollouts.getMonitoredCohorts(transaction.getState(), rollout);
        BitSet oldArm = Cohorts.intersect(Cohorts.toSet(step.getOldArmCohortIdsList()), monitored);
        BitSet candidateArm = Cohorts.intersect(Cohorts.toSet(step.getCandidateArmCohortIdsList()), monitored);
        setArms(
                rollout,
                Cohorts.subtract(
                        Cohorts.unite(Cohorts.toSet(rollout.getCandidateArmCohortIdsList()), candidateArm), oldArm),
                Cohorts.unite(Cohorts.subtract(Cohorts.toSet(rollout.getOldArmCohortIdsList()), candidateArm), oldArm));
        clearArms(rollout, Cohorts.toSet(step.getClearedArmCohortIdsList()));

        BitSet drawn = Cohorts.subtract(
                Cohorts.toSet(rollout.getCandidateArmCohortIdsList()), Rollouts.getExposedCohorts(rollout));
        if (!drawn.isEmpty()) {
            BitSet swapped = Cohorts.unite(Cohorts.toSet(rollout.getSwappedCohortIdsList()), drawn);
            rollout.clearSwappedCohortIds().addAllSwappedCohortIds(Cohorts.toList(swapped));
            transaction
                    .withReason("The stage alternates its cohorts between the two models.")
                    .saveDecision(index, rollout, DecisionRecord.Kind.DRAW, drawn);
        }
    }

    static void clearArms(RolloutRecord.Builder rollout, BitSet cohortIds) {
        setArms(
                rollout,
                Cohorts.subtract(Cohorts.toSet(rollout.getCandidateArmCohortIdsList()), cohortIds),
                Cohorts.subtract(Cohorts.toSet(rollout.getOldArmCohortIdsList()), cohortIds));
    }

    private static void setArms(RolloutRecord.Builder rollout, BitSet candidateArm, BitSet oldArm) {
        rollout.clearCandidateArmCohortIds()
                .addAllCandidateArmCohortIds(Cohorts.toList(candidateArm))
                .clearOldArmCohortIds()
                .addAllOldArmCohortIds(Cohorts.toList(oldArm));
    }
}
