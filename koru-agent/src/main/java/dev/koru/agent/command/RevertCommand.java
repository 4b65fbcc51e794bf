package dev.koru.agent.command;

import dev.koru.agent.local.ControlRequest;
import dev.koru.agent.local.ControlResponse;
import dev.koru.agent.local.ControlSocket;
import dev.koru.api.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "revert",
        description = "Hold this robot off the model that it runs, on a stored fallback. It needs no connection.")
final class RevertCommand implements Callable<Integer> {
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
            names = "--component",
            paramLabel = "NAME",
            defaultValue = "main",
            description = "The component whose model to leave. Default: main.")
    String component;

    @Option(names = "--json", description = "Print the result as one JSON object.")
    boolean json;

    @Override
    public Integer call() throws IOException {
        ControlResponse.Held held = ControlSocket.sendRequest(
                directoryOption.getDirectory().getSocketFile(),
                new ControlRequest.PlaceHold(reason, component),
                ControlResponse.Held.class);
        PrintWriter out = command.commandLine().getOut();
        String model = StatusCommand.formatModel(held.heldModel(), held.heldModelId());
        if (json) {
            out.println(Json.MAPPER.writeValueAsString(held));
        } else if (held.reverted()) {
            out.printf(
                    "Hold %s keeps the robot off %s until the cluster releases it. The robot runs %s from its next safe point.%n",
                    held.holdId(), model, StatusCommand.formatModel(held.fallbackModel(), held.fallbackModelId()));
        }
        PrintWriter err = command.commandLine().getErr();
        if (!held.reverted()) {
            err.printf(
                    "error: the robot still runs %s, because it has no usable fallback. Hold %s only alerts the cluster%n",
                    model, held.holdId());
        }
        if (!held.saved()) {
            err.println("error: the hold is in force, but the disk has not saved it, so a reboot may end it");
        }
        return held.reverted() && held.saved() ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
    }
}
