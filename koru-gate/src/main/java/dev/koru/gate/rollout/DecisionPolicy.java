package dev.koru.gate.rollout;

import dev.koru.gate.detector.CriticalEvents;
import dev.koru.gate.detector.DetectorSet;
import dev.koru.gate.detector.incident.CusumDetector;
import dev.koru.gate.explanation.EvidenceBuilder;
import dev.koru.gate.proto.StageRecord;
import dev.koru.gate.scheduler.AnomalyFilter;
import dev.koru.gate.scheduler.BlameResponse;
import dev.koru.gate.scheduler.CanaryConfirmation;
import dev.koru.gate.scheduler.ExperimentScheduler;
import dev.koru.gate.scheduler.FloodReversal;
import dev.koru.gate.scheduler.GrossHarmConfirmation;
import dev.koru.gate.scheduler.HoldResponse;
import dev.koru.gate.scheduler.LateHarmResponse;
import dev.koru.gate.stage.Holds;
import dev.koru.gate.stage.StageRows;
import dev.koru.gate.stage.StageTests;
import dev.koru.gate.stage.Stages;
import dev.koru.gate.state.Conditions;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.SavedRollout;
import dev.koru.gate.state.StageState;
import dev.koru.gate.step.Decision;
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
    private final DetectorSet detectorSet;
    private final EvidenceBuilder evidence;
    private final ExperimentScheduler scheduler;
    private final AnomalyFilter anomalyFilter;
    private final GrossHarmConfirmation grossHarm;
    private final CanaryConfirmation canaryHarm;
    private final BlameResponse blame;
    private final LateHarmResponse lateHarm;
    private final HoldResponse holdResponse;
    private final Stages stages;
    private final StageTests stageTests;
    private Runnable advanceListener = () -> {};
    private long nextAdvanceCheckMillis;
    private long nextPageCheckMillis;
    private long freshSinceMillis = Long.MAX_VALUE;
    private long lastDecisionMillis;

    DecisionPolicy(
            RolloutContext context, DetectorSet detectorSet, ExperimentScheduler scheduler, EvidenceBuilder evidence) {
        this.context = context;
        this.detectorSet = detectorSet;
        this.scheduler = scheduler;
        this.evidence = evidence;
        stage = context.stage;
        anomalyFilter = new AnomalyFilter(context, detectorSet.posteriorDetector);
        grossHarm = new GrossHarmConfirmation(context, scheduler, evidence);
        canaryHarm = new CanaryConfirmation(context, scheduler, evidence);
        blame = new BlameResponse(context, scheduler);
        lateHarm = new LateHarmResponse(context, detectorSet.lateHarmDetector, scheduler);
        stages = new Stages(context, scheduler);
        holdResponse = new HoldResponse(context, scheduler);
        stageTests = new StageTests(context, scheduler);
    }

    void setAdvanceListener(Runnable listener) {
        advanceListener = listener;
    }

    /** Must be called after the assignments and the probes have been restored. */
    void restore(Set<String> changedKeys) {
        holdResponse.restore(changedKeys);
        blame.restore();
        grossHarm.restore();
        canaryHarm.restore();
        anomalyFilter.restore(changedKeys);
        lateHarm.restore(changedKeys);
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
        actOnFindings(decision);
        lateHarm.runDueChecks(decision);
        if (conditions.isDataFresh() && !decision.isFinal()) {
            adoptSavedStage(saved);
            scheduler.advanceProbes(decision);
            holdResponse.runDueChecks(decision);
            if (!decision.isFinal()) {
                advanceStage(decision);
            }
        } else if (!decision.isFinal()) {
            scheduler.advanceProbes(decision);
            holdResponse.runDueChecks(decision);
        }
        scheduler.recordRollbacks(decision);
        return decision.buildStep(saved.stepCount());
    }

    /** See {@link Gate#forceAdvance}. */
    GateStep forceAdvance(SavedRollout saved, Conditions conditions, long seed) {
        Decision decision = new Decision(context, evidence, conditions, seed);
        detectorSet.criticalEvents.forEach(CriticalEvents::readChangedCohorts);
        detectorSet.criticalEvents.forEach(CriticalEvents::overrideAmbiguousEvents);
        adoptSavedStage(saved);
        leaveStage(decision);
        return decision.buildStep(saved.stepCount()).orElseThrow();
    }

    /** See {@link Gate#listRollbacks(long, boolean)}. */
    List<GateStep.Rollback> listRollbacks(long sinceMillis, boolean promotedElsewhere) {
        List<GateStep.Rollback> rollbacks = new ArrayList<>();
        detectorSet.criticalEvents.forEach(events -> events.findEvidence(promotedElsewhere)
                .ifPresent(found -> rollbacks.add(
                        GateStep.Rollback.newBuilder().setEvidence(found).build())));
        List<Finding> findings = new ArrayList<>(grossHarm.listBlockedFindings());
        findings.addAll(canaryHarm.listBlockedFindings());
        findings.addAll(blame.selectRollbacks(context.findings.listFindings(sinceMillis)));
        for (Finding finding : findings) {
            if (!finding.isAnomaly()
                    && context.streamEligible(finding.scope()).findAny().isPresent()) {
                rollbacks.add(GateStep.Rollback.newBuilder()
                        .setEvidence(evidence.describeFinding(finding))
                        .addAllCohortIds(
                                context.isWholeRollout(finding.scope())
                                        ? List.of()
                                        : context.layout.listCohortIds(context.streamEligible(finding.scope())))
                        .build());
            }
        }
        return rollbacks;
    }

    boolean isConfirmingGrossHarm() {
        return grossHarm.isOpen();
    }

    List<GateHold> listHolds(Conditions conditions) {
        List<GateHold> holds = new ArrayList<>(listWatchHolds());
        holds.addAll(new Holds(context).listHolds(conditions, detectorSet, scheduler, anomalyFilter, stages));
        holds.sort(Comparator.comparing(GateHold::getKind));
        return holds;
    }

    LateHarmResponse getLateHarm() {
        return lateHarm;
    }

    /** Returns the entries that also apply after the promotion. */
    List<GateHold> listWatchHolds() {
        List<GateHold> holds = new ArrayList<>(lateHarm.listHolds());
        holds.addAll(holdResponse.listHolds());
        return holds;
    }

    private void actOnFindings(Decision decision) {
        for (CriticalEvents events : detectorSet.criticalEvents) {
            events.readChangedCohorts();
            events.findLeaderEvidence().ifPresent(found -> decision.rollBack(context.layout.getFleetScope(), found));
            events.takeAmbiguousEvidence()
                    .ifPresent(found -> decision.addNotice(
                            GateStep.Notice.Kind.KIND_ALARM,
                            Arrays.stream(events.listAmbiguousCohorts()),
                            found,
                            "Critical events occurred while robots switched models, so the candidate may have caused them. "
                                    + (stage.isPromoted()
                                            ? "Roll back if it did."
                                            : "Advance with an override, or roll back.")));
        }
        grossHarm.runDueChecks(decision);
        canaryHarm.runDueChecks(decision);
        List<Finding> findings = context.findings.takeFindings(finding -> !FloodReversal.awaitsEvents(context, finding)
                && !context.foreignHarm.isUndecided(finding, context.getTimeMillis())
                && !blame.blamesOther(finding));
        if (!findings.isEmpty() || anomalyFilter.hasDeferrals()) {
            findings.stream()
                    .filter(finding ->
                            !finding.isAnomaly() && !context.foreignHarm.isExplained(finding, context.getTimeMillis()))
                    .sorted(Comparator.comparingInt(Finding::scope).reversed())
                    .forEach(finding -> {
                        if (!blame.deferFinding(finding, decision)
                                && !grossHarm.deferFinding(finding, decision)
                                && !canaryHarm.deferFinding(finding, decision)) {
                            decision.actOnFinding(finding);
                        }
                    });
            if (!decision.isFinal()) {
                List<Finding> anomalies = anomalyFilter.selectDue(
                        findings.stream().filter(Finding::isAnomaly).toList());
                scheduler.startProbes(anomalies, decision);
                anomalies.forEach(detectorSet.rateRule::followProbe);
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
            nextPageCheckMillis = nowMillis + CusumDetector.WINDOW_MILLIS;
            reportOutages(decision);
        }
        if (stage.isPromoted()) {
            if (getWatchedMillis() >= context.layout.getSpec().getWatchMillis()
                    && !grossHarm.isOpen()
                    && !holdResponse.awaitsVerdict()
                    && scheduler.endAllProbes(decision)) {
                decision.endWatch();
            }
            return;
        }
        detectorSet.denseTests.saveProgress();
        stageTests.runDueTests(decision);
        detectorSet.collectFindings(detectorSet.interimTests);
        if (nowMillis < nextAdvanceCheckMillis || decision.isFinal()) {
            return;
        }
        nextAdvanceCheckMillis = nowMillis
                + Math.max(
                        MIN_CHECK_INTERVAL_MILLIS, Math.min(MAX_CHECK_INTERVAL_MILLIS, stage.getElapsedMillis() / 200));
        detectorSet.savedWarnings.saveWarnings();
        detectorSet.warmUpClock.saveExcusedTime();
        if (hasReadCounts() && stages.needsNewCanaries(decision)) {
            decision.getStep()
                    .setAdvance(GateStep.Advance.newBuilder()
                            .setStageIndex(stage.getIndex())
                            .addAllAddedCohortIds(context.layout.listCohortIds(
                                    Arrays.stream(stages.beginStage(stage.getIndex(), decision)))));
            return;
        }
        stage.completeOrigin();
        if (mayLeaveStage(decision) && listHolds(decision.getConditions()).isEmpty()) {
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
                scheduler.abortAllProbes(decision);
            }
            stages.promoteCandidate();
            decision.getStep().setPromote(true);
            return;
        }
        GateStep.Advance.Builder advance = GateStep.Advance.newBuilder().setStageIndex(stage.getIndex() + 1);
        if (stage.getIndex() >= 0) {
            advance.addAllEvidence(new StageRows(context, evidence).listSavedRows());
            detectorSet.learner.saveBaselines();
        }
        decision.getStep()
                .setAdvance(advance.addAllAddedCohortIds(context.layout.listCohortIds(
                        Arrays.stream(stages.beginStage(advance.getStageIndex(), decision)))));
    }

    private void reportOutages(Decision decision) {
        int fleet = context.layout.getFleetScope();
        if (detectorSet.silenceRule.isFleetLost()) {
            decision.reportAlarm(
                    Finding.ofAnomaly(fleet, context.layout.findMetric(BuiltInMetrics.SILENCE), 1, 1),
                    "Most cohorts on the candidate have been silent for 10 minutes, and no controls show whether it is the cause.");
        }
        detectorSet
                .shutdownRule
                .findStoppedScope()
                .ifPresent(
                        scope -> decision.reportAlarm(
                                Finding.ofAnomaly(scope, context.layout.findMetric(BuiltInMetrics.SILENCE), 1, 1),
                                "Most of these robots usually work around the clock, but have been shut down for 10 minutes. No controls show whether the candidate is the cause."));
        if (scheduler.getProbes().isEmpty()) {
            detectorSet
                    .denseTests
                    .streamExceededMetrics()
                    .forEach(
                            metric -> decision.reportAlarm(
                                    Finding.ofAnomaly(fleet, metric, 1, 1),
                                    "The canaries' values are beyond the limit, and too rare for a probe to show the cause. Advance with an override, or roll back."));
        }
        if (!stage.isPromoted() && !stages.allowsRedraw() && new Holds(context).hasLostAllCanaries()) {
            decision.reportAlarm(
                    Finding.ofRule(Evidence.Rule.RULE_NONE, fleet, context.layout.findMetric(BuiltInMetrics.CRASH), ""),
                    "All canaries have left the rollout, and the gate draws no others in shadow mode, in a pilot stage or without the stage's labels. Advance with an override, or roll back.");
        } else if (!stage.isPromoted() && hasReadCounts() && stages.needsLastControl()) {
            decision.reportAlarm(
                    Finding.ofRule(Evidence.Rule.RULE_NONE, fleet, context.layout.findMetric(BuiltInMetrics.CRASH), ""),
                    "The canaries have no robots, and a new draw would leave no control. Advance with an override, or roll back.");
        }
        if (!stage.isPromoted()
                && !stage.isSwapping()
                && stage.getElapsedMillis() >= ACTIVATION_TIMEOUT_MILLIS
                && scheduler.getProbes().isEmpty()
                && new Holds(context).isCandidateMissing()) {
            decision.reportAlarm(
                    Finding.ofAnomaly(fleet, context.layout.findMetric(BuiltInMetrics.CRASH), 1, 1),
                    "An hour after the stage began, most of its robots do not run the candidate.");
        }
    }
}
