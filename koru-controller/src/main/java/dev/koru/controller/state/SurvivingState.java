package dev.koru.controller.state;

import dev.koru.controller.migration.Upgrades;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.Topology;
import dev.koru.protocol.wire.ViewUpdate;
import java.time.Instant;

/**
 * What a restore keeps from the log that it replaces.
 *
 * @param state the result of that log, or the default instance if the node has none
 */
public record SurvivingState(ControllerState state) {
    /** Returns {@code backup} with the present enrollments and watches, and with the present nodes if {@code nodeName} is a controller among them. */
    public ControllerState updateBackup(ControllerState backup, String nodeName) {
        ControllerState updated =
                hasController(state, nodeName) && hasLaterNodes(backup, nodeName) ? updateTopology(backup) : backup;
        return continuesHistory(backup)
                ? LostPromotions.addLostRollouts(updated, state).toBuilder()
                        .setAccess(Enrollments.copyKeys(state, updated))
                        .build()
                : updated;
    }

    private static boolean hasController(ControllerState history, String nodeName) {
        return history.getTopology().getNodesList().stream()
                .anyMatch(node -> node.getController() && node.getName().equals(nodeName));
    }

    /**
     * A later generation may stem from the restore of an older backup, and lack this one's changes of the nodes. The
     * backup's nodes are usable only if {@code nodeName} is a controller among them.
     */
    private boolean hasLaterNodes(ControllerState backup, String nodeName) {
        return continuesHistory(backup)
                || (Stamps.isOlder(backup.getStamp(), state.getStamp())
                        && (getLastNodeChangeMillis(backup) <= getLastNodeChangeMillis(state)
                                || !hasController(backup, nodeName)));
    }

    private static long getLastNodeChangeMillis(ControllerState history) {
        return AuditLog.streamRecords(history)
                .filter(record -> record.getOperation().getAction().startsWith("node."))
                .mapToLong(record -> record.getOrigin().getEpochMillis())
                .max()
                .orElse(0);
    }

    /** Returns {@code backup} with the nodes that run now. */
    private ControllerState updateTopology(ControllerState backup) {
        Topology current = state.getTopology();
        Topology.Builder topology = backup.getTopology().toBuilder()
                .clearNodes()
                .addAllNodes(current.getNodesList())
                .clearEvacuatedNodeNames()
                .addAllEvacuatedNodeNames(current.getEvacuatedNodeNamesList());
        for (int id = 0; id < Math.min(topology.getPartitionsCount(), current.getPartitionsCount()); id++) {
            topology.getPartitionsBuilder(id)
                    .clearNodeNames()
                    .addAllNodeNames(current.getPartitions(id).getNodeNamesList())
                    .setRecoveredGeneration(current.getPartitions(id).getRecoveredGeneration());
        }
        boolean hasPlacement = topology.getPartitionsCount() <= current.getPartitionsCount();
        // Those nodes support the level that they have committed.
        ControllerState.Builder updated =
                Upgrades.raiseLevel(backup, FeatureLevels.getCommittedLevel(state.getSettings())).toBuilder()
                        .setTopology(
                                hasPlacement
                                        ? topology.build()
                                        : PartitionPlacement.rebalancePartitions(topology.build()));
        long changeMillis = getLastNodeChangeMillis(state);
        if (changeMillis > getLastNodeChangeMillis(backup)) {
            Generations.recordNodeChange(
                    updated,
                    Instant.ofEpochMilli(changeMillis),
                    "a restore kept the nodes of the node's own log, which last changed at this time");
        }
        return updated.build();
    }

    private boolean continuesHistory(ControllerState backup) {
        return Stamps.isOlder(backup.getStamp(), state.getStamp())
                && (state.getStamp().getGeneration() == backup.getStamp().getGeneration()
                        || AuditLog.containsLastRecord(state, backup));
    }

    /** Returns the first state of a generation with the log's revocations, as if a gateway had returned them. */
    public ControllerState recoverRevocations(ControllerState restored, Instant time) {
        if (!state.hasStamp()) {
            return restored;
        }
        ViewUpdate view = ViewUpdate.newBuilder()
                .setStamp(state.getStamp())
                .setFleet(state.getInventory().getTable().toBuilder()
                        .clearRobotNames()
                        .clearRobotCohortIds())
                .setAssignments(DesiredStates.buildViewAssignments(state))
                .setRollouts(ReturnedRollouts.summarizeSurvivor(state))
                .setRevocations(RecoveryControl.describeRevocations(state))
                .build();
        return RecoveryControl.createCommand(restored, view)
                .map(Command::toBuilder)
                .map(command ->
                        command.setOrigin(command.getOrigin().toBuilder().setEpochMillis(time.toEpochMilli())))
                .map(command -> Commands.applyCommand(restored, command.build()))
                .orElse(restored);
    }
}
