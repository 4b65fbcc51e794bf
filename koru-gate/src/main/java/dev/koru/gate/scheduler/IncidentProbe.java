package dev.koru.gate.scheduler;

import dev.koru.count.RobotGauge;
import dev.koru.gate.design.Baselines;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.StageSchedule;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.detector.availability.StopLoopRule;
import dev.koru.gate.detector.canary.ArmCounts;
import dev.koru.gate.detector.canary.RiseAttribution;
import dev.koru.gate.detector.incident.ActivityLevel;
import dev.koru.gate.detector.incident.FloodRule;
import dev.koru.gate.detector.incident.MildRiseDetector;
import dev.koru.gate.experiment.CountSample;
import dev.koru.gate.experiment.Draw;
import dev.koru.gate.experiment.EProcess;
import dev.koru.gate.experiment.Observations.Field;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.experiment.Period;
import dev.koru.gate.proto.OffsetRecord;
import dev.koru.gate.proto.OffsetRecordOrBuilder;
import dev.koru.gate.proto.ProbeRecord;
import dev.koru.gate.state.Assignments;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.step.Decision;
import dev.koru.protocol.BuiltInMetrics;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** A probe of one incident metric. Its first period runs all but its {@link AgedCohorts} on the old model, which cuts the exposure. */
public final class IncidentProbe extends Probe {
    /** From this estimated ratio, a rise is large. */
    public static final double MIN_HOLDING_RATIO = 6;

    private static final double[] LOCAL_BETS = {9, 3};
    private static final double[] POOLED_BETS = {9, 3, Math.sqrt(3)};
    private static final double[] MILD_BETS = {3, Math.sqrt(3), 1.3};

    /** A period of a mild rise has this many events over the squared logarithm of its ratio. */
    private static final double MILD_PERIOD_EVENT_COUNT = 30;

    private static final double LOG_CLEAR_LEVEL = Math.log(0.05);

    // An undecided probe points to the candidate above a log likelihood ratio that falls from 5 to 1.5 after two days.
    private static final double MAX_LEAVING_LOG_RATIO = 5;
    private static final double E_VALUE_WEIGHT = 4;
    private static final double LEAVING_LOG_RATIO_MILLIS = 3.0 * TIMEOUT_MILLIS;

    /**
     * Leaving a share of the fleet on the old model needs an e-value of that share over this. By Ville's inequality, one probe
     * of a good model then leaves at most this share on average.
     */
    private static final double MAX_MEAN_LEFT_SHARE = 0.003;

    /** From this age, a probe ends as soon as it points to the candidate. A quiet cohort needs days for a proof. */
    private static final long MIN_TIMEOUT_MILLIS = Duration.ofHours(12).toMillis();

    private static final double SWITCHED_SHARE = 0.9;
    private static final double PERIOD_EVENT_COUNT = 4.5;

    private static final double FIRST_AVAILABILITY_PERIOD_MILLIS = 300_000;
    private static final double AVAILABILITY_PERIOD_GROWTH = 1.5;

    /** The first period is not scored, so it only has to let the robots switch. */
    private static final long FIRST_PERIOD_MILLIS = 30_000;

    /** Each final clear of a scope multiplies its periods and the lifetime of its offset by this. */
    private static final double BACKOFF = 3;

    private static final long OFFSET_LIFETIME_MILLIS = Duration.ofHours(6).toMillis();
    private static final long MAX_OFFSET_LIFETIME_MILLIS = Duration.ofDays(7).toMillis();
    private static final long RECURRENCE_WINDOW_MILLIS = Duration.ofHours(4).toMillis();

    /** Weak evidence from the aged cohorts delays a clear for up to this many periods. */
    private static final int MAX_AGED_PERIOD_COUNT = 3;

    /** After a long washout, a pooled period needs no more than this many events per cohort. */
    private static final double MAX_COHORT_EVENT_COUNT = 30;

    /**
     * A pooled probe repeats its middle bet with this share of the wealth kept out of each block. The others lose if many
     * blocks point the wrong way, as they do if obstructions dominate a rare metric, or a frequent one saturates the debounce.
     */
    private static final double ROBUST_HEDGE = 0.6;

    private static final long MIN_LONG_WASHOUT_MILLIS = Duration.ofMinutes(15).toMillis();

    // A pooled rise of this ratio pages if its probes clear. If it outlasts the offset, the washout grows up to this.
    private static final double LARGE_RISE_RATIO = 2.8;
    private static final long MAX_LONG_WASHOUT_MILLIS = Duration.ofHours(8).toMillis();

    // A large probe shrinks its candidate arm to this many events per washout, or to this many cohorts.
    private static final double CANDIDATE_ARM_EVENT_COUNT = 90;
    private static final double MIN_CANDIDATE_ARM_SIZE = 25;

    /** Above this level over both arms, a probe that clears has seen a rise on both models. */
    private static final double SHARED_RISE_RATIO = 1.4;

    /**
     * Above this harm progress, a third of the cohorts run the candidate instead of half. That proves harm about as fast
     * with fewer incidents, but would be slower to clear a good model.
     */
    private static final double MIN_SUSPECT_PROGRESS = 0.1;

    /** A probe with more harm progress keeps its cohorts when a wider scope is probed for a leak. */
    private static final double MAX_YIELDING_PROGRESS = 0.3;

