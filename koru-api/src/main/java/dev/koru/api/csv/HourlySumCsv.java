package dev.koru.api.csv;

import dev.koru.api.report.HourlySum;
import dev.koru.api.report.MetricTotal;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The CSV export of sums by cohort and hour. A counter has one column, and measured values have a count and a mean. */
public final class HourlySumCsv {
    private static final List<String> COLUMNS = EventColumns.appendNames(
            "start_time",
            "site",
            "hardware_revision",
            "task",
            "model_id",
            "model",
            "report_count",
            "late_report_count",
            "working_seconds");

    private HourlySumCsv() {}

    public static byte[] format(Collection<HourlySum> sums) {
        List<String> metricColumns = sums.stream()
                .flatMap(sum -> getMetricCells(sum).keySet().stream())
                .distinct()
                .sorted()
                .toList();
        return CsvTable.formatFile(
                Stream.concat(COLUMNS.stream(), metricColumns.stream()).toList(),
                sums.stream().map(sum -> listCells(sum, metricColumns)));
    }

    private static List<Object> listCells(HourlySum sum, List<String> metricColumns) {
        HourlySum.Group group = sum.group();
        List<Object> cells = EventColumns.appendCounts(
                List.of(
                        group.startTime(),
                        ReportCsv.escapeFormula(group.site()),
                        ReportCsv.escapeFormula(group.hardwareRevision()),
                        ReportCsv.escapeFormula(group.task()),
                        group.modelId(),
                        group.model(),
                        sum.reportCount(),
                        sum.lateReportCount(),
                        BigDecimal.valueOf(sum.workingMillis(), 3)),
                sum.events());
        Map<String, Object> metricCells = getMetricCells(sum);
        metricColumns.forEach(column -> cells.add(metricCells.getOrDefault(column, "")));
        return cells;
    }

    /** A metric name has no dot, so these columns collide with no other. */
    private static Map<String, Object> getMetricCells(HourlySum sum) {
        Map<String, Object> cells = new HashMap<>();
        for (MetricTotal total : sum.metrics()) {
            if (total.counter()) {
                cells.put(total.name() + ".sum", Math.round(total.sum()));
            } else {
                cells.put(total.name() + ".count", total.readingCount());
                cells.put(total.name() + ".mean", total.computeMean());
            }
        }
        return cells;
    }
}
