package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.ComponentQuery;
import dev.koru.api.fleet.FleetApi;
import dev.koru.api.fleet.FleetSummary;
import dev.koru.api.fleet.ImportPreview;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.Robot;
import dev.koru.api.fleet.RobotQuery;
import dev.koru.api.fleet.RobotRetirement;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.policy.Policies;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.CommitImport;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.InventoryFragment;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.DesiredStates;
import dev.koru.controller.state.ImportImpact;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.FleetChange;
import dev.koru.protocol.wire.FleetTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Implements the inventory operations. */
public final class FleetService implements FleetApi {
    private final RequestExecutor requests;
    private final long maxHeapBytes;
    private final RobotIndex robotIndex = new RobotIndex();
    private final AtomicBoolean importing = new AtomicBoolean();

    public FleetService(RequestExecutor requests, long maxHeapBytes) {
        this.requests = requests;
        this.maxHeapBytes = maxHeapBytes;
    }

    @Override
    public CompletableFuture<FleetSummary> importInventory(MutationContext context, InventoryImport request) {
        Command.Builder command = requests.createCommand(
                context,
                request.replace() ? "fleet.replace" : "fleet.import",
                "inventory",
                request.robots().size() + " rows");
        return saveImport(command.setConfirmed(request.confirm()), state -> computeFragments(state, request));
    }

    @Override
    public CompletableFuture<ImportPreview> previewImport(InventoryImport request) {
        Command.Builder command = Commands.createCommand(Commands.SYSTEM_ACTOR).setConfirmed(true);
        return requests.readState()
                .thenApplyAsync(
                        state -> new ImportImpact(
                                        state, simulateImport(state, command, computeFragments(state, request)))
                                .createPreview(),
                        requests.getBulkWorker());
    }

    @Override
    public CompletableFuture<FleetSummary> retireRobots(MutationContext context, RobotRetirement request) {
        Command.Builder command = requests.createDecision(
                context, "fleet.retire", String.join(", ", request.robotIds()), request.reason());
        return saveImport(command.setConfirmed(true), state -> {
            FleetChange.Builder change = FleetChange.newBuilder();
            request.robotIds()
                    .forEach(name -> change.addMovedRobotIds(robotIndex
                                    .getCurrentOrRetiredRobot(state, name)
                                    .id())
                            .addMovedCohortIds(Cohorts.RETIRED));
            return List.of(InventoryFragment.newBuilder()
                    .setImportId(requests.generateNumber(Long.MAX_VALUE))
                    .setChange(change)
                    .build());
        });
    }

    @Override
    public CompletableFuture<FleetSummary> getSummary() {
        return requests.readState().thenApply(state -> Cohorts.summarizeFleet(state.getInventory()));
    }

    @Override
    public CompletableFuture<List<Cohort>> listCohorts(ComponentQuery query) {
        return requests.readState()
                .thenApply(state -> describeCohorts(ComponentStates.selectByName(state, query.component())));
    }

    @Override
    public CompletableFuture<List<Robot>> listRobots(RobotQuery query) {
        return requests.readState().thenApplyAsync(state -> selectRobots(state, query), requests.getBulkWorker());
    }

    private List<InventoryFragment> computeFragments(ControllerState state, InventoryImport request) {
        return InventoryDiff.computeFragments(
                state.getInventory(),
                state.getTopology().getPartitionsCount(),
                request,
                requests.generateNumber(Long.MAX_VALUE),
                maxHeapBytes);
    }

    private CompletableFuture<FleetSummary> saveImport(
            Command.Builder command, Function<ControllerState, List<InventoryFragment>> difference) {
        if (importing.getAndSet(true)) {
            return CompletableFuture.failedFuture(
                    new ApiException(ErrorCode.UNAVAILABLE, "another inventory import is in progress"));
        }
        return requests.prepareAndSave(
                        command,
                        state -> Futures.startOn(
                                requests.getBulkWorker(), () -> stageImport(state, command, difference.apply(state))))
                .whenComplete((state, failure) -> importing.set(false))
                .thenApply(state -> Cohorts.summarizeFleet(state.getInventory()));
    }

