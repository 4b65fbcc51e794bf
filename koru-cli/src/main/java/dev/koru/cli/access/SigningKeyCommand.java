package dev.koru.cli.access;

import static java.util.Objects.requireNonNull;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.PolicyEndpoints;
import dev.koru.api.policy.SigningKeyInfo;
import dev.koru.api.policy.SigningKeyRequest;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.SecretFileOption;
import dev.koru.cli.common.TextFormats;
import dev.koru.cli.common.TextTable;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.Pem;
import dev.koru.security.Signatures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.util.Base64;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code koru signing-key} command group. */
@Command(
        name = "signing-key",
        description = "Let pipelines sign models with keys of their own.",
        subcommands = {SigningKeyCommand.Create.class, SigningKeyCommand.ListKeys.class, SigningKeyCommand.Revoke.class
        })
public final class SigningKeyCommand {
    @Command(name = "create", description = "Endorse a signing key with the operator key.")
    static final class Create extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Name of the key.")
        String name;

        @ArgGroup(multiplicity = "1")
        KeySource source = new KeySource();

        static final class KeySource {
            @ArgGroup(exclusive = false)
            @Nullable
            SecretFileOption secretFile;

            @Option(
                    names = "--public-key",
                    paramLabel = "FILE",
                    description = "PEM public key of an existing P-256 key pair.")
            @Nullable
            Path publicKeyFile;
        }

        @Override
        protected void execute(KoruClient client) throws IOException {
            Identity operator =
                    Credentials.loadOperator(connection.getClusterDirectory()).getCompatibleIdentity();
            Function<PublicKey, SigningKeyInfo> registration = key -> client.call(
                    PolicyEndpoints.CREATE_SIGNING_KEY,
                    new SigningKeyRequest(
                            name,
                            Pem.formatPublicKey(key),
                            Base64.getEncoder()
                                    .encodeToString(Signatures.endorseKey(name, key, operator)
                                            .toByteArray())));
            SigningKeyInfo created;
            if (source.secretFile == null) {
                created =
                        registration.apply(Pem.parsePublicKey(Files.readString(requireNonNull(source.publicKeyFile))));
            } else {
                created = source.secretFile.registerSecret(
                        connection,
                        Pem.formatPrivateKey(Identity.generateKeyPair().getPrivate()),
                        secret -> registration.apply(Pem.derivePublicKey(secret)));
            }
            output.printResult(created, key -> "Created signing key " + key.name());
        }
    }

    @Command(name = "list", description = "List the signing keys and their models.")
    static final class ListKeys extends ApiCommand {
        @Override
        protected void execute(KoruClient client) {
            TextTable<SigningKeyInfo> table = new TextTable<SigningKeyInfo>()
                    .addColumn("NAME", SigningKeyInfo::name)
                    .addColumn("CREATED", SigningKeyInfo::createdAt)
                    .addColumn("BY", SigningKeyInfo::createdBy)
                    .addColumn("REVOKED", SigningKeyInfo::revoked)
                    .addColumn("MODELS", SigningKeyInfo::models);
            output.printResult(client.call(PolicyEndpoints.LIST_SIGNING_KEYS), table::formatItems);
        }
    }

    @Command(name = "revoke", description = "Refuse new registrations and rollouts of the models that a key signed.")
    static final class Revoke extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Name of the key.")
        String name;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(PolicyEndpoints.REVOKE_SIGNING_KEY.forName(name)),
                    key -> "Revoked signing key " + key.name()
                            + TextFormats.formatSection(
                                    "Models that it signed; 'koru model recall' takes one off the robots",
                                    key.models()));
        }
    }
}
