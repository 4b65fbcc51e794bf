package dev.koru.agent.command;

import dev.koru.agent.daemon.AgentDirectory;
import dev.koru.agent.local.CacheStatusSocket;
import dev.koru.agent.local.ControlResponse;
import dev.koru.agent.local.ControlSocket;
import dev.koru.agent.model.CacheStatus;
import dev.koru.api.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "Show the state of the running agent or site cache.")
final class StatusCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    DirectoryOption directoryOption;

    @Option(names = "--json", description = "Print the result as one JSON object.")
    boolean json;

    @Override
    public Integer call() throws IOException {
        AgentDirectory directory = directoryOption.getDirectory();
        if (Files.exists(directory.getCacheSocketFile()) && !Files.exists(directory.getSocketFile())) {
            printCacheStatus(CacheStatusSocket.requestStatus(directory.getCacheSocketFile()));
            return CommandLine.ExitCode.OK;
        }
        ControlResponse.Status status = ControlSocket.requestStatus(directory.getSocketFile());
        PrintWriter out = command.commandLine().getOut();
        if (json) {
            out.println(Json.MAPPER.writeValueAsString(status));
        } else {
            out.println("Gateway:                " + Objects.requireNonNullElse(status.gateway(), "not connected"));
            out.println("Condition:              " + status.condition());
            Objects.requireNonNullElse(status.cause(), "")
                    .lines()
                    .forEach(cause -> out.println("Cause:                  " + cause));
            out.println("Running model:          " + formatModel(status.runningModel(), status.runningModelId()));
            out.println("Known-good model:       " + formatModel(status.knownGoodModel(), status.knownGoodModelId()));
            out.println("Unacknowledged reports: " + status.unacknowledgedReportCount());
            status.components().forEach(component -> printComponent(out, component));
        }
        return CommandLine.ExitCode.OK;
    }

    private static void printComponent(PrintWriter out, ControlResponse.ComponentStatus status) {
        out.println();
        out.println("Component:              " + status.component());
        out.println("Condition:              " + status.condition());
        if (status.cause() != null) {
            out.println("Cause:                  " + status.cause());
        }
        out.println("Running model:          " + formatModel(status.runningModel(), status.runningModelId()));
        out.println("Known-good model:       " + formatModel(status.knownGoodModel(), status.knownGoodModelId()));
    }

    private void printCacheStatus(CacheStatus status) throws IOException {
        PrintWriter out = command.commandLine().getOut();
        if (json) {
            out.println(Json.MAPPER.writeValueAsString(status));
            return;
        }
        printCacheStatus(out, status);
    }

    static void printCacheStatus(PrintWriter out, CacheStatus status) {
        out.println("Gateway:          " + (status.connected() ? "connected" : "not connected"));
        out.println("Files:            " + status.fileCount());
        out.println("Used bytes:       " + status.usedBytes() + " of " + status.capacityBytes());
        out.println("Pending files:    " + status.pendingFileCount());
        out.println("Downloaded bytes: " + status.downloadedBytes());
        out.println("Served bytes:     " + status.servedBytes());
        out.println("Evicted bytes:    " + status.evictedBytes());
        if (status.failure() != null) {
            out.println("Failure:          " + status.failure());
        }
    }

    static String formatModel(@Nullable String name, String modelId) {
        if (name != null) {
            return name + " (" + modelId + ")";
        }
        return HexFormat.fromHexDigitsToLong(modelId) == 0 ? "none or built-in" : modelId;
    }
}
