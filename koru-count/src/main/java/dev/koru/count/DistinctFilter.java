package dev.koru.count;

/** The size of the filter that drops an event if its robot had one of the cohort's latest counted events. */
public final class DistinctFilter {
    static final int MAX_DEPTH = 3;

    private DistinctFilter() {}

    /** Returns the share of debounced events that pass if all {@code robotCount} robots have the same rate. */
    public static double getPassingShare(int robotCount) {
        return 1 - (double) getDepth(robotCount) / Math.max(1, robotCount);
    }

    /** Returns the number of latest events whose robots are blocked. Most robots always stay unblocked. */
    public static int getDepth(int robotCount) {
        return Math.min(MAX_DEPTH, (robotCount - 1) / 2);
    }
}
