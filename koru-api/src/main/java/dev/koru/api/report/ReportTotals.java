package dev.koru.api.report;

import java.util.List;

/**
 * Totals of the stored, deduplicated raw reports.
 *
 * @param reportCount includes the late reports
 * @param gapReportCount reports that robots declared lost because their spool was full or their agent was not running
 * @param metrics the named metrics and the posted incidents
 * @param robots empty unless the query asks for totals per robot
 */
public record ReportTotals(
        long reportCount,
        long lateReportCount,
        long gapReportCount,
        EventCounts events,
        List<MetricTotal> metrics,
        List<RobotTotals> robots) {
    /**
     * The totals of one robot.
     *
     * @param gapReportCount reports that the robot declared lost
     * @param metrics its named metrics and posted incidents
     */
    public record RobotTotals(
            String robotId,
            long reportCount,
            long lateReportCount,
            long gapReportCount,
            EventCounts events,
            List<MetricTotal> metrics) {}
}
