package dev.koru.cli.node;

import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import dev.koru.cli.server.NodeDirectoryOption;
import dev.koru.server.NodeRecovery;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "format",
        description =
                "Prepare this node's empty volume for the first start of a new cluster. Run it once on each initial node.")
final class FormatCommand implements Callable<Integer> {
    @Mixin
    NodeDirectoryOption nodeDirectory;

    @Mixin
    OutputOptions output;

    @Override
    public Integer call() throws IOException {
        try (NodeRecovery stoppedNode = new NodeRecovery(nodeDirectory.getLayout())) {
            stoppedNode.formatDisk();
        }
        output.printResult(
                nodeDirectory.getLayout().readConfig().node(),
                node -> "Formatted node " + node.name() + ". The cluster starts once all its initial nodes run.");
        return ExitCodes.SUCCESS;
    }
}
