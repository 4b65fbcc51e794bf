package dev.koru.gate.state;

import dev.koru.gate.proto.ProbedMetricsRecord;
import java.util.stream.IntStream;

/** The dense metrics that a probe has tested in the current stage. Its looks repeat their anomalies, which start no second one. */
public final class ProbedMetrics {
    private static final String KEY = "probed-metrics";

    private ProbedMetrics() {}

    /** Records the end of a probe of an anomaly in a pooled scope. */
    public static void addProbe(RolloutContext context, int suspected, IntStream testedMetrics, boolean cleared) {
        ProbedMetricsRecord.Builder record = readRecord(context).toBuilder()
                .setStageStartMillis(context.stage.getRecord().getStartMillis());
        testedMetrics
                .filter(metric -> !record.getMetricsList().contains(metric))
                .forEach(record::addMetrics);
        if (!cleared && !record.getUndecidedMetricsList().contains(suspected)) {
            record.addUndecidedMetrics(suspected);
        }
        context.records.writeRecord(KEY, record.build());
    }

    public static boolean isProbed(RolloutContext context, int metric) {
        return readRecord(context).getMetricsList().contains(metric);
    }

    public static boolean isUndecided(RolloutContext context, int metric) {
        return readRecord(context).getUndecidedMetricsList().contains(metric);
    }

    private static ProbedMetricsRecord readRecord(RolloutContext context) {
        return context.records
                .readRecord(KEY, ProbedMetricsRecord.parser())
                .filter(record -> record.getStageStartMillis()
                        == context.stage.getRecord().getStartMillis())
                .orElseGet(ProbedMetricsRecord::getDefaultInstance);
    }
}
