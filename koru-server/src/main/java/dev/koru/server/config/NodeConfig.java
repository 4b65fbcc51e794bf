package dev.koru.server.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.koru.api.Validation;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.NodeAddress;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code node.yaml}. Relative paths are resolved against the directory of that file.
 *
 * @param bindHost the address to listen on; by default the node's advertised host
 * @param archiveDirectory the directory or {@code s3://BUCKET/PREFIX} to which report segments are copied before retention deletes them
 * @param knownCluster the nodes to contact until the controllers have published the current ones
 * @param addressOverrides addresses to dial instead of the advertised ones
 * @param bootstrap present on the initial nodes of a cluster
 */
public record NodeConfig(
        int formatVersion,
        String clusterId,
        NodeSpec node,
        @Nullable String bindHost,
        String dataDirectory,
        @Nullable String archiveDirectory,
        ClusterSpec knownCluster,
        List<NodeAddress> addressOverrides,
        @Nullable Bootstrap bootstrap) {
    private static final int FORMAT_VERSION = 1;

    /**
     * What the initial nodes need to compute the same first state.
     *
     * @param featureLevel the level of that state. A file without it describes a state of level 2
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Bootstrap(
            String adminTokenSha256,
            Instant createdAt,
            @Nullable Integer featureLevel) {}

    public NodeConfig {
        Validation.require(
                formatVersion == FORMAT_VERSION, "format_version is " + formatVersion + ", expected " + FORMAT_VERSION);
    }

    public static NodeConfig create(String clusterId, NodeSpec node, ClusterSpec knownCluster) {
        return new NodeConfig(FORMAT_VERSION, clusterId, node, null, "data", null, knownCluster, List.of(), null);
    }

    public NodeConfig withAddressOverrides(List<NodeAddress> overrides) {
        return new NodeConfig(
                formatVersion,
                clusterId,
                node,
                bindHost,
                dataDirectory,
                archiveDirectory,
                knownCluster,
                overrides,
                bootstrap);
    }

    public NodeConfig withArchiveDirectory(@Nullable String directory) {
        return new NodeConfig(
                formatVersion,
                clusterId,
                node,
                bindHost,
                dataDirectory,
                directory,
                knownCluster,
                addressOverrides,
                bootstrap);
    }

    public NodeConfig withBootstrap(Bootstrap values) {
        return new NodeConfig(
                formatVersion,
                clusterId,
                node,
                bindHost,
                dataDirectory,
                archiveDirectory,
                knownCluster,
                addressOverrides,
                values);
    }

    /** Refuses a copy of a node at another address, which would impersonate the original to the nodes of {@code topology}. */
    public void checkAddress(Topology topology) {
        for (Topology.Node member : topology.getNodesList()) {
            Validation.require(
                    !member.getName().equals(node.name())
                            || (member.getHost().equals(node.host()) && member.getBasePort() == node.basePort()),
                    ("the cluster has node %s at %s:%d, but node.yaml says %s:%d. To move a node, run 'koru node replace'; to"
                                    + " restore onto other machines, 'koru cluster rebuild'; to test a backup, 'koru cluster drill'")
                            .formatted(
                                    node.name(), member.getHost(), member.getBasePort(), node.host(), node.basePort()));
        }
    }
}
