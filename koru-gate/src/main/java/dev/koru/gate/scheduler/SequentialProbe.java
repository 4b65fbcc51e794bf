package dev.koru.gate.scheduler;

import dev.koru.gate.detector.canary.ArmCounts;
import dev.koru.gate.detector.canary.RiseAttribution;
import dev.koru.gate.detector.incident.PosteriorDetector;
import dev.koru.gate.experiment.Draw;
import dev.koru.gate.experiment.EProcess;
import dev.koru.gate.proto.ProbeRecord;
import dev.koru.gate.proto.SequentialRecord;
import dev.koru.gate.state.Assignments;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.step.Decision;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Locale;
import java.util.random.RandomGenerator;

/**
 * Withdraws a scope from the candidate, and clears it if the rise continues on the old model. Otherwise {@link RandomizedReturns}
 * give single cohorts the candidate for a few events each, until an exact randomization test proves the harm or the returns refute it.
 */
final class SequentialProbe extends Probe implements IncidentProbe {
    /** A return ends at most this long after its last event has arrived. All that end together share one saved step. */
    private static final long TICK_MILLIS = 500;

    /** From this log e-value, only clear harm in another metric ends the probe without a verdict. */
    static final double PROTECTED_LOG_E_VALUE = 2;

    /** The odds at the start are limited to this far above their threshold, so that a few returns can refute any anomaly. */
    private static final double MAX_START_MARGIN = 3;

    // The probe clears once the log odds are this far below their threshold, or the returns have this log likelihood
    // ratio against a small rise, or lean that way and have lost the exact test its wealth.
    private static final double RELEASE_MARGIN = 2.5;
    private static final double REFUTING_LOG_RATIO = 3.5;
    private static final double REFUTING_LOG_E_VALUE = -3;
    private static final double SMALL_RATIO = 2;
    private static final double QUIET_LOG_RATIO = 1;

    /** The posterior odds test large rises, so their fall also refutes another detector's anomaly of this ratio. */
    private static final double MIN_REFUTABLE_RATIO = 4;

    // The odds reach their threshold after too few events to estimate the ratio, so the bets start from this prior.
    private static final double TYPICAL_RATIO = 5;
    private static final double TYPICAL_EVENT_COUNT = 7;

    /** A rise on the old model does not explain an anomaly of this many times its level. */
    private static final double UNEXPLAINED_RATIO = 2;

    /** After a clear, the log odds are at least this far below their threshold, so that two events do not repeat the probe. */
    private static final double RESET_MARGIN = 4;

    /** A verdict is narrowed to a part of its scope only if the other returns have less than this log likelihood ratio for harm. */
    private static final double MAX_OUTSIDE_LOG_RATIO = 3;

    /** A verdict also needs this log likelihood ratio of the returns. Quiet periods on the old model alone can reach the level of a proven metric. */
    private static final double MIN_VERDICT_LOG_RATIO = 2;

    /** Below this log e-value, a new test with a smaller level would decide sooner. */
    private static final double RESTART_LOG_E_VALUE = -4;

    // From the first of these levels, a rise on the old model is accepted. From the second it may be harm that outlasts
    // a switch.
    private static final double MIN_ACCEPTED_LEVEL = 1.3;
    private static final double LARGE_LEVEL = 2.5;

    /** The returns begin after this long, also if the old model's events have decided nothing. */
    private static final long MAX_WAIT_MILLIS = Duration.ofMinutes(10).toMillis();

    // An undecided probe leaves its cohorts on the old model with the first log e-value after half a day, and with the
    // second after a day.
    private static final double STRONG_LOG_E_VALUE = 4;
    private static final double WEAK_LOG_E_VALUE = 1.5;

    /** Before 100%, a probe has this much longer for a verdict. Without one, the stage would wait for an operator. */
    private static final long STAGE_EXTENSION_MILLIS = Duration.ofHours(18).toMillis();

    /** Clear harm keeps cohorts that have no switches for a return on the old model for this long. */
    private static final long EXHAUSTED_TIMEOUT_MILLIS = Duration.ofHours(6).toMillis();

