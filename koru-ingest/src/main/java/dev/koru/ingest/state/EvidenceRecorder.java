package dev.koru.ingest.state;

import dev.koru.count.ActivationTracker;
import dev.koru.count.PartitionCounter;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricSummaryReader;
import dev.koru.protocol.wire.ActivationCounts;
import dev.koru.protocol.wire.Attribution;
import dev.koru.protocol.wire.CohortDeparture;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    private Attribution attribution = Attribution.getDefaultInstance();
    private int namesIndex;
    private boolean hasEvents;

    /** The cohort that the reports name, if any. */
    private int namedCohortId = RobotState.NO_COHORT;

    /** The cohort of the latest summary, if the configuration has the robot in another one. It then counts only as critical events. */
    private int otherCohortId = RobotState.NO_COHORT;

    private long otherEndMillis;

    /** {@code nameLists} are those of one batch. */
    EvidenceRecorder(PartitionState state, List<MetricNames> nameLists) {
        counter = state.counter;
        this.state = state;
        handlesByNames = resolveNames(nameLists, counter::findHandle);
        incidentMetricIdsByNames =
                resolveNames(nameLists, name -> state.incidentMetricIds.getOrDefault(name, NO_METRIC));
    }

    /** Names the source of the summaries and metrics that follow. */
    void selectSource(
            int newSlot,
            int newRobotId,
            long newModelId,
            Attribution newAttribution,
            int newNamesIndex,
            int cohortNumber) {
        namedCohortId = cohortNumber - 1;
        slot = newSlot;
        robotId = newRobotId;
        modelId = newModelId;
        attribution = newAttribution;
        namesIndex = newNamesIndex;
        otherCohortId = RobotState.NO_COHORT;
        hasEvents = false;
    }

    boolean hasOtherCohort() {
        return otherCohortId != RobotState.NO_COHORT;
    }

    /** See {@link ActivationTracker#addCounts}. */
    void addCounts(long bootId, ActivationCounts counts, long endMillis, int reportCount, int workingMillis) {
        state.tally.addWork(counter.getActivations()
                .addCounts(
                        robotId, bootId, modelId, counts, endMillis, reportCount, workingMillis, this::recordEvents));
    }

    /** See {@link ActivationTracker#extendActivation}. */
    void extendActivation(long bootId, long firstSequence, int reportCount, long endMillis, int workingMillis) {
        counter.getActivations()
                .extendActivation(robotId, bootId, modelId, firstSequence, reportCount, endMillis, workingMillis);
    }

    /** Returns whether the source has had an event. */
    boolean hasEvents() {
        return hasEvents;
    }

    /** Tells the controllers if the source's reports up to {@code lastSequence} had events, which they may also have from a gateway. */
    void publishScoredEvents(long bootId, long lastSequence) {
        if (hasEvents && state.supportsActivationCounts()) {
            counter.getActivations().addScoredReports(robotId, bootId, lastSequence);
        }
    }

    /** Finds the cohort of a summary that ended at {@code endMillis}, and selects it for the calls that follow. */
    void selectCohortAt(long endMillis) {
        otherEndMillis = endMillis;
        if (namedCohortId != RobotState.NO_COHORT) {
            otherCohortId = counter.isInCohort(robotId, namedCohortId) ? RobotState.NO_COHORT : namedCohortId;
            return;
        }
        RobotState robot = state.robots.getRobot(slot);
        if (robot.departures.isEmpty()) {
            return;
        }
        Optional<CohortDeparture> departure = robot.findDepartureAfter(state.toEpochMillis(endMillis), endMillis);
        if (robot.cohortId == RobotState.NO_COHORT) {
            // A robot stays in its cohort until it learns of its move.
            departure = departure.or(() -> Optional.of(robot.departures.get(robot.departures.size() - 1)));
        }
        otherCohortId = departure.map(CohortDeparture::getCohortId).orElse(RobotState.NO_COHORT);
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
        if (otherCohortId == RobotState.NO_COHORT
                && !counter.addSummary(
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
                        flags | (attribution.getAmbiguous() ? PartitionCounter.AMBIGUOUS : 0))) {
            // The robot has left the partition, and its gateway has not learned of that.
            selectCohortAt(endMillis);
        } else if (otherCohortId != RobotState.NO_COHORT && namedCohortId != RobotState.NO_COHORT) {
            // The robot is not silent while only one of it and the partition knows of a move.
            counter.addSummary(
                    robotId,
                    modelId,
                    endMillis,
                    intervalMillis,
                    workingMillis,
                    0,
                    0,
                    0,
                    0,
                    0,
                    flags | PartitionCounter.AMBIGUOUS);
        }
        state.tally.addWork(workingMillis);
        recordEvents(BuiltInMetrics.TAKEOVER, takeoverCount);
        recordEvents(BuiltInMetrics.STUCK, stuckCount);
        recordEvents(BuiltInMetrics.SAFETY_STOP, safetyStopCount);
        recordEvents(BuiltInMetrics.PICK_FAILURE, pickFailureCount);
        recordEvents(BuiltInMetrics.CRASH, Integer.bitCount(flags & PartitionCounter.CRASHED));
    }

    /** See {@link PartitionCounter#isAdditive}. */
    boolean isAdditive(int nameIndex) {
        return counter.isAdditive(handlesByNames[namesIndex][nameIndex]);
    }

    boolean isIncident(int nameIndex) {
        return incidentMetricIdsByNames[namesIndex][nameIndex] != NO_METRIC;
    }

    @Override
    public void onCounter(int nameIndex, int count) {
        if (otherCohortId == RobotState.NO_COHORT) {
            counter.addCounter(handlesByNames[namesIndex][nameIndex], count);
        }
        if (isIncident(nameIndex)) {
            recordEvents(incidentMetricIdsByNames[namesIndex][nameIndex], count);
        }
    }

    @Override
    public void onValues(int nameIndex, int count, double maximum, double sample) {
        if (otherCohortId == RobotState.NO_COHORT) {
            counter.addValues(handlesByNames[namesIndex][nameIndex], count, maximum, sample);
        }
    }

    private void recordEvents(int metricId, int count) {
        if (count == 0 || counter.getActivations().hasAddedEvents(metricId)) {
            return;
        }
        hasEvents = true;
        state.recordEvents(slot, modelId, metricId, count);
        if (otherCohortId != RobotState.NO_COHORT) {
            long countedModelId = attribution.getAmbiguous() ? PartitionCounter.NO_MODEL_ID : modelId;
            counter.addStaleEvents(otherCohortId, metricId, otherEndMillis, countedModelId, count);
        }
        if (attribution.getCandidateRolloutId() != 0) {
            counter.addRolloutEvents(
                    hasOtherCohort() ? otherCohortId : state.robots.getRobot(slot).cohortId,
                    modelId,
                    attribution,
                    metricId,
                    count);
        }
    }

    /** Returns a batch's {@code attributions} by model index. */
    static Attribution[] listAttributions(Map<Integer, Attribution> attributions, int modelCount) {
        Attribution[] list = new Attribution[modelCount];
        Arrays.setAll(list, index -> attributions.getOrDefault(index, Attribution.getDefaultInstance()));
        return list;
    }

    private static int[][] resolveNames(List<MetricNames> nameLists, ToIntFunction<String> resolver) {
        return nameLists.stream()
                .map(names -> names.names().stream().mapToInt(resolver).toArray())
                .toArray(int[][]::new);
    }
}
