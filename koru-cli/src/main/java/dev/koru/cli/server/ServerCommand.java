package dev.koru.cli.server;

import dev.koru.api.cluster.NodeRole;
import dev.koru.cli.common.ExitCodes;
import dev.koru.netty.LogQueue;
import dev.koru.server.Server;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node in the foreground. */
@Command(name = "server", description = "Run one node in the foreground.")
public final class ServerCommand implements Callable<Integer> {
    @Mixin
    NodeDirectoryOption nodeDirectory;

    @Option(
            names = "--roles",
            split = ",",
            paramLabel = "ROLE",
            description = "Roles to run: controller, ingest, gateway (default: all roles of the node).")
    List<NodeRole> roles = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        LogQueue.replaceStandardError();
        Server.run(nodeDirectory.getLayout(), roles);
        return ExitCodes.SUCCESS;
    }
}
