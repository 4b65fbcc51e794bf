package dev.koru.count;

import dev.koru.count.proto.CounterSnapshot;
import dev.koru.protocol.BuiltInMetrics;
import java.util.Arrays;

/** Drops an event if its robot had one of the cohort's latest counted events. */
public final class DistinctFilter {
    private static final int MAX_DEPTH = 3;

    /** By metric id, the robots of the latest counted events, newest first. A robot's number is its id plus 1. */
    private int[] recentRobotNumbers = new int[MAX_DEPTH * (BuiltInMetrics.CRASH + 1)];

    DistinctFilter() {}

    /** Returns the share of debounced events that pass if all {@code robotCount} robots have the same rate. */
    public static double getPassingShare(int robotCount) {
        return 1 - (double) getDepth(robotCount) / Math.max(1, robotCount);
    }

    /** Returns the number of latest events whose robots are blocked. Most robots always stay unblocked. */
    public static int getDepth(int robotCount) {
        return Math.min(MAX_DEPTH, (robotCount - 1) / 2);
    }

    /** Records a debounced event in a cohort of at most {@code maxRobotCount} robots, and returns whether it passes. */
    boolean acceptEvent(int robotId, int metricId, CohortCounts cohort, int maxRobotCount) {
        int offset = metricId * MAX_DEPTH;
        if (offset >= recentRobotNumbers.length) {
            recentRobotNumbers = Arrays.copyOf(recentRobotNumbers, offset + MAX_DEPTH);
        }
        for (int i = getDepth(maxRobotCount) - 1; i >= 0; i--) {
            if (recentRobotNumbers[offset + i] == robotId + 1
                    && i
                            < getDepth(cohort.getRobotCount(RobotGauge.REPORTING)
                                    + cohort.getRobotCount(RobotGauge.SILENT))) {
                return false;
            }
        }
        for (int i = MAX_DEPTH - 1; i > 0; i--) {
            recentRobotNumbers[offset + i] = recentRobotNumbers[offset + i - 1];
        }
        recentRobotNumbers[offset] = robotId + 1;
        return true;
    }

    int prefetchRobots() {
        return recentRobotNumbers[recentRobotNumbers.length - 1];
    }

    void saveState(CounterSnapshot.Cohort.Builder state) {
        Arrays.stream(recentRobotNumbers).forEach(state::addRecentRobotNumbers);
    }

    void restoreState(CounterSnapshot.Cohort state) {
        recentRobotNumbers = state.getRecentRobotNumbersList().stream()
                .mapToInt(Integer::intValue)
                .toArray();
    }
}
