package dev.koru.api.report;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The sums over the reports of one cohort and model that ended in one hour.
 *
 * @param group the hour, cohort and model
 * @param workingMillis working time, summed over the robots
 * @param metrics the named metrics
 */
public record HourlySum(
        Group group,
        long reportCount,
        long lateReportCount,
        long workingMillis,
        EventCounts events,
        List<MetricTotal> metrics) {
    /**
     * The hardware revision and the task are those that the robots have now, and empty if they have left the site.
     *
     * @param startTime start of the hour
     * @param modelId first 16 hex digits of the model's digest
     * @param model name of the model, or its id if it is not registered
     */
    public record Group(
            Instant startTime, String site, String hardwareRevision, String task, String modelId, String model) {
        public static final Comparator<Group> ORDER = Comparator.comparing(Group::startTime)
                .thenComparing(Group::site)
                .thenComparing(Group::hardwareRevision)
                .thenComparing(Group::task)
                .thenComparing(Group::modelId);
    }

    public HourlySum addSum(HourlySum other) {
        return new HourlySum(
                group,
                reportCount + other.reportCount,
                lateReportCount + other.lateReportCount,
                workingMillis + other.workingMillis,
                events.addCounts(other.events),
                MetricTotal.mergeTotals(Stream.concat(metrics.stream(), other.metrics.stream())));
    }
}