    private static final long TIMEOUT_CHECK_INTERVAL_MILLIS = 10_000;

    // After the first time, a wide scope returns to the candidate except for a holdout, which pages after the second.
    private static final long MIN_WIDE_WAIT_MILLIS = Duration.ofMinutes(6).toMillis();
    private static final long HOLDOUT_PAGE_MILLIS = Duration.ofMinutes(30).toMillis();
    private static final int MAX_HOLDOUT_COHORT_COUNT = 50;

    /** After the end of the rise in the holdout, the detector has this long to find it on the candidate. */
    private static final long HOLDOUT_DETECTION_MILLIS = Duration.ofMinutes(15).toMillis();

    private final PosteriorDetector detector;
    private final ProbeBudget budget;
    private final ScopeAttribution attribution;
    private final SequentialRecord.Builder record;
    private final int cell;
    private final int[] metrics;
    private final ReversalPhase reversal;
    private final OldModelCounts oldModel;
    private final RandomizedReturns returns;
    private final ScreeningReturn screening;
    private final AgedCohorts agedCohorts;

    /** The sample's cohorts that may be on the candidate. */
    private final BitSet exposedCohorts = new BitSet();

    /** By index in {@link #metrics}, the entries of the event log that have been read. */
    private final long[] readCounts;

    private boolean holdoutReported;
    private long tickMillis;
    private long freshMillis;
    private long nextTimeoutCheckMillis;

    SequentialProbe(
            RolloutContext context,
            int number,
            ProbeRecord.Builder state,
            ProbeBudget budget,
            ScopeAttribution attribution) {
        super(context, number, state);
        this.budget = budget;
        this.attribution = attribution;
        detector = attribution.detector;
        record = state.getSequentialBuilder();
        int signal = record.getAllMetrics()
                ? detector.getSignals().getSum()
                : detector.getSignals().findSignal(state.getMetric());
        cell = detector.getCell(state.getScope(), signal);
        metrics = detector.getSignals().listMetrics(signal);
        reversal = new ReversalPhase(this);
        oldModel = new OldModelCounts(this, detector);
        returns = new RandomizedReturns(this, detector, oldModel);
        screening = new ScreeningReturn(this, detector.getRates());
        agedCohorts = new AgedCohorts(this, detector);
        readCounts = Arrays.stream(metrics)
                .mapToLong(context.eventLog::getEventCount)
                .toArray();
        freshMillis = context.getTimeMillis();
    }

    int getCell() {
        return cell;
    }

    int getSignal() {
        return detector.getSignal(cell);
    }

    int[] getMetrics() {
        return metrics;
    }

    boolean testsFlood() {
        return record.getFloodScore() > 0;
    }

    /** Returns whether {@code cohort} has neither left the rollout nor been taken by another probe. */
    boolean hasCohort(int cohort) {
        return context.findProbe(cohort).orElse(null) == this;
    }

    /** Returns whether all cohorts have been on the old model since the start, and no flood is known. */
    boolean awaitsFirstReturn() {
        return state.getPeriodMillis() == 0
                && state.getFloodRate() == 0
                && !record.getStartedByFlood()
                && !state.hasSurge()
                && streamCohorts()
                        .allMatch(cohort -> context.assignments.getMillisSinceSwitch(cohort)
                                        >= context.getTimeMillis() - state.getStartMillis()
                                && !context.assignments.isOnCandidate(cohort));
    }

    /** Continues as if a flood of {@code rate} events per second had started the probe. */
    void adoptFlood(double rate) {
        record.setStartedByFlood(true).setFloodScore(RandomizedReturns.START_FLOOD_SCORE);
        if (!context.layout.isPooled(state.getScope())) {
            state.setFloodRate(rate);
        }
        saveState();
    }

    void returnCohort(int cohort) {
        exposedCohorts.set(cohort);
        context.assignments.setProbeArm(cohort, Assignments.Arm.CANDIDATE);
    }

