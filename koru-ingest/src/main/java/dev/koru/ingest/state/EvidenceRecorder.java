package dev.koru.ingest.state;

import dev.koru.gate.count.PartitionCounter;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricSummaryReader;
import java.util.List;
import java.util.function.ToIntFunction;

/** Passes summaries and their named metrics to the gate's counter, and records their raw events. */
final class EvidenceRecorder implements MetricSummaryReader.Listener {
    private static final int NO_METRIC = -1;

    private final PartitionCounter counter;
    private final PartitionState state;
    private final int[][] handlesByNames;
    private final int[][] incidentMetricIdsByNames;

    // The latest summary.
    private int slot;
    private int robotId;
    private long modelId;
    private int namesIndex;

    /** {@code nameLists} are those of one batch. */
    EvidenceRecorder(PartitionState state, List<MetricNames> nameLists) {
        counter = state.counter;
        this.state = state;
        handlesByNames = resolveNames(nameLists, counter::findHandle);
        incidentMetricIdsByNames =
                resolveNames(nameLists, name -> state.incidentMetricIds.getOrDefault(name, NO_METRIC));
    }

    /** Names the source of the summaries and metrics that follow. */
    void selectSource(int newSlot, int newRobotId, long newModelId, int newNamesIndex) {
        slot = newSlot;
        robotId = newRobotId;
        modelId = newModelId;
        namesIndex = newNamesIndex;
    }

    /** See {@link PartitionCounter#addSummary}. */
    void addSummary(
            long endMillis,
            int intervalMillis,
            int workingMillis,
            int takeoverCount,
            int stuckCount,
            int safetyStopCount,
            int pickFailureCount,
            int pickAttemptCount,
            int flags) {
        counter.addSummary(
                robotId,
                modelId,
                endMillis,
                intervalMillis,
                workingMillis,
                takeoverCount,
                stuckCount,
                safetyStopCount,
                pickFailureCount,
                pickAttemptCount,
                flags);
        state.tally.addWork(workingMillis);
        state.recordEvents(slot, modelId, BuiltInMetrics.TAKEOVER, takeoverCount);
        state.recordEvents(slot, modelId, BuiltInMetrics.STUCK, stuckCount);
        state.recordEvents(slot, modelId, BuiltInMetrics.SAFETY_STOP, safetyStopCount);
        state.recordEvents(slot, modelId, BuiltInMetrics.PICK_FAILURE, pickFailureCount);
        state.recordEvents(slot, modelId, BuiltInMetrics.CRASH, Integer.bitCount(flags & PartitionCounter.CRASHED));
    }

    boolean isIncident(int nameIndex) {
        return incidentMetricIdsByNames[namesIndex][nameIndex] != NO_METRIC;
    }

    @Override
    public void onCounter(int nameIndex, int count) {
        counter.addCounter(handlesByNames[namesIndex][nameIndex], count);
        if (isIncident(nameIndex)) {
            state.recordEvents(slot, modelId, incidentMetricIdsByNames[namesIndex][nameIndex], count);
        }
    }

    @Override
    public void onValues(int nameIndex, int count, double maximum, double sample) {
        counter.addValues(handlesByNames[namesIndex][nameIndex], count, maximum, sample);
    }

    private static int[][] resolveNames(List<MetricNames> nameLists, ToIntFunction<String> resolver) {
        return nameLists.stream()
                .map(names -> names.names().stream().mapToInt(resolver).toArray())
                .toArray(int[][]::new);
    }
}
