package dev.koru.controller.state;

import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.PartitionRecovery;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.PartitionUpdate;
import dev.koru.protocol.wire.Topology;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Rolls back the active rollouts whose evidence the forced recovery of a partition may have lost. */
public final class PartitionRecoveries {
    private PartitionRecoveries() {}

    /** Returns the command that records a recovery, unless {@code state} knows that generation of the partition. */
    public static Optional<Command> createCommand(ControllerState state, int partitionId, long generation) {
        if (!isUnknown(state, partitionId, generation)) {
            return Optional.empty();
        }
        String reason = "partition " + partitionId + " was recovered by force, and may have lost evidence";
        return Optional.of(Commands.createCommand(Commands.SYSTEM_ACTOR)
                .setReason(reason)
                .setRecordPartitionRecovery(PartitionRecovery.newBuilder()
                        .setPartitionId(partitionId)
                        .setGeneration(generation))
                .build());
    }

    /** Returns whether {@code update} is from replicas that a recovery has replaced, whose counts lack all later reports. */
    public static boolean isSuperseded(ControllerState state, PartitionUpdate update) {
        Topology topology = state.getTopology();
        return update.getPartitionId() < topology.getPartitionsCount()
                && update.getGeneration()
                        < topology.getPartitions(update.getPartitionId()).getRecoveredGeneration();
    }

    static void recordRecovery(Transaction transaction, PartitionRecovery recovery) {
        ControllerState.Builder state = transaction.getState();
        if (!isUnknown(state, recovery.getPartitionId(), recovery.getGeneration())) {
            return;
        }
        state.putPartitionGenerations(recovery.getPartitionId(), recovery.getGeneration())
                .setPartitionRecoveryStamp(state.getStamp());
        if (transaction.supports(ControllerFeature.PARTITION_GENERATIONS)) {
            Topology.Builder topology = state.getTopology().toBuilder();
            Topology.Partition.Builder partition = topology.getPartitionsBuilder(recovery.getPartitionId());
            // A restore keeps the present topology, which may name a later recovery than the backup knows.
            partition.setRecoveredGeneration(Math.max(partition.getRecoveredGeneration(), recovery.getGeneration()));
            state.setTopology(topology);
        }
        FleetTable table = state.getInventory().getTable();
        // A start needs an answer from every partition, so a recovery
        // that is unknown by then precedes it by no more than one update.
        RollbackControl.rollBackMatches(
                transaction,
                rollout -> Rollouts.isActive(rollout)
                        && (transaction.supports(ControllerFeature.PARTITION_GENERATIONS)
                                || TimeUnit.MILLISECONDS.toSeconds(rollout.getStartEpochMillis())
                                        <= recovery.getGeneration())
                        && Rollouts.getMemberCohorts(rollout).stream()
                                .anyMatch(cohortId ->
                                        Cohorts.getSite(table, cohortId).getPartitionId() == recovery.getPartitionId()),
                DecisionRecord.Kind.ROLLBACK);
        RolloutReconciler.reconcileRollouts(transaction);
    }

    private static boolean isUnknown(ControllerStateOrBuilder state, int partitionId, long generation) {
        Topology topology = state.getTopology();
        return partitionId < topology.getPartitionsCount()
                && generation > topology.getPartitions(partitionId).getFirstGeneration()
                && generation > state.getPartitionGenerationsOrDefault(partitionId, 1);
    }
}
