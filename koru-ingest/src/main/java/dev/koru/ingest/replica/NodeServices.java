package dev.koru.ingest.replica;

import dev.koru.cluster.NodeContext;
import dev.koru.consensus.LogOptions;
import dev.koru.consensus.RaftHost;
import dev.koru.runtime.Disk;

/** What the replicas of one node share. */
public record NodeServices(
        NodeContext context,
        RaftHost raftHost,
        Disk logDirectory,
        LogOptions logOptions,
        int segmentBytes,
        StorageServices storage,
        ControllerLink controllers,
        IngestMetrics metrics) {}
