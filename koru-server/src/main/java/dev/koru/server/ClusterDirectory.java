package dev.koru.server;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.access.TokenSecrets;
import dev.koru.api.client.ClientProfile;
import dev.koru.api.client.KoruClient;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.json.Yaml;
import dev.koru.controller.state.Regions;
import dev.koru.protocol.FeatureLevels;
import dev.koru.runtime.LocalDisk;
import dev.koru.security.CertificateIssuer;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.SecretFiles;
import dev.koru.security.TrustRoots;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.config.NodeConfig;
import dev.koru.server.config.NodeDirectoryLayout;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operator's directory: root keys, the client profile, the list of nodes and each node's own directory. */
public record ClusterDirectory(Path root) {
    static final String DESCRIPTION_FILE_NAME = "cluster.yaml";
    private static final String TOKEN_FILE_NAME = "admin.token";

    /**
     * The content of {@code cluster.yaml}.
     *
     * @param certificateNames further hosts in every node's certificate, such as that of a load balancer
     */
    public record Description(String clusterId, ClusterSpec cluster, List<String> certificateNames) {
        public Description {
            certificateNames.forEach(name -> Validation.requireHost("a certificate name", name));
        }

        /** Returns the names in the certificates of {@code node}. */
        List<String> listHosts(NodeSpec node) {
            return Stream.concat(Stream.of(node.host()), certificateNames.stream())
                    .distinct()
                    .toList();
        }

        Description withCluster(ClusterSpec otherCluster) {
            return new Description(clusterId, otherCluster, certificateNames);
        }
    }

    public static ClusterDirectory create(Path root, ClusterSpec spec) throws IOException {
        return create(root, spec, List.of());
    }

    /** Creates the credentials and formats every node. See {@link ClusterCreation} for a directory with content. */
    public static ClusterDirectory create(Path root, ClusterSpec spec, List<String> certificateNames)
            throws IOException {
        Regions.checkRegions(spec.toTopology().getNodesList());
        Description description = new Description(UUID.randomUUID().toString(), spec, certificateNames);
        String adminToken = TokenSecrets.generateSecret();
        NodeConfig.Bootstrap bootstrap = new NodeConfig.Bootstrap(
                TokenSecrets.computeDigest(adminToken), Instant.now(), FeatureLevels.MAX_SUPPORTED);
        ClusterAuthority authority = ClusterAuthority.create();
        try (ClusterCreation creation = new ClusterCreation(root)) {
            ClusterDirectory directory = creation.writeKeys(authority.getIssuer(), adminToken);
            authority.save(root);
            for (NodeSpec node : spec.nodes()) {
                NodeDirectoryLayout layout = directory.writeNode(description, node);
                layout.writeConfig(layout.readConfig().withBootstrap(bootstrap));
                try (NodeRecovery stoppedNode = new NodeRecovery(layout)) {
                    stoppedNode.formatDisk();
                }
            }
            creation.commitDescription(description);
            return directory;
        }
    }

    /** Returns the file that the client profile names. */
    public Path writeAdminToken(String secret) throws IOException {
        Path file = root.resolve(TOKEN_FILE_NAME);
        SecretFiles.write(file, secret + "\n");
        return file;
    }

    public Path getNodesDirectory() {
        return root.resolve("nodes");
    }

    public boolean exists() throws IOException {
        return LocalDisk.pathExists(root.resolve(DESCRIPTION_FILE_NAME));
    }

    public Description readDescription() throws IOException {
        Validation.require(exists(), root + " is not a cluster directory; create one with 'koru cluster init'");
        return Yaml.read(root.resolve(DESCRIPTION_FILE_NAME), Description.class);
    }

    public NodeDirectoryLayout getNodeLayout(String nodeName) {
        return new NodeDirectoryLayout(getNodesDirectory().resolve(nodeName));
    }

    /** Lists the node directories that are present, including those of removed nodes. Credentials alone are none. */
    public List<NodeDirectoryLayout> listNodeLayouts() throws IOException {
        try (Stream<Path> paths = Files.list(getNodesDirectory())) {
            return paths.map(NodeDirectoryLayout::new)
                    .filter(NodeDirectoryLayout::hasConfig)
                    .toList();
        }
    }

    public KoruClient connect() throws IOException {
        return KoruClient.connect(ClientProfile.read(root));
    }

    /** Creates the directory of a node that joins later, with an empty disk. Repeating the call changes nothing. */
    public NodeDirectoryLayout addNode(NodeSpec node) throws IOException {
        return addNode(node, null, () -> {});
    }

