package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.FleetApi;
import dev.koru.api.fleet.FleetSummary;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.Robot;
import dev.koru.api.fleet.RobotQuery;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.CommitImport;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.proto.InventoryFragment;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.DesiredStates;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.FleetTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/** Implements the inventory operations. */
public final class FleetService implements FleetApi {
    private final RequestExecutor requests;
    private final long maxHeapBytes;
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
        if (importing.getAndSet(true)) {
            return CompletableFuture.failedFuture(
                    new ApiException(ErrorCode.UNAVAILABLE, "another inventory import is in progress"));
        }
        return requests.prepareAndSave(
                        command,
                        state -> Futures.startOn(requests.getBulkWorker(), () -> stageImport(state, request))
                                .thenApply(command::setCommitImport))
                .whenComplete((state, failure) -> importing.set(false))
                .thenApply(FleetService::summarizeFleet);
    }

    @Override
    public CompletableFuture<FleetSummary> getSummary() {
        return requests.readState().thenApply(FleetService::summarizeFleet);
    }

    @Override
    public CompletableFuture<List<Cohort>> listCohorts() {
        return requests.readState().thenApply(FleetService::describeCohorts);
    }

    @Override
    public CompletableFuture<List<Robot>> listRobots(RobotQuery query) {
        return requests.readState().thenApplyAsync(state -> selectRobots(state, query), requests.getBulkWorker());
    }

    /** Saves one fragment at a time, so that a rollback waits behind one fragment at most. */
    private CompletableFuture<CommitImport> stageImport(ControllerState state, InventoryImport request) {
        long importId = requests.generateNumber(Long.MAX_VALUE);
        List<InventoryFragment> fragments = InventoryDiff.computeFragments(
                state.getInventory().getTable(),
                state.getTopology().getPartitionsCount(),
                request,
                importId,
                maxHeapBytes);
        CompletableFuture<ControllerState> staged = CompletableFuture.completedFuture(state);
        for (InventoryFragment fragment : fragments) {
            staged = staged.thenCompose(previous -> requests.saveCommand(
                    Commands.createCommand(Commands.SYSTEM_ACTOR).setStageFragment(fragment)));
        }
        return staged.thenApply(last -> CommitImport.newBuilder()
                .setImportId(importId)
                .setFragmentCount(fragments.size())
                .setExpectedRevision(state.getInventory().getRevision())
                .build());
    }

    private static FleetSummary summarizeFleet(ControllerState state) {
        Inventory inventory = state.getInventory();
        BitSet occupied = new BitSet();
        for (int cohortId = 0; cohortId < inventory.getCohortRobotCountsCount(); cohortId++) {
            occupied.set(cohortId, inventory.getCohortRobotCounts(cohortId) > 0);
        }
        long siteCount = occupied.stream()
                .map(cohortId -> inventory.getTable().getCohorts(cohortId).getSiteId())
                .distinct()
                .count();
        return new FleetSummary(Cohorts.countRobots(inventory, occupied), (int) siteCount, occupied.cardinality());
    }

    private static List<Cohort> describeCohorts(ControllerState state) {
        FleetTable table = state.getInventory().getTable();
        Assignments assignments = DesiredStates.buildAssignments(state);
        Map<Long, String> rolloutNames = Rollouts.listActive(state).stream()
                .collect(Collectors.toMap(RolloutRecord::getId, RolloutRecord::getName));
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
                    rolloutNames.get(desired.getRolloutId())));
        }
        return cohorts;
    }

    static List<Robot> selectRobots(ControllerState state, RobotQuery query) {
        FleetTable table = state.getInventory().getTable();
        Set<String> revokedNames = new HashSet<>(state.getRevocations().getRobotNamesList());
        List<Robot> robots = new ArrayList<>();
        for (int robotId = 0; robotId < table.getRobotNamesCount(); robotId++) {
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
