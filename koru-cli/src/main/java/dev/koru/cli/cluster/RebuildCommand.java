package dev.koru.cli.cluster;

import dev.koru.api.json.Yaml;
import dev.koru.cli.common.ClusterDirectoryOption;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.FileLocations;
import dev.koru.cli.common.OutputOptions;
import dev.koru.server.ClusterDirectory;
import dev.koru.server.backup.ClusterRebuilder;
import dev.koru.server.config.ClusterSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "rebuild", description = "Create new node directories from a backup, after all servers are lost.")
final class RebuildCommand implements Callable<Integer> {
    @Mixin
    ClusterDirectoryOption clusterDirectory;

    @Mixin
    OutputOptions output;

    @Parameters(
            index = "0",
            paramLabel = "BACKUP",
            description = "File or s3://BUCKET/KEY written by 'cluster backup'.")
    String backupLocation;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "NODES",
            description = "YAML file that lists the new nodes, as for 'cluster init' (default: the previous nodes).")
    @Nullable
    Path nodesFile;

    @Override
    public Integer call() throws IOException {
        return FileLocations.readFile(backupLocation, this::rebuildCluster);
    }

    private int rebuildCluster(Path backupFile) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(clusterDirectory.getDirectory());
        ClusterSpec spec =
                nodesFile == null ? directory.readDescription().cluster() : Yaml.read(nodesFile, ClusterSpec.class);
        ClusterRebuilder rebuilder = ClusterRebuilder.open(directory, backupFile);
        output.printResult(
                rebuilder.rebuildCluster(spec.nodes()),
                description -> rebuilder.backup().describeOmittedModels()
                        + "Created %d nodes. Move each directory under %s to its machine and run 'koru server' there.%nIf the lost nodes had an archive_directory, check each node.yaml.%n%s"
                                .formatted(
                                        spec.nodes().size(),
                                        directory.getNodesDirectory(),
                                        RecoverCommand.CONTROLLER_NOTICE));
        return ExitCodes.SUCCESS;
    }
}
