package dev.koru.ingest.segment;

import dev.koru.ingest.proto.CohortPeriod;
import dev.koru.protocol.report.MetricKey;
import dev.koru.protocol.wire.MetricTotal;
import dev.koru.protocol.wire.ReportCounts;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.protocol.wire.StoredReportPage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;

/** Sums reports by cohort, model and hour. Not thread-safe. */
public final class SegmentSummer {
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    private record Group(
            long epochHour,
            long startEpochMillis,
            String siteName,
            String hardwareRevision,
            String task,
            long modelId) {}

    private record Totals(ReportCounts.Builder counts, Map<MetricKey, MetricTotal.Builder> metrics) {}

    private final CohortResolver cohorts;
    private final TreeSet<Long> boundaries;
    private final Map<Group, Totals> sums = new LinkedHashMap<>();

    public SegmentSummer(CohortResolver cohorts, List<Long> boundaries) {
        this.boundaries = new TreeSet<>(boundaries);
        this.boundaries.add(Long.MIN_VALUE);
        this.cohorts = cohorts;
    }

    public void addReport(StoredReport report) {
        if (report.getGapReportCount() == 0) {
            CohortPeriod period = cohorts.findPeriod(report);
            Group group = new Group(
                    Math.floorDiv(report.getEndEpochMillis(), HOUR_MILLIS),
                    Math.max(
                            Math.floorDiv(report.getEndEpochMillis(), HOUR_MILLIS) * HOUR_MILLIS,
                            Objects.requireNonNull(boundaries.floor(report.getEndEpochMillis()))),
                    report.getSiteName(),
                    period.getHardwareRevision(),
                    period.getTask(),
                    report.getModelId());
            addReport(
                    report,
                    sums.computeIfAbsent(
                            group, absent -> new Totals(ReportCounts.newBuilder(), new LinkedHashMap<>())));
        }
    }

    public List<StoredReportPage.Sum> listSums() {
        return sums.entrySet().stream()
                .map(entry -> buildSum(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static void addReport(StoredReport report, Totals totals) {
        ReportCounts.Builder counts = totals.counts();
        counts.setReportCount(counts.getReportCount() + (report.getPosted() ? 0 : 1))
                .setLateReportCount(counts.getLateReportCount() + (report.getLate() ? 1 : 0))
                .setWorkingMillis(counts.getWorkingMillis() + (report.getWorking() ? report.getIntervalMillis() : 0))
                .setStuckCount(counts.getStuckCount() + report.getStuckCount())
                .setSafetyStopCount(counts.getSafetyStopCount() + report.getSafetyStopCount())
                .setTakeoverCount(counts.getTakeoverCount() + report.getTakeoverCount())
                .setPickFailureCount(counts.getPickFailureCount() + report.getPickFailureCount())
                .setPickAttemptCount(counts.getPickAttemptCount() + report.getPickAttemptCount());
        for (StoredReport.Reading reading : report.getReadingsList()) {
            MetricTotal.Builder total = totals.metrics()
                    .computeIfAbsent(
                            new MetricKey(reading.getName(), reading.getCounter()), absent -> MetricTotal.newBuilder());
            total.setReadingCount(total.getReadingCount() + 1)
                    .setSum(total.getSum() + reading.getValue())
                    .setLastArrivalEpochMillis(
                            Math.max(total.getLastArrivalEpochMillis(), report.getArrivalEpochMillis()));
        }
    }

    private static StoredReportPage.Sum buildSum(Group group, Totals totals) {
        StoredReportPage.Sum.Builder sum = StoredReportPage.Sum.newBuilder()
                .setEpochHour(group.epochHour())
                .setStartEpochMillis(group.startEpochMillis())
                .setSiteName(group.siteName())
                .setHardwareRevision(group.hardwareRevision())
                .setTask(group.task())
                .setModelId(group.modelId())
                .setCounts(totals.counts());
        totals.metrics()
                .forEach(
                        (key, total) -> sum.addMetrics(total.setName(key.name()).setCounter(key.isCounter())));
        return sum.build();
    }
}
