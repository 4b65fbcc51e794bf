package dev.koru.ingest;

import dev.koru.protocol.wire.MetricTotal;
import dev.koru.protocol.wire.ReportCounts;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.protocol.wire.StoredReportPage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Flattens hourly sums, and the single reports from which they must follow, into comparable maps. */
public final class ExpectedSums {
    private static final long HOUR_MILLIS = 3_600_000;

    private ExpectedSums() {}

    /** The reports must have their cohorts. */
    public static Map<String, Double> sumReports(List<StoredReport> reports, List<Long> boundaries) {
        return flattenSums(reports.stream()
                .filter(report -> report.getGapReportCount() == 0)
                .map(report -> convertReport(report, boundaries))
                .toList());
    }

    public static Map<String, Double> flattenSums(List<StoredReportPage.Sum> sums) {
        Map<String, Double> figures = new TreeMap<>();
        for (StoredReportPage.Sum sum : sums) {
            String group = sum.toBuilder().clearCounts().clearMetrics().toString();
            sum.getCounts()
                    .getAllFields()
                    .forEach((field, count) ->
                            figures.merge(group + field.getName(), ((Long) count).doubleValue(), Double::sum));
            for (MetricTotal metric : sum.getMetricsList()) {
                String key = group + metric.getName() + metric.getCounter();
                figures.merge(key + " count", (double) metric.getReadingCount(), Double::sum);
                figures.merge(key + " sum", metric.getSum() + 0.0, Double::sum);
                figures.merge(key + " arrival", (double) metric.getLastArrivalEpochMillis(), Math::max);
            }
        }
        return figures;
    }

    private static StoredReportPage.Sum convertReport(StoredReport report, List<Long> boundaries) {
        long hour = Math.floorDiv(report.getEndEpochMillis(), HOUR_MILLIS);
        StoredReportPage.Sum.Builder sum = StoredReportPage.Sum.newBuilder()
                .setEpochHour(hour)
                .setStartEpochMillis(boundaries.stream()
                        .filter(boundary -> boundary <= report.getEndEpochMillis())
                        .reduce(hour * HOUR_MILLIS, Math::max))
                .setSiteName(report.getSiteName())
                .setHardwareRevision(report.getHardwareRevision())
                .setTask(report.getTask())
                .setModelId(report.getModelId())
                .setCounts(ReportCounts.newBuilder()
                        .setReportCount(report.getPosted() ? 0 : 1)
                        .setLateReportCount(report.getLate() ? 1 : 0)
                        .setWorkingMillis(report.getWorking() ? report.getIntervalMillis() : 0)
                        .setStuckCount(report.getStuckCount())
                        .setSafetyStopCount(report.getSafetyStopCount())
                        .setTakeoverCount(report.getTakeoverCount())
                        .setPickFailureCount(report.getPickFailureCount())
                        .setPickAttemptCount(report.getPickAttemptCount()));
        report.getReadingsList()
                .forEach(reading -> sum.addMetricsBuilder()
                        .setName(reading.getName())
                        .setCounter(reading.getCounter())
                        .setReadingCount(1)
                        .setSum(reading.getValue())
                        .setLastArrivalEpochMillis(report.getArrivalEpochMillis()));
        return sum.build();
    }
}
