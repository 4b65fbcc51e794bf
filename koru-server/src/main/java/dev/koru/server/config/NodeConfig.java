package dev.koru.server.config;

import dev.koru.api.Validation;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.runtime.NodeAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code node.yaml}. Relative paths are resolved against the directory of that file.
 *
 * @param bindHost the address to listen on; by default the node's advertised host
 * @param archiveDirectory where report segments are copied before retention deletes them
 * @param knownCluster the nodes to contact until the controllers have published the current ones
 * @param addressOverrides addresses to dial instead of the advertised ones
 */
public record NodeConfig(
        int formatVersion,
        String clusterId,
        NodeSpec node,
        @Nullable String bindHost,
        String dataDirectory,
        @Nullable String archiveDirectory,
        ClusterSpec knownCluster,
        List<NodeAddress> addressOverrides) {
    private static final int FORMAT_VERSION = 1;

    public NodeConfig {
        Validation.require(
                formatVersion == FORMAT_VERSION, "format_version is " + formatVersion + ", expected " + FORMAT_VERSION);
    }

    public static NodeConfig create(String clusterId, NodeSpec node, ClusterSpec knownCluster) {
        return new NodeConfig(FORMAT_VERSION, clusterId, node, null, "data", null, knownCluster, List.of());
    }

    public NodeConfig withAddressOverrides(List<NodeAddress> overrides) {
        return new NodeConfig(
                formatVersion, clusterId, node, bindHost, dataDirectory, archiveDirectory, knownCluster, overrides);
    }
}