    @Override
    void startFirstPeriod(Decision decision) {
        state.addHarmTests(EProcess.createTest(state.getScope(), state.getMetric()));
        record.setThresholdLogOdds(detector.getThreshold(cell))
                .setBuildUpMillis(Math.min(
                        TIMEOUT_MILLIS,
                        context.offsets.getOffset(state.getScope()).getRiseAgeMillis()));
        record.setLogOdds(
                record.getBuildUpMillis() > 0
                        ? 0
                        : record.getStartedByOdds()
                                ? Math.min(detector.getLogOdds(cell), getMaxStartLogOdds())
                                : getMaxStartLogOdds());
        adoptOdds();
        if (context.layout.isPooled(state.getScope())
                && context.stage.getSchedule().isLast()
                && state.getSuspectedRatio() < RiseAttribution.OVERWHELMING_RATIO
                && record.getBuildUpMillis() == 0
                && !testsFlood()
                && !record.getConfirmsGrossHarm()) {
            agedCohorts.selectCohorts(decision.getRandom());
        }
        returns.compareSites();
        streamSample().forEach(cohort -> context.assignments.setProbeArm(cohort, Assignments.Arm.OLD));
        state.setNextDrawMillis(context.getTimeMillis() + ReversalPhase.START_DELAY_MILLIS);
        saveState();
    }

    /** Raises the level if the gate has rolled back other cohorts for this probe's metric. The caller saves the state. */
    void adoptProvenLevel() {
        state.setLevel(Math.max(state.getLevel(), budget.getProvenLevel(state.getScope(), state.getMetric())));
    }

    /** Gives this replica's detector the saved odds, when it first sees the probe. */
    void adoptOdds() {
        detector.adoptOdds(cell, record.getLogOdds());
    }

    @Override
    Outcome advanceProbe(Decision decision) {
        readmitCohorts(decision);
        if (context.getTimeMillis() - tickMillis < TICK_MILLIS && state.getPeriodMillis() > 0) {
            return Outcome.OPEN;
        }
        tickMillis = context.getTimeMillis();
        readEvents(decision);
        boolean changed = agedCohorts.advanceTime(getLogEValue() < PROTECTED_LOG_E_VALUE
                && decision.getConditions().isDataFresh());
        Outcome outcome = Outcome.OPEN;
        if (state.getPeriodMillis() == 0) {
            changed |= finishReversal(decision);
        } else {
            if (oldModel.advanceTime(decision)) {
                streamSample().filter(context.assignments::isOnCandidate).forEach(exposedCohorts::set);
            }
            changed |= returns.finishPeriods(decision);
            boolean wasProving = record.getProving();
            int screenedCount = screening.countReturnedCohorts();
            outcome = record.getAwaitsScreening() ? advanceScreening(decision) : computeOutcome(decision);
            changed |= screenedCount != screening.countReturnedCohorts();
            withdrawCohorts();
            changed |= wasProving != record.getProving();
            if (outcome == Outcome.OPEN && record.getProving() && tickMillis >= state.getNextDrawMillis()) {
                changed |= returns.drawPeriods(decision);
            }
        }
        if (changed) {
            // A refused step then differs from this record, so the probe is rebuilt without its open periods.
            record.setLogOdds(detector.getLogOdds(cell)).setDrawCount(record.getDrawCount() + 1);
            saveState();
        }
        return outcome;
    }

    @Override
    boolean yieldsTo(Finding anomaly, boolean dominant) {
        if (detector.getSignals().findSignal(anomaly.metric()) < 0 || anomaly.isMild() || state.hasSurge()) {
            return false;
        }
        if (anomaly.isFlood()) {
            return yieldsToFlood(anomaly.metric())
                    || (yieldsToLocalFloods() && !context.layout.isPooled(anomaly.scope()));
        }
        if (reversal.awaitsVerdict()
                || hasCanaryReversal()
                || (record.getConfirmsGrossHarm() && state.getPeriodMillis() == 0)) {
            return dominant && streamCohorts().anyMatch(context.assignments::isOnCandidate);
        }
        int otherCell = detector.getCell(anomaly);
        if (anomaly.confirmsGrossHarm()
                || !detector.getSignals().shareMetric(getSignal(), detector.getSignal(otherCell))) {
            return dominant || anomaly.confirmsGrossHarm();
        }
        return otherCell != cell
                && !record.getMergesSites()
                && (!isDominantSite() || attribution.isClear(anomaly))
                && getLogEValue() < PROTECTED_LOG_E_VALUE
                && ((record.getBuildUpMillis() == 0
                                || (precedesBuildUp() && anomaly.hasOdds() && attribution.isClear(anomaly)))
                        ? anomaly.hasOdds() || anomaly.scope() > state.getScope()
                        : anomaly.scope() > state.getScope()
                                && context.offsets.getOffset(anomaly.scope()).getRiseAgeMillis() > 0);
    }

