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

/**
 * The gate of one rollout, from its first draw to the end of its watch.
 *
 * <p>Every controller replica has one, on the thread that owns its {@link FleetCounts}. All replicas run the tests, so a
 * new leader has the evidence already. Only the leader turns them into steps. Draws, the counts from which they start and
 * the spent error budget are in the steps' records; a restart of all replicas loses only the short windows in progress.
 *
 * <p>Times are milliseconds on one clock that all replicas share roughly. A clock error changes when tests run, but not
 * their levels, and a stage passes only on working time that robots reported.
 */
public final class Gate implements AutoCloseable {
    /** Operators are paged if most robots still lack the candidate this long after its stage began. */
    private static final long ACTIVATION_TIMEOUT_MILLIS = Duration.ofHours(1).toMillis();

    static final String ORIGIN_KEY_SUFFIX = "/origin";

    /** After a restart or an outage, the rules that hold a stage need this long to read the counts. */
    private static final long MIN_FRESH_MILLIS = 3000;

    private static final long MIN_CHECK_INTERVAL_MILLIS = 250;
    private static final long MAX_CHECK_INTERVAL_MILLIS = 10_000;

    private final FleetCounts counts;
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
    private SavedRollout saved = SavedRollout.createInitial();
    private Runnable advanceListener = () -> {};
    private boolean stepPending;
    private boolean ended;
    private long nextAdvanceCheckMillis;
    private long nextPageCheckMillis;
    private long freshSinceMillis = Long.MAX_VALUE;
    private long lastDecisionMillis;

    /**
     * Creates the gate of a rollout that has not started, and subscribes it to {@code counts}.
     *
     * @throws IllegalArgumentException if {@code plan} has another format version
     */
    public Gate(GatePlan plan, FleetCounts counts, long nowMillis) {
        this.counts = counts;
        counts.advanceTime(nowMillis);
        context = new RolloutContext(plan, counts);
        stage = context.stage;
        monitors = new Monitors(context);
        evidence = new EvidenceBuilder(context);
        probes = new Probes(context, monitors.detectors, evidence);
        suspicionFilter = new SuspicionFilter(context);
        grossHarm = new GrossHarmConfirmation(context, probes, evidence);
        canaryHarm = new CanaryConfirmation(context, probes, evidence);
        stages = new Stages(context, probes);
        stageTests = new StageTests(context, probes);
        context.layout
                .streamCohorts()
                .forEach(cohort -> context.observations.getCohort(cohort).subscribe(monitors, cohort));
    }

    /** Returns whether a record holds cumulative counts, which have a meaning only for the partitions that they came from. */
    public static boolean isOriginKey(String key) {
        return key.endsWith(ORIGIN_KEY_SUFFIX);
    }

    /** Returns whether a record is an origin with the schema {@code TotalsRecord}. */
    public static boolean isTotalsKey(String key) {
        return isOriginKey(key) && !key.startsWith(CriticalEvents.KEY_PREFIX);
    }

    /** Sets a task that {@link #decide} runs before it leaves a stage, which is its longest computation. */
    public void setAdvanceListener(Runnable listener) {
        advanceListener = listener;
    }

    /**
     * Adopts the committed state. Call it after each commit that changes the rollout, and once a step has been refused or
     * its outcome is unknown. It costs time in proportion to the cohorts, and parses only the records that changed.
     */
    public void restore(SavedRollout newSaved, long nowMillis) {
        counts.advanceTime(nowMillis);
        saved = newSaved;
        context.observations.setRobotCounts(saved.robotCounts());
        stepPending = false;
        Set<String> changedKeys = context.records.replaceRecords(saved.records());
        ended = Decision.readNotices(context.records).getEnded();
        monitors.learner.restore(changedKeys);
        context.offsets.restore(changedKeys);
        stage.restore(changedKeys);
        context.assignments.restore(saved, changedKeys);
        probes.restore(changedKeys);
        grossHarm.restore();
        canaryHarm.restore();
        suspicionFilter.restore(changedKeys);
        monitors.criticalEvents.forEach(events -> events.restore(changedKeys));
    }

    /** Runs the tests that are due, as a follower. Call it about every 50 ms. */
    public void observe(long nowMillis) {
        if (nowMillis - lastDecisionMillis >= MIN_FRESH_MILLIS) {
            // Only decide receives the age of the data, so a follower would miss an outage.
            freshSinceMillis = Long.MAX_VALUE;
        }
        runMonitors(nowMillis);
    }

    /**
     * Does the same as the leader, and returns a step if there is anything to save. After a step, it returns none until
     * {@link #restore} has been called. Stale data can roll back or start a probe, but never advances or clears: a probe continues among the cohorts whose data is fresh.
     *
     * @param seed fresh randomness for the draws that the step may hold
     */
    public Optional<GateStep> decide(long nowMillis, Conditions conditions, long seed) {
        runMonitors(nowMillis);
        lastDecisionMillis = nowMillis;
        if (stepPending || ended || saved.stageIndex() < 0) {
            return Optional.empty();
        }
        freshSinceMillis = conditions.isDataFresh() ? Math.min(freshSinceMillis, nowMillis) : Long.MAX_VALUE;
        Decision decision = new Decision(context, evidence, conditions, seed);
        actOnAlarms(decision);
        if (conditions.isDataFresh() && !decision.isFinal()) {
            adoptSavedStage();
            probes.advanceProbes(decision);
            if (!decision.isFinal()) {
                advanceStage(decision);
            }
        } else if (!decision.isFinal()) {
            probes.advanceProbes(decision);
        }
        Optional<GateStep> step = decision.buildStep(saved.stepCount());
        stepPending = step.isPresent();
        return step;
    }

