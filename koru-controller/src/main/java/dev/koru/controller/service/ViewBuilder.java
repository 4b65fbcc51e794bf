package dev.koru.controller.service;

import dev.koru.cluster.ClusterView;
import dev.koru.cluster.ComponentAssignments;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.DesiredStates;
import dev.koru.controller.state.FormerCohorts;
import dev.koru.controller.state.Metrics;
import dev.koru.controller.state.MoveHistory;
import dev.koru.controller.state.Pins;
import dev.koru.controller.state.RecoveryControl;
import dev.koru.controller.state.ReportedHolds;
import dev.koru.controller.state.ReturnedRollouts;
import dev.koru.controller.state.Rollouts;
import dev.koru.count.CriticalMetrics;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.CriticalMetric;
import dev.koru.protocol.wire.MonitoredRollouts;
import dev.koru.protocol.wire.RetiredRobots;
import java.util.List;
import java.util.SortedMap;

/** Derives views from successive states. An unchanged section keeps its instance. Not thread-safe. */
final class ViewBuilder {
    private ControllerState previousState = ControllerState.getDefaultInstance();
    private ClusterView view = ClusterView.EMPTY;

    ClusterView buildView(ControllerState state) {
        // An unchanged rollout keeps its instance, so the comparison is cheap.
        boolean unchanged = state.getRolloutsList().equals(previousState.getRolloutsList())
                && state.getStamp().getGeneration() == previousState.getStamp().getGeneration()
                && state.getSettings().getFeatureLevel()
                        == previousState.getSettings().getFeatureLevel()
                && state.getLineages().equals(previousState.getLineages())
                && state.getOtherComponentsMap().equals(previousState.getOtherComponentsMap());
        boolean sameInventory = state.getInventory().equals(previousState.getInventory());
        boolean sameAssignments = unchanged
                && sameInventory
                && state.getAccess()
                        .getPolicy()
                        .equals(previousState.getAccess().getPolicy())
                && state.getPrefetchesList().equals(previousState.getPrefetchesList())
                && ((state.getPrefetchesCount() == 0 && state.getOtherComponentsCount() == 0)
                        || state.getModelsList().equals(previousState.getModelsList()));
        boolean sameOverrides = ReportedHolds.hasSameReleases(previousState, state)
                && state.getPinsList().equals(previousState.getPinsList());
        previousState = state;
        view = new ClusterView(
                state.getStamp(),
                state.getSettings(),
                state.getTopology(),
                state.getInventory().getTable(),
                sameAssignments ? view.assignments() : buildAssignments(state),
                unchanged ? view.rollouts() : buildMonitoredRollouts(state),
                RecoveryControl.describeRevocations(state),
                sameInventory ? view.retiredRobots() : listRetiredRobots(state.getInventory()),
                sameInventory ? view.recentMoves() : MoveHistory.listRecentMoves(state),
                sameOverrides
                        ? view.robotOverrides()
                        : ReportedHolds.listReleases(state)
                                .addAllPins(Pins.describePins(state))
                                .build());
        return view;
    }

    private static Assignments buildAssignments(ControllerState state) {
        SortedMap<String, Assignments> byComponent =
                ComponentAssignments.splitAssignments(DesiredStates.buildViewAssignments(state));
        byComponent.replaceAll((component, assignments) ->
                FormerCohorts.addRevocations(ComponentStates.selectComponent(state, component), assignments));
        return ComponentAssignments.joinAssignments(byComponent);
    }

    private static RetiredRobots listRetiredRobots(Inventory inventory) {
        RetiredRobots.Builder robots = RetiredRobots.newBuilder();
        int[] lastCohortIds = Cohorts.getLastCohortIds(inventory);
        for (int robotId = 0; robotId < lastCohortIds.length; robotId++) {
            if (lastCohortIds[robotId] != inventory.getTable().getRobotCohortIds(robotId)) {
                robots.addRobotIds(robotId).addLastCohortIds(lastCohortIds[robotId]);
            }
        }
        return robots.build();
    }

    private static MonitoredRollouts buildMonitoredRollouts(ControllerState state) {
        MonitoredRollouts.Builder rollouts = MonitoredRollouts.newBuilder();
        for (RolloutRecord rollout : Rollouts.listMonitored(state)) {
            rollouts.addRollouts(ReturnedRollouts.summarizeRollout(state, rollout)
                    .setName(rollout.getName())
                    .setComponent(rollout.getModel().getComponent())
                    .setCandidateModelId(
                            ModelDigests.toModelId(rollout.getModel().getDigest()))
                    .setStageIndex(rollout.getStageIndex())
                    .addAllRolledBackCohortIds(rollout.getRolledBackCohortIdsList())
                    .addAllCriticalMetrics(listCriticalMetrics(state, rollout)));
        }
        if (FeatureLevels.separatesRepeatedRollouts(state.getSettings())) {
            Rollouts.listActive(state).stream()
                    .filter(rollout -> state.getRolloutsList().stream()
                            .anyMatch(other -> other.getId() != rollout.getId()
                                    && Rollouts.hasModel(
                                            other, rollout.getModel().getDigest())))
                    .forEach(rollout -> rollouts.addRepeatedRolloutsBuilder()
                            .setRolloutId(rollout.getId())
                            .setModelId(
                                    ModelDigests.toModelId(rollout.getModel().getDigest()))
                            .addAllCohortIds(Cohorts.toList(Rollouts.getTargetCohorts(rollout))));
        }
        return rollouts.build();
    }

    private static List<CriticalMetric> listCriticalMetrics(ControllerState state, RolloutRecord rollout) {
        return rollout.getSpec().getCriticalEventsList().stream()
                .flatMap(event -> Metrics.listDefinitions(state).stream()
                        .filter(definition -> definition.getName().equals(event.getMetric()))
                        .map(definition -> CriticalMetrics.createMetric(
                                definition,
                                event.getCount(),
                                ModelDigests.toModelId(rollout.getModel().getDigest()),
                                rollout.getState() == RolloutRecord.State.PROMOTED)))
                .toList();
    }
}
