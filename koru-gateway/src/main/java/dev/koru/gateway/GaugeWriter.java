package dev.koru.gateway;

import dev.koru.protocol.wire.RobotGauges;
import java.util.HashMap;
import java.util.Map;

/** Counts robots by cohort and model. */
final class GaugeWriter {
    private record RowKey(int cohortId, long modelId) {}

    private final RobotGauges.Builder gauges = RobotGauges.newBuilder();
    private final Map<RowKey, Integer> rowIndexes = new HashMap<>();
    private final Map<Long, Integer> modelIndexes = new HashMap<>();

    void addRobot(int cohortId, long modelId, boolean working) {
        int row = rowIndexes.computeIfAbsent(new RowKey(cohortId, modelId), this::addRow);
        gauges.setReportingCounts(row, gauges.getReportingCounts(row) + 1)
                .setWorkingCounts(row, gauges.getWorkingCounts(row) + (working ? 1 : 0));
    }

    RobotGauges.Builder getGauges() {
        return gauges;
    }

    private int addRow(RowKey key) {
        int modelIndex = modelIndexes.computeIfAbsent(
                key.modelId(), id -> gauges.addModelIds(id).getModelIdsCount() - 1);
        gauges.addCohortIds(key.cohortId())
                .addModelIndexes(modelIndex)
                .addReportingCounts(0)
                .addWorkingCounts(0);
        return gauges.getCohortIdsCount() - 1;
    }
}