    /** A return ends at a flood of any metric, so a probe that is proving one has no reason to yield. */
    @Override
    public boolean yieldsToFlood(int metric) {
        return state.getPeriodMillis() == 0
                ? reversal.yieldsToFlood(metric)
                : !testsFlood() && record.getBuildUpMillis() == 0;
    }

    @Override
    public boolean yieldsToLocalFloods() {
        return state.getPeriodMillis() == 0 && reversal.yieldsToLocalFloods();
    }

    @Override
    public double estimateRatio() {
        return testsFlood() ? RiseAttribution.OVERWHELMING_RATIO : IncidentProbe.estimateRatio(state, 1);
    }

    /** Returns the ratio on which the next periods bet. */
    double estimateBetRatio() {
        double priorRatio = Math.max(state.getSuspectedRatio(), record.getStartedByOdds() ? TYPICAL_RATIO : 0);
        return Math.max(
                SMALL_RATIO,
                (state.getCandidateObservedCount() + TYPICAL_EVENT_COUNT)
                        / (state.getCandidateExpectedCount() + TYPICAL_EVENT_COUNT / priorRatio));
    }

    @Override
    public boolean favorsHarm() {
        return computeReturnLogRatio() > 0;
    }

    @Override
    public boolean pointsToCandidate() {
        return reversal.awaitsVerdict()
                || getLogEValue()
                        >= Math.max(
                                Math.log(computeRobotShare() / MAX_MEAN_LEFT_SHARE),
                                getUndecidedMillis() >= TIMEOUT_MILLIS ? WEAK_LOG_E_VALUE : STRONG_LOG_E_VALUE);
    }

    @Override
    public void suspendPeriods(long nextDrawMillis) {
        if (state.getPeriodMillis() > 0 || state.getSampleSize() > 0) {
            streamCohorts().forEach(cohort -> context.assignments.setProbeArm(cohort, Assignments.Arm.OLD));
            state.setNextDrawMillis(nextDrawMillis);
            saveState();
        }
    }

    @Override
    public void saveOutcome(boolean cleared) {
        if (record.getHoldout()) {
            return;
        }
        int scope = state.getScope();
        boolean continued = oldModel.continues(0);
        // The level still has the time before a leak of both models, so the test alone shows that.
        boolean accepted = oldModel.isFlooded()
                || (continued && record.getBuildUpMillis() > 0)
                || (oldModel.getLevel() > MIN_ACCEPTED_LEVEL && (continued || record.getOldExpectedCount() > 10));
        if (accepted) {
            double minLevel = continued && record.getBuildUpMillis() > 0 ? OldModelCounts.CONTINUED_RATIO : 1;
            AcceptedRises.acceptRise(
                    this, index -> Math.max(minLevel, oldModel.getMetricLevel(index)), oldModel.isFlooded(), 0);
        }
        if (record.getBuildUpMillis() > 0) {
            RecurrentAnomalies.setRiseAge(context, state.getScope(), 0);
            RecurrentAnomalies.forgetRises(context, scope, state.getMetric());
        } else if (cleared && !accepted && agedCohorts.haveRisen()) {
            RecurrentAnomalies.requestRetest(context, scope, state.getStartAgeMillis(), state);
        } else if (cleared && !accepted && (state.getSampleSize() == 0 || record.getAgedRiseCount() > 0)) {
            RecurrentAnomalies.recordEndedRise(context, state);
        }
    }

