package dev.koru.agent.command;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorResponse;
import dev.koru.api.json.Json;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

/** The entry point of the separate agent package. */
public final class KoruAgent {
    private KoruAgent() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    public static CommandLine createCommandLine() {
        CommandLine commandLine =
                new CommandLine(new AgentCommand()).setCommandName("koru-agent").setExpandAtFiles(false);
        commandLine
                .getCommandSpec()
                .version("koru-agent " + KoruAgent.class.getPackage().getImplementationVersion())
                .addOption(OptionSpec.builder("--version")
                        .versionHelp(true)
                        .description("Show the version and exit.")
                        .build())
                .addOption(OptionSpec.builder("-h", "--help")
                        .usageHelp(true)
                        .scopeType(CommandLine.ScopeType.INHERIT)
                        .description("Show this help and exit.")
                        .build());
        commandLine.setExecutionExceptionHandler((exception, command, parseResult) -> {
            ApiException error = ApiException.classifyFailure(exception);
            command.getErr().println("error: " + error.getMessage());
            if (command.getParseResult().matchedOptionValue("--json", false)) {
                command.getOut().println(Json.MAPPER.writeValueAsString(ErrorResponse.of(error)));
            }
            return command.getCommand() instanceof EnrollCommand
                    ? error.code().getExitCode()
                    : CommandLine.ExitCode.SOFTWARE;
        });
        return commandLine;
    }
}
