package dev.koru.gate.scheduler;

import dev.koru.count.RobotGauge;
import dev.koru.gate.design.Baselines;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.StageSchedule;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.detector.availability.StopLoopRule;
import dev.koru.gate.detector.incident.ActivityLevel;
import dev.koru.gate.detector.incident.MildRiseDetector;
import dev.koru.gate.experiment.CountSample;
import dev.koru.gate.experiment.Draw;
import dev.koru.gate.experiment.EProcess;
import dev.koru.gate.experiment.Observations.Field;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.experiment.Period;
import dev.koru.gate.proto.OffsetRecord;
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
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * A probe of silence, of crashes or of a mild rise, or of any incident metric while the cluster cannot save a {@link SequentialProbe}.
 * Unless the rise is mild, its first period runs all cohorts on the old model, which cuts the exposure.
 */
final class FixedPeriodProbe extends PeriodicProbe implements IncidentProbe {

    private static final double[] LOCAL_BETS = {9, 3};
    private static final double[] POOLED_BETS = {9, 3, Math.sqrt(3)};
    private static final double[] MILD_BETS = {3, Math.sqrt(3), 1.3};

    /** A period of a mild rise has this many events over the squared logarithm of its ratio. */
    private static final double MILD_PERIOD_EVENT_COUNT = 30;

    /** Most mild rises are on both models, so this share keeps the candidate until there is evidence of harm. */
    private static final double MILD_CANDIDATE_SHARE = 2.0 / 3;

    private static final double MILD_CLEAR_LOG_E_VALUE = -3.5;
    private static final double MIN_ACCEPTED_MILD_LEVEL = 1.2;

    private static final double LOG_CLEAR_LEVEL = Math.log(0.05);

    // An undecided probe points to the candidate above a log likelihood ratio that falls from 5 to 1.5 after two days.
    private static final double MAX_LEAVING_LOG_RATIO = 5;
    private static final double E_VALUE_WEIGHT = 4;
    private static final double LEAVING_LOG_RATIO_MILLIS = 3.0 * TIMEOUT_MILLIS;

    /** From this age, a probe ends as soon as it points to the candidate. A quiet cohort needs days for a proof. */
    private static final long MIN_TIMEOUT_MILLIS = Duration.ofHours(12).toMillis();

    private static final double SWITCHED_SHARE = 0.9;
    private static final double PERIOD_EVENT_COUNT = 4.5;

    private static final double FIRST_AVAILABILITY_PERIOD_MILLIS = 300_000;
    private static final double AVAILABILITY_PERIOD_GROWTH = 1.5;

    /** Each final clear of a scope multiplies its periods and the lifetime of its offset by this. */
    private static final double BACKOFF = 3;

    private static final long OFFSET_LIFETIME_MILLIS = Duration.ofHours(6).toMillis();
    private static final long MAX_OFFSET_LIFETIME_MILLIS = Duration.ofDays(7).toMillis();

    /** After a long washout, a pooled period needs no more than this many events per cohort. */
    private static final double MAX_COHORT_EVENT_COUNT = 30;

    /**
     * A pooled probe repeats its middle bet with this share of the wealth kept out of each block. The others lose if many
     * blocks point the wrong way, as they do if obstructions dominate a rare metric, or a frequent one saturates the debounce.
     */
    private static final double ROBUST_HEDGE = 0.6;

    // A large probe shrinks its candidate arm to this many events per washout, or to this many cohorts.
    private static final double CANDIDATE_ARM_EVENT_COUNT = 90;
    private static final double MIN_CANDIDATE_ARM_SIZE = 25;

    /**
     * Above this harm progress, a third of the cohorts run the candidate instead of half. That proves harm about as fast
     * with fewer incidents, but would be slower to clear a good model.
     */
    private static final double MIN_SUSPECT_PROGRESS = 0.1;

    /** Below this harm progress, a probe yields to the test of a wider scope for harm that builds up. */
    private static final double MAX_YIELDING_PROGRESS = 0.3;

    private static final double MAX_COUNT_OVER_EXPECTED = 3;

    private static final double SATURATED_RECOUNT_SHARE = 0.3;