    /** The oldest cohorts of a scope are those in which a leak can have caused its rise. */
    private static final double START_AGE_QUANTILE = 0.8;

    /** Every anomaly of the {@link FloodRule} has a higher ratio, so no flood ends its own probe. */
    private static final double MIN_FLOOD_RATIO = 7;

    private static final double MAX_COUNT_OVER_EXPECTED = 3;

    private static final double SATURATED_RECOUNT_SHARE = 0.3;

    /** Whether the period that is being scored counts the recounts of the probe's metric. */
    private boolean usesRecounts;

    IncidentProbe(RolloutContext context, int number, ProbeRecord.Builder state) {
        super(context, number, state);
    }

    @Override
    void startFirstPeriod(Decision decision) {
        List<Double> zeros = Collections.nCopies(context.layout.getIncidentMetricCount(), 0.0);
        state.addHarmTests(EProcess.createTest(state.getScope(), state.getMetric()))
                .addAllObservedCounts(zeros)
                .addAllExpectedCounts(zeros)
                .addAllOldObservedCounts(zeros)
                .addAllOldExpectedCounts(zeros)
                .setStartAgeMillis(
                        AgedCohorts.computeAgeMillis(context, streamCohorts().toArray(), START_AGE_QUANTILE));
        if (!state.getMild()) {
            planWashout(decision);
        }
        streamSample().forEach(cohort -> context.assignments.setProbeArm(cohort, Assignments.Arm.OLD));
        state.setNextDrawMillis(context.getTimeMillis() + FIRST_PERIOD_MILLIS);
        saveState();
    }

    @Override
    boolean delaysFirstDraw(Decision decision) {
        int[] cohorts = streamCohorts().toArray();
        if (state.hasSurge() && cohorts.length > 0) {
            return advanceSurge(cohorts, decision);
        }
        if (cohorts.length == 0 || !Arrays.stream(cohorts).allMatch(decision::canRedraw)) {
            return false;
        }
        FloodReversal flood = FloodReversal.findRunning(context, state, cohorts).orElse(null);
        if (flood != null) {
            if (state.getFloodRate() == 0) {
                state.setFloodRate(flood.computeFirstFloodRate());
                saveState();
            }
            Reversal.Verdict verdict = flood.computeVerdict();
            if (verdict == Reversal.Verdict.INCONCLUSIVE && context.assignments.isOnCandidate(cohorts[0])) {
                setFirstCounts(new Reversal(context, state, cohorts).readReturnCounts());
            }
            return applyVerdict(verdict, cohorts, flood::createFinding, decision);
        }
        if (!Reversal.isRunning(context, state)) {
            return false;
        }
        Reversal reversal = new Reversal(context, state, cohorts);
        Reversal.Verdict verdict = reversal.computeVerdict();
        if (verdict == Reversal.Verdict.INCONCLUSIVE) {
            setFirstCounts(reversal.readReturnCounts());
        }
        return applyVerdict(verdict, cohorts, reversal::createFinding, decision);
    }

    /** Returns whether the {@link SurgeReversal} continues. */
    private boolean advanceSurge(int[] cohorts, Decision decision) {
        SurgeReversal surge = new SurgeReversal(context, state.getSurge(), state.getStartMillis(), cohorts);
        decision.reportAlarm(
                Finding.ofAnomaly(state.getScope(), state.getSurge().getMetric(), 1, 1),
                "An overwhelming rise has continued on the old model. The fleet stays there until it ends, and a few cohorts then test the candidate.");
        Reversal.Verdict verdict = hasSurgeTimedOut() ? Reversal.Verdict.HARM : surge.computeVerdict(decision);
        if (verdict == Reversal.Verdict.INCONCLUSIVE) {
            context.offsets.setOffset(
                    state.getScope(), getOffset().toBuilder().setHadSurge(true).build());
            state.clearSurge();
        }
        return applyVerdict(verdict, surge.getSample(), surge::createFinding, decision);
    }

    private boolean hasSurgeTimedOut() {
        return getElapsedMillis() >= TIMEOUT_MILLIS;
    }

    /** Returns whether the reversal continues. */
    private boolean applyVerdict(
            Reversal.Verdict verdict, int[] cohorts, Supplier<Finding> finding, Decision decision) {
        switch (verdict) {
            case ASSIGN_CANDIDATE -> assignArm(cohorts, Assignments.Arm.CANDIDATE);
            case ASSIGN_OLD_MODEL -> assignArm(cohorts, Assignments.Arm.OLD);
            case HARM -> {
                decision.actOnFinding(finding.get());
                ClassEscalation.raiseIfShared(context, state.getScope(), state.getMetric());
            }
            case PAGE -> {
                state.setFloodLasted(true);
                saveState();
                decision.reportAlarm(
                        Finding.ofFlood(state.getScope(), state.getMetric(), state.getSuspectedRatio(), 1),
                        "A flood began on the candidate and has lasted on the old model for 30 minutes. Its cohorts stay there until it ends."
                                + " The candidate can be the cause, if its harm outlasts a switch.");
            }
            case LEAVE_ON_OLD_MODEL ->
                decision.leaveOnOldModel(
                        cohorts,
                        Finding.ofAnomaly(state.getScope(), state.getMetric(), state.getSuspectedRatio(), 1),
                        "A flood began on the candidate and has lasted on the old model for 30 minutes or more, so its cohorts stay there."
                                + " The candidate can be the cause, if its harm outlasts a switch.");
            case INCONCLUSIVE, OPEN -> {}
        }
        return verdict != Reversal.Verdict.INCONCLUSIVE;
    }

