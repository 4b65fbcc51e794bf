package dev.koru.ingest.state;

import dev.koru.ingest.migration.PartitionFeature;
import dev.koru.ingest.proto.SiteTotals;
import dev.koru.protocol.report.MetricKey;
import dev.koru.protocol.wire.MetricTotal;
import dev.koru.protocol.wire.ReportCounts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Divides a robot's totals by the site of its reports. Its row and its {@link MetricTotals} count for its {@code
 * countedSiteName}. A report from another site moves them to its {@code earlierSiteTotals}.
 */
final class SiteCounter {
    private SiteCounter() {}

    /** Makes the robot's row count for {@code siteName}. Totals whose site is unknown stay in it. */
    static void selectSite(PartitionState state, int slot, String siteName) {
        String previousName = state.robots.getRobot(slot).countedSiteName;
        if (!state.supports(PartitionFeature.SITE_TOTALS) || siteName.equals(previousName)) {
            return;
        }
        RobotState robot = state.robots.getRobotForChange(slot);
        robot.countedSiteName = siteName;
        SiteTotals current = readRow(state, slot).build();
        if (previousName != null && !isEmpty(current)) {
            Map<Boolean, List<SiteTotals>> isPrevious = robot.earlierSiteTotals.stream()
                    .collect(Collectors.partitioningBy(
                            totals -> totals.getSiteName().equals(previousName)));
            SiteTotals merged = mergeTotals(
                            Stream.concat(isPrevious.getOrDefault(true, List.of()).stream(), Stream.of(current))
                                    .toList())
                    .setSiteName(previousName)
                    .build();
            robot.earlierSiteTotals = Stream.concat(
                            isPrevious.getOrDefault(false, List.of()).stream(), Stream.of(merged))
                    .toList();
            state.metricTotals.clearRobot(slot);
        }
        if (previousName != null) {
            state.robots.rows.clearStoredReports(slot);
        }
    }

    /** Feature level 2 kept no totals by site, so they count for the site of the robot's last block, if that is known. */
    static void assignLastSite(PartitionState state, RobotState robot) {
        String siteName = state.getSiteName((int) state.robots.rows.get(robot.slot, RobotRows.Field.STREAM_SITE_ID));
        if (!siteName.isEmpty() && state.robots.rows.get(robot.slot, RobotRows.Field.STREAM_NUMBER) != 0) {
            selectSite(state, robot.slot, siteName);
        }
    }

    /** Returns the site of the robot's totals if a split at feature level 2 has removed its name from the partition. */
    static OptionalInt findReleasedSiteId(PartitionState state, RobotState robot) {
        int siteId = (int) state.robots.rows.get(robot.slot, RobotRows.Field.STREAM_SITE_ID);
        return robot.countedSiteName == null
                        && state.robots.rows.get(robot.slot, RobotRows.Field.STREAM_NUMBER) != 0
                        && siteId >= 0
                        && !state.hasSite(siteId)
                ? OptionalInt.of(siteId)
                : OptionalInt.empty();
    }

    static SiteTotals sumAllSites(PartitionState state, RobotState robot) {
        SiteTotals current = readRow(state, robot.slot).build();
        return robot.earlierSiteTotals.isEmpty()
                ? current
                : mergeTotals(Stream.concat(robot.earlierSiteTotals.stream(), Stream.of(current))
                                .toList())
                        .build();
    }

    static boolean hasSite(RobotState robot, String siteName) {
        return siteName.equals(robot.countedSiteName)
                || robot.earlierSiteTotals.stream()
                        .anyMatch(totals -> totals.getSiteName().equals(siteName));
    }

    /** Totals whose site is unknown are included, so {@code robot} must be at the site or satisfy {@link #hasSite}. */
    static SiteTotals sumSite(PartitionState state, RobotState robot, String siteName) {
        SiteTotals current = readRow(state, robot.slot)
                .setSiteName(Objects.requireNonNullElse(robot.countedSiteName, siteName))
                .build();
        return mergeTotals(Stream.concat(robot.earlierSiteTotals.stream(), Stream.of(current))
                        .filter(totals -> totals.getSiteName().equals(siteName))
                        .toList())
                .build();
    }

    private static SiteTotals.Builder readRow(PartitionState state, int slot) {
        return SiteTotals.newBuilder()
                .setCounts(state.robots.rows.getCounts(slot))
                .addAllMetrics(state.metricTotals.listRobotTotals(slot));
    }

    private static boolean isEmpty(SiteTotals totals) {
        return totals.getMetricsCount() == 0 && totals.getCounts().equals(ReportCounts.getDefaultInstance());
    }

    /** Beyond {@link MetricTotals#MAX_ROBOT_SERIES_COUNT}, it drops the names that only the first parts have. */
    private static SiteTotals.Builder mergeTotals(List<SiteTotals> parts) {
        long[] counts = new long[ReportCounters.FIELD_COUNT];
        Map<MetricKey, MetricTotal> metrics = new LinkedHashMap<>();
        for (SiteTotals part : parts) {
            ReportCounters.fromCounts(part.getCounts()).addTo(counts, 0);
            for (MetricTotal metric : part.getMetricsList()) {
                MetricKey key = new MetricKey(metric.getName(), metric.getCounter());
                MetricTotal earlier = Objects.requireNonNullElse(metrics.remove(key), MetricTotal.getDefaultInstance());
                metrics.put(
                        key,
                        metric.toBuilder()
                                .setReadingCount(earlier.getReadingCount() + metric.getReadingCount())
                                .setSum(earlier.getSum() + metric.getSum())
                                .build());
            }
        }
        return SiteTotals.newBuilder()
                .setCounts(ReportCounters.toCounts(counts, 0))
                .addAllMetrics(metrics.values().stream()
                        .skip(Math.max(0, metrics.size() - MetricTotals.MAX_ROBOT_SERIES_COUNT))
                        .toList());
    }
}
