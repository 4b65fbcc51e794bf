package dev.koru.agent.command;

import dev.koru.agent.local.SiteSocket;
import dev.koru.agent.model.CacheStatus;
import dev.koru.agent.site.SiteNodeStatus;
import dev.koru.api.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code site status} command. */
@Command(name = "status", description = "Show the state of the site node on this machine.")
public final class SiteStatusCommand implements Callable<Integer> {
    /** The result with {@code --json}. */
    record Status(SiteNodeStatus node, CacheStatus cache) {}

    @Spec
    CommandSpec command;

    @Mixin
    DirectoryOption directoryOption;

    @Option(names = "--json", description = "Print the result as one JSON object.")
    boolean json;

    static String formatHold(SiteNodeStatus.SiteHold hold) {
        return "%s keeps %d robots off %s (%s)"
                        .formatted(hold.holdId(), hold.heldRobotCount(), hold.model(), hold.reason())
                + formatCount(hold.alertOnlyRobotCount(), "still run it, for lack of a usable fallback")
                + formatCount(hold.rejectingRobotCount(), "do not accept this node's key")
                + formatCount(hold.pendingRobotCount(), "have not answered");
    }

    @Override
    public Integer call() throws IOException {
        SiteSocket.Response response = SiteSocket.sendRequest(
                directoryOption.getDirectory().getSiteSocketFile(), new SiteSocket.Request(null, null));
        SiteNodeStatus node = response.node();
        PrintWriter out = command.commandLine().getOut();
        if (json) {
            out.println(Json.MAPPER.writeValueAsString(new Status(node, response.cache())));
            return CommandLine.ExitCode.OK;
        }
        out.println("Site node:        " + node.name() + " at "
                + Objects.requireNonNullElse(node.site(), "an unknown site"));
        out.println("Key:              " + node.keyDigest());
        out.println("Controllers:      "
                + (node.syncAgeMillis() == null
                        ? "no answer since the start"
                        : "answered " + node.syncAgeMillis() / 1000 + " s ago"));
        out.println("Robots:           " + node.connectedRobotCount() + " of " + node.robotCount() + " connected"
                + (node.uplinkDown() ? ", without an uplink" : ""));
        out.println("Watched models:   "
                + (node.watchedModels().isEmpty() ? "none" : String.join(", ", node.watchedModels())));
        node.holds().forEach(hold -> out.println("Hold:             " + formatHold(hold)));
        node.problems().forEach(problem -> out.println("Problem:          " + problem));
        StatusCommand.printCacheStatus(out, response.cache());
        return CommandLine.ExitCode.OK;
    }

    private static String formatCount(int robotCount, String text) {
        return robotCount == 0 ? "" : "; " + robotCount + " " + text;
    }
}
