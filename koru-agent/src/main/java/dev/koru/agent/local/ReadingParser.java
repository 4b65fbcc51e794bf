package dev.koru.agent.local;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.Validation;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.report.RobotLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the named metrics of one report. An invalid one costs only itself. */
final class ReadingParser {
    private final Consumer<String> onOmitted;
    private final List<MetricReading> readings = new ArrayList<>();
    private int nameCount;

    ReadingParser(Consumer<String> onOmitted) {
        this.onOmitted = onOmitted;
    }

    List<MetricReading> parseReadings(ControlRequest.Report report) {
        addMetrics("counters", report.counters(), true);
        report.otherFields().forEach((name, value) -> {
            if (name.endsWith("_count")) {
                addMetric(name, value, true);
            } else {
                onOmitted.accept(Validation.quote(name) + " is an unknown field; metrics belong in counters or values");
            }
        });
        addMetrics("values", report.values(), false);
        return readings;
    }

    private void addMetrics(String fieldName, @Nullable JsonNode metrics, boolean areCounters) {
        if (metrics != null && metrics.isObject()) {
            metrics.properties().forEach(metric -> addMetric(metric.getKey(), metric.getValue(), areCounters));
        } else if (metrics != null && !metrics.isNull()) {
            onOmitted.accept(fieldName + " is not an object");
        }
    }

    private void addMetric(String name, JsonNode content, boolean isCounter) {
        int previousSize = readings.size();
        for (JsonNode value : content.isArray() ? content : List.of(content)) {
            try {
                HealthReport.checkRange("the number of metric names", nameCount + 1L, MetricNames.MAX_COUNT);
                HealthReport.checkRange(
                        "the number of readings", readings.size() + 1L, RobotLimits.MAX_READINGS_PER_REPORT);
                readings.add(new MetricReading(name, isCounter, value.isNumber() ? value.doubleValue() : Double.NaN));
            } catch (IllegalArgumentException e) {
                onOmitted.accept(String.valueOf(e.getMessage()));
            }
        }
        nameCount += readings.size() > previousSize ? 1 : 0;
    }
}
