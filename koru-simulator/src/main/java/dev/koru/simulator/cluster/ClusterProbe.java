package dev.koru.simulator.cluster;

import static java.util.Objects.requireNonNullElse;

import dev.koru.api.ApiException;
import dev.koru.api.client.KoruClient;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.cluster.NodeRole;
import dev.koru.cluster.NodeContext;
import dev.koru.cluster.PartitionClient;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.PartitionStatus;
import dev.koru.protocol.wire.PartitionStatusQuery;
import dev.koru.protocol.wire.ReplicaStatus;
import dev.koru.protocol.wire.ReportQuery;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Polls the leaders and the replication state, so that a fault finds its target without delay. Thread-safe. */
public final class ClusterProbe {
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);
    /** Longer than the time for which the cluster still reports a failed node as reachable. */
    private static final long STABLE_HEALTH_MILLIS = 4_000;

    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

    private final KoruClient client;
    private final EventLoop eventLoop;
    private final RunClock clock;
    private final NodeContext context;
    private final Map<Integer, PartitionClient> partitionClients = new ConcurrentHashMap<>();
    private final ElectionCounter controllerElections = new ElectionCounter();
    private final ElectionCounter partitionElections = new ElectionCounter();
    private volatile String leaderName = "";
    private volatile List<PartitionStatus> partitions = List.of();
    private volatile String lastProblem = "";
    private volatile long lastProblemMillis;
    private volatile long lastHealthyMillis;

    public ClusterProbe(KoruClient client, NodeContext context, RunClock clock) {
        this.client = client.withRetryTimeout(QUERY_TIMEOUT);
        this.clock = clock;
        this.context = context;
        eventLoop = context.environment().createEventLoop("probe");
    }

    public void pollCluster() {
        long startMillis = clock.getMillis();
        try {
            ClusterStatus status = client.cluster().getClusterStatus();
            leaderName = requireNonNullElse(status.leader(), leaderName);
            controllerElections.observeTerm(0, status.stamp().epoch());
            List<PartitionClient> clients = listPartitionClients();
            partitions =
                    IntStream.range(0, clients.size())
                            .mapToObj(id -> queryPartition(id, clients.get(id)))
                            .toList()
                            .stream()
                            .map(CompletableFuture::join)
                            .toList();
            if (!status.majorityAvailable() || !status.nodes().stream().allMatch(ClusterProbe::isHealthy)) {
                recordProblem(status.toString());
            } else if (!partitions.stream().allMatch(PartitionStatus::getFullyReplicated)) {
                recordProblem(partitions.toString().replaceAll("\\s+", " "));
            } else {
                lastHealthyMillis = startMillis;
            }
        } catch (ApiException | CompletionException e) {
            recordProblem(e.toString());
        }
    }

    /** Returns the last known controller leader. */
    public String getLeaderName() {
        return leaderName;
    }

    /** Returns the controllers' elections since the first poll. */
    public long getControllerElectionCount() {
        return controllerElections.getCount();
    }

    /** Returns the elections of all partitions since the first poll. */
    public long getPartitionElectionCount() {
        return partitionElections.getCount();
    }

    public long getElectionCount() {
        return getControllerElectionCount() + getPartitionElectionCount();
    }

    public boolean isPartitionLeader(String nodeName) {
        return partitions.stream()
                .anyMatch(partition -> partition.getLeaderName().equals(nodeName));
    }

    /** Returns the last known replicas of a partition, with its leader first. */
    public List<String> listReplicaNames(int partitionId) {
        PartitionStatus partition = partitions.get(partitionId);
        return partition.getReplicasList().stream()
                .map(ReplicaStatus::getNodeName)
                .sorted(Comparator.comparing(name -> !name.equals(partition.getLeaderName())))
                .toList();
    }

    /** Seals the open segments, and returns the segment bytes per report and replica, or null if there is no report. */
    public @Nullable Double measureStoredBytesPerReport() {
        List<ReplicaStatus> replicas = new ArrayList<>();
        for (PartitionClient partition : listPartitionClients()) {
            // A report query seals the segment. If it times out, the figure covers the earlier segments only.
            sendQuery(
                            partition,
                            IngestRequest.newBuilder()
                                    .setReportQuery(ReportQuery.newBuilder().setLimit(1)))
                    .exceptionally(timeout -> IngestResponse.getDefaultInstance())
                    .join();
        }
        pollCluster();
        partitions.forEach(partition -> replicas.addAll(partition.getReplicasList()));
        long reportCount =
                replicas.stream().mapToLong(ReplicaStatus::getStoredReportCount).sum();
        long storedBytes =
                replicas.stream().mapToLong(ReplicaStatus::getStoredBytes).sum();
        return reportCount == 0 ? null : Math.round(100.0 * storedBytes / reportCount) / 100.0;
    }

    /** Waits until every node is reachable and every log is fully replicated. Another thread must be polling. */
    public void waitUntilHealthy() throws InterruptedException {
        long startMillis = clock.getMillis();
        if (!clock.waitUntil(
                () -> lastHealthyMillis > Math.max(startMillis + STABLE_HEALTH_MILLIS, lastProblemMillis),
                RECOVERY_TIMEOUT)) {
            throw new WaitTimeoutException(
                    "the cluster did not recover within " + RECOVERY_TIMEOUT.toSeconds() + " s: " + lastProblem);
        }
    }

    private CompletableFuture<PartitionStatus> queryPartition(int partitionId, PartitionClient partition) {
        return sendQuery(
                        partition,
                        IngestRequest.newBuilder().setPartitionStatusQuery(PartitionStatusQuery.getDefaultInstance()))
                .thenApply(response -> {
                    PartitionStatus status = response.getPartitionStatus();
                    status.getReplicasList()
                            .forEach(replica -> partitionElections.observeTerm(partitionId, replica.getLastTerm()));
                    return status;
                });
    }

    private CompletableFuture<IngestResponse> sendQuery(PartitionClient partition, IngestRequest.Builder request) {
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(query -> partition.send(query, QUERY_TIMEOUT), eventLoop);
    }

    private void recordProblem(String problem) {
        lastProblem = problem;
        lastProblemMillis = clock.getMillis();
    }

    private static boolean isHealthy(ClusterStatus.NodeStatus node) {
        boolean voting = node.controllerState() == ClusterStatus.ReplicaState.LEADER
                || node.controllerState() == ClusterStatus.ReplicaState.FOLLOWER;
        return Boolean.TRUE.equals(node.reachable())
                && (voting || !node.node().roles().contains(NodeRole.CONTROLLER));
    }

    private List<PartitionClient> listPartitionClients() {
        return IntStream.range(0, context.directory().getTopology().getPartitionsCount())
                .mapToObj(partitionId -> partitionClients.computeIfAbsent(
                        partitionId, id -> new PartitionClient(context, eventLoop, id)))
                .toList();
    }
}
