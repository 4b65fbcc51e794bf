package dev.koru.cli.node;

import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.server.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a new node. */
final class NewNodeOptions {
    @Option(
            names = "--host",
            paramLabel = "HOST",
            required = true,
            description = "Address at which nodes and robots reach it.")
    String host;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            required = true,
            description = "First of the node's consecutive ports.")
    int basePort;

    @Option(
            names = "--roles",
            paramLabel = "ROLE",
            split = ",",
            description = "Default: the roles of the replaced node, or else controller,ingest,gateway.")
    List<NodeRole> roles = new ArrayList<>();

    @Option(
            names = "--region",
            paramLabel = "REGION",
            description = "Required if the other nodes have one. Default: the region of the replaced node.")
    @Nullable
    String region;

    record AddedNode(NodeSpec node, String nodeDirectory) {
        String formatInstructions() {
            return "Added node " + node.name() + ". Move " + nodeDirectory + " to " + node.host()
                    + " and run 'koru server' there.";
        }
    }

    AddedNode createNode(
            String name,
            @Nullable String replacedName,
            List<NodeRole> defaultRoles,
            @Nullable String defaultRegion,
            ClusterDirectory directory,
            Consumer<NodeSpec> registration)
            throws IOException {
        NodeSpec node = new NodeSpec(
                name, host, basePort, roles.isEmpty() ? defaultRoles : roles, region == null ? defaultRegion : region);
        Path nodeDirectory = directory
                .addNode(node, replacedName, () -> registration.accept(node))
                .root();
        return new AddedNode(node, nodeDirectory.toString());
    }
}
