package dev.koru.cli.metric;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.MetricEndpoints;
import dev.koru.api.json.Json;
import dev.koru.api.metric.MetricKind;
import dev.koru.api.metric.MetricList;
import dev.koru.api.metric.MetricSpec;
import dev.koru.api.report.MetricTotal;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.TextFormats;
import dev.koru.cli.common.TextTable;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code koru metric} command group. */
@Command(
        name = "metric",
        description = "Define the metrics on which models are judged.",
        subcommands = {MetricCommand.Define.class, MetricCommand.ListMetrics.class, MetricCommand.Delete.class})
public final class MetricCommand {
    @Command(
            name = "define",
            description = "Add or replace a definition. Rollouts that start afterwards test the metric.")
    static final class Define extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Name under which robots report the metric.")
        String name;

        @Option(
                names = "--kind",
                paramLabel = "KIND",
                required = true,
                description = "incidents, failures, completions or values.")
        MetricKind kind;

        @Option(names = "--unit", paramLabel = "TEXT", description = "Unit for display, such as seconds.")
        @Nullable
        String unit;

        @Option(
                names = "--worse",
                paramLabel = "DIRECTION",
                description = "higher or lower (default: lower for completions, otherwise higher).")
        MetricSpec.@Nullable Direction worse;

        @Option(
                names = "--tolerated-change",
                paramLabel = "FRACTION",
                description = "Relative worsening that is no harm, such as 0.03.")
        @Nullable
        Double toleratedChange;

        @Option(
                names = "--limit",
                paramLabel = "VALUE",
                description = "Judge values by the share beyond VALUE instead of by their mean.")
        @Nullable
        Double limit;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(
                            MetricEndpoints.DEFINE_METRIC,
                            new MetricSpec(
                                    name,
                                    kind,
                                    unit,
                                    Objects.requireNonNullElse(worse, kind.getDefaultDirection()),
                                    toleratedChange,
                                    limit)),
                    spec -> "Defined metric " + spec.name() + "; " + Json.formatEnum(spec.worse()) + " is worse");
        }
    }

    @Command(name = "list", description = "List the definitions, and the reported names that have none.")
    static final class ListMetrics extends ApiCommand {
        @Override
        protected void execute(KoruClient client) {
            TextTable<MetricList.Item> table = new TextTable<MetricList.Item>()
                    .addColumn("NAME", item -> item.definition().name())
                    .addColumn("KIND", item -> item.definition().kind())
                    .addColumn("UNIT", item -> item.definition().unit())
                    .addColumn("WORSE", item -> item.definition().worse())
                    .addColumn(
                            "TOLERATED",
                            item -> Objects.toString(item.definition().toleratedChange(), "default"))
                    .addColumn("LIMIT", item -> item.definition().limit())
                    .addColumn("LAST RECEIVED", item -> item.builtIn() ? "built in" : item.lastReceivedAt());
            output.printResult(
                    client.call(MetricEndpoints.LIST_METRICS),
                    list -> table.format(list.metrics())
                            + TextFormats.formatSection(
                                    "Reported without a matching definition",
                                    list.undefined().stream()
                                            .map(ListMetrics::formatTotal)
                                            .toList()));
        }

        private static String formatTotal(MetricTotal total) {
            return "%s (%s, %d readings, last at %s)"
                    .formatted(
                            total.name(),
                            total.counter() ? "counter" : "values",
                            total.readingCount(),
                            total.lastReceivedAt());
        }
    }

    @Command(name = "delete", description = "Delete a definition. Its readings are still stored.")
    static final class Delete extends ApiCommand {
        @Parameters(paramLabel = "NAME", description = "Name of the metric.")
        String name;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(MetricEndpoints.DELETE_METRIC.forName(name)),
                    deleted -> "Deleted metric " + deleted.name());
        }
    }
}
