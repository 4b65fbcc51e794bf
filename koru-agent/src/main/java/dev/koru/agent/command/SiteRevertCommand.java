package dev.koru.agent.command;

import dev.koru.agent.local.SiteSocket;
import dev.koru.agent.site.SiteNodeStatus;
import dev.koru.api.ApiException;
import dev.koru.api.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code site revert} command. */
@Command(
        name = "revert",
        description = "Hold every robot of this site off a model, on its stored fallback. It needs no uplink.")
public final class SiteRevertCommand implements Callable<Integer> {
    private static final int MAX_POLL_COUNT = 100;
    private static final long POLL_INTERVAL_MILLIS = 100;

    /** The result with {@code --json}. The robots that are not connected get the holds when they connect. */
    record Result(List<SiteNodeStatus.SiteHold> holds, int robotCount, int connectedRobotCount, boolean saved) {}

    @Spec
    CommandSpec command;

    @Mixin
    DirectoryOption directoryOption;

    @Option(
            names = "--reason",
            paramLabel = "TEXT",
            required = true,
            description = "Why, for the status and the page. At most 200 bytes.")
    String reason;

    @Option(
            names = "--model",
            paramLabel = "MODEL",
            description = "Its name or digest (default: the running models that a rollout still monitors).")
    @Nullable
    String model;

    @Option(names = "--json", description = "Print the result as one JSON object.")
    boolean json;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path socketFile = directoryOption.getDirectory().getSiteSocketFile();
        SiteSocket.Response response = SiteSocket.sendRequest(socketFile, new SiteSocket.Request(reason, model));
        if (response.error() != null) {
            throw ApiException.invalid(response.error());
        }
        Result result = createResult(response.node(), response.holdIds());
        for (int poll = 0;
                poll < MAX_POLL_COUNT
                        && (!result.saved() || result.holds().stream().anyMatch(hold -> hold.pendingRobotCount() > 0));
                poll++) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
            result = createResult(
                    SiteSocket.sendRequest(socketFile, new SiteSocket.Request(null, null))
                            .node(),
                    response.holdIds());
        }
        return printResult(result) ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
    }

    private static Result createResult(SiteNodeStatus node, List<String> holdIds) {
        return new Result(
                node.holds().stream()
                        .filter(hold -> holdIds.contains(hold.holdId()))
                        .toList(),
                node.robotCount(),
                node.connectedRobotCount(),
                node.saved());
    }

    /** Returns whether every connected robot that has the model leaves it, and the holds are saved. */
    private boolean printResult(Result result) throws IOException {
        PrintWriter out = command.commandLine().getOut();
        PrintWriter err = command.commandLine().getErr();
        if (json) {
            out.println(Json.MAPPER.writeValueAsString(result));
        } else {
            result.holds().forEach(hold -> out.println("Hold " + SiteStatusCommand.formatHold(hold) + "."));
        }
        if (result.connectedRobotCount() < result.robotCount()) {
            err.printf(
                    "warning: only %d of the site's %d robots are connected to this node. The others get the hold when they connect%n",
                    result.connectedRobotCount(), result.robotCount());
        }
        boolean complete = result.holds().stream().anyMatch(hold -> hold.heldRobotCount() > 0)
                && result.holds().stream()
                        .allMatch(hold ->
                                hold.alertOnlyRobotCount() + hold.rejectingRobotCount() + hold.pendingRobotCount()
                                        == 0);
        if (!complete) {
            err.println("error: no robot has left the model, or some connected robots have not");
        }
        if (!result.saved()) {
            err.println(
                    "error: the robots keep their holds, but this node has not saved it for those that connect after its restart");
        }
        return complete && result.saved();
    }
}
