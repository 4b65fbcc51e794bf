package dev.koru.gate.stage;

import dev.koru.count.RecentTotals;
import dev.koru.gate.design.Baselines;
import dev.koru.gate.design.ErrorBudget;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.StageSchedule;
import dev.koru.gate.experiment.ArmTotals;
import dev.koru.gate.experiment.Draw;
import dev.koru.gate.experiment.EProcess;
import dev.koru.gate.experiment.Observations.Field;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.proto.BetRecord;
import dev.koru.gate.proto.CountTestsRecord;
import dev.koru.gate.proto.StageRecord;
import dev.koru.gate.scheduler.ExperimentScheduler;
import dev.koru.gate.state.Assignments;
import dev.koru.gate.state.Experiment;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.StageState;
import dev.koru.gate.step.Decision;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The tests at the end of a stage's periods: harm on the counts, and the certification of its limits. A certifying stage
 * first keeps its draw. If that leaves tests open, it <em>swaps</em>: each period redraws their scopes, which averages out
 * the drift of single cohorts.
 */
public final class StageTests {
    public static final String KEY = "count-tests";
    private static final double[] HARM_BETS =
            DoubleStream.iterate(9, Math::sqrt).limit(5).toArray();
    private static final double SWAP_SWITCHED_SHARE = 0.5;

    /** A stage counts from its first robots, whose events are the earliest evidence of harm. */
    private static final double SWITCHED_SHARE = 0.1;

    /** A swapped period lasts this share of the time since the swap began, so that long swaps need few switches. */
    private static final double SWAP_PERIOD_GROWTH = 0.2;

    /** A test with less progress after the horizon is limited by drift, which only a new draw removes. */
    private static final double MIN_HORIZON_PROGRESS = 0.5;

    /** With probes off, drift bounds the evidence. After the timeout, this share of it suffices for the required limit. */
    private static final double MIN_UNSWAPPED_PROGRESS = 0.25;

    // The weights of the previous estimate in a correction by the stage's events, and by those of the last hour.
    private static final double STAGE_PRIOR_EVENT_COUNT = 20;
    private static final double RECENT_PRIOR_EVENT_COUNT = 100;

    /** A small fleet's events are scarce, so its bets are averaged over this many thinnings, which removes their noise. */
    private static final int THINNING_COUNT = 32;

    private static final long REDRAW_INTERVAL_MILLIS = 60_000;
    private static final long PLAN_INTERVAL_MILLIS = 1000;

    private final RolloutContext context;
    private final Layout layout;
    private final StageState stage;
    private final ExperimentScheduler scheduler;
    private long nextRedrawMillis;
    private long nextPlanMillis;

    public StageTests(RolloutContext context, ExperimentScheduler scheduler) {
        this.context = context;
        this.scheduler = scheduler;
        layout = context.layout;
        stage = context.stage;
    }

    /** Returns the stage's certification tests, for the metrics that have events in {@code baselines}. */
    static List<BetRecord> createCertifications(StageSchedule schedule, Baselines baselines, double[] workingCounts) {
        List<StageSchedule.Limit> limits = new ArrayList<>(schedule.listLimits(baselines, workingCounts));
        // A fleet can be far noisier than planned. The tighter limit is then left to the watch, and this one remains.
        StageSchedule.Limit required = schedule.getRequiredLimit();
        if (!schedule.isStated(required.scope())
                && limits.stream()
                        .anyMatch(limit -> limit.scope() == required.scope()
                                && limit.metric() == required.metric()
                                && limit.ratio() < required.ratio())) {
            limits.add(0, required);
        }
        return limits.stream()
                .map(limit -> EProcess.createTest(limit.scope(), limit.metric()).toBuilder()
                        .setLimit(limit.ratio())
                        .build())
                .toList();
    }