    private void assignArm(int[] cohorts, Assignments.Arm arm) {
        Arrays.stream(cohorts).forEach(cohort -> context.assignments.setProbeArm(cohort, arm));
    }

    /** Replaces the totals, because an idle probe repeats its verdict until it can draw. */
    private void setFirstCounts(ArmCounts counts) {
        state.setObservedCounts(state.getMetric(), counts.observedCount())
                .setExpectedCounts(state.getMetric(), counts.expectedCount())
                .setCandidateObservedCount(counts.observedCount())
                .setCandidateExpectedCount(counts.expectedCount());
    }

    /** Chooses the washout and the sample by what earlier probes of the scope have found. */
    private void planWashout(Decision decision) {
        long loopUptimeMillis = streamCohorts()
                .mapToLong(cohort -> StopLoopRule.getLoop(context, cohort).getMaxUptimeMillis())
                .max()
                .orElse(0);
        if (countsStops() && loopUptimeMillis > 0) {
            // A shorter period would end before its robots stop.
            state.setLongWashoutMillis(loopUptimeMillis);
        } else if (getOffset().getRiseAgeMillis() > 0) {
            state.setLongWashoutMillis(Math.min(TIMEOUT_MILLIS, getOffset().getRiseAgeMillis()));
        } else if (hasAcceptedLargeRise()) {
            state.setLongWashoutMillis(Math.round(Math.min(
                    (double) MAX_LONG_WASHOUT_MILLIS, (double) MIN_LONG_WASHOUT_MILLIS * BACKOFF * getBackoff())));
            drawSample(decision.getRandom());
        } else if (isRecurrence() && getOffset().getSharedRise()) {
            // After a rise on both models, only harm that outlasts a switch remains possible. A sample can show that.
            state.setLongWashoutMillis(MIN_LONG_WASHOUT_MILLIS);
            drawSample(decision.getRandom());
        } else if (!omitAgedCohorts(decision.getRandom()) && isRecurrence()) {
            // Harm that needs a while to build up, such as a leak, vanishes with each switch and returns after the
            // probe.
            state.setLongWashoutMillis(
                    Math.max(state.getStartMillis() - getOffset().getProvisionalMillis(), MIN_LONG_WASHOUT_MILLIS));
        }
    }

    @Override
    boolean yieldsTo(Finding anomaly) {
        Layout layout = context.layout;
        if (layout.isDense(anomaly.metric()) || anomaly.isMild() || state.hasSurge()) {
            return false;
        }
        if (anomaly.isFlood()) {
            return yieldsToFlood(anomaly.metric()) || (yieldsToLocalFloods() && !layout.isPooled(anomaly.scope()));
        }
        if (yieldsToOtherIncidents() && !layout.isAvailability(anomaly.metric())) {
            return true;
        }
        return state.getMild()
                ? layout.isPooled(anomaly.scope())
                : anomaly.metric() == state.getMetric()
                        && context.offsets.getOffset(anomaly.scope()).getRiseAgeMillis() > 0
                        && anomaly.scope() > state.getScope()
                        && getHarmProgress() < MAX_YIELDING_PROGRESS;
    }

    @Override
    public boolean yieldsToFlood(int metric) {
        if (state.hasSurge() || state.getFloodRate() > 0) {
            // A return can last for hours.
            return !state.hasSurge() && metric != state.getMetric() && state.getPeriodMillis() == 0;
        }
        if (state.getMild() || context.layout.isAvailability(state.getMetric())) {
            return true;
        }
        boolean pooled = context.layout.isPooled(state.getScope());
        if (metric == state.getMetric()) {
            // The periods of a small rise are long.
            return !pooled && state.getSuspectedRatio() < MIN_FLOOD_RATIO;
        }
        // The probes of two metrics that both flood would end each other.
        return state.getSuspectedRatio() < ExperimentScheduler.FREEZE_OVERRIDING_RATIO
                || (!pooled && streamCohorts().noneMatch(this::isFlooding));
    }

    @Override
    public boolean yieldsToLocalFloods() {
        return context.layout.isPooled(state.getScope()) && !state.hasSurge() && state.getFloodRate() == 0;
    }

    /** Returns whether more than a faulty robot of {@code cohort} floods on the candidate, in the probe's metric. */
    private boolean isFlooding(int cohort) {
        return FloodRule.countFloodingRobots(context, cohort, state.getMetric(), true)
                >= Math.min(2, context.layout.getRobotCount(cohort));
    }

    /** A probe of silence also counts the robots that stop in order. The draw keeps the end of a shift from deciding it. */
    private boolean countsStops() {
        return context.layout.getMetricId(state.getMetric()) == BuiltInMetrics.SILENCE;
    }

    private boolean isRecurrence() {
        return getOffset().hasProvisionalMillis()
                && state.getStartMillis() - getOffset().getProvisionalMillis() < RECURRENCE_WINDOW_MILLIS;
    }