    /** Lets this replica's detector start afresh, after the cohorts have returned to the candidate. */
    void resetOdds() {
        detector.limitOdds(cell, record.getThresholdLogOdds() - RESET_MARGIN);
        if (record.getConfirmsGrossHarm() || oldModel.continues(0)) {
            // The rise on both models also explains the odds of the scope's parts.
            detector.capOverlappingOdds(cell, -RESET_MARGIN);
        }
        detector.recordClear(
                cell,
                state.getCohortsList().stream()
                        .mapToInt(context.layout::getRobotCount)
                        .sum());
    }

    /** Returns the scope of the rollback for {@link Outcome#HARM}. */
    int selectVerdictScope() {
        // The odds test only large rises, so they would narrow a small one to the cohort that had the most events by
        // chance.
        double maxOutsideLogRatio = estimateRatio() < OldModelCounts.CONTINUED_RATIO ? 0 : MAX_OUTSIDE_LOG_RATIO;
        return attribution.narrowToCanaries(
                record.getStartedByOdds() && !testsFlood() && record.getBuildUpMillis() == 0
                        ? returns.findWorstCohort().stream()
                                .map(cohort -> attribution.narrowVerdict(cell, cohort))
                                .filter(part -> returns.computeOutsideLogRatio(part) <= maxOutsideLogRatio)
                                .findAny()
                                .orElse(state.getScope())
                        : state.getScope());
    }

    @Override
    String describeProgress() {
        if (record.getHoldout()) {
            return "The rise has continued on the old model. These cohorts stay there to show whether it ends later.";
        }
        if (record.getAwaitsScreening() && state.getCandidateExpectedCount() > 0) {
            return String.format(
                    Locale.ROOT,
                    "A first return to the candidate has had %.0f events where %.1f were expected.",
                    state.getCandidateObservedCount(),
                    state.getCandidateExpectedCount());
        }
        if (!record.getProving()) {
            return String.format(
                    Locale.ROOT,
                    "On the old model, the cohorts have lately had %.0f events where %.1f were expected. No proof has begun.",
                    record.getOldCount(),
                    record.getOldExpectedCount());
        }
        return String.format(
                Locale.ROOT,
                "%d random returns to the candidate %s. %s",
                record.getReturnCount(),
                testsFlood()
                        ? "were ended at the start of any flood"
                        : String.format(
                                Locale.ROOT,
                                "had %.0f events where %.1f were expected",
                                state.getCandidateObservedCount(),
                                state.getCandidateExpectedCount()),
                super.describeProgress());
    }

    private void readEvents(Decision decision) {
        for (int index = 0; index < metrics.length; index++) {
            int metricIndex = index;
            int metric = metrics[index];
            if (context.eventLog.getEventCount(metric) > readCounts[index]) {
                context.eventLog.visitEvents(metric, readCounts[index], 0, (timeMillis, cohort, flags) -> {
                    oldModel.addEvent(metricIndex, cohort, flags);
                    agedCohorts.addEvent(cohort, flags);
                    screening.addEvent(cohort, flags);
                    returns.addEvent(metric, timeMillis, cohort, flags, decision.getRandom());
                });
                readCounts[index] = context.eventLog.getEventCount(metric);
            }
        }
    }

    /** Returns whether the {@link ReversalPhase} has just ended. */
    private boolean finishReversal(Decision decision) {
        if (decision.getConditions().isDataFresh() || streamSample().anyMatch(decision::hasFreshData)) {
            freshMillis = tickMillis;
        } else {
            if (tickMillis - freshMillis >= STALE_DATA_TIMEOUT_MILLIS) {
                streamSample().forEach(cohort -> context.assignments.setProbeArm(cohort, Assignments.Arm.OLD));
            }
            return false;
        }
        if (tickMillis < state.getNextDrawMillis()
                || reversal.advancePhase(hasCanaryReversal(), decision)
                || (state.getFloodRate() > 0 && awaitsExcludedCohorts())) {
            return false;
        }
        state.setPeriodMillis(CohortPeriod.getWashoutMillis(context));
        if (state.getFloodRate() > 0) {
            // The reversal has had a quiet return, or a flood that the controls share.
            record.setFloodScore(Math.min(1, record.getFloodScore()));
        }
        return true;
    }

