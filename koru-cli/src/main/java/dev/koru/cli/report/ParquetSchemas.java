package dev.koru.cli.report;

import static dev.koru.cli.report.ParquetField.ofDouble;
import static dev.koru.cli.report.ParquetField.ofFlag;
import static dev.koru.cli.report.ParquetField.ofGroup;
import static dev.koru.cli.report.ParquetField.ofList;
import static dev.koru.cli.report.ParquetField.ofLong;
import static dev.koru.cli.report.ParquetField.ofMap;
import static dev.koru.cli.report.ParquetField.ofText;
import static dev.koru.cli.report.ParquetField.ofTime;

import dev.koru.api.report.EventCounts;
import dev.koru.api.report.HourlySum;
import dev.koru.api.report.MetricTotal;
import dev.koru.api.report.StoredReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** The columns of Parquet exports. They have the names of the CSV columns. */
final class ParquetSchemas {
    static final List<ParquetField<StoredReport, ?>> REPORTS = joinFields(
            List.of(
                    ofText("robot_id", StoredReport::robotId),
                    ofText("site", StoredReport::site),
                    ofText("hardware_revision", StoredReport::hardwareRevision),
                    ofText("task", StoredReport::task),
                    ofText("component", StoredReport::component),
                    ofText("rollout", StoredReport::rollout),
                    ofText("arm", StoredReport::arm),
                    ofText("model", StoredReport::model),
                    ofText("model_id", StoredReport::modelId),
                    ofText("session_id", StoredReport::sessionId),
                    ofLong("sequence", StoredReport::sequence),
                    ofTime("received_at", StoredReport::receivedAt),
                    ofLong("age_millis", StoredReport::ageMillis),
                    ofLong("interval_millis", StoredReport::intervalMillis),
                    ofFlag("working", StoredReport::working),
                    ofFlag("late", StoredReport::late),
                    ofFlag("posted", StoredReport::posted)),
            StoredReport::events,
            List.of(
                    ofMap("counters", StoredReport::counters, ofLong("value", Map.Entry::getValue)),
                    ofMap(
                            "values",
                            StoredReport::values,
                            ofList("value", Map.Entry::getValue, ofDouble("element", (Double value) -> value)))));

    static final List<ParquetField<HourlySum, ?>> HOURLY_SUMS = joinFields(
            List.of(
                    ofTime("start_time", sum -> sum.group().startTime()),
                    ofText("site", sum -> sum.group().site()),
                    ofText("hardware_revision", sum -> sum.group().hardwareRevision()),
                    ofText("task", sum -> sum.group().task()),
                    ofText("model", sum -> sum.group().model()),
                    ofText("model_id", sum -> sum.group().modelId()),
                    ofLong("report_count", HourlySum::reportCount),
                    ofLong("late_report_count", HourlySum::lateReportCount),
                    ofDouble("working_seconds", sum -> sum.workingMillis() / 1000.0)),
            HourlySum::events,
            List.of(
                    ofMap(
                            "counters",
                            sum -> indexMetrics(sum, true),
                            ofLong("value", entry -> Math.round(entry.getValue().sum()))),
                    ofMap(
                            "values",
                            sum -> indexMetrics(sum, false),
                            ofGroup(
                                    "value",
                                    Map.Entry::getValue,
                                    List.of(
                                            ofLong("count", MetricTotal::readingCount),
                                            ofDouble("mean", MetricTotal::computeMean))))));

    private ParquetSchemas() {}

    private static <T> List<ParquetField<T, ?>> joinFields(
            List<ParquetField<T, ?>> leadingFields,
            Function<T, EventCounts> events,
            List<ParquetField<T, ?>> metricFields) {
        List<ParquetField<T, ?>> fields = new ArrayList<>(leadingFields);
        fields.add(ofLong("takeovers", row -> events.apply(row).takeovers()));
        fields.add(ofLong("stuck_events", row -> events.apply(row).stuckEvents()));
        fields.add(ofLong("safety_stops", row -> events.apply(row).safetyStops()));
        fields.add(ofLong("pick_failures", row -> events.apply(row).pickFailures()));
        fields.add(ofLong("pick_attempts", row -> events.apply(row).pickAttempts()));
        fields.addAll(metricFields);
        return List.copyOf(fields);
    }

    private static Map<String, MetricTotal> indexMetrics(HourlySum sum, boolean counters) {
        Map<String, MetricTotal> totals = new TreeMap<>();
        sum.metrics().stream()
                .filter(total -> total.counter() == counters)
                .forEach(total -> totals.put(total.name(), total));
        return totals;
    }
}
