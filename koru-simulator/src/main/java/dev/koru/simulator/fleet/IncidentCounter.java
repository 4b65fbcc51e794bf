package dev.koru.simulator.fleet;

import dev.koru.api.report.EventCounts;
import dev.koru.api.report.HistoryRow;
import dev.koru.count.PartitionCounter;
import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.scenario.MetricTable;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Stands in for an operator's incident log: counts working time and incidents, and merges the repeats of an incident on
 * one robot. Unlike the gate's filter, it does not exclude faulty robots.
 */
final class IncidentCounter implements HealthSink {
    private static final long REPEAT_WINDOW_MILLIS = 15_000;
    private static final long NOT_WORKING = -1;

    private final FleetLayout layout;
    private final long[] pickAttemptCounts;
    private final long[] workingSinceMillis;
    private final long[] workingMillis;
    private final long[][] incidentCounts;
    private final long[][] repeatDeadlines;
    private long nowMillis;

    IncidentCounter(FleetLayout layout) {
        pickAttemptCounts = new long[layout.getCohorts().size()];
        this.layout = layout;
        workingSinceMillis = new long[layout.getRobotCount()];
        Arrays.fill(workingSinceMillis, NOT_WORKING);
        workingMillis = new long[layout.getRobotCount()];
        incidentCounts = new long[MetricTable.BUILT_IN_EVENT_COUNT][layout.getRobotCount()];
        repeatDeadlines = new long[MetricTable.BUILT_IN_EVENT_COUNT][layout.getRobotCount()];
    }

    @Override
    public void advanceTime(long timeMillis) {
        nowMillis = timeMillis;
    }

    @Override
    public void setRobotState(int robotIndex, boolean working, boolean onCandidate) {
        if (workingSinceMillis[robotIndex] != NOT_WORKING) {
            workingMillis[robotIndex] += nowMillis - workingSinceMillis[robotIndex];
        }
        workingSinceMillis[robotIndex] = working ? nowMillis : NOT_WORKING;
    }

    @Override
    public void markSilent(int robotIndex, boolean orderly) {
        setRobotState(robotIndex, false, false);
    }

    @Override
    public void addIncident(int robotIndex, int metric, boolean onCandidate, int ageSeconds) {
        // The import format has only the built-in metrics, and the log lacks the working time of silent robots.
        if (metric >= incidentCounts.length || ageSeconds * 1_000L >= PartitionCounter.SILENCE_TIMEOUT_MILLIS) {
            return;
        }
        if (nowMillis >= repeatDeadlines[metric][robotIndex]) {
            incidentCounts[metric][robotIndex]++;
        }
        repeatDeadlines[metric][robotIndex] = nowMillis + REPEAT_WINDOW_MILLIS;
    }

    @Override
    public void addSums(int cohortIndex, int metric, double numerator, double denominator) {
        if (metric == MetricTable.PICK_FAILURE) {
            pickAttemptCounts[cohortIndex] += Math.round(denominator);
        }
    }

    List<HistoryRow> createRows(List<FleetLayout.Site> sites, Instant startTime, long durationSeconds) {
        sites.forEach(site -> IntStream.range(site.firstRobot(), site.firstRobot() + site.robotCount())
                .forEach(robot -> markSilent(robot, true)));
        Set<Integer> siteIndexes = sites.stream().map(FleetLayout.Site::index).collect(Collectors.toSet());
        return layout.getCohorts().stream()
                .filter(cohort -> siteIndexes.contains(cohort.siteIndex()))
                .map(cohort -> new HistoryRow(
                        cohort.siteName(),
                        cohort.hardwareRevision(),
                        cohort.task(),
                        startTime,
                        durationSeconds,
                        sumCohort(workingMillis, cohort) / 1_000,
                        countEvents(cohort)))
                .toList();
    }

    private EventCounts countEvents(Cohort cohort) {
        long pickFailures = sumCohort(incidentCounts[MetricTable.PICK_FAILURE], cohort);
        return new EventCounts(
                sumCohort(incidentCounts[MetricTable.TAKEOVER], cohort),
                sumCohort(incidentCounts[MetricTable.STUCK], cohort),
                sumCohort(incidentCounts[MetricTable.SAFETY_STOP], cohort),
                pickFailures,
                Math.max(pickFailures, pickAttemptCounts[cohort.index()]));
    }

    private static long sumCohort(long[] valuesByRobot, Cohort cohort) {
        return Arrays.stream(valuesByRobot, cohort.firstRobot(), cohort.firstRobot() + cohort.robotCount())
                .sum();
    }
}
