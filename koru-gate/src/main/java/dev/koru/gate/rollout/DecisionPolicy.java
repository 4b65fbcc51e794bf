package dev.koru.gate.rollout;

import dev.koru.count.FleetCounts;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.proto.GatePlan;
import dev.koru.gate.proto.StageRecord;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Turns the findings, the probes and the tests of the stage into one {@link GateStep}. Only the leader calls {@link #decideStep}. */
final class DecisionPolicy {
    /** Operators are paged if most robots still lack the candidate this long after its stage began. */
    private static final long ACTIVATION_TIMEOUT_MILLIS = Duration.ofHours(1).toMillis();


    /** After a restart or an outage, the rules that hold a stage need this long to read the counts. */
    private static final long MIN_FRESH_MILLIS = 3000;

    private static final long MIN_CHECK_INTERVAL_MILLIS = 250;
    private static final long MAX_CHECK_INTERVAL_MILLIS = 10_000;

    private final RolloutContext context;
    private final StageState stage;
    private final Monitors monitors;
    private final EvidenceBuilder evidence;
    private final Probes probes;
    private final SuspicionFilter suspicionFilter;
    private final GrossHarmConfirmation grossHarm;
    private final CanaryConfirmation canaryHarm;
    private final Stages stages;
    private final StageTests stageTests;
    private Runnable advanceListener = () -> {};
    private long nextAdvanceCheckMillis;
    private long nextPageCheckMillis;
    private long freshSinceMillis = Long.MAX_VALUE;
    private long lastDecisionMillis;

    DecisionPolicy(RolloutContext context, Monitors monitors, Probes probes, EvidenceBuilder evidence) {
        this.context = context;
        this.monitors = monitors;
        this.probes = probes;
        this.evidence = evidence;
        stage = context.stage;
        suspicionFilter = new SuspicionFilter(context);
        grossHarm = new GrossHarmConfirmation(context, probes, evidence);
        canaryHarm = new CanaryConfirmation(context, probes, evidence);
        stages = new Stages(context, probes);
        stageTests = new StageTests(context, probes);
    }

    void setAdvanceListener(Runnable listener) {
        advanceListener = listener;
    }

    /** Must be called after the assignments and the probes have been restored. */
    void restore(Set<String> changedKeys) {
        grossHarm.restore();
        canaryHarm.restore();
        suspicionFilter.restore(changedKeys);
    }

    void recordFollowerTick(long nowMillis) {
        if (nowMillis - lastDecisionMillis >= MIN_FRESH_MILLIS) {
            // Only decide receives the age of the data, so a follower would miss an outage.
            freshSinceMillis = Long.MAX_VALUE;
        }
    }

    void recordLeaderTick(long nowMillis) {
        lastDecisionMillis = nowMillis;
    }

    /** See {@link Gate#decide}. */
    Optional<GateStep> decideStep(SavedRollout saved, long nowMillis, Conditions conditions, long seed) {
        freshSinceMillis = conditions.isDataFresh() ? Math.min(freshSinceMillis, nowMillis) : Long.MAX_VALUE;
        Decision decision = new Decision(context, evidence, conditions, seed);
        actOnAlarms(decision);
        if (conditions.isDataFresh() && !decision.isFinal()) {
            adoptSavedStage(saved);
            probes.advanceProbes(decision);
            if (!decision.isFinal()) {
                advanceStage(decision);
            }
        } else if (!decision.isFinal()) {
            probes.advanceProbes(decision);
        }
        return decision.buildStep(saved.stepCount());
    }

    /** See {@link Gate#forceAdvance}. */
    GateStep forceAdvance(SavedRollout saved, Conditions conditions, long seed) {
        Decision decision = new Decision(context, evidence, conditions, seed);
        monitors.criticalEvents.forEach(CriticalEvents::readChangedCohorts);
        adoptSavedStage(saved);
        leaveStage(decision);
        return decision.buildStep(saved.stepCount()).orElseThrow();
    }

    /** See {@link Gate#listRollbacks(long, boolean)}. */
    List<GateStep.Rollback> listRollbacks(long sinceMillis, boolean promotedElsewhere) {
        List<GateStep.Rollback> rollbacks = new ArrayList<>();
        monitors.criticalEvents.forEach(events -> events.findEvidence(promotedElsewhere)
                .ifPresent(found -> rollbacks.add(
                        GateStep.Rollback.newBuilder().setEvidence(found).build())));
        List<Alarm> alarms = new ArrayList<>(grossHarm.listBlockedAlarms());
        alarms.addAll(canaryHarm.listBlockedAlarms());
        alarms.addAll(context.alarms.listAlarms(sinceMillis));
        for (Alarm alarm : alarms) {
            if (!alarm.isSuspicion()
                    && context.streamEligible(alarm.scope()).findAny().isPresent()) {
                rollbacks.add(GateStep.Rollback.newBuilder()
                        .setEvidence(evidence.describeAlarm(alarm))
                        .addAllCohortIds(
                                context.isWholeRollout(alarm.scope())
                                        ? List.of()
                                        : context.layout.listCohortIds(context.streamEligible(alarm.scope())))
                        .build());
            }
        }
        return rollbacks;
    }

    boolean isConfirmingGrossHarm() {
        return grossHarm.isOpen();
    }

    List<GateHold> listHolds(Conditions conditions) {
        return new Holds(context).listHolds(conditions, monitors, probes, suspicionFilter, stages);
    }

    private void actOnAlarms(Decision decision) {
        for (CriticalEvents events : monitors.criticalEvents) {
            events.readChangedCohorts();
            events.findEvidence(false).ifPresent(found -> decision.rollBack(context.layout.getFleetScope(), found));
        }
        grossHarm.runDueChecks(decision);
        canaryHarm.runDueChecks(decision);
        List<Alarm> alarms = context.alarms.takeAlarms(alarm -> !FloodReversal.awaitsEvents(context, alarm));
        if (!alarms.isEmpty() || suspicionFilter.hasDeferrals()) {
            alarms.stream()
                    .filter(alarm -> !alarm.isSuspicion())
                    .sorted(Comparator.comparingInt(Alarm::scope).reversed())
                    .forEach(alarm -> {
                        if (!grossHarm.deferAlarm(alarm, decision) && !canaryHarm.deferAlarm(alarm, decision)) {
                            decision.actOnAlarm(alarm);
                        }
                    });
            if (!decision.isFinal()) {
                List<Alarm> suspicions = suspicionFilter.selectDue(
                        alarms.stream().filter(Alarm::isSuspicion).toList());
                probes.startProbes(suspicions, decision);
                suspicions.forEach(monitors.rateRule::followProbe);
            }
        }
    }

    /** Catches up with a stage or promotion that was saved without a step of this gate. */
    private void adoptSavedStage(SavedRollout saved) {
        if (stage.getIndex() != saved.stageIndex()) {
            stages.adoptStage(saved.stageIndex());
        }
        if (saved.promoted() && !stage.isPromoted()) {
            stages.promoteCandidate();
        }
    }

    private void advanceStage(Decision decision) {
        long nowMillis = context.getTimeMillis();
        if (nowMillis >= nextPageCheckMillis) {
            nextPageCheckMillis = nowMillis + Detectors.WINDOW_MILLIS;
            reportOutages(decision);
        }
        if (stage.isPromoted()) {
            if (getWatchedMillis() >= context.layout.getSpec().getWatchMillis()
                    && !grossHarm.isOpen()
                    && probes.endAllProbes(decision)) {
                decision.endWatch();
            }
            return;
        }
        monitors.denseLooks.saveProgress();
        stageTests.runDueTests(decision);
        monitors.collectFindings(monitors.looks);
        if (nowMillis < nextAdvanceCheckMillis || decision.isFinal()) {
            return;
        }
        nextAdvanceCheckMillis = nowMillis
                + Math.max(
                        MIN_CHECK_INTERVAL_MILLIS, Math.min(MAX_CHECK_INTERVAL_MILLIS, stage.getElapsedMillis() / 200));
        monitors.savedWarnings.saveWarnings();
        monitors.warmUpClock.saveExcusedTime();
        if (hasReadCounts() && stages.needsNewCanaries(decision)) {
            decision.getStep()
                    .setAdvance(GateStep.Advance.newBuilder()
                            .setStageIndex(stage.getIndex())
                            .addAllAddedCohortIds(context.layout.listCohortIds(
                                    Arrays.stream(stages.beginStage(stage.getIndex(), decision)))));
            return;
        }
        stage.completeOrigin();
        if (mayLeaveStage(decision)
                && listHolds(decision.getConditions()).isEmpty()) {
            advanceListener.run();
            leaveStage(decision);
        }
    }

    /** Returns the time for which the watch has certainly lasted. */
    private long getWatchedMillis() {
        StageRecord record = stage.getRecord();
        return context.observations.getVerifiedMillisSince(
                record.getPromotionMillis(),
                record.hasPromotionUnverifiedMillis()
                        ? record.getPromotionUnverifiedMillis()
                        : record.getStartUnverifiedMillis());
    }

    private boolean hasReadCounts() {
        return context.getTimeMillis() - MIN_FRESH_MILLIS >= freshSinceMillis;
    }

    private boolean mayLeaveStage(Decision decision) {

        return stage.getRecord().getScored()
                && hasReadCounts()
                && stage.getElapsedMillis() >= stage.getSchedule().getSoakMillis()
                && decision.getConditions().advanceAllowed()
                && !decision.hasRollback()
                && !context.layout.getSpec().getShadow();
    }

    private void leaveStage(Decision decision) {
        if (stage.getIndex() >= 0 && stage.getSchedule().isLast()) {
            if (context.layout.getSpec().getWatchMillis() == 0) {
                probes.abortAllProbes(decision);
            }
            stages.promoteCandidate();
            decision.getStep().setPromote(true);
            return;
        }
        GateStep.Advance.Builder advance = GateStep.Advance.newBuilder().setStageIndex(stage.getIndex() + 1);
        if (stage.getIndex() >= 0) {
            advance.addAllEvidence(
                    new StageRows(context, evidence).listRows(new int[] {context.layout.getFleetScope()}, false));
            monitors.learner.saveBaselines();
        }
        decision.getStep()
                .setAdvance(advance.addAllAddedCohortIds(context.layout.listCohortIds(
                        Arrays.stream(stages.beginStage(advance.getStageIndex(), decision)))));
    }

    private void reportOutages(Decision decision) {
        int fleet = context.layout.getFleetScope();
        if (monitors.silenceRule.isFleetLost()) {
            decision.reportAlarm(
                    Alarm.ofSuspicion(fleet, context.layout.findMetric(BuiltInMetrics.SILENCE), 1, 1),
                    "Most cohorts on the candidate have been silent for 10 minutes, and no controls show whether it is the cause.");
        }
        monitors.shutdownRule
                .findStoppedScope()
                .ifPresent(
                        scope -> decision.reportAlarm(
                                Alarm.ofSuspicion(scope, context.layout.findMetric(BuiltInMetrics.SILENCE), 1, 1),
                                "Most of these robots usually work around the clock, but have been shut down for 10 minutes. No controls show whether the candidate is the cause."));
        if (probes.getProbes().isEmpty()) {
            monitors.denseLooks
                    .streamExceededMetrics()
                    .forEach(
                            metric -> decision.reportAlarm(
                                    Alarm.ofSuspicion(fleet, metric, 1, 1),
                                    "The canaries' values are beyond the limit, and too rare for a probe to show the cause. Advance with an override, or roll back."));
        }
        if (!stage.isPromoted() && !stages.allowsRedraw() && new Holds(context).hasLostAllCanaries()) {
            decision.reportAlarm(
                    Alarm.ofRule(Evidence.Rule.RULE_NONE, fleet, context.layout.findMetric(BuiltInMetrics.CRASH), ""),
                    "All canaries have left the rollout, and the gate draws no others in shadow mode or in a pilot stage. Advance with an override, or roll back.");
        } else if (!stage.isPromoted() && hasReadCounts() && stages.needsLastControl()) {
            decision.reportAlarm(
                    Alarm.ofRule(Evidence.Rule.RULE_NONE, fleet, context.layout.findMetric(BuiltInMetrics.CRASH), ""),
                    "The canaries have no robots, and a new draw would leave no control. Advance with an override, or roll back.");
        }
        if (!stage.isPromoted()
                && !stage.isSwapping()
                && stage.getElapsedMillis() >= ACTIVATION_TIMEOUT_MILLIS
                && probes.getProbes().isEmpty()
                && new Holds(context).isCandidateMissing()) {
            decision.reportAlarm(
                    Alarm.ofSuspicion(fleet, context.layout.findMetric(BuiltInMetrics.CRASH), 1, 1),
                    "An hour after the stage began, most of its robots do not run the candidate.");
        }
    }
}
