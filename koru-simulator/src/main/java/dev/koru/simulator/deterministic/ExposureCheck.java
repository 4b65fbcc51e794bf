package dev.koru.simulator.deterministic;

import dev.koru.api.Validation;
import dev.koru.api.report.EventCounts;
import dev.koru.api.report.HourlySumPage;
import dev.koru.api.report.ReportPage;
import dev.koru.api.report.ReportQuery;
import dev.koru.api.report.ReportTotals;
import dev.koru.testkit.Simulation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks the hourly sums from which a rollout report takes its exposure. For each model they must equal the raw export, and
 * together the totals, which the history checker compares with what the robots sent. It needs a fleet that has stopped reporting.
 */
record ExposureCheck(VirtualClient client) {
    /** Several pages are needed even for a short run. */
    private static final int SUM_PAGE_SIZE = 7;

    private record Figures(long reportCount, long lateReportCount, long workingMillis, EventCounts events) {
        Figures addFigures(Figures other) {
            return new Figures(
                    reportCount + other.reportCount,
                    lateReportCount + other.lateReportCount,
                    workingMillis + other.workingMillis,
                    events.addCounts(other.events));
        }
    }

    /** {@code component} is a display name. The second window, like that of a rollout, begins inside the run. */
    List<String> findViolations(String component, ReportTotals totals, long endMillis) {
        List<String> violations = new ArrayList<>();
        Map<String, Figures> whole = compareWindow(component, null, violations);
        compareWindow(component, Simulation.START_TIME.plusSeconds(endMillis / 2000), violations);
        Figures sum = whole.values().stream()
                .reduce(new Figures(0, 0, 0, new EventCounts(0, 0, 0, 0, 0)), Figures::addFigures);
        if (!sum.equals(
                new Figures(totals.reportCount(), totals.lateReportCount(), sum.workingMillis(), totals.events()))) {
            violations.add("the exposure of %s is %s, but the totals have %d reports, %d late ones and %s"
                    .formatted(component, sum, totals.reportCount(), totals.lateReportCount(), totals.events()));
        }
        return violations;
    }

    private Map<String, Figures> compareWindow(String component, @Nullable Instant from, List<String> violations) {
        Map<String, Figures> summed =
                readSums(new ReportQuery(null, null, from, null, false, null, SUM_PAGE_SIZE, component, null));
        Map<String, Figures> exported = readExport(
                new ReportQuery(null, null, from, null, false, null, Validation.MAX_PAGE_SIZE, component, null));
        if (!summed.equals(exported)) {
            violations.add("the exposure of %s from %s is %s, but the export has %s"
                    .formatted(component, from, summed, exported));
        }
        return summed;
    }

    private Map<String, Figures> readSums(ReportQuery firstQuery) {
        Map<String, Figures> figuresByModelId = new TreeMap<>();
        String cursor = null;
        do {
            ReportQuery query = cursor == null ? firstQuery : firstQuery.withCursor(cursor);
            HourlySumPage page = client.call(api -> api.reports().sumReports(query));
            page.sums()
                    .forEach(sum -> figuresByModelId.merge(
                            sum.group().modelId(),
                            new Figures(sum.reportCount(), sum.lateReportCount(), sum.workingMillis(), sum.events()),
                            Figures::addFigures));
            cursor = page.nextCursor();
        } while (cursor != null);
        return figuresByModelId;
    }

    private Map<String, Figures> readExport(ReportQuery firstQuery) {
        Map<String, Figures> figuresByModelId = new TreeMap<>();
        String cursor = null;
        do {
            ReportQuery query = cursor == null ? firstQuery : firstQuery.withCursor(cursor);
            ReportPage page = client.call(api -> api.reports().queryReports(query));
            page.reports()
                    .forEach(row -> figuresByModelId.merge(
                            row.modelId(),
                            new Figures(1, row.late() ? 1 : 0, row.working() ? row.intervalMillis() : 0, row.events()),
                            Figures::addFigures));
            cursor = page.nextCursor();
        } while (cursor != null);
        return figuresByModelId;
    }
}
