package dev.koru.ingest.state;

import dev.koru.ingest.segment.EncodedBlock;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricTag;
import dev.koru.protocol.report.ReportCursor;
import dev.koru.protocol.wire.Attribution;
import dev.koru.protocol.wire.CriticalMetric;
import java.util.BitSet;
import java.util.Map;

/** Finds the raw reports of one source that have a critical event of a monitored rollout. */
final class CriticalEventFilter {
    private final BitSet metricIds = new BitSet(0);
    private final Map<String, Integer> metricIdsByName;

    CriticalEventFilter(PartitionState state, long modelId, Attribution attribution) {
        metricIdsByName = state.incidentMetricIds;
        for (CriticalMetric metric : state.configuration.getCriticalMetricsList()) {
            if (metric.getModelId() == modelId
                    || attribution.getComponentModelsList().stream()
                            .anyMatch(model -> model.getModelId() == metric.getModelId())) {
                metricIds.set(metric.getMetricId());
            }
        }
    }

    boolean hasMetrics() {
        return !metricIds.isEmpty();
    }

    boolean containsEvent(EncodedBlock block, MetricNames names) {
        for (ReportCursor cursor = block.openCursor(); cursor.hasRemaining(); ) {
            if (hasBuiltInEvent(cursor.readFixedFields()) || hasNamedEvent(cursor, names)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasBuiltInEvent(HealthReport report) {
        return (report.takeoverCount() > 0 && metricIds.get(BuiltInMetrics.TAKEOVER))
                || (report.stuckCount() > 0 && metricIds.get(BuiltInMetrics.STUCK))
                || (report.safetyStopCount() > 0 && metricIds.get(BuiltInMetrics.SAFETY_STOP))
                || (report.pickFailureCount() > 0 && metricIds.get(BuiltInMetrics.PICK_FAILURE));
    }

    private boolean hasNamedEvent(ReportCursor cursor, MetricNames names) {
        while (cursor.hasReading()) {
            int tag = cursor.readReading();
            if (MetricTag.isCounter(tag) && cursor.getReadingCode() > 0) {
                Integer metricId = metricIdsByName.get(names.names().get(MetricTag.getNameIndex(tag)));
                if (metricId != null && metricIds.get(metricId)) {
                    return true;
                }
            }
        }
        return false;
    }
}