    /** The error rate of a {@link Reversal} is not proven, so the frequent probes of moderate odds have none. */
    private boolean hasCanaryReversal() {
        return record.getBuildUpMillis() == 0
                && (record.getClearStart() || context.stage.getIndex() == 0)
                && Reversal.isRunning(context, state);
    }

    /** A return is part of the experiment, so it also ends in a freeze window. */
    private void withdrawCohorts() {
        for (int cohort = exposedCohorts.nextSetBit(0); cohort >= 0; cohort = exposedCohorts.nextSetBit(cohort + 1)) {
            if (returns.isReturned(cohort) || screening.isReturned(cohort)) {
                continue;
            }
            exposedCohorts.clear(cohort);
            if (hasCohort(cohort)) {
                context.assignments.setProbeArm(cohort, Assignments.Arm.OLD);
            }
        }
    }

    private Outcome advanceScreening(Decision decision) {
        ScreeningReturn.Result result =
                record.getBuildUpMillis() > 0 ? ScreeningReturn.Result.INCONCLUSIVE : screening.advanceTime(decision);
        if (result == ScreeningReturn.Result.INCONCLUSIVE) {
            record.setAwaitsScreening(false);
            saveState();
        }
        return result == ScreeningReturn.Result.REFUTED ? Outcome.CLEAR : Outcome.OPEN;
    }

    private Outcome computeOutcome(Decision decision) {
        if (record.getProving()
                && getHarmProgress() >= 1
                && (testsFlood()
                        || record.getBuildUpMillis() > 0
                        || computeReturnLogRatio() >= MIN_VERDICT_LOG_RATIO)) {
            return Outcome.HARM;
        }
        if (awaitsExcludedCohorts()) {
            return Outcome.OPEN;
        }
        if (record.getHoldout()) {
            return advanceHoldout(decision);
        }
        if (precedesBuildUp() && detector.getLogOdds(cell) >= PosteriorDetector.CLEAR_LOG_ODDS) {
            cancelBuildUp();
        }
        double logEValue = getLogEValue();
        boolean canClear =
                decision.getConditions().isDataFresh() || streamSample().anyMatch(decision::hasFreshData);
        if (awaitsBuildUp()) {
            canClear = false;
        } else if (oldModel.continues(Math.max(isDominantSite() ? PROTECTED_LOG_E_VALUE : 0, logEValue))
                && !exceedsOldModel()) {
            boolean large = oldModel.isFlooded() || oldModel.getUpperLevel() > LARGE_LEVEL;
            if (!large || record.getBuildUpMillis() > 0 || getElapsedMillis() >= computeWaitMillis()) {
                return canClear ? Outcome.CLEAR : Outcome.OPEN;
            }
            if (canClear && allowsHoldout()) {
                stopProof();
                return Outcome.CLEAR_EXCEPT_HOLDOUT;
            }
            oldModel.limitScore();
            record.setCarryOverMillis(getElapsedMillis());
            stopProof();
            return Outcome.OPEN;
        }
        if (canClear && logEValue < PROTECTED_LOG_E_VALUE && isRefuted() && !agedCohorts.awaitsRises()) {
            return Outcome.CLEAR;
        }
        if (logEValue < RESTART_LOG_E_VALUE && record.getBuildUpMillis() == 0) {
            stopProof();
        }
        if (!record.getProving()
                && (oldModel.hasEnded()
                        || oldModel.continues(0)
                        || record.getBuildUpMillis() > 0
                        || hasQuietControls()
                        || getElapsedMillis() >= MAX_WAIT_MILLIS + record.getCarryOverMillis())) {
            if (record.getCarryOverMillis() > 0) {
                oldModel.resetLevel();
            }
            record.setProving(true);
            state.setLevel(budget.spendLevel(state.getScope(), state.getMetric()));
            adoptProvenLevel();
        }
        return hasTimedOut() ? Outcome.UNDECIDED : Outcome.OPEN;
    }

