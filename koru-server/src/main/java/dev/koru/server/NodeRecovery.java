package dev.koru.server;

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

/** Recovery operations on the disk of a stopped node. Each starts a new generation, which the other nodes then join. */
public final class NodeRecovery implements Closeable {
    private final String nodeName;
    private final LocalDisk disk;
    private final Closeable lock;

    /** Locks the data directory, and so fails while the node runs. */
    public NodeRecovery(NodeDirectoryLayout layout) throws IOException {
        nodeName = layout.readConfig().node().name();
        disk = LocalDisk.open(layout.getDataDirectory());
        lock = disk.lock();
    }

    public void restoreController(InputStream backup) throws IOException {
        Controller.restore(disk, nodeName, backup, Instant.now());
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
