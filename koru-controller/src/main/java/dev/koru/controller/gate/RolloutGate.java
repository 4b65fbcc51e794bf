package dev.koru.controller.gate;

import com.google.protobuf.ByteString;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.ReportedHolds;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.controller.state.WatchCopies;
import dev.koru.count.StoredFormat;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.proto.GatePlan;
import dev.koru.gate.rollout.Gate;
import dev.koru.gate.rollout.WatchExtension;
import dev.koru.gate.state.Conditions;
import dev.koru.gate.state.SavedRollout;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.GateStep;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link Gate} of one rollout consistent with the saved state. Not thread-safe.
 *
 * <p>All replicas run a gate on the same input, so an exception that halted one process would halt them all, and operators
 * could no longer roll back. A gate that throws is rebuilt from the saved state instead.
 */
final class RolloutGate implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RolloutGate.class);
    private static final long REBUILD_DELAY_MILLIS = 1000;

    private final GateInputs inputs;
    private final RolloutSpec spec;
    private final FreezeSchedule freezeSchedule;
    private ControllerState state;
    private RolloutRecord rollout;
    private @Nullable Gate gate;
    private @Nullable SavedRollout restored;
    private @Nullable RuntimeException failure;
    private long rebuildMillis;
    private ByteString plan = ByteString.EMPTY;
    private boolean copiesChecked;

    /** The state whose holds the gate has. */
    private ControllerState holdState = ControllerState.getDefaultInstance();

    /** The partitions of the rollout's cohorts, or empty until they are needed. No other partition can hold it. */
    private Set<Integer> partitionIds = Set.of();

    RolloutGate(GateInputs inputs, ControllerState state, RolloutRecord rollout) {
        this.inputs = inputs;
        this.state = state;
        this.rollout = rollout;
        spec = StoredDocuments.readSpec(rollout);
        freezeSchedule = new FreezeSchedule(spec.freezeWindows());
    }

    RolloutRecord getRollout() {
        return rollout;
    }

    RolloutSpec getSpec() {
        return spec;
    }

    ControllerState getState() {
        return state;
    }

    /** Describes the last exception of the gate. */
    Optional<String> findFailure() {
        return Optional.ofNullable(failure)
                .map(exception ->
                        "The gate failed and restarted from its saved state. See the server log: " + exception);
    }

    void setSavedState(ControllerState newState, RolloutRecord newRollout) {
        if (newState.getInventory().getRevision() != state.getInventory().getRevision()
                || newRollout.getTargetCohortIdsCount() != rollout.getTargetCohortIdsCount()) {
            partitionIds = Set.of();
        }
        if (gate != null && countForeignRollbacks(newState) > countForeignRollbacks(state)) {
            gate.recordForeignRollback(inputs.clock().getTimeMillis());
        }
        state = newState;
        rollout = newRollout;
        copiesChecked = false;
    }

    /** Returns what adds the cohorts that have copied the watched promotion, if there are any. It looks once per state. */
    Optional<WatchExtension> extendWatch() {
        if (copiesChecked || gate == null || gate.isConfirmingGrossHarm() || !Rollouts.isWatched(rollout)) {
            return Optional.empty();
        }
        copiesChecked = true;
        List<GateCohort> copies = GatePlans.describeCohorts(state, WatchCopies.findCopies(state, rollout));
        return copies.isEmpty() ? Optional.empty() : callGate(open -> open.extendWatch(copies));
    }

    /** Passes the saved state to the gate if it has changed. */
    void restoreChanges() {
        Gate previous = plan.equals(rollout.getGatePlan()) ? null : gate;
        if (previous != null) {
            close();
            callGate(open -> {
                open.inheritScores(previous);
                return open;
            });
        }
        SavedRollout saved = SavedRollouts.describeRollout(state, rollout);
        if (!saved.equals(restored)) {
            callGate(open -> restoreGate(open, saved));
        }
    }

    /** Passes the saved state to the gate, which discards its last step unless that was saved. */
    void finishStep() {
        restored = null;
        copiesChecked = false;
        restoreChanges();
    }

    GateStep drawFirstStage() {
        gate = createGate();
        gate.joinRollouts(inputs.rollouts().createCopy(), rollout.getModel().getComponent());
        return gate.forceAdvance(
                inputs.clock().getTimeMillis(), getConditions(), inputs.random().nextLong());
    }

    /** Returns the result of {@code call}, or empty if the rollout has no plan yet or the gate has failed. */
    <T> Optional<T> callGate(Function<Gate, T> call) {
        try {
            if (gate == null) {
                if (!hasPlan() || inputs.clock().getTimeMillis() < rebuildMillis) {
                    return Optional.empty();
                }
                gate = createGate();
                gate.joinRollouts(inputs.rollouts(), rollout.getModel().getComponent());
                restoreGate(gate, SavedRollouts.describeRollout(state, rollout));
            }
            updateHolds(gate);
            return Optional.of(call.apply(gate));
        } catch (RuntimeException e) {
            LOG.error("The gate of rollout {} failed, and restarts from its saved state", rollout.getName(), e);
            failure = e;
            rebuildMillis = inputs.clock().getTimeMillis() + REBUILD_DELAY_MILLIS;
            close();
            return Optional.empty();
        }
    }

    Conditions getConditions() {
        boolean paused = rollout.getState() == RolloutRecord.State.PAUSED;
        // An operator's override covers one advance, so the gate still treats its sites as frozen.
        Set<Integer> frozenSiteIds = new HashSet<>(freezeSchedule.listFrozenSites(
                state.getInventory().getTable(), inputs.environment().getWallTime()));
        return new Conditions(
                findDataAgeMillis().orElse(Long.MAX_VALUE),
                !paused && !Rollouts.isAwaitingApproval(rollout),
                paused,
                Rollouts.hasUnacknowledgedRollback(rollout),
                frozenSiteIds,
                inputs.partitions().listFreshPartitionIds(),
                FeatureLevels.supportsSequentialProbes(state.getSettings()));
    }

    Optional<Long> findDataAgeMillis() {
        if (partitionIds.isEmpty()) {
            partitionIds = Rollouts.getTargetCohorts(rollout).stream()
                    .mapToObj(id ->
                            Cohorts.getSite(state.getInventory().getTable(), id).getPartitionId())
                    .collect(Collectors.toSet());
        }
        return inputs.partitions().findMaxDataAgeMillis(partitionIds);
    }

    @Override
    public void close() {
        if (gate != null) {
            gate.close();
            gate = null;
        }
    }

    /** {@link RolloutAdopter} replaces the plans of the first feature level. */
    boolean hasPlan() {
        return !rollout.getGatePlan().isEmpty()
                && FeatureLevels.getCommittedLevel(state.getSettings()) > FeatureLevels.FIRST;
    }

    /** Counts the rolled-back rollouts and cohorts of the other components. */
    private long countForeignRollbacks(ControllerState counted) {
        return counted.getRolloutsList().stream()
                .filter(other -> !other.getModel()
                        .getComponent()
                        .equals(rollout.getModel().getComponent()))
                .mapToLong(other -> other.getRolledBackCohortIdsCount()
                        + (other.getState() == RolloutRecord.State.ROLLED_BACK ? 1L : 0L))
                .sum();
    }

    private Gate createGate() {
        plan = rollout.getGatePlan();
        holdState = ControllerState.getDefaultInstance();
        Gate created = new Gate(
                StoredFormat.parseMessage("gate plan", GatePlan.parser(), rollout.getGatePlan()),
                inputs.counts().getCounts(rollout.getModel().getComponent()),
                inputs.clock().getTimeMillis());
        created.setAdvanceListener(inputs.delegation()::beginStageStart);
        return created;
    }

    private void updateHolds(Gate open) {
        if (!state.getSiteHoldsList().equals(holdState.getSiteHoldsList())
                || state.getInventory().getRevision()
                        != holdState.getInventory().getRevision()) {
            open.setHolds(CohortHolds.listHolds(state, rollout.getModel().getDigest()));
            open.setDismissedCohorts(
                    ReportedHolds.listDismissedCohorts(state, rollout.getModel().getDigest()));
        }
        holdState = state;
    }

    private SavedRollout restoreGate(Gate open, SavedRollout saved) {
        open.restore(saved, inputs.clock().getTimeMillis());
        restored = saved;
        return saved;
    }
}
