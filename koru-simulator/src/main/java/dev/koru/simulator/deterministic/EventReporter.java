package dev.koru.simulator.deterministic;

import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricReading;
import dev.koru.simulator.history.ExactGateCounts;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Replaces the reports of one robot by some with frequent events and occasional gaps, and counts what it submits. */
final class EventReporter {
    static final String TAKEOVER = "takeover";
    static final String SAFETY_STOP = "safety_stop";
    static final String COLLISION = "collision";
    static final String SLIP = "slip";

    private final Simulation simulation;
    private final VirtualRobot robot;
    private final VirtualModel candidate;
    private final Map<String, Long> eventCounts = new HashMap<>();
    private final Map<String, Long> candidateEventCounts = new HashMap<>();
    private final Map<Integer, Map<String, Long>> eventCountsByCohort = new HashMap<>();

    /** The events that wait for a cohort: those of the current report, or all before the robot's first directive. */
    private final Map<String, Long> unassignedEventCounts = new HashMap<>();

    private long reportCount;
    private long gapReportCount;
    private boolean ranCandidate;
    private boolean stopped;
    private boolean paused;

    /** {@code robot} must not have reported yet. */
    EventReporter(Simulation simulation, VirtualRobot robot, VirtualModel candidate) {
        this.simulation = simulation;
        this.robot = robot;
        this.candidate = candidate;
        robot.stopReporting();
        simulation.schedule(Duration.ofMillis(simulation.getRandom().nextLong(1000)), this::reportPeriodically);
    }

    /** Reports without events from now on. */
    void stopEvents() {
        stopped = true;
    }

    /** Submits no further report, except in {@link #submitCriticalEvents}. */
    void pauseReports() {
        paused = true;
    }

    boolean runsCandidate() {
        return robot.isRunning(candidate.getDigest());
    }

    /** Submits a report with {@code eventCount} events of each critical metric, and does not count it. */
    void submitCriticalEvents(int eventCount) {
        robot.getRobot().submitReport(createReport(0, eventCount, eventCount, 0));
    }

    long countEvents(String metric) {
        return eventCounts.getOrDefault(metric, 0L);
    }

    ExactGateCounts.RobotRecord getRecord() {
        return new ExactGateCounts.RobotRecord(
                robot.getMachine().getName(),
                reportCount,
                gapReportCount,
                robot.getRobot().getHistory().getReports().getUnsyncedCount(),
                Map.copyOf(eventCounts),
                Map.copyOf(candidateEventCounts),
                Map.copyOf(eventCountsByCohort));
    }

    private void reportPeriodically() {
        simulation.schedule(Duration.ofSeconds(1), this::reportPeriodically);
        boolean hasSwitched = ranCandidate != runsCandidate();
        ranCandidate = runsCandidate();
        if (paused || !robot.getRobot().isRunning()) {
            return;
        }
        if (!stopped && simulation.getRandom().nextInt(30) == 0) {
            int lostCount = simulation.getRandom().nextInt(1, 4);
            gapReportCount += lostCount;
            robot.getRobot().submitGap(lostCount);
        }
        reportCount++;
        // A report that spans a switch belongs to either model.
        robot.getRobot()
                .submitReport(
                        stopped || hasSwitched
                                ? createReport(0, 0, 0, 0)
                                : createReport(
                                        drawEvent(TAKEOVER),
                                        drawEvent(SAFETY_STOP),
                                        drawEvent(COLLISION),
                                        drawEvent(SLIP)));
        robot.getRobot().findStableCohortId().ifPresent(this::assignEvents);
    }

    private void assignEvents(int stableCohortId) {
        Map<String, Long> cohortCounts = eventCountsByCohort.computeIfAbsent(stableCohortId, id -> new HashMap<>());
        unassignedEventCounts.forEach((metric, count) -> cohortCounts.merge(metric, count, Long::sum));
        unassignedEventCounts.clear();
    }

    private int drawEvent(String metric) {
        if (simulation.getRandom().nextInt(3) > 0) {
            return 0;
        }
        eventCounts.merge(metric, 1L, Long::sum);
        unassignedEventCounts.merge(metric, 1L, Long::sum);
        candidateEventCounts.merge(metric, ranCandidate ? 1L : 0L, Long::sum);
        return 1;
    }

    private static HealthReport createReport(
            int takeoverCount, int safetyStopCount, int collisionCount, int slipCount) {
        return new HealthReport(1000, true, 0, safetyStopCount, takeoverCount, 0, 0)
                .withReadings(List.of(
                        MetricReading.ofCount(COLLISION, collisionCount), MetricReading.ofCount(SLIP, slipCount)));
    }
}