    public void runDueTests(Decision decision) {
        StageRecord record = stage.getRecord();
        Experiment experiment = stage.getExperiment();
        if (record.getScored()) {
            return;
        }
        if (!experiment.isDrawn()) {
            if (record.getCertificationsCount() == 0) {
                if (!planMissingLimits()) {
                    stage.setRecord(stage.getRecord().toBuilder().setScored(true));
                }
            } else if (context.canSwitchBack() && context.getTimeMillis() >= nextRedrawMillis) {
                startSwapPeriod(decision);
            } else if (layout.getSpec().getProbesOff() && context.getTimeMillis() >= nextRedrawMillis) {
                nextRedrawMillis = context.getTimeMillis() + REDRAW_INTERVAL_MILLIS;
                reportUncertifiable(decision, "probes are off");
            }
            return;
        }
        if (experiment.findOrigin() == null && !(stage.isSwapping() && experiment.awaitsEarlierIncidents())) {
            experiment.awaitOrigin(
                    stage.isSwapping() ? SWAP_SWITCHED_SHARE : SWITCHED_SHARE,
                    layout.getSpec().getWarmUpMillis(),
                    stage.isSwapping() || stage.hasLostCanary(context.assignments));
        }
        Origin origin = experiment.findOrigin();
        if (origin != null && context.getTimeMillis() >= computePeriodEndMillis(origin) && !planMissingLimits()) {
            finishPeriod(experiment, origin, decision);
        }
    }

    /**
     * Sets the limits of the metrics whose first events have occurred in this stage. Returns whether the period must
     * continue: it has become longer, or the stage has no limit yet and must still wait for events.
     */
    private boolean planMissingLimits() {
        StageRecord record = stage.getRecord();
        // A default limit that the plan did not list would hold a small fleet for hours after one chance event.
        if (record.getEventlessMetricsCount() == 0 || !stage.getSchedule().hasStatedLimit()) {
            return false;
        }
        if (context.getTimeMillis() < nextPlanMillis) {
            return true;
        }
        Origin origin = stage.getOrigin();
        List<Integer> metrics = record.getEventlessMetricsList().stream()
                .filter(metric -> layout.streamCohorts()
                        .anyMatch(cohort -> origin.getIncrease(Field.COUNTED, metric, cohort) > 0))
                .toList();
        boolean firstPeriod = record.getCertificationsCount() == 0 && record.getFinishedPeriodCount() == 0;
        if (metrics.isEmpty()) {
            boolean waits = firstPeriod
                    && (stage.awaitsFirstEvent()
                            || stage.getElapsedMillis() < stage.getSchedule().getSoakMillis());
            nextPlanMillis = waits ? context.getTimeMillis() + PLAN_INTERVAL_MILLIS : 0;
            return waits;
        }
        // The counts of both arms, so that neither the limits nor the end of the period depend on the draw.
        Baselines baselines = new Baselines(layout);
        for (int metric : metrics) {
            layout.streamCohorts().forEach(cohort -> {
                double count = origin.getIncrease(Field.COUNTED, metric, cohort);
                baselines.addTotals(metric, cohort, origin.getWorkingSeconds(cohort), count, count);
            });
        }
        baselines.fitRates();
        double[] workingCounts = context.estimateWorkingCounts();
        StageRecord.Builder planned = record.toBuilder().clearEventlessMetrics();
        record.getEventlessMetricsList().stream()
                .filter(metric -> !metrics.contains(metric))
                .forEach(planned::addEventlessMetrics);
        createCertifications(stage.getSchedule(), baselines, workingCounts).stream()
                .filter(test -> metrics.contains(test.getMetric()))
                .forEach(planned::addCertifications);
        if (firstPeriod && planned.getCertificationsCount() > 0) {
            planned.setPeriodMillis(stage.getSchedule().computePeriodMillis(baselines, workingCounts));
        }
        stage.setRecord(planned);
        return firstPeriod;
    }

    private boolean canSwap() {
        return context.canSwitchBack() && !stage.getRecord().getUndrawn();
    }

    private long computePeriodEndMillis(Origin origin) {
        StageRecord record = stage.getRecord();
        long periodMillis = Math.max(record.getPeriodMillis(), layout.getSpec().getWarmUpMillis());
        if (!stage.isSwapping()) {
            return origin.getTimeMillis() + periodMillis * (record.getFinishedPeriodCount() + 1);
        }
        long grownMillis = Math.round(SWAP_PERIOD_GROWTH
                * (double) (stage.getExperiment().getPeriod().getDrawMillis() - record.getSwapMillis()));
        return origin.getTimeMillis() + Math.max(periodMillis, Math.min(StageSchedule.MAX_PERIOD_MILLIS, grownMillis));
    }

