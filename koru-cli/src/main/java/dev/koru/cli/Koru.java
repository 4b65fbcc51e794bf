package dev.koru.cli;

import dev.koru.agent.command.AgentCommand;
import dev.koru.api.Times;
import dev.koru.cli.access.AuditCommand;
import dev.koru.cli.access.EmergencyKeyCommand;
import dev.koru.cli.access.EnrollmentCommand;
import dev.koru.cli.access.IdentityProviderCommand;
import dev.koru.cli.access.LoginCommand;
import dev.koru.cli.access.LogoutCommand;
import dev.koru.cli.access.PolicyCommand;
import dev.koru.cli.access.SigningKeyCommand;
import dev.koru.cli.access.TokenCommand;
import dev.koru.cli.access.TrustCommand;
import dev.koru.cli.cluster.ClusterCommand;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.fleet.FleetCommand;
import dev.koru.cli.metric.MetricCommand;
import dev.koru.cli.model.ModelCommand;
import dev.koru.cli.node.NodeCommand;
import dev.koru.cli.report.ReportCommand;
import dev.koru.cli.robot.RobotCommand;
import dev.koru.cli.rollout.RolloutCommand;
import dev.koru.cli.server.ServerCommand;
import dev.koru.cli.site.SiteCommand;
import dev.koru.cli.webhook.WebhookCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/** The {@code koru} command. It builds only the subcommand that the arguments name, to keep start-up short. */
@Command(
        name = "koru",
        description = "Staged rollout and automatic rollback of control models for robot fleets.",
        synopsisSubcommandLabel = "COMMAND")
public final class Koru {
    // S_IFMT and S_IFIFO of stat(2).
    private static final int FILE_TYPE_MASK = 0xF000;
    private static final int FILE_TYPE_PIPE = 0x1000;

    private static final Set<String> API_GROUPS = Set.of(
            "audit",
            "cluster",
            "enrollment",
            "policy",
            "signing-key",
            "fleet",
            "metric",
            "model",
            "node",
            "report",
            "robot",
            "rollout",
            "token",
            "identity-provider",
            "trust",
            "emergency-key",
            "webhook");

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Show this help and exit.")
    boolean helpRequested;

    @Option(names = "--version", versionHelp = true, description = "Show the version and exit.")
    boolean versionRequested;

    private Koru() {}

    public static void main(String[] arguments) throws InterruptedException, ExecutionException {
        boolean callsApi = arguments.length > 0 && API_GROUPS.contains(arguments[0]);
        CommandLine commandLine = callsApi
                ? ClientPreloader.callWhilePreloading(() -> createCommandLine(Map.of(), arguments))
                : createCommandLine(Map.of(), arguments);
        System.exit(commandLine.execute(arguments));
    }

    /**
     * Creates the parser for {@code arguments}. It has every command group and {@code extraGroups}, unless the first
     * argument names a group other than {@code completion}.
     */
    public static CommandLine createCommandLine(Map<String, Class<?>> extraGroups, String... arguments) {
        Map<String, Class<?>> groups = listCommandGroups();
        groups.putAll(extraGroups);
        if (arguments.length > 0 && groups.containsKey(arguments[0]) && !arguments[0].equals("completion")) {
            groups.keySet().retainAll(Set.of(arguments[0]));
        }
        CommandLine commandLine = new CommandLine(new Koru());
        commandLine.getCommandSpec().version("koru " + Koru.class.getPackage().getImplementationVersion());
        String verb = (groups.size() == 1 && arguments.length > 1) ? arguments[1] : "";
        groups.forEach((name, group) -> commandLine.addSubcommand(name, createGroup(group, verb)));
        ErrorHandler errorHandler = new ErrorHandler();
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Instant.class, text -> Times.parseTime(text).orElseThrow())
                .setExpandAtFiles(false)
                .setExecutionStrategy(Koru::executeCommand)
                .setExecutionExceptionHandler(errorHandler)
                .setParameterExceptionHandler(errorHandler);
    }

    /** Writers and print streams swallow their failures, so a truncated result would otherwise be a success. */
    private static int executeCommand(ParseResult parseResult) {
        int exitCode = new CommandLine.RunLast().execute(parseResult);
        List<CommandLine> commands = parseResult.asCommandLineList();
        CommandLine command = commands.get(commands.size() - 1);
        command.getOut().flush();
        if (!System.out.checkError() || isOutputPipe()) {
            return exitCode;
        }
        command.getErr().println("error: the command has run, but its standard output could not be written");
        return exitCode == ExitCodes.SUCCESS ? ExitCodes.FAILURE : exitCode;
    }

    /** A write to a pipe fails only if its reader, such as {@code head}, has exited. That has its own exit code. */
    private static boolean isOutputPipe() {
        try {
            return ((int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE_MASK) == FILE_TYPE_PIPE;
        } catch (IOException e) {
            return false;
        }
    }

    /** Builds only the subcommand {@code verb} if the group has it and is not itself executable. */
    private static CommandLine createGroup(Class<?> group, String verb) {
        for (Class<?> subcommand : group.getAnnotation(Command.class).subcommands()) {
            if (subcommand.getAnnotation(Command.class).name().equals(verb)
                    && !Callable.class.isAssignableFrom(group)) {
                return new CommandLine(CommandSpec.create()).addSubcommand(subcommand);
            }
        }
        return new CommandLine(group);
    }

    private static Map<String, Class<?>> listCommandGroups() {
        Map<String, Class<?>> groups = new TreeMap<>();
        groups.put("agent", AgentCommand.class);
        groups.put("cluster", ClusterCommand.class);
        groups.put("completion", CompletionCommand.class);
        groups.put("rollout", RolloutCommand.class);
        groups.put("audit", AuditCommand.class);
        groups.put("fleet", FleetCommand.class);
        groups.put("model", ModelCommand.class);
        groups.put("report", ReportCommand.class);
        groups.put("metric", MetricCommand.class);
        groups.put("robot", RobotCommand.class);
        groups.put("token", TokenCommand.class);
        groups.put("identity-provider", IdentityProviderCommand.class);
        groups.put("login", LoginCommand.class);
        groups.put("logout", LogoutCommand.class);
        groups.put("trust", TrustCommand.class);
        groups.put("emergency-key", EmergencyKeyCommand.class);
        groups.put("policy", PolicyCommand.class);
        groups.put("signing-key", SigningKeyCommand.class);
        groups.put("enrollment", EnrollmentCommand.class);
        groups.put("webhook", WebhookCommand.class);
        groups.put("server", ServerCommand.class);
        groups.put("site", SiteCommand.class);
        groups.put("node", NodeCommand.class);
        return groups;
    }
}