    /** Returns whether the last probe of a pooled scope cleared it at a level that little but a model would explain. */
    boolean hasAcceptedLargeRise() {
        return isLargeRise(getOffset());
    }

    private boolean isLargeRise(OffsetRecordOrBuilder offset) {
        return context.layout.isPooled(state.getScope())
                && offset.getFactorsCount() > 0
                && offset.getFactors(state.getMetric()) >= LARGE_RISE_RATIO;
    }

    /** Limits the switches to a random sample that is twice as large as the candidate arm would be. */
    private void drawSample(RandomGenerator random) {
        int[] cohorts = streamCohorts().toArray();
        double blockSize = computeBlockSize(cohorts.length);
        if (blockSize > 2) {
            state.clearCohorts()
                    .addAllCohorts(Draw.shuffleValues(cohorts, random))
                    .setSampleSize((int) (2 * cohorts.length / blockSize));
        }
    }

    /** Returns whether the probe has any such cohorts. Before 100% it has none, because further cohorts may join it, and no cohort keeps an overwhelming rise. */
    private boolean omitAgedCohorts(RandomGenerator random) {
        List<Integer> aged = context.layout.isPooled(state.getScope())
                        && context.stage.getSchedule().isLast()
                        && state.getSuspectedRatio() < RiseAttribution.OVERWHELMING_RATIO
                ? AgedCohorts.selectCohorts(
                        context,
                        streamCohorts().filter(cohort -> !isFlooding(cohort)).toArray(),
                        random)
                : List.of();
        if (aged.isEmpty()) {
            return false;
        }
        List<Integer> sample =
                streamCohorts().boxed().filter(cohort -> !aged.contains(cohort)).toList();
        state.clearCohorts().addAllCohorts(sample).addAllCohorts(aged).setSampleSize(sample.size());
        return true;
    }

    private double computeBlockSize(int cohortCount) {
        return Math.floor(Math.min(
                computeSuspectedRate() * (double) getWashoutMillis() / 1000 / CANDIDATE_ARM_EVENT_COUNT,
                cohortCount / MIN_CANDIDATE_ARM_SIZE));
    }

    /** A draw omits cohorts that do not work, so one that the candidate has silenced would keep it for the rest of the probe. */
    @Override
    void startPeriod(Decision decision) {
        if (context.layout.isAvailability(state.getMetric())) {
            streamCohorts()
                    .filter(cohort -> !isActive(cohort)
                            && (context.observations.getCandidate(cohort).getRobotCount(RobotGauge.SILENT) > 0
                                    || countStops(cohort, state.getStartMillis()) > 0)
                            && decision.canRedraw(cohort))
                    .forEach(cohort -> context.assignments.setProbeArm(cohort, Assignments.Arm.OLD));
        }
        // Nothing would show what the candidate does to these.
        streamSample()
                .filter(cohort -> !decision.hasFreshData(cohort) && decision.canRedraw(cohort))
                .forEach(cohort -> context.assignments.setProbeArm(cohort, Assignments.Arm.OLD));
        revertFrozenCohorts(decision);
        super.startPeriod(decision);
    }

    /**
     * Moves every cohort to the old model, discards the period, and draws no other before {@code nextDrawMillis}. A reversal is not
     * interrupted, because it reads its phase from the switches, and ends a return as soon as the events recur.
     */
    void suspendPeriods(long nextDrawMillis) {
        if (state.getPeriodMillis() > 0 || state.getSampleSize() > 0) {
            assignArm(streamCohorts().toArray(), Assignments.Arm.OLD);
            experiment.endPeriod();
            state.setNextDrawMillis(nextDrawMillis);
            saveState();
        }
    }

    /** A draw also omits frozen cohorts, so those that the last one gave the candidate would keep it until the freeze ends. */
    private void revertFrozenCohorts(Decision decision) {
        int[] cohorts = streamSample()
                .filter(cohort -> decision.isFrozen(cohort) && context.assignments.isOnCandidate(cohort))
                .toArray();
        if (Math.max(state.getSuspectedRatio(), estimateRatio()) >= ExperimentScheduler.FREEZE_OVERRIDING_RATIO) {
            Arrays.stream(cohorts).forEach(cohort -> context.assignments.setProbeArm(cohort, Assignments.Arm.OLD));
        } else if (cohorts.length > 0) {
            decision.reportAlarm(
                    Finding.ofAnomaly(state.getScope(), state.getMetric(), state.getSuspectedRatio(), 1),
                    "The metric got worse, and a freeze window keeps some cohorts of its probe on the candidate.");
        }
    }

    @Override
    Period drawPeriod(int[] cohorts, RandomGenerator random) {
        int scope = state.getScope();
        long washoutMillis = context.assignments.getProbeWashoutMillis();
        double blockSize = state.getMild() || (state.getSampleSize() > 0 && state.getLongWashoutMillis() > 0)
                ? 2
                : computeBlockSize(cohorts.length);
        state.setPeriodMillis(Math.max(computePeriodMillis(), Math.max(washoutMillis, computeLongPeriodMillis())));
        Draw draw = blockSize <= 2 && !state.getMild() && getHarmProgress() > MIN_SUSPECT_PROGRESS
                ? Draw.drawThird(context.layout, cohorts, random)
                : Draw.drawShare(context.layout, cohorts, 1 / Math.max(2, blockSize), random);
        if (context.layout.isCohort(scope)) {
            draw = draw.addReferences(Arrays.stream(context.layout.getMembers(context.layout.getSite(scope)))
                    .filter(cohort -> cohort != scope));
        }
        return new Period(
                context.observations,
                context.baselines,
                (metric, cohort) -> context.offsets.getRate(metric, cohort)
                        / (context.layout.isMember(cohort, scope) ? context.offsets.getFactor(scope, metric) : 1),
                draw);
    }