    /** Saves one fragment at a time, so that a rollback waits behind one fragment at most. A refused import saves none. */
    private CompletableFuture<Command.Builder> stageImport(
            ControllerState state, Command.Builder command, List<InventoryFragment> fragments) {
        Policies.checkImport(state, simulateImport(state, command, fragments), command);
        CompletableFuture<ControllerState> staged = CompletableFuture.completedFuture(state);
        for (InventoryFragment fragment : fragments) {
            staged = staged.thenCompose(previous -> requests.saveCommand(createStagingCommand(fragment)));
        }
        return staged.thenApply(last -> command);
    }

    /** Gives {@code command} its body, and returns the state after the import without saving anything. */
    private static ControllerState simulateImport(
            ControllerState state, Command.Builder command, List<InventoryFragment> fragments) {
        ControllerState staged = state;
        for (InventoryFragment fragment : fragments) {
            staged =
                    Commands.applyCommand(staged, createStagingCommand(fragment).build());
        }
        command.setCommitImport(CommitImport.newBuilder()
                .setImportId(fragments.get(0).getImportId())
                .setFragmentCount(fragments.size())
                .setExpectedRevision(state.getInventory().getRevision()));
        return Commands.applyCommand(staged, command.build());
    }

    private static Command.Builder createStagingCommand(InventoryFragment fragment) {
        return Commands.createCommand(Commands.SYSTEM_ACTOR).setStageFragment(fragment);
    }

    private static List<Cohort> describeCohorts(ControllerState state) {
        FleetTable table = state.getInventory().getTable();
        Assignments assignments = DesiredStates.buildAssignments(state);
        Map<Long, String> rolloutNames = Rollouts.listActive(state).stream()
                .collect(Collectors.toMap(RolloutRecord::getId, RolloutRecord::getName));
        Map<Integer, String> oldArmRolloutNames = new HashMap<>();
        state.getRolloutsList().stream()
                .filter(rollout -> ComponentStates.isSelected(state, rollout))
                .forEach(rollout -> rollout.getOldArmCohortIdsList()
                        .forEach(cohortId -> oldArmRolloutNames.put(cohortId, rollout.getName())));
        List<Cohort> cohorts = new ArrayList<>();
        for (FleetTable.Cohort cohort : table.getCohortsList()) {
            int cohortId = cohorts.size();
            DesiredState desired = DesiredStates.getState(assignments, cohortId);
            cohorts.add(new Cohort(
                    cohortId,
                    cohort.getSiteId(),
                    Cohorts.getSite(table, cohortId).getName(),
                    cohort.getHardwareRevision(),
                    cohort.getTask(),
                    state.getInventory().getCohortRobotCounts(cohortId),
                    DesiredStates.findDesiredDigest(desired).orElse(null),
                    desired.hasKnownGood() ? desired.getKnownGood().getDigest() : null,
                    rolloutNames.get(desired.getRolloutId()),
                    Cohorts.getLabels(state.getInventory(), cohortId),
                    oldArmRolloutNames.get(cohortId)));
        }
        return cohorts;
    }

    static List<Robot> selectRobots(ControllerState state, RobotQuery query) {
        FleetTable table = state.getInventory().getTable();
        Set<String> revokedNames = new HashSet<>(state.getRevocations().getRobotNamesList());
        List<Robot> robots = new ArrayList<>();
        int limit = Objects.requireNonNullElse(query.limit(), Integer.MAX_VALUE);
        for (int robotId = Objects.requireNonNullElse(query.afterId(), -1) + 1;
                robotId < table.getRobotNamesCount() && robots.size() < limit;
                robotId++) {
            String name = table.getRobotNames(robotId);
            int cohortId = table.getRobotCohortIds(robotId);
            if (cohortId != Cohorts.RETIRED
                    && (query.robotId() == null || query.robotId().equals(name))
                    && (query.cohortId() == null || query.cohortId() == cohortId)
                    && (query.site() == null
                            || query.site()
                                    .equals(Cohorts.getSite(table, cohortId).getName()))) {
                robots.add(new Robot(robotId, name, cohortId, revokedNames.contains(name)));
            }
        }
        return robots;
    }
}
