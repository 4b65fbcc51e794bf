package dev.koru.cli.node;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.cluster.RepairRequest;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.endpoint.Endpoint;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.ConnectionOptions;
import dev.koru.security.CertificateIssuer;
import dev.koru.security.Identity;
import dev.koru.security.Signatures;
import dev.koru.server.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code koru node} command group. */
@Command(
        name = "node",
        description = "Add, replace and remove the nodes of a running cluster.",
        subcommands = {
            FormatCommand.class,
            NodeCommand.Add.class,
            NodeCommand.Replace.class,
            NodeCommand.Remove.class,
            SetRegionsCommand.class,
            NodeCommand.Rejoin.class,
            NodeCommand.OverrideRestartRule.class
        })
public final class NodeCommand {

    @Command(name = "add", description = "Create a node's directory and add the node to the cluster.")
    static final class Add extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Name of the new node.")
        String name;

        @Mixin
        NewNodeOptions newNode;

        @Override
        protected void execute(KoruClient client) throws IOException {
            ClusterDirectory directory = new ClusterDirectory(connection.getClusterDirectory());
            output.printResult(
                    newNode.createNode(
                            name,
                            null,
                            List.of(NodeRole.values()),
                            null,
                            directory,
                            node -> saveChange(
                                    client,
                                    () -> client.call(ClusterEndpoints.ADD_NODE, node),
                                    nodes -> nodes.contains(node)
                                            && directory.getNodeLayout(name).hasConfig())),
                    NewNodeOptions.AddedNode::formatInstructions);
        }
    }

    @Command(name = "replace", description = "Add a new node and remove an old one in one decision.")
    static final class Replace extends ApiCommand {
        @Parameters(index = "0", paramLabel = "OLD", description = "Name of the node to remove.")
        String oldName;

        @Parameters(index = "1", paramLabel = "NEW", description = "Name of the new node.")
        String newName;

        @Mixin
        NewNodeOptions newNode;

        @Override
        protected void execute(KoruClient client) throws IOException {
            Validation.require(!oldName.equals(newName), "NEW must differ from OLD");
            ClusterDirectory directory = new ClusterDirectory(connection.getClusterDirectory());
            // After a first attempt with an unknown outcome, the cluster may have only the new node.
            NodeSpec oldNode = client.call(ClusterEndpoints.GET_CLUSTER).nodes().stream()
                    .map(ClusterStatus.NodeStatus::node)
                    .filter(node -> node.name().equals(oldName) || node.name().equals(newName))
                    .findFirst()
                    .orElseThrow(() -> ApiException.notFound("node " + Validation.quote(oldName) + " does not exist"));
            NewNodeOptions.AddedNode added = newNode.createNode(
                    newName,
                    oldName,
                    oldNode.roles(),
                    oldNode.region(),
                    directory,
                    node -> saveChange(
                            client,
                            () -> client.call(ClusterEndpoints.REPLACE_NODE.forName(oldName), node),
                            nodes -> nodes.contains(node) && !hasNode(nodes, oldName)));
            directory.removeNode(oldName);
            output.printResult(
                    added,
                    result -> result.formatInstructions()
                            + " If the old node had an archive_directory, check the new node.yaml.");
        }
    }

    @Command(name = "remove", description = "Remove a node, and move its replicas to the others.")
    static final class Remove extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Name of the node.")
        String name;

        @Override
        protected void execute(KoruClient client) throws IOException {
            ClusterDirectory directory = new ClusterDirectory(connection.getClusterDirectory());
            Optional<ClusterDirectory.Description> description =
                    directory.exists() ? Optional.of(directory.readDescription()) : Optional.empty();
            // An interrupted command leaves a node in cluster.yaml that the cluster does not have.
            boolean isListed = description.isPresent()
                    && hasNode(description.get().cluster().nodes(), name);
            ClusterStatus status = saveChange(
                    client,
                    () -> client.call(ClusterEndpoints.REMOVE_NODE.forName(name)),
                    nodes -> isListed
                            && !hasNode(nodes, name)
                            && description
                                    .orElseThrow()
                                    .clusterId()
                                    .equals(client.call(ClusterEndpoints.GET_CLUSTER)
                                            .clusterId()));
            if (description.isPresent() && description.get().clusterId().equals(status.clusterId())) {
                directory.removeNode(name);
            }
            output.printResult(
                    status,
                    result ->
                            "Removed node " + name + ". Keep it running until 'koru cluster status' shows no warning.");
        }
    }

    @Command(
            name = "rejoin",
            description = "Let a node discard the logs that a restore or a forced recovery superseded.")
    static final class Rejoin extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Name of the running node.")
        String name;

        @Option(
                names = "--yes",
                description = "Confirm the loss of the decisions and reports that only those logs have.")
        boolean confirmed;

        @Override
        protected void execute(KoruClient client) throws IOException {
            Validation.require(
                    confirmed,
                    "the decisions and reports that only " + name + " has would be lost; pass --yes to accept that");
            output.printResult(
                    sendRepair(client, connection, ClusterEndpoints.REJOIN_NODE.forName(name)),
                    status -> "Node " + name + " is rejoining the cluster, unless its logs were current.");
        }
    }

    @Command(
            name = "override-restart-rule",
            description = "Let restarted nodes vote although a peer is permanently gone.")
    static final class OverrideRestartRule extends ApiCommand {
        @Parameters(
                paramLabel = "NAME",
                arity = "0..1",
                description = "Name of one node (default: all restarted nodes).")
        @Nullable
        String name;

        @Option(names = "--yes", description = "Confirm that the disks are the current ones, not old copies.")
        boolean confirmed;

        @Override
        protected void execute(KoruClient client) throws IOException {
            Validation.require(
                    confirmed,
                    "saved decisions can be lost if a disk is an old copy; pass --yes if the disks are current");
            output.printResult(
                    sendRepair(
                            client,
                            connection,
                            name == null
                                    ? ClusterEndpoints.OVERRIDE_ALL_RESTART_RULES
                                    : ClusterEndpoints.OVERRIDE_RESTART_RULE.forName(name)),
                    status -> (name == null ? "Every reachable node" : "Node " + name)
                            + " now counts toward majorities.");
        }
    }

    /** Sends {@code change}. Its refusal is no failure if the cluster's nodes show that an interrupted command has saved it. */
    private static ClusterStatus saveChange(
            KoruClient client, Supplier<ClusterStatus> change, Predicate<List<NodeSpec>> isSaved) {
        try {
            return change.get();
        } catch (ApiException refusal) {
            if (refusal.code() != ErrorCode.CONFLICT && refusal.code() != ErrorCode.NOT_FOUND) {
                throw refusal;
            }
            ClusterStatus status = client.call(ClusterEndpoints.GET_CLUSTER);
            if (!isSaved.test(
                    status.nodes().stream().map(ClusterStatus.NodeStatus::node).toList())) {
                throw refusal;
            }
            return status;
        }
    }

    private static boolean hasNode(List<NodeSpec> nodes, String name) {
        return nodes.stream().anyMatch(node -> node.name().equals(name));
    }

    private static ClusterStatus sendRepair(
            KoruClient client, ConnectionOptions connection, Endpoint<RepairRequest, ClusterStatus> endpoint)
            throws IOException {
        try {
            return client.call(endpoint, RepairRequest.UNSIGNED);
        } catch (ApiException refusal) {
            Path directory = connection.getClusterDirectory();
            if (refusal.code() != ErrorCode.NO_MAJORITY || !CertificateIssuer.existsIn(directory)) {
                throw refusal;
            }
            Identity authority = CertificateIssuer.load(directory).nodes().root();
            return client.call(endpoint, new RepairRequest(Signatures.signRepair(endpoint.path(), authority)));
        }
    }
}
