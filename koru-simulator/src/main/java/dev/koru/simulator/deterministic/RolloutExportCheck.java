package dev.koru.simulator.deterministic;

import dev.koru.api.Validation;
import dev.koru.api.report.HourlySum;
import dev.koru.api.report.HourlySumPage;
import dev.koru.api.report.ReportPage;
import dev.koru.api.report.ReportQuery;
import dev.koru.api.report.StoredReport;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks the queries that the segment index and the stored sums answer against the unfiltered export: each robot's and each
 * rollout's reports, and the hourly sums by cohort of the fleet and of each rollout. It needs a fleet that has stopped reporting.
 *
 * @param component a display name
 */
record RolloutExportCheck(VirtualClient client, String component) {
    List<String> findViolations() {
        List<String> violations = new ArrayList<>();
        List<StoredReport> all = readReports(createQuery(null, null));
        compareSums(null, all, violations);
        all.stream()
                .filter(report -> report.rollout() != null)
                .collect(Collectors.groupingBy(report -> Objects.requireNonNull(report.rollout())))
                .forEach((rollout, expected) -> {
                    compareReports(createQuery(null, rollout), expected, violations);
                    compareSums(rollout, expected, violations);
                });
        all.stream()
                .collect(Collectors.groupingBy(StoredReport::robotId))
                .forEach((robotId, expected) -> compareReports(createQuery(robotId, null), expected, violations));
        return violations;
    }

    private void compareReports(ReportQuery query, List<StoredReport> expected, List<String> violations) {
        List<StoredReport> selected = readReports(query);
        if (!selected.equals(expected)) {
            violations.add("%s returns %d reports, which differ from its %d in the whole export"
                    .formatted(query, selected.size(), expected.size()));
        }
    }

    private void compareSums(@Nullable String rollout, List<StoredReport> reports, List<String> violations) {
        Map<HourlySum.Group, HourlySum> expected = new HashMap<>();
        reports.forEach(report -> addSum(expected, convertReport(report)));
        Map<HourlySum.Group, HourlySum> actual = new HashMap<>();
        for (ReportQuery next = createQuery(null, rollout); next != null; ) {
            ReportQuery query = next;
            HourlySumPage page = client.call(api -> api.reports().sumReports(query));
            page.sums().forEach(sum -> addSum(actual, sum));
            next = page.nextCursor() == null ? null : query.withCursor(page.nextCursor());
        }
        if (!actual.equals(expected)) {
            violations.add("the hourly sums of %s for rollout %s are %s, but its reports have %s"
                    .formatted(component, rollout, actual.values(), expected.values()));
        }
    }

    /** Omits the named metrics, whose sums depend on the order of the additions. */
    private static void addSum(Map<HourlySum.Group, HourlySum> sums, HourlySum sum) {
        sums.merge(
                sum.group(),
                new HourlySum(
                        sum.group(),
                        sum.reportCount(),
                        sum.lateReportCount(),
                        sum.workingMillis(),
                        sum.events(),
                        List.of()),
                HourlySum::addSum);
    }

    private static HourlySum convertReport(StoredReport report) {
        Instant endTime = report.receivedAt().minusMillis(Objects.requireNonNull(report.ageMillis()));
        return new HourlySum(
                new HourlySum.Group(
                        endTime.truncatedTo(ChronoUnit.HOURS),
                        report.site(),
                        Objects.requireNonNullElse(report.hardwareRevision(), ""),
                        Objects.requireNonNullElse(report.task(), ""),
                        report.modelId(),
                        Objects.requireNonNull(report.model())),
                report.posted() ? 0 : 1,
                report.late() ? 1 : 0,
                report.working() ? report.intervalMillis() : 0,
                report.events(),
                List.of());
    }

    private List<StoredReport> readReports(ReportQuery firstQuery) {
        List<StoredReport> reports = new ArrayList<>();
        for (ReportQuery next = firstQuery; next != null; ) {
            ReportQuery query = next;
            ReportPage page = client.call(api -> api.reports().queryReports(query));
            reports.addAll(page.reports());
            next = page.nextCursor() == null ? null : query.withCursor(page.nextCursor());
        }
        return reports;
    }

    private ReportQuery createQuery(@Nullable String robotId, @Nullable String rollout) {
        return new ReportQuery(null, robotId, null, null, false, null, Validation.MAX_PAGE_SIZE, component, rollout);
    }
}