    @Override
    boolean isActive(int cohort) {
        return context.observations.getWorkingCount(cohort) > 0;
    }

    @Override
    public void observeSwitches() {
        if (!context.layout.isAvailability(state.getMetric())) {
            experiment.observeSwitches(SWITCHED_SHARE);
        }
    }

    @Override
    boolean awaitPeriodEnd() {
        if (experiment.awaitsEarlierIncidents()) {
            return false;
        }
        if (context.layout.isAvailability(state.getMetric())) {
            // Crashes and silence often come with the switch itself.
            experiment.awaitOrigin(0, 0, true);
        } else {
            experiment.awaitOrigin(SWITCHED_SHARE, getWashoutMillis(), true);
        }
        Origin origin = experiment.findOrigin();
        return origin != null
                && context.getTimeMillis() - state.getPeriodMillis()
                        >= Math.max(
                                origin.getTimeMillis(), experiment.getPeriod().getDrawMillis() + getWashoutMillis());
    }

    @Override
    boolean scorePeriod(RandomGenerator random) {
        Origin origin = Objects.requireNonNull(experiment.findOrigin());
        Period period = experiment.getPeriod();
        usesRecounts = !context.layout.isPooled(state.getScope()) || isSaturated(origin);
        IntStream.range(0, context.layout.getIncidentMetricCount()).forEach(metric -> addTotals(origin, metric));
        int metric = state.getMetric();
        double referenceLevel = computeReferenceLevel(origin, metric);
        IntToDoubleFunction observedCounts = row -> origin.getIncrease(Field.DEBOUNCED, metric, row)
                + countRecounts(origin, metric, row)
                + countStops(origin, metric, row);
        IntToDoubleFunction expectedCounts =
                row -> referenceLevel * period.getDebouncedRate(metric, row) * origin.getWorkingSeconds(row);
        CountSample sample = createSample(origin, observedCounts, expectedCounts, random);
        DoubleStream payoffs = Arrays.stream(sample.computeProbePayoffs(computeLevel(), getBets()));
        if (isWide()) {
            payoffs = DoubleStream.concat(
                    payoffs,
                    DoubleStream.of(
                            sample.computeProbePayoff(computeLevel(), getBets()[1], ROBUST_HEDGE),
                            computeCappedPayoff(origin, observedCounts, expectedCounts, random)));
        }
        state.setHarmTests(0, EProcess.addPayoffs(state.getHarmTests(0), payoffs.toArray()));
        if ((isWide() && getHarmProgress() > MIN_SUSPECT_PROGRESS) || computeLogLikelihoodRatio() > LOG_CLEAR_LEVEL) {
            return false;
        }
        double ageEvidence = computeAgeEvidence();
        return ageEvidence <= 0
                || ageEvidence >= AgedCohorts.MIN_EVIDENCE
                || state.getFinishedPeriodCount() >= MAX_AGED_PERIOD_COUNT;
    }

    private CountSample createSample(
            Origin origin,
            IntToDoubleFunction observedCounts,
            IntToDoubleFunction expectedCounts,
            RandomGenerator random) {
        int metric = state.getMetric();
        Period period = experiment.getPeriod();
        CountSample sample =
                new CountSample(period, metric, context.selectTested(state.getScope()), observedCounts, expectedCounts);
        sample.cancelRatio(Tolerances.getToleratedRatio(context.layout.getMetric(metric)), random);
        sample.equalizeWork(period.compareExposure(metric, origin, origin::getWorkingSeconds), random);
        return sample;
    }

    /** Bets on counts that are capped near their expected values, so that one obstruction cannot outweigh a rare metric's other events. */
    private double computeCappedPayoff(
            Origin origin,
            IntToDoubleFunction observedCounts,
            IntToDoubleFunction expectedCounts,
            RandomGenerator random) {
        IntToDoubleFunction cappedCounts = row -> Math.min(
                observedCounts.applyAsDouble(row),
                Math.ceil(MAX_COUNT_OVER_EXPECTED * expectedCounts.applyAsDouble(row)));
        int rowCount = experiment.getPeriod().getDraw().getDrawnCount();
        double level = (IntStream.range(0, rowCount).mapToDouble(cappedCounts).sum() + 1)
                / (IntStream.range(0, rowCount).mapToDouble(expectedCounts).sum() + 1);
        return createSample(origin, cappedCounts, expectedCounts, random).computeProbePayoffs(level, POOLED_BETS[1])[0];
    }