    /** Before 100%, a pooled anomaly starts a probe only if the controls lack the rise, so the proof need not await its end. */
    private boolean hasQuietControls() {
        return context.layout.isPooled(state.getScope())
                && context.stage.getSchedule().isNarrow()
                && record.getStartedByOdds()
                && record.getCarryOverMillis() == 0
                && record.getContinuationScore() < 0;
    }

    /** A flood or a gross rise is too costly to return the scope to, and so is one that a holdout has seen end. */
    private boolean allowsHoldout() {
        return AcceptedRises.isWide(context.layout, state.getScope())
                && getElapsedMillis()
                        >= Math.max(
                                MIN_WIDE_WAIT_MILLIS, AcceptedRises.computeAttributionMillis(context, state.getScope()))
                && !record.getHoldoutEnded()
                && !oldModel.isFlooded()
                && oldModel.getLevel() < MIN_HOLDING_RATIO;
    }

    /** Accepts the rise, and returns the cohorts that leave the probe. The others show whether the rise ends on the old model. */
    int[] startHoldout(RandomGenerator random) {
        AcceptedRises.acceptRise(this, oldModel::getMetricLevel, false, computeWaitMillis() - getElapsedMillis());
        resetOdds();
        record.setHoldout(true);
        BitSet holdout = new BitSet();
        Draw.shuffleValues(streamSample().toArray(), random).stream()
                .limit(Math.min(MAX_HOLDOUT_COHORT_COUNT, (state.getCohortsCount() + 2) / 3))
                .forEach(holdout::set);
        return removeCohorts(cohort -> !holdout.get(cohort));
    }

    /** Continues with a proof, because the detector has found a rise on the candidate that the holdout lacks. */
    void endHoldout() {
        boolean ended = !context.offsets.isActive(state.getScope());
        record.setHoldout(false)
                .setHoldoutEnded(ended)
                .setCarryOverMillis(ended ? getElapsedMillis() : 0)
                .setContinuationScore(ended ? OldModelCounts.MIN_SCORE : 0);
        oldModel.resetLevel();
    }

    private Outcome advanceHoldout(Decision decision) {
        if (!context.offsets.isActive(state.getScope())) {
            long endMillis = context.offsets.getOffset(state.getScope()).getExpiryMillis();
            return tickMillis - endMillis >= HOLDOUT_DETECTION_MILLIS ? Outcome.CLEAR : Outcome.OPEN;
        }
        if (getElapsedMillis() >= HOLDOUT_PAGE_MILLIS && !holdoutReported) {
            holdoutReported = true;
            AcceptedRises.reportLargeRise(this, decision);
        }
        // The clear count now includes this probe.
        int count = context.offsets.getOffset(state.getScope()).getClearCount() - 1;
        return getElapsedMillis() >= AcceptedRises.computeWideWaitMillis(count) ? Outcome.CLEAR : Outcome.OPEN;
    }

    private long computeWaitMillis() {
        return AcceptedRises.computeWaitMillis(context, state.getScope(), state.getStartMillis());
    }

    /** Returns whether the rise on the old model is far too small for the anomaly, as it is if a shock coincides with harm. */
    private boolean exceedsOldModel() {
        return !oldModel.isFlooded()
                && !record.getConfirmsGrossHarm()
                && record.getBuildUpMillis() == 0
                && record.getStartedByOdds()
                && estimateRatio() > UNEXPLAINED_RATIO * oldModel.getUpperLevel();
    }

    /** Returns whether the first returns are still too young to show harm that builds up. */
    private boolean awaitsBuildUp() {
        return getElapsedMillis() < PeriodPlanner.BUILD_UP_FACTOR * (double) record.getBuildUpMillis();
    }

    /** Returns whether a rise on the candidate would be too early for the harm that this probe awaits. */
    private boolean precedesBuildUp() {
        return getElapsedMillis() < PeriodPlanner.EARLIEST_BUILD_UP_FACTOR * (double) record.getBuildUpMillis();
    }