    /** Whether the period that is being scored counts the recounts of the probe's metric. */
    private boolean usesRecounts;

    private final ReversalPhase reversal;

    FixedPeriodProbe(RolloutContext context, int number, ProbeRecord.Builder state) {
        super(context, number, state);
        reversal = new ReversalPhase(this);
    }

    @Override
    void startFirstPeriod(Decision decision) {
        List<Double> zeros = Collections.nCopies(context.layout.getIncidentMetricCount(), 0.0);
        state.addHarmTests(EProcess.createTest(state.getScope(), state.getMetric()))
                .addAllObservedCounts(zeros)
                .addAllExpectedCounts(zeros)
                .addAllOldObservedCounts(zeros)
                .addAllOldExpectedCounts(zeros);
        if (countsStops()) {
            // A shorter period would end before its robots stop.
            state.setLongWashoutMillis(streamCohorts()
                    .mapToLong(cohort -> StopLoopRule.getLoop(context, cohort).getMaxUptimeMillis())
                    .max()
                    .orElse(0));
        }
        if (state.getLongWashoutMillis() == 0 && !state.getMild()) {
            state.setLongWashoutMillis(Math.min(TIMEOUT_MILLIS, getOffset().getRiseAgeMillis()));
        }
        if (state.getMild()) {
            startPeriod(decision);
            return;
        }
        streamSample().forEach(cohort -> context.assignments.setProbeArm(cohort, Assignments.Arm.OLD));
        state.setNextDrawMillis(context.getTimeMillis() + ReversalPhase.START_DELAY_MILLIS);
        saveState();
    }

    @Override
    boolean delaysFirstDraw(Decision decision) {
        return reversal.advancePhase(true, decision);
    }

    @Override
    boolean yieldsTo(Finding anomaly, boolean dominant) {
        Layout layout = context.layout;
        if (layout.isDense(anomaly.metric()) || anomaly.isMild() || state.hasSurge()) {
            return false;
        }
        if (anomaly.isFlood()) {
            return yieldsToFlood(anomaly.metric()) || (yieldsToLocalFloods() && !layout.isPooled(anomaly.scope()));
        }
        if (anomaly.metric() == state.getMetric()
                && anomaly.scope() > state.getScope()
                && context.offsets.getOffset(anomaly.scope()).getRiseAgeMillis() > 0
                && !state.getMild()) {
            return getHarmProgress() < MAX_YIELDING_PROGRESS;
        }
        return layout.isAvailability(anomaly.metric()) ? state.getMild() && layout.isPooled(anomaly.scope()) : dominant;
    }

    @Override
    public boolean yieldsToFlood(int metric) {
        return state.getMild() || context.layout.isAvailability(state.getMetric()) || reversal.yieldsToFlood(metric);
    }

    @Override
    public boolean yieldsToLocalFloods() {
        return reversal.yieldsToLocalFloods();
    }

    @Override
    public double estimateRatio() {
        return IncidentProbe.estimateRatio(state, context.offsets.getFactor(state.getScope(), state.getMetric()));
    }

