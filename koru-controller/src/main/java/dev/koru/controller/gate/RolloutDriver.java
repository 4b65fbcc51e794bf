package dev.koru.controller.gate;

import dev.koru.api.ApiException;
import dev.koru.api.rollout.Decision;
import dev.koru.controller.proto.ChangeRollout;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StepRollout;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.Rollouts;
import dev.koru.gate.rollout.WatchExtension;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.SitePlan;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Acts on one rollout's gate. The leader saves its steps, one at a time. A rollback does not wait for that: it goes out as
 * a revert order, also while a step is pending or the replica has no leader. Runs on the gates' event loop.
 */
final class RolloutDriver implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RolloutDriver.class);

    /**
     * A follower's windows differ from the leader's, so each alarm that only it raises adds to the false rollbacks. It
     * therefore acts only on those that the leader may have had no time for.
     */
    private static final long MAX_ALARM_AGE_MILLIS = 1000;

    /** The gate makes no step for this long after it has prepared one for an operator, which would become outdated. */
    private static final long OPERATOR_STEP_TIMEOUT_MILLIS = 1000;

    private static final long CLOCK_STEP_RETRY_MILLIS = 10_000;

    private static final Duration FAILURE_PAGE_PERIOD = Duration.ofHours(1);

    private final GateInputs inputs;
    private final ReplicaAccess replica;
    private final RolloutGate gate;
    private final VerdictExplainer explainer;
    private final Set<List<Integer>> orderedCohortLists = new HashSet<>();
    private CompletableFuture<?> pendingStep = CompletableFuture.allOf();
    private CompletableFuture<?> pendingNotice = CompletableFuture.allOf();
    private long operatorStepCount = -1;
    private long operatorStepDeadlineMillis;
    private long nextFailurePageMillis;
    private long nextClockStepMillis;
    private boolean closed;

    RolloutDriver(GateInputs inputs, RolloutGate gate) {
        this.inputs = inputs;
        this.gate = gate;
        replica = inputs.replica();
        explainer = new VerdictExplainer(inputs, gate);
    }

    VerdictExplainer getExplainer() {
        return explainer;
    }

    int getStageIndex() {
        return gate.getRollout().getStageIndex();
    }

    /** Returns the watch of the model at a site, or none if the rollout has no cohort there. The result is empty if the gate has failed. */
    Optional<List<SitePlan.Watch>> describeSite(int siteId) {
        RolloutRecord rollout = gate.getRollout();
        if (!gate.hasPlan()) {
            return Optional.of(List.of());
        }
        return gate.callGate(open -> open.describeSite(siteId).stream()
                .map(baselines -> SitePlan.Watch.newBuilder()
                        .setComponent(rollout.getModel().getComponent())
                        .setDigest(rollout.getModel().getDigest())
                        .setModelName(rollout.getModel().getName())
                        .setRolloutId(rollout.getId())
                        .setStage(rollout.getStageIndex() + (Rollouts.isWatched(rollout) ? 2 : 1))
                        .setFrozen(gate.getConditions().frozenSiteIds().contains(siteId))
                        .setBaselines(baselines.toByteString())
                        .build())
                .toList());
    }

    void onState(ControllerState state, RolloutRecord rollout) {
        gate.setSavedState(state, rollout);
        if (pendingStep.isDone()) {
            gate.restoreChanges();
        }
    }

    void reviewRollout() {
        long nowMillis = inputs.clock().getTimeMillis();
        if (canSaveStep(nowMillis)) {
            gate.callGate(open -> open.decide(
                            nowMillis, gate.getConditions(), inputs.random().nextLong()))
                    .orElseGet(() -> createFailurePage(nowMillis))
                    .map(inputs.clock()::toWallTime)
                    .ifPresentOrElse(this::saveStep, () -> saveRoutineStep(nowMillis));
            saveTimeoutNotice();
            return;
        }
        gate.callGate(open -> {
                    open.observe(nowMillis);
                    // An empty list is the whole rollout. Describing its evidence again would compete with the fan-out.
                    return replica.mayActOnAlarm() && !orderedCohortLists.contains(List.<Integer>of())
                            ? open.listRollbacks(nowMillis - MAX_ALARM_AGE_MILLIS, isPromotedElsewhere())
                            : List.<GateStep.Rollback>of();
                })
                .filter(rollbacks -> !rollbacks.isEmpty())
                .map(rollbacks -> inputs.clock()
                        .toWallTime(
                                GateStep.newBuilder().addAllRollbacks(rollbacks).build()))
                .ifPresent(this::sendOrders);
    }

    CompletableFuture<StepRollout.Builder> prepareAdvance() {
        return pendingStep.thenApply(finished -> {
            Rollouts.checkAdvance(gate.getRollout(), gate.getRollout().getRevision());
            inputs.delegation().beginStageStart();
            long nowMillis = inputs.clock().getTimeMillis();
            operatorStepCount = gate.getRollout().getGateStepCount();
            Optional<GateStep> step = closed
                    ? Optional.empty()
                    : gate.callGate(open -> open.forceAdvance(
                            nowMillis, gate.getConditions(), inputs.random().nextLong()));
            // A draw over 60,000 cohorts can take as long as the timeout.
            operatorStepDeadlineMillis = inputs.clock().getTimeMillis() + OPERATOR_STEP_TIMEOUT_MILLIS;
            return createStepCommand(step.map(inputs.clock()::toWallTime)
                    .orElseThrow(() -> ApiException.conflict("the gate of rollout '"
                            + gate.getRollout().getName() + "' is not running; see 'koru rollout explain'")));
        });
    }

    @Override
    public void close() {
        closed = true;
        gate.close();
    }

    private boolean isPromotedElsewhere() {
        RolloutRecord rollout = gate.getRollout();
        return rollout.getSpec().getCriticalEventsCount() > 0
                && gate.getState().getRolloutsList().stream()
                        .anyMatch(other -> Rollouts.isWatched(other)
                                && other.getSpec().getCriticalEventsCount() > 0
                                && other.getModel()
                                        .getDigest()
                                        .equals(rollout.getModel().getDigest()));
    }

    private boolean canSaveStep(long nowMillis) {
        boolean awaitsOperator =
                gate.getRollout().getGateStepCount() == operatorStepCount && nowMillis < operatorStepDeadlineMillis;
        return replica.canAppend() && pendingStep.isDone() && !awaitsOperator;
    }

    /** The step repeats the rollbacks of its orders, so that the gate's records are never saved without them. */
    private void saveStep(GateStep step) {
        sendOrders(step);
        StepRollout.Builder stepCommand = createStepCommand(step);
        step.getRollbacksList()
                .forEach(rollback ->
                        stepCommand.addRollbackReasons(GateCommands.describeRollback(gate.getState(), rollback)));
        if (GateCommands.widensExposure(gate.getRollout(), step)) {
            stepCommand.setExpectedRevision(gate.getRollout().getRevision());
        }
        proposeStep(GateCommands.describeStep(gate.getState(), gate.getRollout(), step)
                .setStepRollout(stepCommand)
                .build());
    }

    /** Extends the watch to the cohorts that have copied the promotion, or else saves the clock when that is due. */
    private void saveRoutineStep(long nowMillis) {
        RolloutRecord rollout = gate.getRollout();
        Optional<WatchExtension> extension = gate.extendWatch();
        if (extension.isPresent()) {
            proposeStep(Commands.createCommand(Decision.GATE_ACTOR)
                    .setStepRollout(createStepCommand(extension.get().step())
                            .setGatePlan(extension.get().plan().toByteString())
                            .addAllJoinedCohortIds(extension.get().cohortIds()))
                    .build());
        } else if (gate.hasPlan()
                && !inputs.clock().awaitsReference()
                && nowMillis - rollout.getGateTimeMillis()
                        >= (nextClockStepMillis == 0
                                ? GateClock.FIRST_STEP_INTERVAL_MILLIS
                                : GateClock.MAX_STEP_INTERVAL_MILLIS)
                && nowMillis >= nextClockStepMillis) {
            nextClockStepMillis = nowMillis + CLOCK_STEP_RETRY_MILLIS;
            saveStep(GateStep.newBuilder()
                    .setExpectedStepCount(rollout.getGateStepCount())
                    .build());
        }
    }

    private void proposeStep(Command command) {
        pendingStep = replica.propose(command).handle((state, failure) -> {
            if (failure != null) {
                LOG.info(
                        "A step of rollout {} may not be saved: {}",
                        gate.getRollout().getName(),
                        failure.getMessage());
            }
            if (!closed) {
                gate.finishStep();
            }
            return true;
        });
    }

    private void sendOrders(GateStep step) {
        for (GateStep.Rollback rollback : step.getRollbacksList()) {
            if (!rollback.getUndecided() && orderedCohortLists.add(rollback.getCohortIdsList())) {
                replica.revert(GateCommands.createRollback(gate.getState(), gate.getRollout(), rollback));
            }
        }
    }

    private Optional<GateStep> createFailurePage(long nowMillis) {
        return gate.findFailure()
                .filter(message -> nowMillis >= nextFailurePageMillis)
                .map(message -> {
                    nextFailurePageMillis = nowMillis + FAILURE_PAGE_PERIOD.toMillis();
                    return GateStep.newBuilder()
                            .setExpectedStepCount(gate.getRollout().getGateStepCount())
                            .addNotices(GateStep.Notice.newBuilder()
                                    .setKind(GateStep.Notice.Kind.KIND_ALARM)
                                    .setPage(true)
                                    .setMessage(message))
                            .build();
                });
    }

    private void saveTimeoutNotice() {
        RolloutRecord rollout = gate.getRollout();
        StageTimeouts.findTimeout(rollout, gate.getSpec(), inputs.environment().getWallTime())
                .ifPresent(message -> {
                    String key = "timeout:" + rollout.getStageIndex();
                    if (pendingNotice.isDone() && !rollout.getNoticeKeysList().contains(key)) {
                        pendingNotice = replica.propose(GateCommands.createDecision(rollout, "rollout.notice", message)
                                .setChangeRollout(ChangeRollout.newBuilder()
                                        .setRollout(Rollouts.formatId(rollout))
                                        .setNoticeKey(key))
                                .build());
                    }
                });
    }

    private StepRollout.Builder createStepCommand(GateStep step) {
        return StepRollout.newBuilder()
                .setRolloutId(gate.getRollout().getId())
                .setStep(inputs.clock().addRecord(step))
                .setLastHoldSequence(
                        step.getReleasedHoldCohortIdsCount() > 0
                                ? gate.getState().getHoldSequence()
                                : 0)
                .setGateTimeMillis(inputs.clock().getTimeMillis());
    }
}
