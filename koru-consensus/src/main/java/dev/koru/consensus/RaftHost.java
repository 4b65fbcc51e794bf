package dev.koru.consensus;

import dev.koru.consensus.storage.GroupDirectory;
import dev.koru.consensus.transport.HostTransport;
import dev.koru.runtime.AddressResolver;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Port;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs the replicas of one role in one process, on one port, until the {@link Environment} ends. Thread-safe. */
public final class RaftHost {
    /** An append request ends with the entry that reaches its target size. */
    private static final int MAX_MESSAGE_BYTES = ReplicatedLog.MAX_COMMAND_BYTES + (1 << 20);

    private final Environment environment;
    private final String nodeName;
    private final Disk disk;
    private final HostTransport transport;
    private final Map<String, Replica<?>> replicas = new TreeMap<>();
    private final Map<String, CompletableFuture<Void>> deletions = new HashMap<>();

    /** Workers cannot be stopped, so a group that is opened again reuses them. */
    private final Map<String, Executor> workers = new HashMap<>();

    /**
     * Starts listening on {@code port}, which blocks, so do not call it on an event loop.
     *
     * @param inboundLoop reads the incoming connections. It also tells the followers while a leader is busy, so no group
     *     should run on it.
     * @param addressResolver must know the initial nodes of a formatted group, and the desired nodes
     * @param disk a directory that holds one subdirectory per group and nothing else
     */
    public RaftHost(
            Environment environment,
            Port port,
            EventLoop inboundLoop,
            String clusterId,
            String nodeName,
            AddressResolver addressResolver,
            Disk disk) {
        this.environment = environment;
        this.nodeName = nodeName;
        this.disk = disk;
        this.transport =
                new HostTransport(environment.getNetwork(), port, MAX_MESSAGE_BYTES, clusterId, addressResolver);
        transport.startListening(inboundLoop);
    }

    /**
     * Starts a replica without blocking. If its directory is absent or corrupt, it takes a new identity and waits for
     * the leader to add it; only {@link GroupAdmin} creates a group. Unless this method is called on {@code eventLoop},
     * {@code stateMachine} can be called before it returns.
     */
    public synchronized <R> ReplicatedLog<R> openGroup(
            String groupName, EventLoop eventLoop, StateMachine<R> stateMachine, LogOptions options) {
        GroupDirectory.validateGroupName(groupName);
        if (replicas.containsKey(groupName) || deletions.containsKey(groupName)) {
            throw new IllegalStateException("Group " + groupName + " is already open or is being deleted");
        }
        ReplicaContext context = new ReplicaContext(
                environment,
                nodeName,
                groupName,
                options,
                eventLoop,
                getWorker(groupName + "-log"),
                getWorker(groupName + "-snapshot"));
        Replica<R> replica = new Replica<>(context, stateMachine, disk, transport);
        replicas.put(groupName, replica);
        replica.start();
        return replica;
    }

    /** Stops the replica if it is open, and deletes its files. The future completes on a worker thread. */
    public synchronized CompletableFuture<Void> deleteGroup(String groupName) {
        GroupDirectory.validateGroupName(groupName);
        CompletableFuture<Void> deletion = new CompletableFuture<>();
        CompletableFuture<Void> runningDeletion = deletions.putIfAbsent(groupName, deletion);
        if (runningDeletion != null) {
            return runningDeletion;
        }
        Runnable deleteTask = () -> deleteFiles(groupName, deletion);
        Replica<?> replica = replicas.remove(groupName);
        if (replica == null) {
            getWorker(groupName + "-log").execute(deleteTask);
        } else {
            replica.getContext().eventLoop().execute(() -> replica.close(deleteTask));
        }
        return deletion;
    }

    /** Returns the sorted names of the groups that have a directory, whether or not they are open. */
    public List<String> listStoredGroups() throws IOException {
        return disk.listNames();
    }

    private void deleteFiles(String groupName, CompletableFuture<Void> deletion) {
        try {
            try {
                disk.delete(groupName);
                disk.sync();
            } finally {
                synchronized (this) {
                    deletions.remove(groupName);
                }
            }
            deletion.complete(null);
        } catch (IOException e) {
            deletion.completeExceptionally(e);
        }
    }

    private Executor getWorker(String name) {
        return workers.computeIfAbsent(name, environment::createWorker);
    }
}
