package dev.koru.cli.server;

import dev.koru.server.config.NodeDirectoryLayout;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --node-directory} mixin. */
public final class NodeDirectoryOption {
    @Option(
            names = "--node-directory",
            paramLabel = "DIRECTORY",
            defaultValue = "${env:KORU_NODE_DIRECTORY:-.}",
            description = "Directory that contains node.yaml (default: KORU_NODE_DIRECTORY or the working directory).")
    Path directory;

    public NodeDirectoryLayout getLayout() {
        return new NodeDirectoryLayout(directory, System.getenv());
    }
}
