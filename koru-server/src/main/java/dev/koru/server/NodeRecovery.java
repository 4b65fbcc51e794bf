package dev.koru.server;

import dev.koru.controller.state.StateCodec;
import dev.koru.server.backup.ClusterBackup;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import dev.koru.server.config.NodeConfig;
import dev.koru.api.Validation;
import dev.koru.controller.Controller;
import dev.koru.ingest.IngestNode;
import dev.koru.runtime.LocalDisk;
import dev.koru.server.config.NodeDirectoryLayout;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.Collection;
import java.util.List;

/** Recovery operations on the disk of a stopped node. Each starts a new generation, which supersedes the other nodes' logs. */
public final class NodeRecovery implements Closeable {
    private final NodeConfig config;
private final String nodeName;
    private final LocalDisk disk;
    private final Closeable lock;

    /** Locks the data directory, and so fails while the node runs. */
    public NodeRecovery(NodeDirectoryLayout layout) throws IOException {
        config = layout.readConfig();
nodeName = config.node().name();
        disk = LocalDisk.open(layout.getDataDirectory());
        lock = disk.lock();
    }

    public void restoreController(Path backupFile) throws IOException {
        ClusterBackup backup = ClusterBackup.open(backupFile, config.clusterId());
        config.checkAddress(backup.state().getTopology());
        backup.copyModels(disk);
        Controller.restore(disk, nodeName, new ByteArrayInputStream(StateCodec.encodeState(backup.state())), Instant.now());
    }

    public void recoverController() throws IOException {
        Controller.recover(disk, nodeName, Instant.now());
    }

    public void recoverPartitions(Collection<Integer> partitionIds) throws IOException {
        List<Integer> storedIds = IngestNode.listStoredPartitions(disk);
        Validation.require(
                storedIds.containsAll(partitionIds), "node " + nodeName + " stores only the partitions " + storedIds);
        for (int partitionId : partitionIds) {
            IngestNode.forceRecovery(disk, nodeName, partitionId, Instant.now().getEpochSecond());
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
