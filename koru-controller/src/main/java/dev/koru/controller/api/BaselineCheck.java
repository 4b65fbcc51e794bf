package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.controller.gate.PartitionTracker;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.CanaryRollbacks;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.DesiredStates;
import dev.koru.controller.state.Enrollments;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.state.ModelChanges;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.ObservedModels;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Compares a baseline with the models that robots report. A baseline is not gated, so a switch needs a confirmation. */
final class BaselineCheck {
    private static final Duration POLL_PERIOD = Duration.ofMillis(100);
    /** A controller that has just started has the observed models of a running partition within this many periods. */
    private static final int MAX_POLL_COUNT = 20;

    private final RequestExecutor requests;
    private final PartitionTracker tracker;

    BaselineCheck(RequestExecutor requests, PartitionTracker tracker) {
        this.requests = requests;
        this.tracker = tracker;
    }

    /** Saves {@code command} unless it would switch robots without being confirmed. */
    CompletableFuture<ControllerState> checkAndSave(Command.Builder command, Consumer<ControllerState> preparation) {
        return requests.prepareAndSave(command, state -> {
            preparation.accept(state);
            return checkCommand(state, command);
        });
    }

    CompletableFuture<Command.Builder> checkCommand(ControllerState state, Command.Builder command) {
        return checkLostRollback(state, command).thenCompose(checked -> checkConfirmation(state, command));
    }

    /** Fails as {@link #checkAndSave} would with a confirmation. */
    CompletableFuture<ModelChanges> previewChanges(ControllerState state, Command.Builder command) {
        return checkLostRollback(state, command).thenCompose(checked -> findChanges(state, command));
    }

    private CompletableFuture<Command.Builder> checkConfirmation(ControllerState state, Command.Builder command) {
        if (command.getConfirmed()) {
            return CompletableFuture.completedFuture(command);
        }
        return findChanges(state, command).thenApply(changes -> {
            if (!changes.listChanges().isEmpty()) {
                throw ApiException.unconfirmed("the baseline", changes.describeChanges());
            }
            return command;
        });
    }

    /** A rolled-back model cannot be a baseline, also if a restore has lost the rollback and only its canaries have it again. */
    private CompletableFuture<Void> checkLostRollback(ControllerState clusterState, Command.Builder command) {
        ControllerState state = ComponentStates.selectByCommand(clusterState, command.build());
        if (!command.hasSetBaseline() && !command.getRegisterModel().getBaseline()) {
            return CompletableFuture.allOf();
        }
        String digest = command.hasSetBaseline()
                ? command.getSetBaseline().getDigest()
                : command.getRegisterModel().getManifest().getDigest();
        long modelId = ModelDigests.toModelId(digest);
        return requests.callOnReplica(() -> tracker.listObservedModels(state.getSelectedComponent()))
                .thenAccept(partitions -> {
                    BitSet reportingCohorts = Cohorts.toSet(partitions.stream()
                            .flatMap(observed -> observed.getCountsList().stream())
                            .filter(count -> count.getModelId() == modelId)
                            .mapToInt(ObservedModels.Count::getCohortId));
                    BitSet unproven = CanaryRollbacks.findUnprovenCohorts(state, digest, reportingCohorts);
                    if (command.hasSetBaseline()) {
                        unproven.and(Cohorts.toSet(command.getSetBaseline().getCohortIdsList()));
                    }
                    if (!unproven.isEmpty()) {
                        throw ApiException.conflict(
                                "the model was rolled back after the backup, and no robot has reported it in "
                                        + Cohorts.describeSet(state.getInventory(), unproven)
                                        + "; declare the model that they run, and use 'koru rollout retry' for this one");
                    }
                });
    }

