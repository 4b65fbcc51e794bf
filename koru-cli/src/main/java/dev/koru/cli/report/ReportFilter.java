package dev.koru.cli.report;

import dev.koru.api.client.KoruClient;
import dev.koru.api.report.HourlySum;
import dev.koru.api.report.ReportQuery;
import dev.koru.api.report.StoredReport;
import dev.koru.cli.common.ComponentOption;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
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

    @Option(names = "--late", description = "Only reports that were over 10 s old on arrival.")
    boolean lateOnly;

    @Option(
            names = "--rollout",
            paramLabel = "ROLLOUT",
            description = "Only the reports of this rollout's candidate and control arms.")
    @Nullable
    String rollout;

    @Mixin
    ComponentOption component;

    ReportQuery createQuery(int pageSize) {
        return new ReportQuery(site, robotId, from, to, lateOnly, null, pageSize, component.getName(), rollout);
    }

    /** Returns the matching reports, fetching each page when the stream reaches it. */
    Stream<List<StoredReport>> streamPages(KoruClient client, int pageSize) {
        return client.reports().streamReportPages(createQuery(pageSize));
    }

    /** Returns the sums of the matching reports by cohort, model and hour. */
    Collection<HourlySum> sumReports(KoruClient client, Consumer<HourlySum> progressListener) {
        Map<HourlySum.Group, HourlySum> sums = new TreeMap<>(HourlySum.Group.ORDER);
        client.reports()
                .streamHourlySums(createQuery(0))
                .forEach(progressListener.andThen(sum -> sums.merge(sum.group(), sum, HourlySum::addSum)));
        return sums.values();
    }
}
