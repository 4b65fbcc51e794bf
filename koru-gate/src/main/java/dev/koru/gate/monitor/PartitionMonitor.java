package dev.koru.gate.monitor;

import dev.koru.gate.Metric;
import dev.koru.gate.StoredFormat;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.proto.MonitorSnapshot;
import dev.koru.gate.proto.Scores;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Turns a partition's deduplicated summaries into the state changes and events of an {@link EventMonitor}. Replicas
 * that make the same calls have the same state, with or without a snapshot in between. All times are on the partition's
 * log clock. Not thread-safe.
 */
public final class PartitionMonitor {
    /**
     * A robot is silent, and a summary is late, after this long. Using one value for both leaves no blind spot: an event
     * is either scored or falls into a gap that is scored as silence.
     */
    public static final long SILENCE_TIMEOUT_MILLIS = 10_000;

    private static final long SCAN_INTERVAL_MILLIS = 1000;

    private final EventMonitor events = new EventMonitor();
    private long watermarkMillis;
    private long silenceMaskedUntilMillis;

    /**
     * Parses the serialized result of {@link #createSnapshot}.
     *
     * @throws IllegalArgumentException if {@code snapshot} is malformed
     */
    public static PartitionMonitor fromSnapshot(byte[] snapshot) {
        MonitorSnapshot state = StoredFormat.parseMessage(
                "monitor snapshot", MonitorSnapshot.parser(), MonitorSnapshot::getFormatVersion, snapshot);
        PartitionMonitor monitor = new PartitionMonitor();
        monitor.watermarkMillis = state.getWatermarkMillis();
        monitor.silenceMaskedUntilMillis = state.getSilenceMaskedUntilMillis();
        monitor.events.restoreState(state);
        return monitor;
    }

    /** See {@link EventMonitor#configure}. */
    public void configure(List<MonitoredCohort> cohorts, List<MonitoredRollout> rollouts) {
        events.configure(cohorts, rollouts);
    }

    /**
     * Scores one summary. Several events of a metric in one summary are one incident. Allocates only if the summary has
     * an event.
     *
     * @param endMillis the end of the interval that the summary covers
     * @return false if the summary was ignored, because it is late or its robot is unknown
     */
    public boolean addSummary(
            int robotId,
            long endMillis,
            int workingMillis,
            long modelId,
            int takeoverCount,
            int stuckCount,
            int safetyStopCount,
            int pickFailureCount,
            int pickAttemptCount,
            boolean crashedOrSelfReverted) {
        RobotState robot = events.getInventory().findRobot(robotId);
        if (robot == null || endMillis < watermarkMillis - SILENCE_TIMEOUT_MILLIS) {
            return false;
        }
        events.advanceTime(endMillis);
        boolean newest = endMillis >= robot.lastSummaryMillis;
        boolean endsWorking = newest ? workingMillis > 0 : robot.activity == RobotState.Activity.WORKING;
        long finalModelId = newest ? modelId : robot.modelId;
        robot.lastSummaryMillis = Math.max(robot.lastSummaryMillis, endMillis);

        // An event can be the reason why the robot stopped working, so it becomes idle only after the scoring.
        events.setRobotState(robotId, workingMillis > 0 || robot.activity == RobotState.Activity.WORKING, modelId);
        addEventIf(takeoverCount > 0, robotId, Metric.TAKEOVER);
        addEventIf(stuckCount > 0, robotId, Metric.STUCK);
        addEventIf(safetyStopCount > 0, robotId, Metric.SAFETY_STOP);
        addEventIf(pickFailureCount > 0, robotId, Metric.PICK_FAILURE);
        addEventIf(crashedOrSelfReverted, robotId, Metric.CRASH);
        events.addPickAttempts(robotId, pickAttemptCount);
        events.setRobotState(robotId, endsWorking, finalModelId);
        return true;
    }

    /** Loads the state that {@link #addSummary} reads into the CPU cache. The result has no meaning. */
    public long touchRobot(int robotId) {
        RobotState robot = events.getInventory().findRobot(robotId);
        return robot == null ? 0 : robot.id + robot.cohort.id + robot.cohort.getReachableCount() + robot.cohort.site.id;
    }

    /** Declares that every summary that reached a gateway by {@code newWatermarkMillis} has been added. */
    public void advanceWatermark(long newWatermarkMillis) {
        if (newWatermarkMillis <= watermarkMillis) {
            return;
        }
        if (newWatermarkMillis - watermarkMillis > SILENCE_TIMEOUT_MILLIS / 2) {
            // The partition itself has stalled, and the robots may still be reconnecting.
            maskSilence(newWatermarkMillis + SILENCE_TIMEOUT_MILLIS);
        }
        boolean scanDue = newWatermarkMillis / SCAN_INTERVAL_MILLIS > watermarkMillis / SCAN_INTERVAL_MILLIS;
        watermarkMillis = newWatermarkMillis;
        events.advanceTime(watermarkMillis);
        if (scanDue) {
            expireSilentRobots();
            events.refreshTotals();
        }
    }

    /** Does not treat robots that time out before the watermark passes {@code untilMillis} as evidence. */
    public void maskSilence(long untilMillis) {
        silenceMaskedUntilMillis = Math.max(silenceMaskedUntilMillis, untilMillis);
    }

    /** See {@link EventMonitor#getEvidenceVersion}. */
    public long getEvidenceVersion() {
        return events.getEvidenceVersion();
    }

    /** See {@link EventMonitor#getScores}. */
    public Scores getScores(long rolloutId) {
        return events.getScores(rolloutId);
    }

    public FleetHistory exportHistory() {
        return events.exportHistory();
    }

    /** See {@link EventMonitor#captureHistory}. */
    public Supplier<FleetHistory> captureHistory() {
        return events.captureHistory();
    }

    /** See {@link EventMonitor#importHistory}. */
    public void importHistory(FleetHistory history) {
        events.importHistory(history);
    }

    /** Returns the whole state, configuration included. */
    public MonitorSnapshot createSnapshot() {
        return events.saveState()
                .setWatermarkMillis(watermarkMillis)
                .setSilenceMaskedUntilMillis(silenceMaskedUntilMillis)
                .build();
    }

    private void addEventIf(boolean occurred, int robotId, Metric metric) {
        if (occurred) {
            events.addEvent(robotId, metric);
        }
    }

    private void expireSilentRobots() {
        List<RobotState> expired = new ArrayList<>();
        for (CohortState cohort : events.getInventory().getCohorts()) {
            for (RobotState robot : cohort.robots) {
                if (robot.isReachable() && robot.lastSummaryMillis < watermarkMillis - SILENCE_TIMEOUT_MILLIS) {
                    expired.add(robot);
                }
            }
        }
        expired.sort(Comparator.comparingLong(robot -> robot.lastSummaryMillis));
        for (RobotState robot : expired) {
            if (watermarkMillis <= silenceMaskedUntilMillis) {
                events.markOffline(robot);
            } else {
                events.markSilent(robot.id);
            }
        }
    }
}
