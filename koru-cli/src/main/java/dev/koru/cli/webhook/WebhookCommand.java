package dev.koru.cli.webhook;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.WebhookEndpoints;
import dev.koru.api.webhook.WebhookInfo;
import dev.koru.api.webhook.WebhookSpec;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.SecretFileOption;
import dev.koru.cli.common.TextTable;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code koru webhook} command group. */
@Command(
        name = "webhook",
        description = "Deliver decisions to other systems.",
        subcommands = {
            WebhookCommand.Create.class,
            WebhookCommand.ListWebhooks.class,
            WebhookCommand.SendTest.class,
            WebhookCommand.Delete.class
        })
public final class WebhookCommand {
    @Command(name = "create", description = "Post later decisions to a URL, with a signature.")
    static final class Create extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Name of the webhook.")
        String name;

        @Option(names = "--url", paramLabel = "URL", required = true, description = "The receiver.")
        URI url;

        @Option(names = "--format", paramLabel = "FORMAT", description = "json (default) or slack.")
        WebhookSpec.Format format = WebhookSpec.Format.JSON;

        @Option(
                names = "--events",
                paramLabel = "EVENT",
                split = ",",
                description =
                        "Only these events: urgent, awaiting_approval, held, or kinds of decision such as promote.")
        List<String> events = new ArrayList<>();

        @Mixin
        SecretFileOption secretFile;

        @Override
        protected void execute(KoruClient client) throws IOException {
            WebhookInfo created = secretFile.registerSecret(
                    connection,
                    client,
                    WebhookEndpoints.CREATE_WEBHOOK,
                    secret -> new WebhookSpec(name, url, secret, format, events));
            output.printResult(
                    created,
                    webhook ->
                            "Created webhook " + webhook.name() + "; its signing secret is in " + secretFile.getFile());
        }
    }

    @Command(name = "list", description = "List the webhooks and the last decision that each received.")
    static final class ListWebhooks extends ApiCommand {
        @Override
        protected void execute(KoruClient client) {
            TextTable<WebhookInfo> table = new TextTable<WebhookInfo>()
                    .addColumn("NAME", WebhookInfo::name)
                    .addColumn("DELIVERED", WebhookInfo::deliveredSequence)
                    .addColumn("FORMAT", WebhookInfo::format)
                    .addColumn("EVENTS", webhook -> webhook.events().isEmpty() ? "all" : webhook.events())
                    .addColumn("URL", WebhookInfo::url);
            output.printResult(client.call(WebhookEndpoints.LIST_WEBHOOKS), table::formatItems);
        }
    }

    @Command(name = "test", description = "Send a test event, and report whether the receiver accepts it.")
    static final class SendTest extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Name of the webhook.")
        String name;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(WebhookEndpoints.TEST_WEBHOOK.forName(name)),
                    webhook -> "Webhook " + webhook.name() + " accepted the test event.");
        }
    }

    @Command(name = "delete", description = "Delete a webhook.")
    static final class Delete extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Name of the webhook.")
        String name;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(WebhookEndpoints.DELETE_WEBHOOK.forName(name)),
                    webhook -> "Deleted webhook " + webhook.name());
        }
    }
}
