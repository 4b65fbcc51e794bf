package dev.koru.cli.node;

import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.cli.common.ApiCommand;
import dev.koru.server.ClusterDirectory;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code koru node} command group. */
@Command(
        name = "node",
        description = "Add, replace and remove the nodes of a running cluster.",
        subcommands = {
            NodeCommand.Add.class,
            NodeCommand.Replace.class,
            NodeCommand.Remove.class,
            NodeCommand.OverrideRestartRule.class
        })
public final class NodeCommand {
    static final String ADDRESS_NOTICE =
            "If an address changed, update gateways and api_endpoints in each robot's agent.yaml.";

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
                    newNode.createNode(name, null, directory, node -> client.call(ClusterEndpoints.ADD_NODE, node)),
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
            NewNodeOptions.AddedNode added = newNode.createNode(
                    newName,
                    oldName,
                    directory,
                    node -> client.call(ClusterEndpoints.REPLACE_NODE.forName(oldName), node));
            directory.removeNode(oldName);
            output.printResult(added, NewNodeOptions.AddedNode::formatInstructions);
        }
    }

    @Command(name = "remove", description = "Remove a node, and move its replicas to the others.")
    static final class Remove extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Name of the node.")
        String name;

        @Override
        protected void execute(KoruClient client) throws IOException {
            ClusterStatus status = client.call(ClusterEndpoints.REMOVE_NODE.forName(name));
            ClusterDirectory directory = new ClusterDirectory(connection.getClusterDirectory());
            if (directory.exists() && directory.readDescription().clusterId().equals(status.clusterId())) {
                directory.removeNode(name);
            }
            output.printResult(
                    status,
                    result -> "Removed node " + name
                            + ". Keep it running until 'koru cluster status' shows no warning.\n" + ADDRESS_NOTICE);
        }
    }

    @Command(
            name = "override-restart-rule",
            description = "Let a restarted node vote although a peer is permanently gone.")
    static final class OverrideRestartRule extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Name of the recovering node.")
        String name;

        @Option(names = "--yes", description = "Confirm that the node's disk is its current one, not an old copy.")
        boolean confirmed;

        @Override
        protected void execute(KoruClient client) {
            Validation.require(
                    confirmed,
                    "saved decisions can be lost if the disk of " + name
                            + " is an old copy; pass --yes if it is current");
            output.printResult(
                    client.call(ClusterEndpoints.OVERRIDE_RESTART_RULE.forName(name)),
                    status -> "Node " + name + " now counts toward majorities.");
        }
    }
}
