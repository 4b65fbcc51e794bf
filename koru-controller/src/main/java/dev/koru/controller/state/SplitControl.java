package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.cluster.SitePartitions;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.SplitPartitions;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.Topology;
import java.util.Collections;

/** Applies the two commands that double the number of partitions. */
final class SplitControl {
    private SplitControl() {}

    /** Assigns nodes to the new partitions. They form empty groups, so a failure at this step affects no robot. */
    static void prepareSplit(Transaction transaction, SplitPartitions command) {
        Topology topology = getTopology(transaction, command);
        int count = topology.getPartitionsCount();
        if (command.getGeneration() != 0
                && command.getGeneration()
                        <= SitePartitions.getPartition(topology, count).getFirstGeneration()) {
            throw ApiException.conflict("another split has replaced this one");
        }
        Topology placed = PartitionPlacement.rebalancePartitions(topology.toBuilder()
                .addAllPartitions(Collections.nCopies(count, Topology.Partition.getDefaultInstance()))
                .build());
        Topology.Builder prepared = topology.toBuilder().clearNewPartitions();
        for (int parentId = 0; parentId < count; parentId++) {
            prepared.addNewPartitions(placed.getPartitions(count + parentId).toBuilder()
                    .setParentId(parentId)
                    .setFirstGeneration(command.getGeneration()));
        }
        transaction.getState().setTopology(prepared);
    }

    /** Gives the new partitions their sites. Each parent then splits, and gateways reroute. */
    static void commitSplit(Transaction transaction, SplitPartitions command) {
        Topology topology = getTopology(transaction, command);
        if (topology.getNewPartitionsCount() == 0
                || topology.getNewPartitions(0).getFirstGeneration() != command.getGeneration()) {
            throw ApiException.conflict("another split has replaced this one");
        }
        ControllerState.Builder state = transaction.getState();
        state.setTopology(PartitionPlacement.rebalancePartitions(topology.toBuilder()
                .addAllPartitions(topology.getNewPartitionsList())
                .clearNewPartitions()
                .build()));
        FleetTable.Builder table = state.getInventory().getTable().toBuilder();
        for (int siteId = 0; siteId < table.getSitesCount(); siteId++) {
            table.getSitesBuilder(siteId)
                    .setPartitionId(SitePartitions.getPartitionId(siteId, 2 * command.getPartitionCount()));
        }
        // The new revision fails an import that has computed its sites' partitions already.
        state.setInventory(state.getInventory().toBuilder()
                .setTable(table)
                .setRevision(state.getInventory().getRevision() + 1));
    }

    private static Topology getTopology(Transaction transaction, SplitPartitions command) {
        Topology topology = transaction.getState().getTopology();
        if (topology.getPartitionsCount() != command.getPartitionCount()) {
            throw ApiException.conflict("the cluster has " + topology.getPartitionsCount() + " partitions, expected "
                    + command.getPartitionCount());
        }
        return topology;
    }
}
