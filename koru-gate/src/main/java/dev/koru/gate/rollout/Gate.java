package dev.koru.gate.rollout;

import dev.koru.count.FleetCounts;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.detector.CriticalEvents;
import dev.koru.gate.detector.DetectorSet;
import dev.koru.gate.explanation.EvidenceBuilder;
import dev.koru.gate.proto.GatePlan;
import dev.koru.gate.proto.SiteBaselines;
import dev.koru.gate.scheduler.ExperimentScheduler;
import dev.koru.gate.scheduler.Probe;
import dev.koru.gate.site.SiteBaselinesBuilder;
import dev.koru.gate.stage.StageRows;
import dev.koru.gate.state.CohortHold;
import dev.koru.gate.state.ConcurrentRollouts;
import dev.koru.gate.state.Conditions;
import dev.koru.gate.state.Records;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.SavedRollout;
import dev.koru.gate.state.ScopeMapping;
import dev.koru.gate.state.StageState;
import dev.koru.gate.step.Decision;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep;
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
    private final FleetCounts counts;
    private final RolloutContext context;
    private final StageState stage;
    private final DetectorSet detectorSet;
    private final EvidenceBuilder evidence;
    private final ExperimentScheduler scheduler;
    private final DecisionPolicy policy;
    private SavedRollout saved = SavedRollout.createInitial();
    private boolean stepPending;
    private boolean ended;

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
        detectorSet = new DetectorSet(context);
        evidence = new EvidenceBuilder(context);
        scheduler = new ExperimentScheduler(context, detectorSet, evidence);
        policy = new DecisionPolicy(context, detectorSet, scheduler, evidence);
        context.layout
                .streamCohorts()
                .forEach(cohort -> context.observations.getCohort(cohort).subscribe(detectorSet, cohort));
    }

    /** Returns whether a record holds cumulative counts, which have a meaning only for the partitions that they came from. */
    public static boolean isOriginKey(String key) {
        return key.endsWith(Records.ORIGIN_KEY_SUFFIX);
    }

    /** Returns whether a record is an origin with the schema {@code TotalsRecord}. */
    public static boolean isTotalsKey(String key) {
        return isOriginKey(key) && !key.startsWith(CriticalEvents.KEY_PREFIX);
    }

    /** Sets a task that {@link #decide} runs before it leaves a stage, which is its longest computation. */
    public void setAdvanceListener(Runnable listener) {
        policy.setAdvanceListener(listener);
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
        detectorSet.learner.restore(changedKeys);
        context.offsets.restore(changedKeys);
        stage.restore(changedKeys);
        context.assignments.restore(saved, changedKeys);
        scheduler.restore(changedKeys);
        policy.restore(changedKeys);
        detectorSet.criticalEvents.forEach(events -> events.restore(changedKeys));
    }

    /** Replaces the saved holds of robots on the candidate. A step's {@code released_hold_cohort_ids} ends those that it has seen. */
    public void setHolds(List<CohortHold> holds) {
        context.robotHolds.setHolds(holds);
    }

    /** Replaces the cohorts in which an operator has released every hold. The probes of those holds return them to the candidate. */
    public void setDismissedCohorts(List<Integer> cohortIds) {
        context.robotHolds.setDismissedCohorts(cohortIds);
    }

    /** Shares the assignments with the gates of the other components, until {@link #close}. All must use one clock and one thread. */
    public void joinRollouts(ConcurrentRollouts rollouts, String component) {
        context.blame.joinRollouts(rollouts, component);
    }

    /** Tells the gate that a candidate of another component has just been rolled back, and so may explain the recent events. */
    public void recordForeignRollback(long nowMillis) {
        context.foreignHarm.recordRollback(nowMillis);
    }

    /** Runs the tests that are due, as a follower. Call it about every 50 ms. */
    public void observe(long nowMillis) {
        policy.recordFollowerTick(nowMillis);
        counts.advanceTime(nowMillis);
        context.observations.runTick(this::runDetectors);
    }

    /**
     * Does the same as the leader, and returns a step if there is anything to save. After a step, it returns none until
     * {@link #restore} has been called. Stale data can roll back or start a probe, but never advances or clears: a probe continues among the cohorts whose data is fresh.
     *
     * @param seed fresh randomness for the draws that the step may hold
     */
    public Optional<GateStep> decide(long nowMillis, Conditions conditions, long seed) {
        counts.advanceTime(nowMillis);
        policy.recordLeaderTick(nowMillis);
        if (stepPending || saved.stageIndex() < 0) {
            context.observations.runTick(this::runDetectors);
            return Optional.empty();
        }
        Optional<GateStep> step = context.observations.runTick(
                () -> runDetectors() ? policy.decideStep(saved, nowMillis, conditions, seed) : Optional.empty());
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
        GateStep step = policy.forceAdvance(saved, conditions, seed);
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
        return context.observations.runTick(() -> policy.listRollbacks(sinceMillis, promotedElsewhere));
    }

    /** Returns whether a rollback awaits its confirmation, which takes up to a minute. The gate of an extended watch would lose it. */
    public boolean isConfirmingGrossHarm() {
        return policy.isConfirmingGrossHarm();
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
            detectorSet.inheritScores(previous.detectorSet, new ScopeMapping(previous.context.layout, context.layout));
        }
    }

    /** Returns what the node of a site needs to watch the model by itself. See {@link SiteBaselinesBuilder#describeSite}. */
    public Optional<SiteBaselines> describeSite(int siteId) {
        return SiteBaselinesBuilder.describeSite(context, siteId);
    }

    /** Returns whether shadow mode has prevented a rollback. */
    public boolean hasShadowRollback() {
        return Decision.readNotices(context.records).getShadowRollback();
    }

    /** Returns why the stage has not passed, most serious first; in the watch, only late harm and robots' holds. Cheaper than {@link #explain}. */
    public List<GateHold> listHolds(long nowMillis, Conditions conditions) {
        counts.advanceTime(nowMillis);
        return saved.promoted() ? policy.listWatchHolds() : policy.listHolds(conditions);
    }

    public Explanation explain(long nowMillis, Conditions conditions) {
        List<GateHold> holds = listHolds(nowMillis, conditions);
        List<Explanation.OpenProbe> openProbes = scheduler.getProbes().stream()
                .map(probe -> new Explanation.OpenProbe(
                        probe.state.getStartMillis(),
                        probe.state.getFinishedPeriodCount(),
                        context.layout.listCohortIds(probe.streamCohorts()),
                        scheduler.describeProbe(probe)))
                .toList();
        List<Evidence> rows = new StageRows(context, evidence).listRows(context.layout.listPooledScopes(), true);
        detectorSet
                .cohortRule
                .listWarnings()
                .forEach(warning -> rows.add(evidence.describeTest(warning.cohort(), warning.metric(), null, false)
                        .setHarmProgress(Math.min(1, warning.progress()))
                        .build()));
        rows.addAll(policy.getLateHarm().listEvidence());
        return new Explanation(saved.stageIndex(), stage.getElapsedMillis(), holds, rows, openProbes);
    }

    /** Unsubscribes from the counts. */
    @Override
    public void close() {
        context.blame.leaveRollouts();
        context.layout
                .streamCohorts()
                .forEach(cohort -> context.observations.getCohort(cohort).unsubscribe(detectorSet));
    }

    /** Returns false, and runs none, if the rollout has ended. */
    private boolean runDetectors() {
        if (!ended) {
            detectorSet.runDueChecks();
            scheduler.getProbes().forEach(Probe::observeSwitches);
        }
        return !ended;
    }
}
