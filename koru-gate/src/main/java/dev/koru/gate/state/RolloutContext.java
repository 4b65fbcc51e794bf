package dev.koru.gate.state;

import dev.koru.count.FleetCounts;
import dev.koru.gate.design.Baselines;
import dev.koru.gate.design.ErrorBudget;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.StageSchedule;
import dev.koru.gate.experiment.Draw;
import dev.koru.gate.experiment.Observations;
import dev.koru.gate.experiment.Period;
import dev.koru.gate.proto.GatePlan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The state that all rules of one gate share. */
public final class RolloutContext {
    public final Layout layout;
    public final FleetCounts counts;
    public final Observations observations;
    public final ErrorBudget budget;
    public final Records records = new Records();
    public final Baselines baselines;
    public final Offsets offsets;
    public final Assignments assignments;
    public final StageState stage;
    public final EventLog eventLog;

    /** The minutes of continuing bursts, in which their robots could have no further incident. */
    public final EventLog recountLog;

    public final RawEventLog rawEventLog;
    public final WorkLog workLog;
    public final ChartLog chartLog;
    public final SwitchTimer switchTimer;
    public final FindingQueue findings;
    public final EarlyEvidence earlyEvidence;
    public final RobotHolds robotHolds;
    public final ForeignHarm foreignHarm;
    public final Blame blame;

    /** By cohort, its latest probe. */
    private final @Nullable ProbeView[] probesByCohort;

    /** By cohort * metric count + metric. */
    private final Map<Integer, SiteComparison> siteComparisons = new HashMap<>();

    public RolloutContext(GatePlan plan, FleetCounts counts) {
        layout = new Layout(plan);
        this.counts = counts;
        observations = new Observations(layout, counts);
        budget = new ErrorBudget(layout);
        baselines = new Baselines(layout);
        offsets = new Offsets(layout, baselines, records);
        assignments = new Assignments(observations, records);
        stage = new StageState(observations, records);
        eventLog = new EventLog(layout, counts.getTimeMillis());
        recountLog = new EventLog(layout, counts.getTimeMillis());
        rawEventLog = new RawEventLog(layout, counts.getTimeMillis());
        foreignHarm = new ForeignHarm(layout, rawEventLog);
        workLog = new WorkLog(observations, assignments);
        chartLog = new ChartLog(observations, assignments);
        switchTimer = new SwitchTimer(observations, assignments);
        findings = new FindingQueue(observations);
        earlyEvidence = new EarlyEvidence(observations);
        robotHolds = new RobotHolds(layout);
        probesByCohort = new ProbeView[layout.getCohortCount()];
        blame = new Blame(this, layout);
    }

    public void setProbe(int cohort, ProbeView probe) {
        probesByCohort[cohort] = probe;
    }

    /** Returns the probe that has assigned the arm of {@code cohort}, if it has one. */
    public Optional<ProbeView> findProbe(int cohort) {
        return assignments.isProbed(cohort) ? Optional.ofNullable(probesByCohort[cohort]) : Optional.empty();
    }

    /** Continues the logs of a gate that had the first cohorts of this one. */
    public void inheritLogs(RolloutContext previous) {
        eventLog.inheritEvents(previous.eventLog);
        recountLog.inheritEvents(previous.recountLog);
        rawEventLog.inheritEvents(previous.rawEventLog);
        workLog.inheritSamples(previous.workLog);
        chartLog.workLog.inheritSamples(previous.chartLog.workLog);
    }

    public long getTimeMillis() {
        return observations.getTimeMillis();
    }

    public double getTimeSeconds() {
        return (double) getTimeMillis() * 0.001;
    }

    /** The first call, at the cohort's first event on the candidate, fixes how much worse than its site the cohort is anyway. */
    public SiteComparison getSiteComparison(int cohort, int metric) {
        return siteComparisons.computeIfAbsent(
                cohort * layout.getIncidentMetricCount() + metric,
                index -> new SiteComparison(this, cohort, metric, true));
    }

    /** Returns whether {@code cohort} got the candidate when the rollout began, in a stage with few canaries. */
    public boolean isFirstStageCanary(int cohort) {
        return assignments.isCanary(cohort)
                && assignments.getFirstSwitchMillis(cohort) == stage.getRecord().getRolloutStartMillis()
                && new StageSchedule(layout, 0).hasFewCanaries();
    }

    /** Returns whether probes and swaps are allowed. */
    public boolean canSwitchBack() {
        return !layout.getSpec().getProbesOff() && !layout.getSpec().getShadow();
    }

    /** A draw can cost a switch now and one at the end of a probe. Before 100%, a swap and a stage can add two more. */
    public boolean hasSwitchesForDraw(int cohort) {
        return assignments.countRemainingSwitches(cohort)
                >= (stage.getSchedule().isLast() ? 2 : 4);
    }

    /** Returns whether a rollback of {@code scope} reverts the whole rollout, because it is pooled or has every canary. */
    public boolean isWholeRollout(int scope) {
        return layout.isPooled(scope)
                || layout.streamCohorts()
                        .noneMatch(cohort -> assignments.isCanary(cohort)
                                && (assignments.isEligible(cohort) || hasPromotedFallback(cohort))
                                && !layout.isMember(cohort, scope));
    }

    /** Returns whether a later rollout has taken {@code cohort} from the watch. A rollback of the whole rollout would revoke its fallback. */
    private boolean hasPromotedFallback(int cohort) {
        return stage.isPromoted() && assignments.isExcluded(cohort) && !assignments.isRevertedByGate(cohort);
    }

    public IntStream streamEligible(int scope) {
        return Arrays.stream(layout.getMembers(scope)).filter(assignments::isEligible);
    }

    /** Returns the usual working robots by cohort, or half of all robots if none has worked yet. */
    public double[] estimateWorkingCounts() {
        double[] workingCounts = layout.streamCohorts()
                .mapToDouble(cohort -> assignments.isEligible(cohort) ? observations.getUsualWorkingCount(cohort) : 0)
                .toArray();
        if (Arrays.stream(workingCounts).sum() == 0) {
            Arrays.setAll(workingCounts, cohort -> observations.getRobotCount(cohort) / 2.0);
        }
        return workingCounts;
    }

    public Period createStagePeriod(Draw draw, Period.Rates rates) {
        return new Period(
                observations,
                baselines,
                rates,
                draw.sampleRows(StageSchedule.MAX_TESTED_COHORT_COUNT, createLookRandom(getTimeMillis(), -1, 0)));
    }

    /** Returns the cohorts that a test of {@code scope} reads. Rolled-back ones stay, because a draw put them in it. */
    public IntPredicate selectTested(int scope) {
        BitSet tested = new BitSet();
        for (int cohort : layout.getMembers(scope)) {
            tested.set(cohort, !assignments.isExcluded(cohort));
        }
        return tested::get;
    }

    /** Returns a generator for the thinning in one look. It is the same on every replica, so a failover repeats no test. */
    public RandomGenerator createLookRandom(long lookMillis, int scope, int metric) {
        return new SplittableRandom(layout.getPlan().getSeed() + 31 * (31 * 1_000_003 * lookMillis + scope) + metric);
    }
}
