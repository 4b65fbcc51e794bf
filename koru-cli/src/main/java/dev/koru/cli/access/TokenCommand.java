package dev.koru.cli.access;

import dev.koru.api.Validation;
import dev.koru.api.access.Role;
import dev.koru.api.access.TokenInfo;
import dev.koru.api.access.TokenRequest;
import dev.koru.api.access.TokenSecrets;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.AccessEndpoints;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.SecretFileOption;
import dev.koru.cli.common.SelectorOptions;
import dev.koru.cli.common.TextTable;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code koru token} command group. */
@Command(
        name = "token",
        description = "Create, list and revoke API tokens.",
        subcommands = {TokenCommand.Create.class, TokenCommand.ListTokens.class, TokenCommand.Revoke.class})
public final class TokenCommand {
    @Command(name = "create", description = "Create a token. The cluster stores only the digest of its secret.")
    static final class Create extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Actor name in the audit log.")
        String name;

        @Option(
                names = "--role",
                paramLabel = "ROLE",
                required = true,
                description = "viewer, operator, approver, admin, enroller, auditor or backup.")
        Role role;

        @Option(
                names = "--valid-days",
                paramLabel = "N",
                description = "Expire after N days (default: 30 for an enroller, otherwise no expiry).")
        @Nullable
        Integer validDays;

        @Option(
                names = "--component",
                paramLabel = "NAME",
                split = ",",
                description = "Limit an operator or approver to this component. Repeatable.")
        List<String> components = new ArrayList<>();

        @Mixin
        SecretFileOption secretFile;

        @Mixin
        SelectorOptions selector;

        @Override
        protected void execute(KoruClient client) throws IOException {
            Validation.requireRange("--valid-days", validDays, 1, 3650);
            TokenInfo created = secretFile.registerSecret(
                    connection,
                    client,
                    AccessEndpoints.CREATE_TOKEN,
                    secret -> new TokenRequest(
                            name,
                            role,
                            TokenSecrets.computeDigest(secret),
                            validDays == null
                                    ? null
                                    : secretFile
                                            .readCreationTime()
                                            .truncatedTo(ChronoUnit.SECONDS)
                                            .plus(validDays, ChronoUnit.DAYS),
                            selector.findSelector().orElse(null),
                            components));
            output.printResult(
                    created, token -> "Created token " + token.name() + "; its secret is in " + secretFile.getFile());
        }
    }

    @Command(name = "list", description = "List the tokens.")
    static final class ListTokens extends ApiCommand {
        @Override
        protected void execute(KoruClient client) {
            TextTable<TokenInfo> table = new TextTable<TokenInfo>()
                    .addColumn("NAME", TokenInfo::name)
                    .addColumn("ROLE", TokenInfo::role)
                    .addColumn("CREATED", TokenInfo::createdAt)
                    .addColumn("BY", TokenInfo::createdBy)
                    .addColumn("EXPIRES", TokenInfo::expiresAt)
                    .addColumn("REVOKED", TokenInfo::revoked)
                    .addColumn(
                            "LIMITED TO",
                            token -> token.selector() == null ? null : SelectorOptions.listValues(token.selector()))
                    .addColumn(
                            "COMPONENTS",
                            token -> token.components().isEmpty() ? null : String.join(",", token.components()));
            output.printResult(client.call(AccessEndpoints.LIST_TOKENS), table::formatItems);
        }
    }

    @Command(name = "revoke", description = "Revoke a token.")
    static final class Revoke extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Name of the token.")
        String name;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(AccessEndpoints.REVOKE_TOKEN.forName(name)), token -> "Revoked token " + token.name());
        }
    }
}