    /**
     * Returns whether the probe, if it ends undecided, leaves its cohorts on the old model. The longer it has run, the less
     * evidence that takes.
     */
    boolean pointsToCandidate() {
        if (state.hasSurge() || isReversingFlood()) {
            // No period has compared the models since the flood.
            return true;
        }
        if (isAwaitingRobots()) {
            // Operators restart robots that a model has stopped. A shutdown that lasts for a day is a weekend or a
            // holiday.
            return !state.getStartedByStops() && getElapsedMillis() >= TIMEOUT_MILLIS;
        }
        double robotShare =
                (double) streamCohorts().map(context.layout::getRobotCount).sum()
                        / context.layout
                                .streamCohorts()
                                .map(context.layout::getRobotCount)
                                .sum();
        return getLogEValue() >= Math.log(robotShare / MAX_MEAN_LEFT_SHARE)
                && computeEvidence()
                        > Math.min(
                                MAX_LEAVING_LOG_RATIO,
                                LEAVING_LOG_RATIO_MILLIS / (double) Math.max(1, getElapsedMillis()));
    }

    /** The rate of the flood is saved only after the first period. */
    private boolean isReversingFlood() {
        int[] cohorts = streamCohorts().toArray();
        return state.getPeriodMillis() == 0
                && (state.getFloodRate() > 0
                        || (cohorts.length > 0
                                && FloodReversal.findRunning(context, state, cohorts)
                                        .isPresent()));
    }

    @Override
    boolean hasTimedOut() {
        if (isAwaitingRobots()) {
            return false;
        }
        return pointsToCandidate()
                ? getElapsedMillis() >= MIN_TIMEOUT_MILLIS
                : getElapsedMillis() >= (computeEvidence() > 0 ? 2 * TIMEOUT_MILLIS : TIMEOUT_MILLIS);
    }

    /** Returns whether the evidence so far is nearer to harm than to none. */
    public boolean favorsHarm() {
        return computeLogLikelihoodRatio() > 0;
    }

    /** A fleet that is still silent may be so because of the candidate. A robot that reconnects must then get the old model. */
    private boolean isAwaitingRobots() {
        return context.layout.isAvailability(state.getMetric())
                && context.layout.isPooled(state.getScope())
                && state.getFinishedPeriodCount() == 0;
    }

    /** Returns the log likelihood ratio, as far as the e-value supports it. One shock in one period inflates only the former. */
    private double computeEvidence() {
        return Math.min(computeLogLikelihoodRatio(), E_VALUE_WEIGHT * getLogEValue());
    }

    private double getLogEValue() {
        return -getHarmProgress() * Math.log(state.getLevel());
    }

    /** Weighs the smallest bet against no harm. This is no exact test: it uses both the old arm and the baseline. */
    private double computeLogLikelihoodRatio() {
        int metric = state.getMetric();
        double[] bets = getBets();
        double bet = bets[bets.length - 1] * Tolerances.getToleratedRatio(context.layout.getMetric(metric));
        double excessCount = (bet - 1) * state.getCandidateExpectedCount();
        double baselineCost = excessCount * context.offsets.getFactor(state.getScope(), metric) * computeActivity();
        double armCost =
                state.getObservedCounts(metric) * Math.log1p(excessCount / (state.getExpectedCounts(metric) + 1e-9));
        return state.getCandidateObservedCount() * Math.log(bet) - Math.max(baselineCost, armCost);
    }

    /** Returns the level of the other metrics, if it is below 1. A quiet shift must not make a harmed arm look normal. */
    private double computeActivity() {
        return context.layout.isAvailability(state.getMetric())
                ? 1
                : Math.min(
                        1,
                        ActivityLevel.estimateLevel(
                                context.layout, state.getMetric(), state::getObservedCounts, state::getExpectedCounts));
    }

    /** With a long washout, the cohorts outside the sample are random ones instead. */
    private int[] listAgedCohorts() {
        return IntStream.range(getSampleSize(), state.getLongWashoutMillis() > 0 ? 0 : state.getCohortsCount())
                .map(state::getCohorts)
                .filter(context.assignments::isOnCandidate)
                .toArray();
    }

    private double computeAgeEvidence() {
        return AgedCohorts.computeEvidence(
                context, listAgedCohorts(), state.getMetric(), state.getStartMillis(), Math.max(1, computeLevel()));
    }

    /** Returns the observed over the expected events of both arms. */
    private double computeLevel() {
        return (state.getObservedCounts(state.getMetric()) + 2) / (state.getExpectedCounts(state.getMetric()) + 1);
    }

    private double[] getBets() {
        if (state.getMild() && state.getScope() == context.layout.getFleetScope()) {
            return MILD_BETS;
        }
        return isWide() ? POOLED_BETS : LOCAL_BETS;
    }

    /** Returns whether the scope is pooled, or is a site that has most of the fleet. */
    private boolean isWide() {
        return context.layout.isPooled(state.getScope())
                || (!context.layout.isCohort(state.getScope())
                        && 2 * context.layout.getMembers(state.getScope()).length > context.layout.getCohortCount());
    }

