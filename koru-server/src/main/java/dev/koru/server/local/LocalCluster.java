package dev.koru.server.local;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.server.ClusterDirectory;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.config.NodeDirectoryLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The nodes of a cluster directory, run on this machine. */
public record LocalCluster(ClusterDirectory directory) {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    public static LocalCluster create(Path root, ClusterSpec spec) throws IOException {
        return new LocalCluster(ClusterDirectory.create(root, spec));
    }

    public List<LocalNode> listNodes() throws IOException {
        return directory.readDescription().cluster().nodes().stream()
                .map(node -> new LocalNode(node, directory.getNodeLayout(node.name())))
                .toList();
    }

    /** Starts the stopped nodes, and waits until the controllers have a majority and hear from every node and partition. */
    public ClusterStatus start() throws IOException {
        List<LocalNode> nodes = listNodes();
        for (LocalNode node : nodes) {
            Validation.require(
                    node.layout().hasConfig(),
                    node.layout().root()
                            + " does not exist or has no node.yaml; start a node whose directory was moved with 'koru server --node-directory'");
        }
        for (LocalNode node : nodes) {
            node.start();
        }
        KoruClient client = directory.connect();
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        LocalNode.waitUntil(() -> {
            boolean serving = nodes.stream().allMatch(LocalNode::isListening)
                    && isServing(client.withRetryTimeout(Duration.ofSeconds(1)));
            nodes.forEach(LocalCluster::requireRunning);
            if (!serving && System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("the cluster did not start within " + START_TIMEOUT.toSeconds()
                        + " s; see " + nodes.get(0).getLogFile());
            }
            return serving;
        });
        return client.cluster().getClusterStatus();
    }

    /** Stops every node, also one that was removed from the cluster, and returns how many were running. */
    public int stop() throws IOException {
        List<LocalNode> running = new ArrayList<>();
        for (NodeDirectoryLayout layout : directory.listNodeLayouts()) {
            LocalNode node = new LocalNode(layout.readConfig().node(), layout);
            node.findProcess().ifPresent(process -> running.add(node));
        }
        running.parallelStream().forEach(LocalNode::kill);
        return running.size();
    }

    private static boolean isServing(KoruClient client) {
        try {
            ClusterStatus status = client.cluster().getClusterStatus();
            return status.majorityAvailable()
                    && status.nodes().stream()
                            .allMatch(node -> !Boolean.FALSE.equals(node.reachable())
                                    && node.controllerState() != ClusterStatus.ReplicaState.RECOVERING)
                    && status.partitions().stream().allMatch(partition -> partition.dataAgeMillis() != null);
        } catch (ApiException unavailable) {
            return false;
        }
    }

    private static void requireRunning(LocalNode node) {
        if (node.findProcess().isEmpty()) {
            throw new IllegalStateException("node " + node.spec().name() + " exited; see " + node.getLogFile());
        }
    }
}