    /**
     * Like {@link #addNode(NodeSpec)}, and then runs {@code registration}. If that is refused, the changes are undone.
     *
     * @param replacedName a node whose ports {@code node} may take, and which is then unlisted
     */
    public NodeDirectoryLayout addNode(NodeSpec node, @Nullable String replacedName, Runnable registration)
            throws IOException {
        Description description = readDescription();
        ClusterSpec spec = description.cluster();
        NodeDirectoryLayout layout = getNodeLayout(node.name());
        boolean isNew = !spec.nodes().contains(node);
        if (isNew) {
            Stream<NodeSpec> otherNodes = spec.nodes().stream()
                    .filter(other ->
                            !(other.name().equals(replacedName) && ClusterSpec.hasOverlappingPorts(other, node)));
            ClusterSpec extended =
                    spec.withNodes(Stream.concat(otherNodes, Stream.of(node)).toList());
            // An interrupted call leaves a directory without data.
            Validation.require(
                    !layout.hasConfig() || !LocalDisk.pathExists(layout.getDataDirectory()),
                    layout.root() + " already exists; use another node name");
            writeNode(
                    description,
                    node,
                    replacedName == null
                            ? null
                            : findArchiveDirectory(replacedName).orElse(null));
            Yaml.write(root.resolve(DESCRIPTION_FILE_NAME), description.withCluster(extended));
        }
        try {
            registration.run();
        } catch (ApiException e) {
            if (isNew && e.code().isRefusal()) {
                Yaml.write(root.resolve(DESCRIPTION_FILE_NAME), description);
                LocalDisk.open(getNodesDirectory()).delete(node.name());
            }
            throw e;
        }
        // A repetition finds the node in the list already, but perhaps not in the profile.
        updateProfile(spec.nodes().stream().filter(other -> !other.equals(node)).toList(), readDescription());
        return layout;
    }

    /** Removes a node from the list and the client profile. Its files stay. */
    public void removeNode(String nodeName) throws IOException {
        Description description = readDescription();
        ClusterSpec spec = description.cluster();
        writeDescription(description.withCluster(spec.withNodes(spec.nodes().stream()
                .filter(node -> !node.name().equals(nodeName))
                .toList())));
    }

    /** Records the regions that the cluster has saved for the listed nodes. An empty value removes one. */
    public void setRegions(Map<String, String> regionsByNode) throws IOException {
        Description description = readDescription();
        ClusterSpec spec = description.cluster();
        writeDescription(description.withCluster(spec.withNodes(spec.nodes().stream()
                .map(node -> Optional.ofNullable(regionsByNode.get(node.name()))
                        .map(node::withRegion)
                        .orElse(node))
                .toList())));
    }

    /** Issues all certificates again under the same root keys, with {@code addedNames} besides the previous names. */
    public Description reissueCertificates(List<String> addedNames) throws IOException {
        Description previous = readDescription();
        Description description = new Description(
                previous.clusterId(),
                previous.cluster(),
                Stream.concat(previous.certificateNames().stream(), addedNames.stream())
                        .distinct()
                        .toList());
        ClusterAuthority.load(root).reissueRoots().save(root);
        for (NodeSpec node : description.cluster().nodes()) {
            writeCredentials(description, node);
        }
        Yaml.write(root.resolve(DESCRIPTION_FILE_NAME), description);
        return description;
    }

    private void writeCredentials(Description description, NodeSpec node) throws IOException {
        CertificateIssuer.load(root)
                .saveNodeCredentials(
                        getNodeLayout(node.name()).getCredentialsDirectory(),
                        node.name(),
                        description.listHosts(node),
                        node.roles().contains(NodeRole.CONTROLLER));
    }

    /** Writes the credentials and the configuration of a node. */
    public NodeDirectoryLayout writeNode(Description description, NodeSpec node) throws IOException {
        return writeNode(description, node, null);
    }

    /** Like the other overload, for a node that continues the archive of a predecessor. */
    public NodeDirectoryLayout writeNode(Description description, NodeSpec node, @Nullable String archiveDirectory)
            throws IOException {
        NodeDirectoryLayout layout = getNodeLayout(node.name());
        writeCredentials(description, node);
        layout.writeConfig(NodeConfig.create(description.clusterId(), node, description.cluster())
                .withArchiveDirectory(archiveDirectory));
        return layout;
    }

    /** Returns the {@code archive_directory} of a node, if it has one and its {@code node.yaml} is still here. */
    public Optional<String> findArchiveDirectory(String nodeName) throws IOException {
        NodeDirectoryLayout layout = getNodeLayout(nodeName);
        return layout.hasConfig() ? Optional.ofNullable(layout.readConfig().archiveDirectory()) : Optional.empty();
    }

    /** Replaces the list of nodes, and their endpoints in the client profile. */
    public void writeDescription(Description description) throws IOException {
        updateProfile(readDescription().cluster().nodes(), description);
        Yaml.write(root.resolve(DESCRIPTION_FILE_NAME), description);
    }

    private void updateProfile(List<NodeSpec> previousNodes, Description description) throws IOException {
        Path file = root.resolve(ClientProfile.FILE_NAME);
        if (!LocalDisk.pathExists(file)) {
            createProfile(description).write(root);
            return;
        }
        ClientProfile previous = Yaml.read(file, ClientProfile.class);
        ClientProfile changed = previous.withChangedControllers(
                listEndpoints(previousNodes),
                listEndpoints(description.cluster().nodes()));
        if (!changed.equals(previous)) {
            changed.write(root);
        }
    }

    private static List<URI> listEndpoints(List<NodeSpec> nodes) {
        return nodes.stream()
                .filter(node -> node.roles().contains(NodeRole.CONTROLLER))
                .map(NodeSpec::toUrl)
                .toList();
    }

    static ClientProfile createProfile(Description description) {
        return new ClientProfile(
                listEndpoints(description.cluster().nodes()),
                "operator/" + TrustRoots.NODE_FILE_NAME + ".crt",
                TOKEN_FILE_NAME);
    }
}
