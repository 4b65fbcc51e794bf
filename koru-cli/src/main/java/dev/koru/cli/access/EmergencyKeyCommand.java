package dev.koru.cli.access;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.TrustEndpoints;
import dev.koru.api.trust.EmergencyKeyInfo;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.TextTable;
import dev.koru.server.ClusterDirectory;
import dev.koru.server.KeyRotation;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code koru emergency-key} command group. */
@Command(
        name = "emergency-key",
        description = "Give on-call staff personal keys for 'koru rollout suspend'.",
        subcommands = {
            EmergencyKeyCommand.Create.class,
            EmergencyKeyCommand.ListKeys.class,
            EmergencyKeyCommand.Revoke.class
        })
public final class EmergencyKeyCommand {
    @Command(name = "create", description = "Certify a personal key with the operator key.")
    static final class Create extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Name of the key in the audit log. No token may have it.")
        String name;

        @Option(
                names = "--output-directory",
                paramLabel = "DIRECTORY",
                required = true,
                description = "Directory to create for the key and the gateways' addresses.")
        Path outputDirectory;

        @Override
        protected void execute(KoruClient client) throws IOException {
            output.printResult(
                    new KeyRotation(new ClusterDirectory(connection.getClusterDirectory()), client)
                            .createEmergencyKey(name, outputDirectory),
                    key ->
                            "Created emergency key %s. Its holder runs: koru rollout suspend ROLLOUT --cluster-directory %s"
                                    .formatted(key.name(), outputDirectory));
        }
    }

    @Command(name = "list", description = "List the emergency keys.")
    static final class ListKeys extends ApiCommand {
        @Override
        protected void execute(KoruClient client) {
            TextTable<EmergencyKeyInfo> table = new TextTable<EmergencyKeyInfo>()
                    .addColumn("NAME", EmergencyKeyInfo::name)
                    .addColumn("CREATED", EmergencyKeyInfo::createdAt)
                    .addColumn("BY", EmergencyKeyInfo::createdBy)
                    .addColumn("ISSUER", EmergencyKeyInfo::issuer)
                    .addColumn("STATE", key -> key.revoked() ? "revoked" : key.retired() ? "issuer retired" : "valid");
            output.printResult(client.call(TrustEndpoints.LIST_EMERGENCY_KEYS), table::formatItems);
        }
    }

    @Command(name = "revoke", description = "Make the gateways refuse every key of that name.")
    static final class Revoke extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Name of the key.")
        String name;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(TrustEndpoints.REVOKE_EMERGENCY_KEY.forName(name)),
                    key -> "Revoked emergency key " + key.name());
        }
    }
}
