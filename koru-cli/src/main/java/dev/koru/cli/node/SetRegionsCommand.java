package dev.koru.cli.node;

import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.cluster.RegionAssignment;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.cli.common.ApiCommand;
import dev.koru.server.ClusterDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "set-regions", description = "Give running nodes their regions, and move the replicas apart.")
final class SetRegionsCommand extends ApiCommand {
    @Parameters(
            paramLabel = "NAME=REGION",
            arity = "1..*",
            description = "Afterwards every node must have a region, or none. NAME= removes one.")
    List<String> arguments = new ArrayList<>();

    @Override
    protected void execute(KoruClient client) throws IOException {
        RegionAssignment assignment = new RegionAssignment(
                arguments.stream().map(SetRegionsCommand::parseArgument).toList());
        ClusterStatus status = client.call(ClusterEndpoints.SET_REGIONS, assignment);
        ClusterDirectory directory = new ClusterDirectory(connection.getClusterDirectory());
        if (directory.exists() && directory.readDescription().clusterId().equals(status.clusterId())) {
            directory.setRegions(assignment.toRegionsByNode());
        }
        output.printResult(
                status,
                result -> "Saved the regions. The replicas have moved once 'koru cluster status' shows no warning.");
    }

    private static RegionAssignment.NodeRegion parseArgument(String argument) {
        String[] parts = argument.split("=", 2);
        Validation.require(parts.length == 2, "expected NAME=REGION, but got " + Validation.quote(argument));
        return new RegionAssignment.NodeRegion(parts[0], parts[1]);
    }
}
