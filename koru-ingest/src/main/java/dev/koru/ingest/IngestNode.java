package dev.koru.ingest;

import dev.koru.cluster.ClusterView;
import dev.koru.cluster.NodeContext;
import dev.koru.cluster.SitePartitions;
import dev.koru.consensus.GroupAdmin;
import dev.koru.consensus.RaftHost;
import dev.koru.ingest.replica.ClientSession;
import dev.koru.ingest.replica.ControllerLink;
import dev.koru.ingest.replica.IngestMetrics;
import dev.koru.ingest.replica.NodeServices;
import dev.koru.ingest.replica.PartitionHost;
import dev.koru.ingest.replica.StorageServices;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.NodeHeartbeat;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.PauseDetector;
import dev.koru.runtime.Port;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/** The ingest role: runs the partition replicas that the topology assigns to this node. Thread-safe. */
public final class IngestNode {
    private static final String DIRECTORY_NAME = "ingest";

    private final NodeServices services;

    private final Map<Integer, PartitionHost> hosts = new ConcurrentSkipListMap<>();

    private IngestNode(NodeServices services) {
        this.services = services;
    }

    /** Creates this node's replicas of a new cluster in {@code dataDisk}. The node must be stopped. */
    public static void format(Disk dataDisk, String nodeName, Topology topology) throws IOException {
        format(dataDisk, nodeName, topology, 1);
    }

    /** Creates empty replicas in {@code generation}, and skips those that an interrupted call has created. */
    public static void format(Disk dataDisk, String nodeName, Topology topology, long generation) throws IOException {
        for (int partitionId : listAssignedPartitions(topology, nodeName)) {
            if (readGeneration(dataDisk, partitionId) == generation) {
                continue;
            }
            GroupAdmin.formatGroup(
                    openLogDirectory(dataDisk),
                    PartitionHost.toGroupName(partitionId),
                    nodeName,
                    topology.getPartitions(partitionId).getNodeNamesList(),
                    generation);
        }
    }

    /** Returns whether {@code dataDisk} has or had the log of any partition. */
    public static boolean hasLog(Disk dataDisk) throws IOException {
        for (int partitionId : listStoredPartitions(dataDisk)) {
            if (GroupAdmin.hasLog(openLogDirectory(dataDisk), PartitionHost.toGroupName(partitionId))) {
                return true;
            }
        }
        return false;
    }

    /** Returns the ids of the partitions that have a replica in {@code dataDisk}. */
    public static List<Integer> listStoredPartitions(Disk dataDisk) throws IOException {
        return openLogDirectory(dataDisk).listNames().stream()
                .flatMap(name -> PartitionHost.parseGroupName(name).stream())
                .sorted()
                .toList();
    }

    /**
     * Makes the replica in {@code dataDisk} the only member of a partition whose majority is lost for good. Reports that
     * this replica never received are lost. The node must be stopped.
     *
     * @param generation must exceed every generation that the partition has had
     */
    public static void forceRecovery(Disk dataDisk, String nodeName, int partitionId, long generation)
            throws IOException {
        GroupAdmin.forceRecovery(
                openLogDirectory(dataDisk), PartitionHost.toGroupName(partitionId), nodeName, generation);
    }

    /** Returns the generation of the replica in {@code dataDisk}, or 0 if it is unreadable. The node must be stopped. */
    public static long readGeneration(Disk dataDisk, int partitionId) throws IOException {
        return GroupAdmin.readGeneration(openLogDirectory(dataDisk), PartitionHost.toGroupName(partitionId));
    }

    /** Opens the replicas and listens. It blocks, so call it outside an event loop. */
    public static IngestNode start(NodeContext context, MeterRegistry registry, IngestOptions options)
            throws IOException {
        Environment environment = context.environment();
        Disk dataDisk = environment.getDisk();

        RaftHost raftHost = new RaftHost(
                environment,
                Port.INGEST_RAFT,
                environment.createEventLoop("ingest-raft"),
                context.clusterId(),
                context.nodeName(),
                context.directory(),
                openLogDirectory(dataDisk));
        StorageServices storage = new StorageServices(
                environment, dataDisk.openDirectory(DIRECTORY_NAME).openDirectory("segments"), options);
        ControllerLink controllers = new ControllerLink(context);
        IngestNode node = new IngestNode(new NodeServices(
                context,
                raftHost,
                openLogDirectory(dataDisk),
                options.logOptions(),
                options.segmentBytes(),
                storage,
                controllers,
                new IngestMetrics(registry)));
        listStoredPartitions(dataDisk).forEach(node::addHost);
        listAssignedPartitions(context.directory().getTopology(), context.nodeName())
                .forEach(node::addHost);
        // No partition runs on this thread, so the age of a batch includes its wait for a busy partition.
        EventLoop serverLoop = environment.createEventLoop("ingest-server");
        PauseDetector pauseDetector = new PauseDetector(serverLoop);
        environment
                .getNetwork()
                .listen(
                        Services.INGEST,
                        List.of(serverLoop),
                        connection -> new ClientSession(connection, node.hosts, pauseDetector));
        controllers.start(node::onView, node::createHeartbeat);
        return node;
    }

    /** Returns true if every assigned replica votes and knows its leader. */
    public boolean isReady() {
        NodeContext context = services.context();
        Topology topology = context.directory().getTopology();
        return listAssignedPartitions(topology, context.nodeName()).stream()
                .filter(partitionId -> partitionId < topology.getPartitionsCount())
                .map(hosts::get)
                .allMatch(host -> host != null && host.isReady());
    }

    private void onView(ClusterView view) {
        listAssignedPartitions(view.topology(), services.context().nodeName()).forEach(this::addHost);
        hosts.values().forEach(PartitionHost::onViewChanged);
    }

    private NodeHeartbeat createHeartbeat() {
        NodeHeartbeat.Builder heartbeat = NodeHeartbeat.newBuilder()
                .setHasUnarchivedReplica(hosts.values().stream().anyMatch(PartitionHost::isDepartedAndUnarchived));
        int storedCount = 0;
        for (Map.Entry<Integer, PartitionHost> host : hosts.entrySet()) {
            Optional<Boolean> hasData = host.getValue().findDataPresence();
            if (hasData.isEmpty()) {
                return heartbeat.build();
            }
            storedCount = hasData.get() ? host.getKey() + 1 : storedCount;
        }
        return heartbeat.setStoredPartitionCount(storedCount).build();
    }

    private void addHost(int partitionId) {
        hosts.computeIfAbsent(partitionId, id -> PartitionHost.start(services, id));
    }

    private static List<Integer> listAssignedPartitions(Topology topology, String nodeName) {
        return IntStream.range(0, topology.getPartitionsCount() + topology.getNewPartitionsCount())
                .filter(id -> SitePartitions.getPartition(topology, id)
                        .getNodeNamesList()
                        .contains(nodeName))
                .boxed()
                .toList();
    }

    private static Disk openLogDirectory(Disk dataDisk) throws IOException {
        return dataDisk.openDirectory(DIRECTORY_NAME).openDirectory("logs");
    }
}
