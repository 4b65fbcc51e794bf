package dev.koru.cli.report;

import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.ItemList;
import dev.koru.api.report.EventCounts;
import dev.koru.api.report.MetricTotal;
import dev.koru.api.report.ReportTotals;
import dev.koru.api.report.StoredReport;
import dev.koru.api.report.TotalsQuery;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.TextFormats;
import dev.koru.cli.common.TextTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code koru report} command group. */
@Command(
        name = "report",
        description = "Query and export robot reports, and post incidents.",
        subcommands = {
            ReportCommand.Totals.class,
            ReportCommand.Query.class,
            ExportCommand.class,
            PostIncidentsCommand.class
        })
public final class ReportCommand {
    private static <T> TextTable<T> addEventColumns(TextTable<T> table, Function<T, EventCounts> events) {
        return table.addColumn("TAKEOVERS", item -> events.apply(item).takeovers())
                .addColumn("STUCK", item -> events.apply(item).stuckEvents())
                .addColumn("SAFETY STOPS", item -> events.apply(item).safetyStops())
                .addColumn("PICK FAILURES", item -> events.apply(item).pickFailures())
                .addColumn("PICK ATTEMPTS", item -> events.apply(item).pickAttempts());
    }

    @Command(name = "totals", description = "Count the stored reports and their events.")
    static final class Totals extends ApiCommand {
        @Option(names = "--site", paramLabel = "SITE", description = "Only this site.")
        @Nullable
        String site;

        @Option(names = "--per-robot", description = "Also list the totals of each robot.")
        boolean perRobot;

        private record MetricRow(String robotId, MetricTotal total) {}

        @Override
        protected void execute(KoruClient client) {
            output.printResult(client.reports().getTotals(new TotalsQuery(site, perRobot)), Totals::formatTotals);
        }

        private static String formatTotals(ReportTotals totals) {
            List<ReportTotals.RobotTotals> rows = new ArrayList<>(totals.robots());
            rows.add(new ReportTotals.RobotTotals(
                    "(all)",
                    totals.reportCount(),
                    totals.lateReportCount(),
                    totals.gapReportCount(),
                    totals.events(),
                    totals.metrics()));
            TextTable<ReportTotals.RobotTotals> table = new TextTable<ReportTotals.RobotTotals>()
                    .addColumn("ROBOT", row -> row.robotId())
                    .addColumn("REPORTS", row -> row.reportCount())
                    .addColumn("LATE", row -> row.lateReportCount())
                    .addColumn("GAPS", row -> row.gapReportCount());
            return addEventColumns(table, ReportTotals.RobotTotals::events).format(rows) + formatMetrics(rows);
        }

        private static String formatMetrics(List<ReportTotals.RobotTotals> robots) {
            List<MetricRow> metrics = robots.stream()
                    .flatMap(robot -> robot.metrics().stream().map(total -> new MetricRow(robot.robotId(), total)))
                    .toList();
            TextTable<MetricRow> table = new TextTable<MetricRow>()
                    .addColumn("ROBOT", MetricRow::robotId)
                    .addColumn("METRIC", row -> row.total().name())
                    .addColumn("READINGS", row -> row.total().readingCount())
                    .addColumn(
                            "SUM",
                            row -> row.total().counter()
                                    ? Math.round(row.total().sum())
                                    : null)
                    .addColumn(
                            "MEAN",
                            row -> row.total().counter()
                                    ? null
                                    : TextFormats.formatNumber(
                                            "%.4g", row.total().computeMean()));
            return metrics.isEmpty() ? "" : "\n" + table.format(metrics);
        }
    }

    @Command(name = "query", description = "Show the first matching reports.")
    static final class Query extends ApiCommand {
        @Option(
                names = "--limit",
                paramLabel = "N",
                defaultValue = "50",
                description = "Number of reports (default: ${DEFAULT-VALUE}).")
        int limit;

        @Mixin
        ReportFilter filter;

        @Override
        protected void execute(KoruClient client) {
            Validation.requireRange("--limit", limit, 1, Validation.MAX_PAGE_SIZE);
            List<StoredReport> reports = filter.streamPages(client, limit)
                    .flatMap(List::stream)
                    .limit(limit)
                    .toList();
            TextTable<StoredReport> table = new TextTable<StoredReport>()
                    .addColumn("RECEIVED", StoredReport::receivedAt)
                    .addColumn("ROBOT", StoredReport::robotId)
                    .addColumn("SEQUENCE", StoredReport::sequence)
                    .addColumn("MODEL", StoredReport::model)
                    .addColumn("WORKING", StoredReport::working)
                    .addColumn("LATE", StoredReport::late);
            addEventColumns(table, StoredReport::events).addColumn("METRICS", Query::formatReadings);
            output.printResult(new ItemList<>(reports), table::formatItems);
        }

        private static String formatReadings(StoredReport report) {
            return Stream.concat(report.counters().entrySet().stream(), report.values().entrySet().stream())
                    .map(Object::toString)
                    .collect(Collectors.joining(" ", report.posted() ? "posted: " : "", ""));
        }
    }
}