    /** A probe of silence also counts the robots that stop in order. The draw keeps the end of a shift from deciding it. */
    private boolean countsStops() {
        return context.layout.getMetricId(state.getMetric()) == BuiltInMetrics.SILENCE;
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

    @Override
    public void suspendPeriods(long nextDrawMillis) {
        if (state.getPeriodMillis() > 0 || state.getSampleSize() > 0) {
            streamCohorts().forEach(cohort -> context.assignments.setProbeArm(cohort, Assignments.Arm.OLD));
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
        double blockSize =
                state.getSampleSize() > 0 && state.getLongWashoutMillis() > 0 ? 2 : computeBlockSize(cohorts.length);
        state.setPeriodMillis(Math.max(computePeriodMillis(), Math.max(washoutMillis, computeLongPeriodMillis())));
        boolean suspect = getHarmProgress() > MIN_SUSPECT_PROGRESS;
        double share = state.getMild() ? (suspect ? 0.5 : MILD_CANDIDATE_SHARE) : 1 / Math.max(2, blockSize);
        Draw draw = blockSize <= 2 && !state.getMild() && suspect
                ? Draw.drawThird(context.layout, cohorts, random)
                : Draw.drawShare(context.layout, cohorts, share, random);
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
        return !(isWide() && getHarmProgress() > MIN_SUSPECT_PROGRESS)
                && (computeLogLikelihoodRatio() <= LOG_CLEAR_LEVEL
                        || (state.getMild() && getLogEValue() <= MILD_CLEAR_LOG_E_VALUE));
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

    /** The longer the probe has run, the less evidence that takes. */
    @Override
    public boolean pointsToCandidate() {
        if (reversal.awaitsVerdict()) {
            // No period has compared the models since the flood.
            return true;
        }
        if (isAwaitingRobots()) {
            // Operators restart robots that a model has stopped. A shutdown that lasts for a day is a weekend or a
            // holiday.
            return !state.getStartedByStops() && getElapsedMillis() >= TIMEOUT_MILLIS;
        }
        return getLogEValue() >= Math.log(computeRobotShare() / MAX_MEAN_LEFT_SHARE)
                && computeEvidence()
                        > Math.min(
                                MAX_LEAVING_LOG_RATIO,
                                LEAVING_LOG_RATIO_MILLIS / (double) Math.max(1, getElapsedMillis()));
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

    @Override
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

    private boolean isWide() {
        return context.layout.isPooled(state.getScope()) || isDominantSite();
    }

    /** Makes the detectors accept the level that the probe saw. */
    @Override
    public void saveOutcome(boolean cleared) {
        if (state.getMild()) {
            MildRiseDetector.recordClear(context, state.getScope(), state.getMetric());
            acceptMildRise();
            return;
        }
        OffsetRecord.Builder offset = getOffset().toBuilder().clearFactors().clearRiseAgeMillis();
        IntStream.range(0, state.getObservedCountsCount())
                .forEach(metric -> offset.addFactors((float) Math.max(1, computeAcceptedLevel(metric))));
        offset.setExpiryMillis(context.getTimeMillis()
                        + Math.round(Math.min(
                                (double) MAX_OFFSET_LIFETIME_MILLIS, (double) OFFSET_LIFETIME_MILLIS * getBackoff())))
                .setFlooded(
                        state.getRecountCount() > SATURATED_RECOUNT_SHARE * state.getObservedCounts(state.getMetric()))
                .setFloodedMetric(state.getMetric())
                .setClearCount(offset.getClearCount() + 1);
        context.offsets.setOffset(state.getScope(), offset.build());
        if (state.getLongWashoutMillis() > state.getStartAgeMillis() / 2) {
            RecurrentAnomalies.forgetRises(context, state.getScope(), state.getMetric());
        } else if (cleared && computeLevel() < Math.sqrt(state.getSuspectedRatio())) {
            RecurrentAnomalies.recordEndedRise(context, state);
        }
    }

    /** Otherwise the rise would keep starting probes of the scope's parts. Only the old arm gives its level. */
    private void acceptMildRise() {
        int metric = state.getMetric();
        double level = (state.getOldObservedCounts(metric) + 1) / (state.getOldExpectedCounts(metric) + 1);
        if (level >= MIN_ACCEPTED_MILD_LEVEL && !context.offsets.isActive(state.getScope())) {
            OffsetRecord.Builder offset = getOffset().toBuilder()
                    .clearFactors()
                    .clearFlooded()
                    .addAllFactors(Collections.nCopies(state.getObservedCountsCount(), 1f))
                    .setFactors(metric, (float) level)
                    .setExpiryMillis(context.getTimeMillis() + OFFSET_LIFETIME_MILLIS);
            context.offsets.setOffset(state.getScope(), offset.build());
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

    private OffsetRecord getOffset() {
        return context.offsets.getOffset(state.getScope());
    }

    private double getBackoff() {
        return Math.pow(BACKOFF, getOffset().getClearCount());
    }

    private long getWashoutMillis() {
        return Math.max(context.assignments.getProbeWashoutMillis(), state.getLongWashoutMillis());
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
        // A pooled probe must see what the test of repeats saw.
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
