package dev.koru.cli.access;

import dev.koru.api.access.IdentityProvider;
import dev.koru.api.client.KoruClient;
import dev.koru.api.client.OpenIdClient;
import dev.koru.api.endpoint.AccessEndpoints;
import dev.koru.api.endpoint.ItemList;
import dev.koru.api.json.Yaml;
import dev.koru.cli.common.ApiCommand;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code koru identity-provider} command group. */
@Command(
        name = "identity-provider",
        description = "Set, list and delete OpenID Connect providers.",
        subcommands = {
            IdentityProviderCommand.SetProvider.class,
            IdentityProviderCommand.ListProviders.class,
            IdentityProviderCommand.Delete.class
        })
public final class IdentityProviderCommand {
    @Command(name = "set", description = "Add a provider, or replace the one with the same name.")
    static final class SetProvider extends ApiCommand {
        @Parameters(paramLabel = "FILE", description = "The provider and its rules, in YAML.")
        Path file;

        @Override
        protected void execute(KoruClient client) throws IOException {
            IdentityProvider provider =
                    client.call(AccessEndpoints.SET_PROVIDER, Yaml.readRequest(file, IdentityProvider.class));
            output.printResult(provider, saved -> "Saved identity provider " + saved.name());
            try {
                new OpenIdClient(provider.issuer(), provider.caCertificatePem()).discoverEndpoint("jwks_uri");
            } catch (IOException e) {
                output.printProgress("warning: this machine cannot verify the provider: " + e.getMessage());
            }
        }
    }

    @Command(name = "list", description = "Print each provider as a YAML document.")
    static final class ListProviders extends ApiCommand {
        @Override
        protected void execute(KoruClient client) throws IOException {
            ItemList<IdentityProvider> providers = client.call(AccessEndpoints.LIST_PROVIDERS);
            StringBuilder documents = new StringBuilder();
            for (IdentityProvider provider : providers.items()) {
                String yaml = Yaml.MAPPER.writeValueAsString(provider);
                documents.append(yaml.startsWith("---") ? "" : "---\n").append(yaml);
            }
            output.printResult(
                    providers, result -> documents.isEmpty() ? "No identity provider" : documents.toString());
        }
    }

    @Command(name = "delete", description = "Delete a provider. Its tokens are refused from then on.")
    static final class Delete extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Name of the provider.")
        String name;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(AccessEndpoints.DELETE_PROVIDER.forName(name)),
                    remaining -> "Deleted identity provider " + name);
        }
    }
}