    private void finishPeriod(Experiment experiment, Origin origin, Decision decision) {
        RandomGenerator random = decision.getRandom();
        List<PeriodCounts> counts = IntStream.range(0, layout.getIncidentMetricCount())
                .mapToObj(metric -> new PeriodCounts(context, experiment.getPeriod(), origin, metric))
                .toList();
        int periodNumber = stage.getRecord().getFinishedPeriodCount() + 1;
        int fixedPeriodCount = stage.getSchedule().getFixedPeriodCount();
        boolean undrawn = stage.getRecord().getUndrawn();
        boolean looks = stage.getSchedule().isLargeFleet() || !canSwap();

        // The harm test needs an end that does not depend on the draw, so an early certification skips it.
        boolean endsDraw = stage.isSwapping()
                || stage.getRecord().getCertificationsCount() == 0
                || periodNumber == fixedPeriodCount;
        if (undrawn) {
            updatePendingTests(test ->
                    test.toBuilder().setProgress(computeBaselineProgress(test)).build());
        } else if (looks && !stage.isSwapping()) {
            double share = periodNumber <= fixedPeriodCount
                    ? 1.0 / fixedPeriodCount
                    : ErrorBudget.getSeriesShare(periodNumber - fixedPeriodCount, StageSchedule.HORIZON_PERIOD_COUNT);
            double logLevel = Math.log(ErrorBudget.CERTIFICATION_LEVEL / 2 * share);
            updatePendingTests(test -> test.toBuilder()
                    .setProgress(Math.max(
                            Math.log(counts.get(test.getMetric())
                                            .createCertificationSample(test, random)
                                            .computePValue(-1))
                                    / logLevel,
                            stage.getSchedule().isLargeFleet() ? 0 : computeBaselineProgress(test)))
                    .build());
        }
        if (endsDraw && !undrawn) {
            runHarmTests(experiment, counts, decision);
        }
        if (endsDraw && canSwap()) {
            updatePendingTests(test -> addCertificationBets(
                    test,
                    counts.get(test.getMetric()),
                    ErrorBudget.CERTIFICATION_LEVEL / (looks || isRequired(test) ? 2 : 1),
                    random));
        }
        List<BetRecord> keptTests = stage.getRecord().getCertificationsList().stream()
                .filter(test -> !isLeftToWatch(test))
                .toList();
        stage.setRecord(stage.getRecord().toBuilder().clearCertifications().addAllCertifications(keptTests));
        boolean certified = stage.listPendingCertifications().isEmpty();
        stage.setRecord(stage.getRecord().toBuilder()
                .setFinishedPeriodCount(periodNumber)
                .setScored(certified));
        boolean futile = periodNumber >= StageSchedule.HORIZON_PERIOD_COUNT
                && stage.listPendingCertifications().stream()
                        .anyMatch(test -> test.getProgress() < MIN_HORIZON_PROGRESS);
        if ((endsDraw || futile) && !certified && canSwap() && !decision.isFinal()) {
            startSwapPeriod(decision);
        } else if (futile
                && (layout.getSpec().getProbesOff() || undrawn)
                && (countTimeouts() >= 1 || stage.getSchedule().isStated(layout.getFleetScope()))) {
            reportUncertifiable(decision, undrawn ? "pilot sites keep the candidate" : "probes are off");
        }
    }

    private void reportUncertifiable(Decision decision, String cause) {
        BetRecord test = stage.listPendingCertifications().get(0);
        decision.reportAlarm(
                Finding.ofExperiment(Evidence.Rule.RULE_NONE, test.getScope(), test.getMetric(), stage.getExperiment()),
                "The stage is unlikely to pass by itself: it needs its cohorts to alternate between the two models, but "
                        + cause + ". Review the evidence, then override or roll back.");
    }

    private void updatePendingTests(Function<BetRecord, BetRecord> update) {
        List<BetRecord> tests = stage.getRecord().getCertificationsList().stream()
                .map(test -> test.getProgress() < 1 ? update.apply(test) : test)
                .toList();
        stage.setRecord(stage.getRecord().toBuilder().clearCertifications().addAllCertifications(tests));
    }

    /** Without swaps, one draw of a few cohorts proves nothing, so the baselines must stand in for the further draws. */
    private double computeBaselineProgress(BetRecord test) {
        Origin origin = stage.getOrigin();
        int metric = test.getMetric();
        ArmTotals totals = new ArmTotals();
        context.streamEligible(test.getScope()).forEach(cohort -> {
            boolean canary = context.assignments.isCanary(cohort);
            totals.addCohort(
                    canary,
                    origin.getIncrease(canary ? Field.CANDIDATE_COUNTED : Field.COUNTED, metric, cohort),
                    context.baselines.getRate(metric, cohort)
                            * (canary ? origin.getCandidateSeconds(cohort) : origin.getWorkingSeconds(cohort)),
                    context.baselines.getEventCount(metric, cohort));
        });
        return totals.computeEvidence(test.getLimit(), 0) / Math.log(ErrorBudget.CERTIFICATION_LEVEL);
    }