    /**
     * Makes the detectors accept the level that the probe saw, unless this is the scope's first, provisional clear.
     * If the rise lasts on the aged cohorts alone, a further probe follows at once.
     */
    void saveOffset(boolean cleared) {
        if (state.getMild()) {
            MildRiseDetector.recordClear(context, state.getScope(), state.getMetric());
            return;
        }
        OffsetRecord.Builder offset = getOffset().toBuilder().clearFactors().clearRiseAgeMillis();
        if (cleared && computeAgeEvidence() >= AgedCohorts.MIN_EVIDENCE) {
            offset.setRiseAgeMillis(AgedCohorts.computeAgeMillis(context, listAgedCohorts(), 0.5));
            context.findings.addFinding(
                    Finding.ofAnomaly(state.getScope(), state.getMetric(), state.getSuspectedRatio(), 1));
        } else if (cleared && state.getLongWashoutMillis() == 0 && !isRecurrence() && offset.getClearCount() == 0) {
            offset.setProvisionalMillis(state.getStartMillis())
                    .setSharedRise(state.getObservedCounts(state.getMetric())
                            > SHARED_RISE_RATIO * state.getExpectedCounts(state.getMetric()));
        } else {
            IntStream.range(0, state.getObservedCountsCount())
                    .forEach(metric -> offset.addFactors((float) Math.max(1, computeAcceptedLevel(metric))));
            boolean probesSoon = offset.getClearCount() == 0 && isLargeRise(offset);
            offset.setExpiryMillis(context.getTimeMillis()
                            + Math.round(Math.min(
                                    (double) MAX_OFFSET_LIFETIME_MILLIS,
                                    (double) (probesSoon ? MIN_LONG_WASHOUT_MILLIS : OFFSET_LIFETIME_MILLIS)
                                            * getBackoff())))
                    .setFlooded(state.getRecountCount()
                            > SATURATED_RECOUNT_SHARE * state.getObservedCounts(state.getMetric()))
                    .setFloodedMetric(state.getMetric())
                    .setClearCount(offset.getClearCount() + 1);
        }
        context.offsets.setOffset(state.getScope(), offset.build());
        if (cleared && offset.getRiseAgeMillis() == 0 && hasRiseEnded()) {
            RecurrentAnomalies.recordEndedRise(context, state);
        } else if (hasAwaitedAge()) {
            RecurrentAnomalies.forgetRises(context, state.getScope(), state.getMetric());
        }
    }

    /** The probe has tested only its own metric, so the others are accepted at their level on the old model. */
    private double computeAcceptedLevel(int metric) {
        if (metric != state.getMetric() && state.getOldObservedCountsCount() > 0) {
            return (state.getOldObservedCounts(metric) + 1) / (state.getOldExpectedCounts(metric) + 1);
        }
        double omittedCount = metric == state.getMetric() ? state.getRecountCount() + state.getStopCount() : 0;
        return (state.getObservedCounts(metric) - omittedCount + 1) / (state.getExpectedCounts(metric) + 1);
    }

    /** Returns whether the rise was gone on both models after the switches, but not on the aged cohorts, if there are any. */
    private boolean hasRiseEnded() {
        return !hasAwaitedAge()
                && !context.layout.isAvailability(state.getMetric())
                && (listAgedCohorts().length == 0 || computeAgeEvidence() > 0)
                && state.getObservedCounts(state.getMetric())
                        <= Math.max(SHARED_RISE_RATIO, Math.sqrt(Math.min(LOCAL_BETS[1], state.getSuspectedRatio())))
                                * state.getExpectedCounts(state.getMetric());
    }

    /** Returns whether the washout was about as long as the cohorts had run the candidate when the probe began. */
    private boolean hasAwaitedAge() {
        return state.getLongWashoutMillis() > state.getStartAgeMillis() / 2;
    }

    private OffsetRecord getOffset() {
        return context.offsets.getOffset(state.getScope());
    }

    private double getBackoff() {
        return Math.pow(BACKOFF, getOffset().getClearCount());
    }

    private long getWashoutMillis() {
        return Math.max(context.assignments.getProbeWashoutMillis(), state.getLongWashoutMillis());
    }

    /** Returns the candidate arm's rate ratio so far, shrunk toward that of the alarm; at least 2. */
    public double estimateRatio() {
        double expectedCount =
                state.getCandidateExpectedCount() * context.offsets.getFactor(state.getScope(), state.getMetric());
        return Math.max(
                2,
                (state.getCandidateObservedCount() + Baselines.PRIOR_EVENT_COUNT)
                        / (expectedCount + Baselines.PRIOR_EVENT_COUNT / state.getSuspectedRatio()));
    }

    /** Returns the debounced events per second if all of the probe's cohorts had the estimated ratio. */
    private double computeSuspectedRate() {
        int metric = state.getMetric();
        return 1e-9
                + estimateRatio()
                        * streamSample()
                                .mapToDouble(cohort -> context.offsets.getRate(metric, cohort)
                                        * context.baselines.getDebouncedRatio(metric, cohort)
                                        * Math.max(
                                                context.observations.getWorkingCount(cohort),
                                                context.observations.getUsualWorkingCount(cohort)))
                                .sum();
    }

    /** Returns the least length of a period that follows a long washout, and is therefore costly to repeat. */
    private long computeLongPeriodMillis() {
        double maxMillis =
                context.layout.isPooled(state.getScope()) && !context.layout.isAvailability(state.getMetric())
                        ? 1000 * MAX_COHORT_EVENT_COUNT * getSampleSize() / computeSuspectedRate()
                        : Double.POSITIVE_INFINITY;
        return Math.round(Math.min(maxMillis, (double) state.getLongWashoutMillis() / 3));
    }

