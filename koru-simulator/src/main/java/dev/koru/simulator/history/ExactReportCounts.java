package dev.koru.simulator.history;

import dev.koru.api.report.EventCounts;
import dev.koru.api.report.ReportTotals;
import dev.koru.simulator.wire.ReportCounts;
import java.util.List;
import java.util.Map;

/** P3: each report is stored exactly once, and late reports are flagged. A declared spool gap is not a silent loss. */
record ExactReportCounts(History history) implements Invariant {
    private static final ReportTotals.RobotTotals NOTHING_STORED =
            new ReportTotals.RobotTotals("", 0, 0, 0, new EventCounts(0, 0, 0, 0, 0), List.of());

    @Override
    public void checkRobot(RobotTimeline robot, Violations violations) {
        Map<String, ReportTotals.RobotTotals> totals = history.storedTotals();
        if (totals == null) {
            return;
        }
        ReportCounts own = robot.getHistory().getReports();
        ReportTotals.RobotTotals stored = totals.getOrDefault(robot.getName(), NOTHING_STORED);
        long storedCount = stored.reportCount() + Math.min(stored.gapReportCount(), own.getSentGapCount());
        long requiredCount = Math.max(own.getAcknowledgedCount(), own.getProducedCount() - own.getUnsyncedCount());
        if (storedCount < requiredCount) {
            violations.add(Rule.REPORT_LOST, requiredCount - storedCount, describeCounts(robot, stored));
        } else if (storedCount > own.getSentCount()) {
            violations.add(Rule.REPORT_DOUBLE_COUNTED, storedCount - own.getSentCount(), describeCounts(robot, stored));
        } else if (storedCount > own.getProducedCount()) {
            violations.add(
                    Rule.REPORT_DOUBLE_COUNTED, storedCount - own.getProducedCount(), describeCounts(robot, stored));
        } else if (stored.reportCount() == own.getSentCount()) {
            checkContent(robot, stored, violations);
        }
    }

    private static void checkContent(RobotTimeline robot, ReportTotals.RobotTotals stored, Violations violations) {
        ReportCounts own = robot.getHistory().getReports();
        if (stored.events().takeovers() != own.getSentTakeoverCount()
                || stored.events().pickAttempts() != own.getSentPickAttemptCount()) {
            violations.add(Rule.REPORT_ALTERED, describeCounts(robot, stored));
        }
        if (stored.lateReportCount() > stored.reportCount() - own.getTimelyCount()) {
            violations.add(Rule.TIMELY_REPORT_FLAGGED, describeCounts(robot, stored));
        }
        if (stored.lateReportCount() < own.getSentLateCount()) {
            violations.add(
                    Rule.LATE_REPORT_NOT_FLAGGED,
                    own.getSentLateCount() - stored.lateReportCount(),
                    describeCounts(robot, stored));
        }
    }

    private static String describeCounts(RobotTimeline robot, ReportTotals.RobotTotals stored) {
        String ownCounts = robot.getHistory().getReports().toString().strip().replace("\n", ", ");
        return "%s counted {%s}, but the cluster has %s".formatted(robot.getName(), ownCounts, stored);
    }
}
