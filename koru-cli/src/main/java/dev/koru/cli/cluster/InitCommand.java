package dev.koru.cli.cluster;

import dev.koru.api.Validation;
import dev.koru.api.json.Yaml;
import dev.koru.cli.common.ClusterDirectoryOption;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import dev.koru.server.ClusterDirectory;
import dev.koru.server.config.ClusterSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Creates a cluster directory. */
@Command(name = "init", description = "Create the credentials and the formatted node directories of a new cluster.")
final class InitCommand implements Callable<Integer> {
    static final int DEFAULT_NODE_COUNT = 3;

    @Mixin
    ClusterDirectoryOption clusterDirectory;

    @Mixin
    OutputOptions output;

    @Mixin
    CertificateNameOption certificateNames;

    @Parameters(
            arity = "0..1",
            paramLabel = "FILE",
            description =
                    "YAML file that lists the nodes. Without it, the nodes are on this machine and listen on loopback.")
    @Nullable
    Path file;

    @Option(names = "--nodes", paramLabel = "COUNT", description = "Local nodes with all roles (default: 3).")
    int nodeCount = DEFAULT_NODE_COUNT;

    @Option(
            names = "--extra-gateways",
            paramLabel = "COUNT",
            description = "Local nodes with only the gateway role (default: 0).")
    int extraGatewayCount;

    @Override
    public Integer call() throws IOException {
        Validation.require(
                file == null || (nodeCount == DEFAULT_NODE_COUNT && extraGatewayCount == 0),
                "FILE lists the nodes, so --nodes and --extra-gateways do not apply");
        ClusterSpec spec = file == null
                ? ClusterSpec.createLocal(nodeCount, extraGatewayCount)
                : Yaml.read(file, ClusterSpec.class);
        Path root = clusterDirectory.getDirectory();
        String nextStep = file == null
                ? "Start it with 'koru cluster start'."
                : "Move each directory under " + root.resolve("nodes") + " to its machine and run 'koru server' there.";
        output.printResult(
                ClusterDirectory.create(root, spec, certificateNames.names).readDescription(),
                description -> "Created cluster %s with %d nodes in %s.%n%s"
                        .formatted(description.clusterId(), spec.nodes().size(), root, nextStep));
        return ExitCodes.SUCCESS;
    }
}
