package dev.koru.gate.rollout;

/**
 * A slow detector of the fleet that also counts the events which the distinct filter drops. The others miss a candidate that
 * is far worse on one or two robots of each cohort, because in one cohort that looks like faulty hardware.
 */
final class RepeatDetector {
    private static final double MIN_WINDOW_EXPECTED_COUNT = 10;

    private final RolloutContext context;

    // All by metric. A run is the windows since the score was last 0.
    private final double[] windowCounts;
    private final double[] windowExpectedCounts;
    private final double[] scores;
    private final double[] runCounts;
    private final double[] runExpectedCounts;

    RepeatDetector(RolloutContext context) {
        this.context = context;
        int metricCount = context.layout.getIncidentMetricCount();
        windowCounts = new double[metricCount];
        windowExpectedCounts = new double[metricCount];
        scores = new double[metricCount];
        runCounts = new double[metricCount];
        runExpectedCounts = new double[metricCount];
    }

    /** Adds an event that passed the debounce. */
    void addEvent(int metric) {
        windowCounts[metric]++;
    }

    /** Adds the counted events that {@code cohort} should have had in this window. */
    void addExpectedEvents(int cohort, int metric, double count) {
        windowExpectedCounts[metric] += count * context.baselines.getDebouncedRatio(metric, cohort);
    }

    void resetScore(int metric) {
        scores[metric] = 0;
        runCounts[metric] = 0;
        runExpectedCounts[metric] = 0;
    }

    void finishWindow() {
        for (int metric = 0; metric < scores.length; metric++) {
            // One faulty robot would dominate a few events.
            if (windowExpectedCounts[metric] >= MIN_WINDOW_EXPECTED_COUNT && !context.layout.isAvailability(metric)) {
                scoreWindow(metric);
            }
            windowCounts[metric] = 0;
            windowExpectedCounts[metric] = 0;
        }
    }

    private void scoreWindow(int metric) {
        scores[metric] += SlowDetectors.scoreWindow(windowCounts[metric], windowExpectedCounts[metric]);
        runCounts[metric] += windowCounts[metric];
        runExpectedCounts[metric] += windowExpectedCounts[metric];
        if (scores[metric] >= Cusum.THRESHOLD) {
            context.alarms.raiseAlarm(Alarm.ofSuspicion(
                    context.layout.getFleetScope(), metric, runCounts[metric], runExpectedCounts[metric]));
        }
        if (scores[metric] <= 0 || scores[metric] >= Cusum.THRESHOLD) {
            resetScore(metric);
        }
    }
}
