package dev.koru.consensus;

import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import java.util.concurrent.Executor;

/**
 * The settings and threads of one replica.
 *
 * @param logWorker owns the segment files
 * @param snapshotWorker owns the snapshot files, so that a snapshot never delays a commit
 */
record ReplicaContext(
        Environment environment,
        String nodeName,
        String groupName,
        LogOptions options,
        EventLoop eventLoop,
        Executor logWorker,
        Executor snapshotWorker) {}
