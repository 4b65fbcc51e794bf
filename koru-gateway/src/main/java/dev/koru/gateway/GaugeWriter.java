package dev.koru.gateway;

import dev.koru.protocol.Components;
import dev.koru.protocol.wire.RobotGauges;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Counts robots by cohort and model. */
final class GaugeWriter {
    private record RowKey(int cohortId, long modelId) {}

    private final RobotGauges.Builder gauges = RobotGauges.newBuilder();
    private final Map<RowKey, Integer> rowIndexes = new HashMap<>();
    private final Map<Long, Integer> modelIndexes = new HashMap<>();
    private final Map<String, GaugeWriter> components = new TreeMap<>();

    /** Returns the writer for the models of {@code component}. This one has those of "main". */
    GaugeWriter getComponent(String component) {
        return component.equals(Components.MAIN)
                ? this
                : components.computeIfAbsent(component, absent -> new GaugeWriter());
    }

    void addRobot(int cohortId, long modelId, boolean working) {
        int row = rowIndexes.computeIfAbsent(new RowKey(cohortId, modelId), this::addRow);
        gauges.setReportingCounts(row, gauges.getReportingCounts(row) + 1)
                .setWorkingCounts(row, gauges.getWorkingCounts(row) + (working ? 1 : 0));
    }

    RobotGauges.Crashes.Builder addCrashes() {
        return gauges.addCrashesBuilder();
    }

    RobotGauges.Builder getGauges() {
        components.forEach((name, writer) ->
                gauges.putComponentGauges(name, writer.getGauges().build()));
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