    /** A period is longer for a smaller ratio, and for cohorts that have fewer switches left. */
    private long computePeriodMillis() {
        double switchBudgetFactor = streamSample()
                .mapToDouble(cohort -> context.layout.getSpec().getSwitchLimit()
                        / Math.max(3.0, context.assignments.countRemainingSwitches(cohort)))
                .average()
                .orElse(1);
        double eventCount = PERIOD_EVENT_COUNT
                * Math.sqrt(getSampleSize())
                / Math.log(estimateRatio())
                * switchBudgetFactor
                * getBackoff();
        if (state.getMild()) {
            // The suspected rate assumes the estimated ratio in both arms.
            eventCount = MILD_PERIOD_EVENT_COUNT
                    * estimateRatio()
                    / Math.pow(Math.log(Math.max(MILD_BETS[2], state.getSuspectedRatio())), 2);
        }
        // A cohort that goes silent adds no further events, so the first periods must not wait for them.
        double maxMillis = context.layout.isAvailability(state.getMetric())
                ? FIRST_AVAILABILITY_PERIOD_MILLIS
                        * Math.pow(AVAILABILITY_PERIOD_GROWTH, state.getFinishedPeriodCount())
                : Double.POSITIVE_INFINITY;
        return Math.round(Math.min(
                Math.min(maxMillis, (double) StageSchedule.MAX_PERIOD_MILLIS),
                1000 * eventCount / computeSuspectedRate()));
    }

    private double countRecounts(Origin origin, int metric, int row) {
        return usesRecounts && metric == state.getMetric()
                ? origin.getIncrease(Field.RECOUNTED, metric, row) * getRecountWeight(row)
                : 0;
    }

    private double countStops(Origin origin, int metric, int row) {
        return metric == state.getMetric()
                ? countStops(experiment.getPeriod().getDraw().getCohorts()[row], origin.getTimeMillis())
                : 0;
    }

    private int countStops(int cohort, long sinceMillis) {
        return countsStops() ? context.observations.getCohort(cohort).getStops().countStops(sinceMillis) : 0;
    }

    private double getRecountWeight(int row) {
        return context.observations
                .getCohort(experiment.getPeriod().getDraw().getCohorts()[row])
                .getRecountWeight(context.layout.getMetricId(state.getMetric()));
    }

    /** Returns whether, over both arms, so many bursts never pause that the debounce makes a high rate look low. */
    private boolean isSaturated(Origin origin) {
        int metric = state.getMetric();
        return IntStream.range(0, experiment.getPeriod().getDraw().getDrawnCount())
                        .mapToDouble(row -> origin.getIncrease(Field.RECOUNTED, metric, row) * getRecountWeight(row)
                                - SATURATED_RECOUNT_SHARE * origin.getIncrease(Field.DEBOUNCED, metric, row))
                        .sum()
                > 0;
    }

    /** Returns the level of the rest of a lone cohort's site. */
    private double computeReferenceLevel(Origin origin, int metric) {
        Period period = experiment.getPeriod();
        double observedCount = Baselines.PRIOR_EVENT_COUNT;
        double expectedCount = Baselines.PRIOR_EVENT_COUNT;
        for (int row = period.getDraw().getDrawnCount(); row < period.getDraw().getCohorts().length; row++) {
            observedCount += origin.getIncrease(Field.COUNTED, metric, row);
            expectedCount += period.getCountedRate(metric, row) * origin.getWorkingSeconds(row);
        }
        return observedCount / expectedCount;
    }

    private void addTotals(Origin origin, int metric) {
        Period period = experiment.getPeriod();
        double referenceLevel = computeReferenceLevel(origin, metric);
        // A pooled probe must see what the RepeatDetector saw.
        boolean withRepeats = context.layout.isPooled(state.getScope());
        for (int row = 0; row < period.getDraw().getDrawnCount(); row++) {
            double recountCount = countRecounts(origin, metric, row);
            double stopCount = countStops(origin, metric, row);
            double observedCount = origin.getIncrease(withRepeats ? Field.DEBOUNCED : Field.COUNTED, metric, row)
                    + recountCount
                    + stopCount;
            double expectedCount = referenceLevel
                    * (withRepeats ? period.getDebouncedRate(metric, row) : period.getCountedRate(metric, row))
                    * origin.getWorkingSeconds(row);
            state.setObservedCounts(metric, state.getObservedCounts(metric) + observedCount)
                    .setExpectedCounts(metric, state.getExpectedCounts(metric) + expectedCount)
                    .setRecountCount(state.getRecountCount() + recountCount)
                    .setStopCount(state.getStopCount() + stopCount);
            if (!period.getDraw().isCanary(row) && state.getOldObservedCountsCount() > 0) {
                state.setOldObservedCounts(metric, state.getOldObservedCounts(metric) + observedCount)
                        .setOldExpectedCounts(metric, state.getOldExpectedCounts(metric) + expectedCount);
            }
            if (metric == state.getMetric() && period.getDraw().isCanary(row)) {
                state.setCandidateObservedCount(state.getCandidateObservedCount() + observedCount)
                        .setCandidateExpectedCount(state.getCandidateExpectedCount() + expectedCount);
            }
        }
    }
}
