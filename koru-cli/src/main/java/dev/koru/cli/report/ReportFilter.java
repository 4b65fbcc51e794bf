package dev.koru.cli.report;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.ReportEndpoints;
import dev.koru.api.report.ReportPage;
import dev.koru.api.report.ReportQuery;
import dev.koru.api.report.StoredReport;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select stored reports. */
final class ReportFilter {
    @Option(names = "--site", paramLabel = "SITE", description = "Only this site.")
    @Nullable
    String site;

    @Option(names = "--robot", paramLabel = "ROBOT", description = "Only this robot.")
    @Nullable
    String robotId;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description = "Received at or after TIME, such as 2027-01-31T08:00:00Z.")
    @Nullable
    Instant from;

    @Option(names = "--to", paramLabel = "TIME", description = "Received before TIME.")
    @Nullable
    Instant to;

    @Option(names = "--late", description = "Only reports that arrived too late for the gate.")
    boolean lateOnly;

    ReportQuery createQuery(int pageSize) {
        return new ReportQuery(site, robotId, from, to, lateOnly, null, pageSize);
    }

    /** Returns the matching reports, fetching each page when the stream reaches it. */
    Stream<List<StoredReport>> streamPages(KoruClient client, int pageSize) {
        ReportQuery query = createQuery(pageSize);
        return Stream.iterate(
                        Optional.of(client.call(ReportEndpoints.QUERY_REPORTS, query)),
                        Optional::isPresent,
                        page -> page.map(ReportPage::nextCursor)
                                .map(cursor -> client.call(ReportEndpoints.QUERY_REPORTS, query.withCursor(cursor))))
                .map(page -> page.orElseThrow().reports());
    }
}