    /** Fails with {@link ErrorCode#UNAVAILABLE} if robots get a model, and a partition has not told which they run. */
    private CompletableFuture<ModelChanges> findChanges(ControllerState clusterState, Command.Builder command) {
        ControllerState before = ComponentStates.selectByCommand(clusterState, command.build());
        ControllerState after = Commands.applyCommand(before, command.build());
        Assignments assignments = DesiredStates.buildAssignments(after);
        BitSet assigned = Cohorts.subtract(findCohortsWithoutModel(before), findCohortsWithoutModel(after));
        Map<Long, String> namesByModelId = new HashMap<>();
        after.getModelsList()
                .forEach(model -> namesByModelId.put(
                        ModelDigests.toModelId(model.getManifest().getDigest()),
                        model.getManifest().getName()));
        int partitionCount = assigned.intersects(Cohorts.findOccupied(after.getInventory()))
                ? after.getTopology().getPartitionsCount()
                : 0;
        return requests.startOnReplica(
                        () -> awaitObservedModels(before.getSelectedComponent(), partitionCount, MAX_POLL_COUNT))
                .thenApply(partitions -> {
                    ModelChanges changes = new ModelChanges(after.getInventory().getTable());
                    partitions.stream()
                            .flatMap(observed -> observed.getCountsList().stream())
                            .filter(count -> count.getModelId() != 0 && assigned.get(count.getCohortId()))
                            .forEach(count -> changes.addRobots(
                                    namesByModelId.getOrDefault(
                                            count.getModelId(), HexFormat.of().toHexDigits(count.getModelId())),
                                    DesiredStates.getState(assignments, count.getCohortId())
                                            .getKnownGood()
                                            .getName(),
                                    count.getCohortId(),
                                    count.getConnectedRobotCount() + count.getOfflineRobotCount()));
                    countUnknownRobots(before, partitions).forEach((cohortId, robotCount) -> {
                        if (robotCount > 0 && assigned.get(cohortId)) {
                            changes.addRobots(
                                    "",
                                    DesiredStates.getState(assignments, cohortId)
                                            .getKnownGood()
                                            .getName(),
                                    cohortId,
                                    robotCount);
                        }
                    });
                    return changes;
                });
    }

    /** Returns, for the cohorts whose history a restore has cleared, their enrolled robots less those that have a status. */
    private static Map<Integer, Integer> countUnknownRobots(ControllerState state, List<ObservedModels> partitions) {
        FleetTable table = state.getInventory().getTable();
        BitSet cleared = Lineages.findCohorts(state.getLineages(), lineage -> lineage.getClearedPromotionsCount() > 0);
        Set<String> silentNames = new HashSet<>(state.getRevocations().getRobotNamesList());
        state.getSettings().getSiteCachesList().forEach(cache -> silentNames.add(cache.getRobotName()));
        Map<Integer, Integer> countsByCohort = new TreeMap<>();
        for (int robotId = 0; robotId < table.getRobotNamesCount(); robotId++) {
            int cohortId = table.getRobotCohortIds(robotId);
            if (cohortId != Cohorts.RETIRED
                    && cleared.get(cohortId)
                    && Enrollments.isEnrolled(state, robotId)
                    && !silentNames.contains(table.getRobotNames(robotId))) {
                countsByCohort.merge(cohortId, 1, Integer::sum);
            }
        }
        partitions.stream()
                .flatMap(observed -> observed.getCountsList().stream())
                .forEach(count -> countsByCohort.computeIfPresent(
                        count.getCohortId(),
                        (cohortId, robotCount) ->
                                robotCount - count.getConnectedRobotCount() - count.getOfflineRobotCount()));
        return countsByCohort;
    }

    private CompletableFuture<List<ObservedModels>> awaitObservedModels(
            String component, int partitionCount, int remainingPollCount) {
        if (tracker.hasCurrentObservations(partitionCount)) {
            return CompletableFuture.completedFuture(tracker.listObservedModels(component));
        }
        if (remainingPollCount == 0) {
            return CompletableFuture.failedFuture(
                    new ApiException(
                            ErrorCode.UNAVAILABLE,
                            "an ingest partition has not reported its robots, so it is unknown whether the baseline would switch them; see 'koru cluster status', or add --confirm"));
        }
        CompletableFuture<Void> delay = new CompletableFuture<>();
        requests.getReplica().getEventLoop().schedule(POLL_PERIOD, () -> delay.complete(null));
        return delay.thenCompose(elapsed -> awaitObservedModels(component, partitionCount, remainingPollCount - 1));
    }

    private static BitSet findCohortsWithoutModel(ControllerState state) {
        return Lineages.findCohorts(state.getLineages(), lineage -> lineage.getPromotionsCount() == 0);
    }
}
