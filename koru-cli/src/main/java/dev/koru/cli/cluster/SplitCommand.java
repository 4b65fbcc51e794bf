package dev.koru.cli.cluster;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.ReportEndpoints;
import dev.koru.api.report.SplitRequest;
import dev.koru.cli.common.ApiCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "split", description = "Double the number of ingest partitions while the cluster runs.")
final class SplitCommand extends ApiCommand {
    @Option(
            names = "--partitions",
            paramLabel = "N",
            required = true,
            description = "Number of partitions afterwards: twice the current one.")
    int partitionCount;

    @Override
    protected void execute(KoruClient client) {
        output.printResult(
                client.call(ReportEndpoints.SPLIT_PARTITIONS, new SplitRequest(partitionCount)),
                result -> "The cluster has " + result.partitionCount() + " partitions");
    }
}
