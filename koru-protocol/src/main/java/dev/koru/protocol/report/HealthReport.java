package dev.koru.protocol.report;

import java.util.List;

/** What a robot's control process observed during one interval. */
public record HealthReport(
        int intervalMillis,
        boolean working,
        int stuckCount,
        int safetyStopCount,
        int takeoverCount,
        int pickFailureCount,
        int pickAttemptCount,
        List<MetricReading> readings) {
    public HealthReport {
        readings = List.copyOf(readings);
        checkRange("the number of readings", readings.size(), RobotLimits.MAX_READINGS_PER_REPORT);
        if (readings.size() > MetricNames.MAX_COUNT) {
            checkRange(
                    "the number of metric names",
                    readings.stream().map(MetricReading::name).distinct().count(),
                    MetricNames.MAX_COUNT);
        }
        checkRange("interval_millis", intervalMillis, RobotLimits.MAX_INTERVAL_MILLIS);
        checkRange("stuck_count", stuckCount, RobotLimits.MAX_EVENT_COUNT);
        checkRange("safety_stop_count", safetyStopCount, RobotLimits.MAX_EVENT_COUNT);
        checkRange("takeover_count", takeoverCount, RobotLimits.MAX_EVENT_COUNT);
        checkRange("pick_failure_count", pickFailureCount, RobotLimits.MAX_EVENT_COUNT);
        checkRange("pick_attempt_count", pickAttemptCount, RobotLimits.MAX_EVENT_COUNT);
    }

    /** Creates a report without named metrics. */
    public HealthReport(
            int intervalMillis,
            boolean working,
            int stuckCount,
            int safetyStopCount,
            int takeoverCount,
            int pickFailureCount,
            int pickAttemptCount) {
        this(
                intervalMillis,
                working,
                stuckCount,
                safetyStopCount,
                takeoverCount,
                pickFailureCount,
                pickAttemptCount,
                List.of());
    }

    /** Returns whether a built-in incident or a named counter has an event. */
    public boolean hasEvents() {
        for (int index = 0; index < readings.size(); index++) {
            if (readings.get(index).isCounter() && readings.get(index).value() > 0) {
                return true;
            }
        }
        return stuckCount + safetyStopCount + takeoverCount + pickFailureCount > 0;
    }

    public HealthReport withIntervalMillis(int newIntervalMillis) {
        return new HealthReport(
                newIntervalMillis,
                working,
                stuckCount,
                safetyStopCount,
                takeoverCount,
                pickFailureCount,
                pickAttemptCount,
                readings);
    }

    public HealthReport withReadings(List<MetricReading> newReadings) {
        return new HealthReport(
                intervalMillis,
                working,
                stuckCount,
                safetyStopCount,
                takeoverCount,
                pickFailureCount,
                pickAttemptCount,
                newReadings);
    }

    /** Throws {@link IllegalArgumentException} unless {@code value} is between 0 and {@code maximum}. */
    public static void checkRange(String name, long value, long maximum) {
        if (value < 0 || value > maximum) {
            throw new IllegalArgumentException(name + " is " + value + ", expected 0 to " + maximum);
        }
    }
}
