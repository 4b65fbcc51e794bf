package dev.koru.server;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.cluster.SitePartitions;
import dev.koru.consensus.GroupAdmin;
import dev.koru.controller.Controller;
import dev.koru.controller.api.NodeSpecs;
import dev.koru.controller.state.Generations;
import dev.koru.controller.state.StateCodec;
import dev.koru.ingest.IngestNode;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.FileOwner;
import dev.koru.runtime.LocalDisk;
import dev.koru.server.backup.ClusterBackup;
import dev.koru.server.config.NodeConfig;
import dev.koru.server.config.NodeDirectoryLayout;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.List;

/** Operations on the disk of a stopped node. A restore or recovery starts a new generation, which supersedes the other nodes' logs. */
public final class NodeRecovery implements Closeable {
    private final NodeConfig config;
    private final String nodeName;
    private final Path dataDirectory;
    private final FileOwner owner;
    private final LocalDisk disk;
    private final Closeable lock;

    /** Locks the data directory, and so fails while the node runs. */
    public NodeRecovery(NodeDirectoryLayout layout) throws IOException {
        config = layout.readConfig();
        nodeName = config.node().name();
        dataDirectory = layout.getDataDirectory();
        owner = FileOwner.readOwner(dataDirectory);
        disk = LocalDisk.open(dataDirectory);
        lock = disk.lock();
    }

    /** Prepares the disk of an initial node for the cluster's first start. Refuses a disk that has a log. */
    public void formatDisk() throws IOException {
        NodeConfig.Bootstrap bootstrap = config.bootstrap();
        if (bootstrap == null) {
            throw ApiException.invalid(
                    "node.yaml has no bootstrap section, so node " + nodeName
                            + " needs no format: an added node joins by itself, and a rebuilt one needs the content of its data directory on its volume");
        }
        Node.format(disk, config, bootstrap);
    }

    /** Returns the backup that it has restored. */
    public ClusterBackup restoreController(Path backupFile) throws IOException {
        ClusterBackup backup = ClusterBackup.open(backupFile, config.clusterId());
        config.checkAddress(backup.state().getTopology());
        backup.copyModels(disk);
        Controller.restore(
                disk, nodeName, new ByteArrayInputStream(StateCodec.encodeState(backup.state())), Instant.now());
        return backup;
    }

    /** Recovers the decision log, if {@code includesController}, and the partitions. A refusal changes none of them. */
    public void recoverGroups(boolean includesController, Collection<Integer> partitionIds) throws IOException {
        List<Integer> storedIds = IngestNode.listStoredPartitions(disk);
        Validation.require(
                storedIds.containsAll(partitionIds), "node " + nodeName + " stores only the partitions " + storedIds);
        if (includesController) {
            Controller.recover(disk, NodeSpecs.toTopologyNode(config.node()), Instant.now());
        }
        Topology topology =
                TopologyCache.readTopology(disk).orElse(config.knownCluster().toTopology());
        for (int partitionId : partitionIds) {
            Topology.Partition partition = SitePartitions.getPartition(topology, partitionId);
            // No node uses a generation below that of an earlier recovery, whose machine may have had a faster clock.
            long previous = Math.max(IngestNode.readGeneration(disk, partitionId), partition.getRecoveredGeneration());
            long minimum = Generations.getMinimumGeneration(previous, Instant.now());
            IngestNode.forceRecovery(
                    disk,
                    nodeName,
                    partitionId,
                    GroupAdmin.selectGeneration(minimum, nodeName, partition.getNodeNamesList()));
        }
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            owner.adoptFilesOfRoot(dataDirectory);
        }
    }
}