    private boolean isRequired(BetRecord test) {
        StageSchedule.Limit required = stage.getSchedule().getRequiredLimit();
        return test.getScope() == required.scope()
                && test.getMetric() == required.metric()
                && test.getLimit() >= required.ratio();
    }

    private long countTimeouts() {
        return stage.getElapsedMillis()
                / Math.max(
                        1,
                        StageSchedule.getCertificationTimeoutMillis(
                                stage.getRecord().getPeriodMillis()));
    }

    private boolean hasHarmEvidence(BetRecord certification) {
        return context.records.readRecord(KEY, CountTestsRecord.parser()).stream()
                .flatMap(record -> record.getTestsList().stream())
                .anyMatch(test -> test.getScope() == certification.getScope()
                        && test.getMetric() == certification.getMetric()
                        && EProcess.computeProgress(test, ErrorBudget.CERTIFICATION_LEVEL) > 0);
    }

    /** A lone cohort has no control in any period, so further periods add almost no evidence. */
    private boolean lacksControls(BetRecord test) {
        return context.streamEligible(test.getScope()).findAny().isEmpty()
                || (context.streamEligible(layout.getFleetScope()).limit(2).count() == 1
                        && !stage.getSchedule().getStage().hasFleetLimit()
                        && !stage.getSchedule().getStage().hasClassLimit()
                        && stage.getRecord().getFinishedPeriodCount() >= StageSchedule.HORIZON_PERIOD_COUNT);
    }

    private boolean isLeftToWatch(BetRecord test) {
        if (lacksControls(test)) {
            // Cohorts that the gate itself took off the candidate are evidence against it, so the fleet's test stays.
            return !isRequired(test) || layout.streamCohorts().noneMatch(context.assignments::isRevertedByGate);
        }
        if (test.getProgress() >= 1
                || countTimeouts() == 0
                || stage.getSchedule().isStated(test.getScope())) {
            return false;
        }
        if (isRequired(test)) {
            return !canSwap() && test.getProgress() >= MIN_UNSWAPPED_PROGRESS;
        }
        return test.getProgress() > 0 || (countTimeouts() >= 2 && !hasHarmEvidence(test));
    }

    private BetRecord addCertificationBets(BetRecord test, PeriodCounts counts, double level, RandomGenerator random) {
        List<double[]> payoffs = Stream.generate(() -> counts.createCertificationSample(test, random)
                        .computeStagePayoffs(1 / test.getLimit(), 1 / Math.sqrt(test.getLimit())))
                .limit(stage.getSchedule().isLargeFleet() ? 1 : THINNING_COUNT)
                .toList();
        BetRecord scored = EProcess.addPayoffs(test, EProcess.averagePayoffs(payoffs));
        return scored.toBuilder()
                .setProgress(EProcess.computeProgress(scored, level))
                .build();
    }

    private void runHarmTests(Experiment experiment, List<PeriodCounts> counts, Decision decision) {
        List<BetRecord> tests = context.records
                .readRecord(KEY, CountTestsRecord.parser())
                .map(CountTestsRecord::getTestsList)
                .orElseGet(() -> Arrays.stream(layout.listPooledScopes())
                        .boxed()
                        .flatMap(scope -> IntStream.range(0, counts.size())
                                .mapToObj(metric -> EProcess.createTest(scope, metric)))
                        .toList());
        CountTestsRecord.Builder record = CountTestsRecord.newBuilder();
        for (BetRecord test : tests) {
            BetRecord scored = EProcess.addPayoffs(
                    test,
                    counts.get(test.getMetric())
                            .createHarmSample(test.getScope(), decision.getRandom())
                            .computeStagePayoffs(HARM_BETS));
            record.addTests(scored);
            if (EProcess.computeProgress(scored, context.budget.getCountTestLevel(test.getScope(), test.getMetric()))
                    >= 1) {
                decision.actOnFinding(
                        Finding.ofExperiment(Evidence.Rule.RULE_COUNT, test.getScope(), test.getMetric(), experiment));
            }
        }
        context.records.writeRecord(KEY, record.build());
    }

