package dev.koru.ingest.state;

import dev.koru.count.ActivationTracker;
import dev.koru.count.PartitionCounter;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricSummaryReader;
import dev.koru.protocol.wire.ActivationCounts;
import dev.koru.protocol.wire.Attribution;
import dev.koru.protocol.wire.CohortDeparture;
import dev.koru.protocol.wire.ComponentModel;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;

/** Passes summaries and their named metrics to the counter of each component, and records their raw events. */
final class EvidenceRecorder implements MetricSummaryReader.Listener {
    private static final int NO_METRIC = -1;

    /** One component for which the latest summary counts. */
    private static final class Target {
        ComponentCounters.Component component;
        long modelId;
        Attribution attribution = Attribution.getDefaultInstance();

        Target(ComponentCounters.Component component) {
            this.component = component;
        }
    }

    /** That of "main", which resolves the metrics and keeps the activations for all. */
    private final PartitionCounter counter;

    private final PartitionState state;
    private final int[][] handlesByNames;
    private final int[][] incidentMetricIdsByNames;

    // The latest summary.
    private int slot;
    private int robotId;
    private final Target[] targets;
    private int targetCount;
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
        List<ComponentCounters.Component> components = state.components.listAll();
        targets = new Target[components.size()];
        Arrays.setAll(targets, index -> new Target(components.get(index)));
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
        attribution = newAttribution;
        targetCount = 0;
        addTarget(state.components.getMain(), newModelId, newAttribution);
        addComponentTargets();
        namesIndex = newNamesIndex;
        otherCohortId = RobotState.NO_COHORT;
        hasEvents = false;
    }

    boolean hasOtherCohort() {
        return otherCohortId != RobotState.NO_COHORT;
    }

    /** Declares the summary a signal, which counts only for the component that its attribution names, or else for "main". */
    void selectSignallingComponent() {
        if (attribution.getComponentModelsCount() > 0) {
            targetCount = 0;
            addComponentTargets();
        }
    }

    /** See {@link ActivationTracker#addCounts}. */
    void addCounts(long bootId, ActivationCounts counts, long endMillis, int reportCount, int workingMillis) {
        ActivationTracker.Increase increase =
                counter.getActivations().acceptCounts(robotId, bootId, counts, endMillis, reportCount, workingMillis);
        state.tally.addWork(increase.gapMillis());
        for (int index = 0; index < targetCount; index++) {
            int targetIndex = index;
            getCounter(index)
                    .getActivations()
                    .addCounts(
                            robotId,
                            targets[index].modelId,
                            increase,
                            (metricId, count) -> recordEvents(targetIndex, metricId, count));
        }
    }

    /** See {@link ActivationTracker#finishSummary}. */
    void finishSummary() {
        for (int index = 0; index < targetCount; index++) {
            getCounter(index).getActivations().finishSummary();
        }
    }

    /** See {@link ActivationTracker#tryExtendActivation}. */
    void extendActivation(long bootId, long firstSequence, int reportCount, long endMillis, int workingMillis) {
        if (counter.getActivations().tryExtendActivation(robotId, bootId, firstSequence, reportCount, workingMillis)) {
            for (int index = 0; index < targetCount; index++) {
                getCounter(index)
                        .getActivations()
                        .addStaleWork(robotId, targets[index].modelId, endMillis, workingMillis);
            }
        }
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
        for (int index = 0; index < targetCount; index++) {
            Target target = targets[index];
            if (!hasOtherCohort()
                    && !getCounter(index)
                            .addSummary(
                                    robotId,
                                    target.modelId,
                                    endMillis,
                                    intervalMillis,
                                    workingMillis,
                                    takeoverCount,
                                    stuckCount,
                                    safetyStopCount,
                                    pickFailureCount,
                                    pickAttemptCount,
                                    flags | (target.attribution.getAmbiguous() ? PartitionCounter.AMBIGUOUS : 0))) {
                // The robot has left the partition, and its gateway has not learned of that.
                selectCohortAt(endMillis);
            } else if (hasOtherCohort() && namedCohortId != RobotState.NO_COHORT) {
                // The robot is not silent while only one of it and the partition knows of a move.
                getCounter(index)
                        .addSummary(
                                robotId,
                                target.modelId,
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
        for (int index = 0; index < targetCount && !hasOtherCohort(); index++) {
            getCounter(index).addCounter(handlesByNames[namesIndex][nameIndex], count);
        }
        if (isIncident(nameIndex)) {
            recordEvents(incidentMetricIdsByNames[namesIndex][nameIndex], count);
        }
    }

    @Override
    public void onValues(int nameIndex, int count, double maximum, double sample) {
        for (int index = 0; index < targetCount && !hasOtherCohort(); index++) {
            getCounter(index).addValues(handlesByNames[namesIndex][nameIndex], count, maximum, sample);
        }
    }

    private PartitionCounter getCounter(int targetIndex) {
        return targets[targetIndex].component.counter();
    }

    private void addComponentTargets() {
        for (int index = 0; index < attribution.getComponentModelsCount() && targetCount < targets.length; index++) {
            ComponentModel model = attribution.getComponentModels(index);
            ComponentCounters.Component component = state.components.findComponent(model.getComponent());
            if (component != null) {
                addTarget(component, model.getModelId(), model.getAttribution());
            }
        }
    }

    private void addTarget(ComponentCounters.Component component, long modelId, Attribution modelAttribution) {
        Target target = targets[targetCount++];
        target.component = component;
        target.modelId = modelId;
        target.attribution = modelAttribution;
    }

    private void recordEvents(int metricId, int count) {
        if (count != 0 && !counter.getActivations().hasAddedEvents(metricId)) {
            for (int index = 0; index < targetCount; index++) {
                recordEvents(index, metricId, count);
            }
        }
    }

    private void recordEvents(int targetIndex, int metricId, int count) {
        Target target = targets[targetIndex];
        hasEvents = true;
        if (count > 0) {
            target.component.robotIncidents().addEvents(slot, target.modelId, metricId, count);
            state.tally.addEvents(metricId, targetIndex == 0 ? count : 0);
        }
        if (hasOtherCohort()) {
            long countedModelId = target.attribution.getAmbiguous() ? PartitionCounter.NO_MODEL_ID : target.modelId;
            getCounter(targetIndex).addStaleEvents(otherCohortId, metricId, otherEndMillis, countedModelId, count);
        }
        if (target.attribution.getCandidateRolloutId() != 0) {
            getCounter(targetIndex)
                    .addRolloutEvents(
                            hasOtherCohort() ? otherCohortId : state.robots.getRobot(slot).cohortId,
                            target.modelId,
                            target.attribution,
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
        int[][] results = new int[nameLists.size()][];
        for (int listIndex = 0; listIndex < results.length; listIndex++) {
            List<String> names = nameLists.get(listIndex).names();
            results[listIndex] = new int[names.size()];
            for (int index = 0; index < names.size(); index++) {
                results[listIndex][index] = resolver.applyAsInt(names.get(index));
            }
        }
        return results;
    }
}
