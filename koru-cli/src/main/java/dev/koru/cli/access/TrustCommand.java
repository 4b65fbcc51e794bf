package dev.koru.cli.access;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.TrustEndpoints;
import dev.koru.api.trust.TrustStatus;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.TextFormats;
import dev.koru.cli.common.TextTable;
import dev.koru.security.RootRole;
import dev.koru.server.ClusterDirectory;
import dev.koru.server.KeyRotation;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code koru trust} command group. */
@Command(
        name = "trust",
        description = "Replace the root keys of a running cluster.",
        subcommands = {TrustCommand.Rotate.class, TrustCommand.Status.class, TrustCommand.Retire.class})
public final class TrustCommand {
    abstract static class ChangeCommand extends ApiCommand {
        @Parameters(paramLabel = "ROOT", description = "operator, node-ca or robot-ca (default: all three).")
        List<String> roleNames = List.of();

        Set<RootRole> parseRoles() {
            Set<RootRole> roles = roleNames.isEmpty() ? EnumSet.allOf(RootRole.class) : EnumSet.noneOf(RootRole.class);
            for (String name : roleNames) {
                roles.add(RootRole.findByName(name)
                        .orElseThrow(() -> ApiException.invalid(
                                "ROOT must be operator, node-ca or robot-ca, but is " + Validation.quote(name))));
            }
            return roles;
        }

        KeyRotation createRotation(KoruClient client) {
            return new KeyRotation(new ClusterDirectory(connection.getClusterDirectory()), client);
        }

        void printResult(KeyRotation.Result result, String summary, String advice) {
            boolean isComplete = result.pendingNodes().isEmpty();
            output.printResult(
                    result,
                    ignored -> summary + " The trust version is " + result.version() + ".\n"
                            + (isComplete
                                    ? ""
                                    : "These nodes have not confirmed it: " + String.join(", ", result.pendingNodes())
                                            + ". Repeat the command once they run, and this machine reaches their base port plus 4.\n")
                            + advice);
            setExitCode(isComplete ? ExitCodes.SUCCESS : ExitCodes.ROTATION_INCOMPLETE);
        }
    }

    @Command(
            name = "rotate",
            description = "Create new root keys. The previous ones are trusted too, until you retire them.")
    static final class Rotate extends ChangeCommand {
        @Override
        protected void execute(KoruClient client) throws IOException {
            KeyRotation.Result result = createRotation(client).rotateRoots(parseRoles());
            printResult(
                    result,
                    result.changedRoles().isEmpty()
                            ? "Continued the rotation that is in progress."
                            : "Rotated " + String.join(", ", result.changedRoles()) + ".",
                    "Copy the cluster directory to a safe place: only it has the new keys.\n"
                            + "The previous keys work until 'koru trust retire'. 'koru trust status' shows who depends on them.");
        }
    }

    @Command(name = "retire", description = "End the trust in the replaced root keys, for good.")
    static final class Retire extends ChangeCommand {
        @Option(names = "--force", description = "Retire them although that cuts off nodes or robots.")
        boolean force;

        @Override
        protected void execute(KoruClient client) throws IOException {
            KeyRotation.Result result = createRotation(client).retireRoots(parseRoles(), force);
            printResult(
                    result,
                    result.changedRoles().isEmpty()
                            ? "No replaced key is left to retire."
                            : "Retired the previous keys of " + String.join(", ", result.changedRoles()) + ".",
                    (result.pendingNodes().isEmpty()
                                    ? ""
                                    : "A node that has no key under the new node-ca needs the credentials from 'koru cluster reissue-certificates', and a restart.\n")
                            + "Take a backup, and copy the cluster directory again. Give API clients its operator/node-ca.crt.\n"
                            + "'koru trust status' lists the emergency keys to create again.");
        }
    }

    @Command(name = "status", description = "Show the root keys, and who still depends on replaced ones.")
    static final class Status extends ApiCommand {
        @Override
        protected void execute(KoruClient client) {
            output.printResult(client.call(TrustEndpoints.GET_STATUS), Status::formatStatus);
        }

        private static String formatStatus(TrustStatus status) {
            TextTable<TrustStatus.RootStatus> roots = new TextTable<TrustStatus.RootStatus>()
                    .addColumn("ROOT", TrustStatus.RootStatus::role)
                    .addColumn("CURRENT", TrustStatus.RootStatus::current)
                    .addColumn("PREVIOUS", TrustStatus.RootStatus::previous)
                    .addColumn("RETIRED", TrustStatus.RootStatus::retired);
            TextTable<TrustStatus.NodeKeyStatus> nodes = new TextTable<TrustStatus.NodeKeyStatus>()
                    .addColumn("NODE", TrustStatus.NodeKeyStatus::name)
                    .addColumn("VERSION", TrustStatus.NodeKeyStatus::version)
                    .addColumn(
                            "KEYS",
                            node -> node.version() == null
                                    ? "no answer"
                                    : node.hasCurrentKeys() ? "current" : "outdated");
            TrustStatus.RobotKeyStatus robots = status.robots();
            boolean canRetire =
                    status.obstacles().isEmpty() && status.roots().stream().anyMatch(root -> root.previous() != null);
            return "Trust version %d%n%n%s%n%s%nRobots: %d current, %d following, %d offline that follow on their return, %d never connected, %d unable to follow%n"
                            .formatted(
                                    status.version(),
                                    roots.format(status.roots()),
                                    nodes.format(status.nodes()),
                                    robots.currentCount(),
                                    robots.followingCount(),
                                    robots.offlineCount(),
                                    robots.neverConnectedCount(),
                                    robots.unableCount())
                    + TextFormats.formatSection("Robots that are unable to follow", robots.unableRobots())
                    + TextFormats.formatSection(
                            "Emergency keys of a replaced operator key; create them again",
                            status.outdatedEmergencyKeys())
                    + TextFormats.formatSection("'koru trust retire' would refuse", status.obstacles())
                    + (canRetire ? "\nThe previous keys can be retired: koru trust retire" : "");
        }
    }
}