    private void startSwapPeriod(Decision decision) {
        boolean awaitsOperator =
                decision.getConditions().paused() || decision.getConditions().rollbackUnacknowledged();
        // The draw's looks would end, and no swap would replace them.
        if (awaitsOperator && !stage.isSwapping()) {
            return;
        }
        Assignments assignments = context.assignments;
        int[] uncertified = stage.listPendingCertifications().stream()
                .mapToInt(BetRecord::getScope)
                .distinct()
                .flatMap(this::streamSwappedCohorts)
                .distinct()
                .sorted()
                .filter(assignments::isEligible)
                .toArray();
        nextRedrawMillis = context.getTimeMillis() + REDRAW_INTERVAL_MILLIS;
        int[] exhausted = Arrays.stream(uncertified)
                .filter(cohort -> !context.hasSwitchesForDraw(cohort))
                .toArray();
        // A cohort that kept its last arm could stay on the candidate, until the stage had every cohort.
        scheduler.clearSwapArms(Arrays.stream(exhausted).filter(cohort -> !decision.isFrozen(cohort)));
        if (2 * exhausted.length > uncertified.length) {
            reportUncertifiable(decision, "its cohorts have reached max_switches");
        } else if (context.streamEligible(layout.getFleetScope()).limit(2).count() == 1
                && stage.getRecord().getFinishedPeriodCount() >= StageSchedule.HORIZON_PERIOD_COUNT) {
            reportUncertifiable(decision, "a lone cohort has no control");
        }
        if (!stage.isSwapping()) {
            stage.getDraws().forEach(Experiment::endPeriod);
            stage.setRecord(stage.getRecord().toBuilder().setSwapMillis(context.getTimeMillis()));
            decision.addNotice(
                    GateStep.Notice.Kind.KIND_SWAP_STARTED,
                    Arrays.stream(uncertified),
                    Evidence.getDefaultInstance(),
                    "One draw could not certify the stage, so its cohorts now alternate between the two models.");
        }
        // A small fleet's periods last hours, in which its idle cohorts may start to work.
        int[] cohorts = Arrays.stream(uncertified)
                .filter(cohort -> decision.canRedraw(cohort)
                        && !awaitsOperator
                        && (isWorking(cohort) || !stage.getSchedule().isLargeFleet())
                        && !scheduler.isInProbedScope(cohort))
                .toArray();
        if (Arrays.stream(cohorts).noneMatch(this::isWorking)) {
            stage.getExperiment().endPeriod();
            return;
        }
        double[] rates = layout.streamCohorts()
                .mapToDouble(cohort -> context.baselines.getRate(0, cohort)
                        * (context.observations.getUsualWorkingCount(cohort)
                                + context.observations.getWorkingCount(cohort)))
                .toArray();
        Draw draw = Draw.drawShare(
                layout,
                cohorts,
                Math.min(0.5, stage.getSchedule().getPoolFraction()),
                cohort -> rates[cohort],
                decision.getRandom());
        stage.getExperiment().startPeriod(context.createStagePeriod(draw, this::predictRate));
        scheduler.assignSwapArms(draw);
    }

    /** The stage's pilot sites keep the candidate, unless {@code scope} has no two other cohorts to compare. */
    private IntStream streamSwappedCohorts(int scope) {
        int[] drawn = context.streamEligible(scope)
                .filter(cohort -> !stage.getSchedule().isPilot(cohort))
                .filter(stage.getSchedule()::isInPool)
                .toArray();
        return Arrays.stream(drawn.length >= 2 ? drawn : layout.getMembers(scope))
                .filter(stage.getSchedule()::isInPool);
    }

    /**
     * Returns a cohort's baseline, corrected by its events on both models in this stage and then in the last hour. A swap can
     * last for days, and a wrong rate makes its bets lose. Any rate that precedes the draw keeps them valid.
     */
    private double predictRate(int metric, int cohort) {
        Origin origin = stage.getOrigin();
        double rate = context.baselines.getRate(metric, cohort);
        rate *= (origin.getIncrease(Field.COUNTED, metric, cohort) + STAGE_PRIOR_EVENT_COUNT)
                / (rate * origin.getWorkingSeconds(cohort) + STAGE_PRIOR_EVENT_COUNT);
        RecentTotals recent = context.observations.getCohort(cohort).getRecentTotals();
        return rate
                * (recent.getEventCount(layout.getMetricId(metric)) + RECENT_PRIOR_EVENT_COUNT)
                / (rate * recent.getWorkingSeconds() + RECENT_PRIOR_EVENT_COUNT);
    }

    private boolean isWorking(int cohort) {
        return context.observations.getWorkingCount(cohort) > 0;
    }
}
