package dev.koru.cli.cluster;

import dev.koru.api.Validation;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import dev.koru.cli.server.NodeDirectoryOption;
import dev.koru.server.NodeRecovery;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Forced recovery on a stopped node. */
@Command(
        name = "recover",
        description =
                "Continue from this stopped node's replicas after their majority is lost for good. Data that they lack is lost.")
final class RecoverCommand implements Callable<Integer> {
    static final String CONTROLLER_NOTICE =
            "Active rollouts are rolled back. Each robot keeps its known-good model until 'koru model baseline'.";

    record Result(boolean controller, Set<Integer> partitions) {}

    @Mixin
    NodeDirectoryOption nodeDirectory;

    @Mixin
    OutputOptions output;

    @Option(names = "--controller", description = "Recover the decision log.")
    boolean controller;

    @Option(names = "--partitions", split = ",", paramLabel = "ID", description = "Recover these ingest partitions.")
    Set<Integer> partitionIds = new TreeSet<>();

    @Override
    public Integer call() throws IOException {
        Validation.require(
                controller || !partitionIds.isEmpty(),
                "name what lost its majority: --controller, --partitions or both");
        try (NodeRecovery recovery = new NodeRecovery(nodeDirectory.getLayout())) {
            recovery.recoverGroups(controller, partitionIds);
        }
        output.printResult(
                new Result(controller, partitionIds),
                result ->
                        "Recovered. Start this node, then replace or remove the lost ones. One that returns needs 'koru node rejoin'.\n"
                                + (controller ? CONTROLLER_NOTICE : ""));
        return ExitCodes.SUCCESS;
    }
}