    /** Continues with short returns. If those refute the harm, the next probe awaits the age that the returns had reached. */
    private void cancelBuildUp() {
        RecurrentAnomalies.setRiseAge(context, state.getScope(), 0);
        stopProof();
        state.setStartAgeMillis(getElapsedMillis());
        record.clearBuildUpMillis()
                .setAgedRiseCount(
                        getElapsedMillis() >= RecurrentAnomalies.MIN_AGE_MILLIS ? AgedCohorts.MIN_RISE_COUNT : 0);
        detector.limitOdds(cell, getMaxStartLogOdds());
        saveState();
    }

    private void stopProof() {
        record.setProving(false);
        returns.discardPeriods();
        state.setHarmTests(0, EProcess.createTest(state.getScope(), state.getMetric()));
    }

    /** Harm that builds up is absent from the first hours of each return, so only the exact test can refute it. */
    private boolean isRefuted() {
        if (record.getBuildUpMillis() > 0) {
            return getLogEValue() < -RELEASE_MARGIN;
        }
        if (record.getStartedByFlood() || testsFlood()) {
            return !testsFlood();
        }
        if (isRefutedByReturns()) {
            return true;
        }
        double logRatio = computeReturnLogRatio();
        if (isDominantSite()) {
            // The odds test only large rises, and no wider scope would find a smaller one.
            return false;
        }
        // Robots that switch late lose the exact test wealth too, but add nothing to the returns' expected events.
        if (logRatio < REFUTING_LOG_E_VALUE / 2 && getLogEValue() < REFUTING_LOG_E_VALUE) {
            return true;
        }
        // Other probes and filters also lower the odds, so a clear needs quiet returns or a probe that explains the
        // anomaly.
        double rivalLogOdds = attribution.computeRivalLogOdds(this);
        return (record.getStartedByOdds() || state.getSuspectedRatio() >= MIN_REFUTABLE_RATIO)
                && (logRatio < -QUIET_LOG_RATIO
                        || (record.getStartedByOdds() && logRatio <= 0 && rivalLogOdds > QUIET_LOG_RATIO))
                && detector.getLogOdds(cell) - rivalLogOdds
                        < record.getThresholdLogOdds() - RELEASE_MARGIN - oldModel.getSizeScore() / 2;
    }

    boolean isRefutedByReturns() {
        return computeReturnLogRatio() < -REFUTING_LOG_RATIO - oldModel.getSizeScore() / 2;
    }

    /** Weighs the smallest rise that the anomaly allows against none, in the finished returns. This is no exact test. */
    double computeReturnLogRatio() {
        return new ArmCounts(state.getCandidateObservedCount(), state.getCandidateExpectedCount())
                .computeEvidence(
                        isDominantSite() ? SMALL_RATIO : Math.max(SMALL_RATIO, Math.sqrt(state.getSuspectedRatio())),
                        1);
    }

    private boolean hasTimedOut() {
        if (tickMillis < nextTimeoutCheckMillis) {
            return false;
        }
        nextTimeoutCheckMillis = tickMillis + TIMEOUT_CHECK_INTERVAL_MILLIS;
        if (streamSample().noneMatch(context::hasSwitchesForDraw) && !returns.hasOpenPeriods()) {
            return pointsToCandidate()
                    || streamCohorts().findAny().isEmpty()
                    || !record.getClearStart()
                    || getElapsedMillis() >= EXHAUSTED_TIMEOUT_MILLIS;
        }
        return getUndecidedMillis() >= (pointsToCandidate() ? TIMEOUT_MILLIS / 2 : 2 * TIMEOUT_MILLIS);
    }

    /** Returns the time that counts toward the timeouts. */
    private long getUndecidedMillis() {
        boolean holdsStage = !context.stage.getSchedule().isLast()
                && (context.layout.isPooled(state.getScope()) || getLogEValue() >= PROTECTED_LOG_E_VALUE);
        return getElapsedMillis() - record.getBuildUpMillis() - (holdsStage ? STAGE_EXTENSION_MILLIS : 0);
    }

    private double getMaxStartLogOdds() {
        return record.getThresholdLogOdds() + MAX_START_MARGIN;
    }
}
