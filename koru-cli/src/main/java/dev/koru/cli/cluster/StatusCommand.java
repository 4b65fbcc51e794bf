package dev.koru.cli.cluster;

import dev.koru.api.client.KoruClient;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.cluster.ClusterStatus.NodeStatus;
import dev.koru.api.cluster.ClusterStatus.PartitionStatus;
import dev.koru.api.cluster.ClusterStatus.SiteNode;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.TextFormats;
import dev.koru.cli.common.TextTable;
import picocli.CommandLine.Command;

@Command(name = "status", description = "Show the nodes, leaders and data age. Exits with 6 if there is no majority.")
final class StatusCommand extends ApiCommand {
    @Override
    protected void execute(KoruClient client) {
        ClusterStatus status = client.cluster().getClusterStatus();
        output.printResult(status, StatusCommand::formatStatus);
        setExitCode(status.majorityAvailable() ? ExitCodes.SUCCESS : ExitCodes.UNAVAILABLE);
    }

    private static String formatStatus(ClusterStatus status) {
        String nodes = new TextTable<NodeStatus>()
                .addColumn("NODE", node -> node.node().name())
                .addColumn(
                        "URL",
                        node -> "https://"
                                + NodeSpec.formatAddress(
                                        node.node().host(), node.node().basePort()))
                .addColumn("ROLES", node -> node.node().roles())
                .addColumn("REGION", node -> node.node().region())
                .addColumn("REACHABLE", NodeStatus::reachable)
                .addColumn("CONTROLLER", NodeStatus::controllerState)
                .addColumn("ROBOTS", NodeStatus::connectedRobotCount)
                .format(status.nodes());
        String partitions = new TextTable<PartitionStatus>()
                .addColumn("PARTITION", PartitionStatus::id)
                .addColumn("LEADER", PartitionStatus::leader)
                .addColumn("REPLICAS", PartitionStatus::replicas)
                .addColumn("SITES", PartitionStatus::siteCount)
                .addColumn("ROBOTS", PartitionStatus::robotCount)
                .addColumn("DATA AGE", partition -> TextFormats.formatMillis(partition.dataAgeMillis()))
                .format(status.partitions());
        String siteNodes = status.siteNodes().isEmpty()
                ? ""
                : "\n"
                        + new TextTable<SiteNode>()
                                .addColumn("SITE NODE", SiteNode::name)
                                .addColumn("SITE", SiteNode::site)
                                .addColumn("ADDRESS", SiteNode::address)
                                .addColumn("LAST CONTACT", node -> TextFormats.formatMillis(node.contactAgeMillis()))
                                .addColumn("ROBOTS", SiteNode::connectedRobotCount)
                                .addColumn("WATCHED MODELS", SiteNode::watchCount)
                                .addColumn("HOLDS", SiteNode::holdCount)
                                .format(status.siteNodes());
        return "Cluster " + status.clusterId() + " as seen by " + status.respondingNode() + ": "
                + (status.majorityAvailable() ? "leader " + status.leader() : "NO MAJORITY")
                + " (generation " + status.stamp().generation() + ", epoch "
                + status.stamp().epoch() + ", index " + status.stamp().index() + ")\n\n"
                + nodes + "\n" + partitions + siteNodes + TextFormats.formatSection("Warnings", status.warnings());
    }
}
