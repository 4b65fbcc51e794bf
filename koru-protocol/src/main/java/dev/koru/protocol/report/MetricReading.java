package dev.koru.protocol.report;

/** An increment of a named counter, or one measured value. A report can have several readings of one name. */
public record MetricReading(String name, boolean isCounter, double value) {
    public MetricReading {
        MetricNames.checkName(name);
        if (isCounter && !(value >= 0 && value <= RobotLimits.MAX_EVENT_COUNT && value == Math.rint(value))) {
            throw new IllegalArgumentException(
                    name + " is " + value + ", expected an integer from 0 to " + RobotLimits.MAX_EVENT_COUNT);
        }
        if (!Double.isFinite(value)) {
            throw new IllegalArgumentException(name + " is " + value + ", expected a finite number");
        }
    }

    public static MetricReading ofCount(String name, int count) {
        return new MetricReading(name, true, count);
    }

    /** The value is stored with three significant digits. */
    public static MetricReading ofValue(String name, double value) {
        return new MetricReading(name, false, value);
    }
}
