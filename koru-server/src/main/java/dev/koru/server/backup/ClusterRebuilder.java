package dev.koru.server.backup;

import dev.koru.api.Validation;
import dev.koru.api.access.TokenSecrets;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.controller.Controller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Generations;
import dev.koru.controller.state.Regions;
import dev.koru.ingest.IngestNode;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.LocalDisk;
import dev.koru.security.CertificateIssuer;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.server.ClusterCreation;
import dev.koru.server.ClusterDirectory;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.config.NodeDirectoryLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** Creates the node directories of a whole cluster from a backup and the operator's cluster directory. Methods block. */
public record ClusterRebuilder(ClusterDirectory directory, ClusterBackup backup) {
    private static final String PREVIOUS_INFIX = "-before-";

    public static ClusterRebuilder open(ClusterDirectory directory, Path backupFile) throws IOException {
        return new ClusterRebuilder(
                directory,
                ClusterBackup.open(backupFile, directory.readDescription().clusterId()));
    }

    /**
     * Replaces the cluster's nodes with {@code nodes}. The cluster keeps its id and its keys, so enrolled robots accept it.
     * Existing node directories are moved to {@code nodes-before-*}, and nothing changes if the backup is damaged.
     */
    public ClusterDirectory.Description rebuildCluster(List<NodeSpec> nodes) throws IOException {
        ClusterDirectory.Description description = describeCluster(backup.state(), nodes);
        Regions.checkRegions(description.cluster().toTopology().getNodesList());
        int backupVersion = backup.state().getSettings().getTrustChain().getDocumentsCount();
        int ownVersion = CertificateIssuer.load(directory.root()).chain().getVersion();
        Validation.require(
                backupVersion <= ownVersion,
                "the backup has trust version %d, but %s has only the keys of version %d; use a later copy of the cluster directory"
                        .formatted(backupVersion, directory.root(), ownVersion));
        Path nodesDirectory = directory.getNodesDirectory();
        LocalDisk.open(nodesDirectory);
        for (NodeDirectoryLayout layout : directory.listNodeLayouts()) {
            LocalDisk.open(layout.getDataDirectory()).lock().close();
        }
        Map<String, String> archivesByNode = new HashMap<>();
        for (NodeSpec node : nodes) {
            findArchiveDirectory(node.name()).ifPresent(archive -> archivesByNode.put(node.name(), archive));
        }
        LocalDisk root = LocalDisk.open(directory.root());
        String nodesName = nodesDirectory.getFileName().toString();
        String previousName = nodesName + PREVIOUS_INFIX + Instant.now().toEpochMilli();
        root.rename(nodesName, previousName);
        try {
            ControllerState state = Generations.replaceTopology(
                    backup.state(),
                    description.cluster().toTopology(),
                    directory.readDescription().cluster().toTopology().getNodesList(),
                    Instant.now());
            formatNodes(directory, description, state, archivesByNode);
            directory.writeDescription(description);
        } catch (IOException | RuntimeException e) {
            root.delete(nodesName);
            root.rename(previousName, nodesName);
            throw e;
        }
        if (root.openDirectory(previousName).listNames().isEmpty()) {
            root.delete(previousName);
        }
        root.sync();
        return description;
    }

    /**
     * Restores the backup into a new one-node cluster on this machine. It has its own id, authorities and admin token, so it
     * cannot connect to the live nodes or robots.
     */
    public ClusterDirectory.Description createDrill(Path root) throws IOException {
        ClusterAuthority fresh = ClusterAuthority.create();
        String adminToken = TokenSecrets.generateSecret();
        // The operator certificate stays, because its key has signed the models.
        CertificateIssuer issuer = new CertificateIssuer(
                fresh.nodes(),
                fresh.robots(),
                CertificateIssuer.load(directory.root()).operator());
        ControllerState state = Generations.createIsolatedCopy(
                backup.state(), UUID.randomUUID().toString(), TokenSecrets.computeDigest(adminToken));
        ClusterDirectory.Description description =
                describeCluster(state, ClusterSpec.createLocal(1, 0).nodes());
        try (ClusterCreation creation = new ClusterCreation(root)) {
            ClusterDirectory drill = creation.writeKeys(issuer, adminToken);
            if (Credentials.hasOperatorKey(directory.root())) {
                new ClusterAuthority(
                                fresh.nodes(),
                                fresh.robots(),
                                Credentials.loadOperator(directory.root()).identity())
                        .save(root);
            }
            formatNodes(
                    drill,
                    description,
                    state.toBuilder()
                            .setTopology(description.cluster().toTopology())
                            .clearFormerNodes()
                            .build(),
                    Map.of());
            creation.commitDescription(description);
        }
        return description;
    }

    private ClusterDirectory.Description describeCluster(ControllerState state, List<NodeSpec> nodes)
            throws IOException {
        return new ClusterDirectory.Description(
                state.getSettings().getClusterId(),
                new ClusterSpec(nodes, state.getTopology().getPartitionsCount()),
                directory.readDescription().certificateNames());
    }

    private void formatNodes(
            ClusterDirectory target,
            ClusterDirectory.Description description,
            ControllerState survivor,
            Map<String, String> archivesByNode)
            throws IOException {
        Topology topology = survivor.getTopology();
        ControllerState state = Generations.createRecoveredState(survivor, Instant.now());
        for (NodeSpec node : description.cluster().nodes()) {
            LocalDisk disk = LocalDisk.open(target.writeNode(description, node, archivesByNode.get(node.name()))
                    .getDataDirectory());
            if (node.roles().contains(NodeRole.CONTROLLER)) {
                backup.copyModels(disk);
                Controller.format(disk, node.name(), state);
            }
            if (node.roles().contains(NodeRole.INGEST)) {
                // In a new generation, the partitions cannot mix with a lost replica that returns.
                IngestNode.format(disk, node.name(), topology, state.getStamp().getGeneration());
            }
        }
    }

    /** Reads the node's newest {@code node.yaml}. An interrupted rebuild has moved it already. */
    private Optional<String> findArchiveDirectory(String nodeName) throws IOException {
        String prefix = directory.getNodesDirectory().getFileName() + PREVIOUS_INFIX;
        List<NodeDirectoryLayout> layouts = new ArrayList<>(List.of(directory.getNodeLayout(nodeName)));
        LocalDisk.open(directory.root()).listNames().stream()
                .filter(name -> name.startsWith(prefix))
                .sorted(Comparator.reverseOrder())
                .forEach(name -> layouts.add(
                        new NodeDirectoryLayout(directory.root().resolve(name).resolve(nodeName))));
        for (NodeDirectoryLayout layout : layouts) {
            if (layout.hasConfig()) {
                return Optional.ofNullable(layout.readConfig().archiveDirectory());
            }
        }
        return Optional.empty();
    }
}