    /**
     * Returns the step that begins the next stage, or promotes from the last, whatever the holds. On a new gate that is the
     * first stage, which the plan's seed draws. The gate itself changes only when the step is restored.
     *
     * @throws IllegalStateException if the rollout has been promoted
     */
    public GateStep forceAdvance(long nowMillis, Conditions conditions, long seed) {
        if (saved.promoted()) {
            throw new IllegalStateException("The rollout has been promoted, so it has no next stage");
        }
        restore(saved, nowMillis);
        Decision decision = new Decision(context, evidence, conditions, seed);
        monitors.criticalEvents.forEach(CriticalEvents::readChangedCohorts);
        adoptSavedStage();
        leaveStage(decision);
        GateStep step = decision.buildStep(saved.stepCount()).orElseThrow();
        restore(saved, nowMillis);
        return step;
    }

    /**
     * Returns the rollbacks that {@link #decide} would make for the alarms raised since {@code sinceMillis} on which no step
     * of this replica has acted, and for critical events. It changes nothing, and also works on a follower.
     */
    public List<GateStep.Rollback> listRollbacks(long sinceMillis) {
        return listRollbacks(sinceMillis, false);
    }

    /** Like the other overload. {@code promotedElsewhere} is whether another watched rollout has critical events of this model. */
    public List<GateStep.Rollback> listRollbacks(long sinceMillis, boolean promotedElsewhere) {
        if (ended || context.layout.getSpec().getShadow()) {
            return List.of();
        }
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

    /** Returns whether a rollback awaits its confirmation, which takes up to a minute. The gate of an extended watch would lose it. */
    public boolean isConfirmingGrossHarm() {
        return grossHarm.isOpen();
    }

    /** Returns what adds {@code cohorts}, which have the promoted model, to the watch. This gate does not change. */
    public WatchExtension extendWatch(List<GateCohort> cohorts) {
        return WatchExtension.fromCohorts(context.layout, saved, cohorts);
    }

    /**
     * Continues the logs and detectors of {@code previous}, if this gate's plan is its {@link WatchExtension}. Call it after the first
     * {@link #restore}, before any further counts arrive. {@code previous} must not be used again.
     */
    public void inheritScores(Gate previous) {
        if (ScopeMapping.isExtension(previous.context.layout, context.layout)) {
            context.inheritLogs(previous.context);
            monitors.inheritScores(previous.monitors, new ScopeMapping(previous.context.layout, context.layout));
        }
    }

    /** Returns whether shadow mode has prevented a rollback. */
    public boolean hasShadowRollback() {
        return Decision.readNotices(context.records).getShadowRollback();
    }

    /** Returns why the stage has not passed, most serious first. Cheaper than {@link #explain}. */
    public List<GateHold> listHolds(long nowMillis, Conditions conditions) {
        counts.advanceTime(nowMillis);
        return saved.promoted()
                ? List.of()
                : new Holds(context).listHolds(conditions, monitors, probes, suspicionFilter, stages);
    }

    public Explanation explain(long nowMillis, Conditions conditions) {
        List<GateHold> holds = listHolds(nowMillis, conditions);
        List<Explanation.OpenProbe> openProbes = probes.getProbes().stream()
                .map(probe -> new Explanation.OpenProbe(
                        probe.state.getStartMillis(),
                        probe.state.getFinishedPeriodCount(),
                        context.layout.listCohortIds(probe.streamCohorts()),
                        probes.describeProbe(probe)))
                .toList();
        List<Evidence> rows = new StageRows(context, evidence).listRows(context.layout.listPooledScopes(), true);
        monitors.cohortRule
                .listWarnings()
                .forEach(warning -> rows.add(evidence.describeTest(warning.cohort(), warning.metric(), null, false)
                        .setHarmProgress(Math.min(1, warning.progress()))
                        .build()));
        return new Explanation(saved.stageIndex(), stage.getElapsedMillis(), holds, rows, openProbes);
    }

    /** Unsubscribes from the counts. */
    @Override
    public void close() {
        context.layout
                .streamCohorts()
                .forEach(cohort -> context.observations.getCohort(cohort).unsubscribe(monitors));
    }

    private void runMonitors(long nowMillis) {
        counts.advanceTime(nowMillis);
        if (!ended) {
            monitors.runDueChecks();
            probes.getProbes().forEach(Probe::observeSwitches);
        }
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
    private void adoptSavedStage() {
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
        monitors.looks.runDueLooks();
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
                && listHolds(nowMillis, decision.getConditions()).isEmpty()) {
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
