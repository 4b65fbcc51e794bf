package dev.koru.simulator.fleet;

import java.util.PriorityQueue;

/** The clock and the scheduled actions of one site, in seconds. Not thread-safe. */
final class Timeline {
    private final PriorityQueue<ScheduledAction> actions = new PriorityQueue<>();
    private double nowSeconds;
    private double nextActionSeconds = Double.POSITIVE_INFINITY;
    private long nextSequence;

    private record ScheduledAction(double timeSeconds, long sequence, Runnable action)
            implements Comparable<ScheduledAction> {
        @Override
        public int compareTo(ScheduledAction other) {
            int order = Double.compare(timeSeconds, other.timeSeconds);
            return order != 0 ? order : Long.compare(sequence, other.sequence);
        }
    }

    double getNowSeconds() {
        return nowSeconds;
    }

    long getNowMillis() {
        return Math.round(nowSeconds * 1_000);
    }

    void setNowSeconds(double timeSeconds) {
        nowSeconds = timeSeconds;
    }

    void scheduleAction(double delaySeconds, Runnable action) {
        scheduleActionAt(nowSeconds + delaySeconds, action);
    }

    void scheduleActionAt(double timeSeconds, Runnable action) {
        if (timeSeconds < Double.POSITIVE_INFINITY) {
            actions.add(new ScheduledAction(timeSeconds, nextSequence++, action));
            nextActionSeconds = Math.min(nextActionSeconds, timeSeconds);
        }
    }

    double getNextActionSeconds() {
        return nextActionSeconds;
    }

    void runNextAction() {
        ScheduledAction next = actions.remove();
        nextActionSeconds =
                actions.isEmpty() ? Double.POSITIVE_INFINITY : actions.element().timeSeconds();
        nowSeconds = next.timeSeconds();
        next.action().run();
    }
}
