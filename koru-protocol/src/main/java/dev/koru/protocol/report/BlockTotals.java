package dev.koru.protocol.report;

import dev.koru.protocol.wire.ReportBlock;

/**
 * The sums over the reports of a block. The gateway computes them as it validates the block, so replicas need not decode it.
 *
 * @param spanMillis the time from the end of the first report to the end of the last
 */
public record BlockTotals(
        int spanMillis,
        int workingMillis,
        int stuckCount,
        int safetyStopCount,
        int takeoverCount,
        int pickFailureCount,
        int pickAttemptCount) {

    public boolean hasEvents() {
        return (stuckCount | safetyStopCount | takeoverCount | pickFailureCount) != 0;
    }

    public static BlockTotals sumBlock(ReportBlock block) {
        return sumReports(
                new ReportCursor(
                        block.getReports().toByteArray(),
                        0,
                        block.getReports().size(),
                        MetricNames.countNames(block.getMetricNames())),
                block.getGap() ? 0 : block.getReportCount());
    }

    /** Throws {@link IllegalArgumentException} unless {@code cursor} has exactly {@code reportCount} valid reports. */
    public static BlockTotals sumReports(ReportCursor cursor, int reportCount) {
        // Within this limit, no sum overflows.
        HealthReport.checkRange("report_count", reportCount, RobotLimits.MAX_REPORTS_PER_BLOCK);

        int decodedCount = 0;
        int spanMillis = 0;
        int workingMillis = 0;
        int stuckCount = 0;
        int safetyStopCount = 0;
        int takeoverCount = 0;
        int pickFailureCount = 0;
        int pickAttemptCount = 0;
        for (; cursor.hasRemaining(); decodedCount++) {
            cursor.advanceReport();
            cursor.skipReadings();
            spanMillis += decodedCount == 0 ? 0 : cursor.intervalMillis;
            workingMillis += cursor.working ? cursor.intervalMillis : 0;
            stuckCount += cursor.stuckCount;
            safetyStopCount += cursor.safetyStopCount;
            takeoverCount += cursor.takeoverCount;
            pickFailureCount += cursor.pickFailureCount;
            pickAttemptCount += cursor.pickAttemptCount;
        }
        if (decodedCount != reportCount) {
            throw new IllegalArgumentException(
                    "report_count is " + reportCount + ", but the block has " + decodedCount + " reports");
        }
        return new BlockTotals(
                spanMillis,
                workingMillis,
                stuckCount,
                safetyStopCount,
                takeoverCount,
                pickFailureCount,
                pickAttemptCount);
    }
}
