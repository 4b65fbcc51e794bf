package dev.koru.simulator.history;

import dev.koru.api.report.MetricTotal;
import dev.koru.api.report.ReportTotals;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Compares the counts of the gate and the totals with what each robot submitted. A report has at most one event of a metric, so
 * a count can be lower by at most the reports that a crash of the robot has lost.
 */
public final class ExactGateCounts {
    /** Only a critical event counts if its report is stored in time and a failure then loses its summary. */
    private static final int MAX_UNSCORED_EVENT_COUNT = 2;

    private final List<RobotRecord> robots;
    private final Map<String, ReportTotals.RobotTotals> totalsByRobot;

    /**
     * What one control process submitted.
     *
     * @param unsyncedCount how many of its reports and gaps a crash may have lost
     * @param eventCounts by metric, on all models
     * @param candidateEventCounts by metric
     * @param eventCountsByCohort {@code eventCounts} by the stable id of the cohort that the robot knew as its own
     */
    public record RobotRecord(
            String name,
            long reportCount,
            long gapReportCount,
            long unsyncedCount,
            Map<String, Long> eventCounts,
            Map<String, Long> candidateEventCounts,
            Map<Integer, Map<String, Long>> eventCountsByCohort) {}

    public ExactGateCounts(List<RobotRecord> robots, Map<String, ReportTotals.RobotTotals> totalsByRobot) {
        this.robots = robots;
        this.totalsByRobot = totalsByRobot;
    }

    /** Checks the stored reports, the gaps, and the totals of the named counters {@code metrics}. */
    public List<String> checkTotals(List<String> metrics) {
        List<String> failures = new ArrayList<>();
        for (RobotRecord robot : robots) {
            ReportTotals.RobotTotals totals = getTotals(robot);
            checkCount(robot.name() + " reports", totals.reportCount(), robot.reportCount(), robot.unsyncedCount())
                    .ifPresent(failures::add);
            // An agent also declares a gap for the reports that it finds lost.
            long lostCount = countLostReports(robot);
            checkCount(
                            robot.name() + " gaps",
                            totals.gapReportCount(),
                            robot.gapReportCount() + lostCount,
                            robot.unsyncedCount() + lostCount)
                    .ifPresent(failures::add);
            for (String metric : metrics) {
                long sum = totals.metrics().stream()
                        .filter(total -> total.name().equals(metric))
                        .mapToDouble(MetricTotal::sum)
                        .mapToLong(Math::round)
                        .sum();
                checkCount(
                                robot.name() + " total of " + metric,
                                sum,
                                robot.eventCounts().getOrDefault(metric, 0L),
                                lostCount)
                        .ifPresent(failures::add);
            }
        }
        return failures;
    }

    /** Checks the events on the candidate that the partitions passed to the gate, by robot name. */
    public List<String> checkRobotCounts(String metric, boolean critical, Map<String, Long> eventCounts) {
        return robots.stream()
                .flatMap(robot -> checkCount(
                        robot.name() + " scored events of " + metric,
                        eventCounts.getOrDefault(robot.name(), 0L),
                        robot.candidateEventCounts().getOrDefault(metric, 0L),
                        countLostReports(robot) + (critical ? 0 : MAX_UNSCORED_EVENT_COUNT))
                        .stream())
                .toList();
    }

    /** Checks the events on all models that the gates of one controller have. */
    public Optional<String> checkControllerCount(String nodeName, String metric, long eventCount) {
        return checkCount(
                nodeName + "'s events of " + metric,
                eventCount,
                robots.stream()
                        .mapToLong(robot -> robot.eventCounts().getOrDefault(metric, 0L))
                        .sum(),
                robots.stream().mapToLong(this::countLostReports).sum());
    }

    /** Checks the part of those events that one cohort has. {@code subject} names the controller and the cohort. */
    public Optional<String> checkCohortCount(String subject, int stableCohortId, String metric, long eventCount) {
        List<RobotRecord> members = robots.stream()
                .filter(robot -> robot.eventCountsByCohort().containsKey(stableCohortId))
                .toList();
        return checkCount(
                subject + " of " + metric,
                eventCount,
                members.stream()
                        .mapToLong(robot -> robot.eventCountsByCohort()
                                .getOrDefault(stableCohortId, Map.of())
                                .getOrDefault(metric, 0L))
                        .sum(),
                members.stream().mapToLong(this::countLostReports).sum());
    }

    /** Checks the number of critical events in the gate's alarm. */
    public Optional<String> checkCriticalCount(String metric, long eventCount) {
        return checkCount(
                "the gate's critical events of " + metric,
                eventCount,
                robots.stream()
                        .mapToLong(robot -> robot.candidateEventCounts().getOrDefault(metric, 0L))
                        .sum(),
                robots.stream().mapToLong(this::countLostReports).sum());
    }

    private long countLostReports(RobotRecord robot) {
        return Math.max(0, robot.reportCount() - getTotals(robot).reportCount());
    }

    private ReportTotals.RobotTotals getTotals(RobotRecord robot) {
        return Optional.ofNullable(totalsByRobot.get(robot.name())).orElseThrow();
    }

    private static Optional<String> checkCount(String subject, long count, long maxCount, long toleratedLoss) {
        return count <= maxCount && count >= maxCount - toleratedLoss
                ? Optional.empty()
                : Optional.of("%s: %d, expected %d to %d"
                        .formatted(subject, count, Math.max(0, maxCount - toleratedLoss), maxCount));
    }
}
