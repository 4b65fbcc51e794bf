package dev.koru.gate.scheduler;

import dev.koru.count.RobotGauge;
import dev.koru.gate.design.ErrorBudget;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.detector.dense.DenseChange;
import dev.koru.gate.detector.dense.DenseInterimTests;
import dev.koru.gate.detector.dense.DenseProbeBudget;
import dev.koru.gate.experiment.DenseArms;
import dev.koru.gate.experiment.Draw;
import dev.koru.gate.experiment.EProcess;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.experiment.Period;
import dev.koru.gate.experiment.RankSample;
import dev.koru.gate.proto.ArmSums;
import dev.koru.gate.proto.BetRecord;
import dev.koru.gate.proto.ProbeRecord;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.step.Decision;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A probe of all dense metrics at once. It takes whole sites, also for one class: among scattered cohorts, the few on the old model would take
 * over the work of all their neighbors, and a tolerated loss would look large.
 */
final class DenseProbe extends PeriodicProbe {
    private static final long MIN_PERIOD_MILLIS = 10_000;
    private static final long MAX_PERIOD_MILLIS = 80_000;

    /** After this long, a period ends if its cohorts have enough events together. */
    private static final long POOLING_TIMEOUT_MILLIS = 600_000;

    /** A period ends after this long even if it has too few events. */
    private static final long EVENT_TIMEOUT_MILLIS = 3_600_000;

    /** A probe clears only after this many events of the suspected metric. */
    private static final double MIN_CLEARING_EVENT_COUNT = 10;

    private static final double MAX_CLEARING_SEVERITY = 2;

    private static final double MAX_TESTED_SEVERITY = 0.5;

    /** From this severity, the shortest period decides. */
    private static final double OBVIOUS_SEVERITY = 2.5;

    private static final int MAX_PERIOD_COUNT = 12;

    /** With fewer cohorts, certification takes too many switches, and a lost bet on gross harm clears instead. */
    static final int MIN_CERTIFIED_COHORT_COUNT = 16;

    /** Periods stay short while each gains this share of the evidence that a rollback needs. */
    private static final double MIN_PROGRESS_PER_PERIOD = 0.025;

    DenseProbe(RolloutContext context, int number, ProbeRecord.Builder state) {
        super(context, number, state);
    }

    /** Returns those of {@code cohorts} that are at random whole sites of the suspected scope, whether or not they are its members. */
    static int[] selectCohorts(Layout layout, Finding anomaly, int[] cohorts, RandomGenerator random) {
        int requiredCount = DenseProbeBudget.countCohorts(
                layout, DenseChange.computeSeverity(layout.getMetric(anomaly.metric()), anomaly.getRatio()));
        long memberCount = 0;
        Map<Integer, List<Integer>> sites = Arrays.stream(cohorts)
                .boxed()
                .collect(Collectors.groupingBy(layout::getSite, TreeMap::new, Collectors.toList()));
        List<Integer> selected = new ArrayList<>();
        for (int site : Draw.shuffleValues(
                sites.keySet().stream().mapToInt(Integer::intValue).toArray(), random)) {
            List<Integer> siteCohorts = sites.getOrDefault(site, List.of());
            long siteMemberCount = siteCohorts.stream()
                    .filter(cohort -> layout.isMember(cohort, anomaly.scope()))
                    .count();
            if (selected.size() < DenseProbeBudget.COHORT_COUNT && memberCount < requiredCount && siteMemberCount > 0) {
                selected.addAll(siteCohorts);
                memberCount += siteMemberCount;
            }
        }
        return selected.stream().mapToInt(Integer::intValue).sorted().toArray();
    }

    @Override
    void startFirstPeriod(Decision decision) {
        // The suspected metric comes first, so that it leads until there is evidence.
        IntStream.concat(IntStream.of(state.getMetric()), Arrays.stream(context.layout.listDenseMetrics()))
                .distinct()
                .forEach(metric -> {
                    state.addHarmTests(EProcess.createTest(state.getScope(), metric));
                    int metricId = context.layout.getMetric(metric).getId();
                    if ((state.getScheduled() || metric == state.getMetric())
                            && streamCohorts()
                                    .anyMatch(cohort -> context.observations
                                                    .getCohort(cohort)
                                                    .getSums()
                                                    .getRecentDenominator(metricId)
                                            > 0)) {
                        state.addCertifications(EProcess.createTest(state.getScope(), metric));
                    }
                });
        state.setLevel(state.getLevel() / state.getHarmTestsCount());
        startPeriod(decision);
    }

    @Override
    Period drawPeriod(int[] cohorts, RandomGenerator random) {
        boolean gaining = getHarmProgress() >= MIN_PROGRESS_PER_PERIOD * state.getFinishedPeriodCount()
                && state.getCohortsCount() < MIN_CERTIFIED_COHORT_COUNT;
        long periodMillis = state.getScheduled() || !context.layout.isPooled(state.getScope())
                ? MAX_PERIOD_MILLIS
                : state.getPeriodMillis() * (gaining ? 1 : 2);
        // Longer periods save switches, which matters where a probe has much of the fleet.
        boolean costly = cohorts.length >= MIN_CERTIFIED_COHORT_COUNT
                && cohorts.length < DenseProbeBudget.COHORT_COUNT
                && !context.stage.getSchedule().isNarrow()
                && computeSeverity(state.getSuspectedRatio()) < OBVIOUS_SEVERITY;
        state.setPeriodMillis(Math.max(
                costly ? MAX_PERIOD_MILLIS / 2 : MIN_PERIOD_MILLIS, Math.min(MAX_PERIOD_MILLIS, periodMillis)));
        Draw draw = Draw.drawShare(context.layout, cohorts, 0.5, random);
        if (cohorts.length < MIN_CERTIFIED_COHORT_COUNT) {
            // Neighbors in the order of sites show how large a change is ordinary.
            draw = draw.addReferences(IntStream.range(
                            Math.max(0, cohorts[0] - DenseProbeBudget.COHORT_COUNT / 2),
                            context.layout.getCohortCount())
                    .filter(cohort -> !context.assignments.isProbed(cohort))
                    .limit(DenseProbeBudget.COHORT_COUNT));
        }
        return new Period(context.observations, context.baselines, context.baselines::getRate, draw);
    }

    /** This probe tests no incidents, and can last for hours. After a shift, only faulty robots still have any. */
    @Override
    boolean yieldsTo(Finding anomaly, boolean dominant) {
        return !context.layout.isDense(anomaly.metric())
                && !context.layout.isAvailability(anomaly.metric())
                && !anomaly.isMild()
                && (anomaly.isFlood()
                        || Arrays.stream(context.layout.getMembers(anomaly.scope()))
                                .anyMatch(cohort -> context.observations.getWorkingCount(cohort) > 0));
    }

    @Override
    public boolean yieldsToFlood(int metric) {
        return true;
    }

    @Override
    boolean isActive(int cohort) {
        return context.observations.getCohort(cohort).getRobotCount(RobotGauge.REPORTING) > 0;
    }

    @Override
    boolean awaitPeriodEnd() {
        // A pause of the robots that have returned to the old model hides all but an obvious loss of working share.
        boolean skipsPause = isAboutWorkingShare() && computeSeverity(state.getSuspectedRatio()) < OBVIOUS_SEVERITY;
        experiment.awaitDenseOrigin(true, skipsPause ? Math.round(1000 * DenseInterimTests.SWITCH_PAUSE_SECONDS) : 0);
        Origin origin = experiment.findDenseOrigin();
        if (origin == null || context.getTimeMillis() - origin.getTimeMillis() < state.getPeriodMillis()) {
            return false;
        }
        RankSample sample = readSample(state.getMetric());
        if (state.getPeriodMillis() < EVENT_TIMEOUT_MILLIS
                && !sample.hasEnoughEvents()
                && (state.getPeriodMillis() < POOLING_TIMEOUT_MILLIS || !sample.hasEnoughPooledEvents())) {
            state.setPeriodMillis(Math.min(EVENT_TIMEOUT_MILLIS, state.getPeriodMillis() * 3 / 2));
            return false;
        }
        return true;
    }

    @Override
    boolean scorePeriod(RandomGenerator random) {
        for (int index = 0; index < state.getHarmTestsCount(); index++) {
            BetRecord test = state.getHarmTests(index);
            state.setHarmTests(
                    index,
                    scoreTest(
                            test, Tolerances.getToleratedRatio(context.layout.getMetric(test.getMetric())), 1, random));
        }
        // To clear the anomaly of a large change, it suffices to exclude the wider limit.
        boolean wideLimit = context.stage.getIndex() == 0 || isBeyondWideLimit(state.getSuspectedRatio());
        List<BetRecord> pending = state.getCertificationsList().stream()
                .map(test -> scoreTest(test, getClearingRatio(test.getMetric(), wideLimit), -1, random))
                .filter(test -> EProcess.computeProgress(test, ErrorBudget.CERTIFICATION_LEVEL) < 1)
                .toList();
        state.clearCertifications().addAllCertifications(pending);
        long memberCount = streamCohorts()
                .filter(cohort -> context.layout.isMember(cohort, state.getScope()))
                .count();
        int periodLimit = memberCount < MIN_CERTIFIED_COHORT_COUNT || (wideLimit && context.stage.getIndex() > 0)
                ? MAX_PERIOD_COUNT / 3
                : MAX_PERIOD_COUNT;
        // Beyond the limit, a probe continues only while it gains evidence or its estimate is bad. A few cohorts can
        // lose an early bet.
        int extraPeriodCount = state.getFinishedPeriodCount() + 2 - periodLimit;
        return hasEvidence()
                && (pending.isEmpty()
                        || (extraPeriodCount > 0
                                && getHarmProgress() < MIN_PROGRESS_PER_PERIOD * extraPeriodCount
                                && !isEstimateBeyondLimit()));
    }

    /** Returns the suspected metric, and the others whose estimates in this probe are nearer to no change than to their limits. */
    IntStream streamTestedMetrics() {
        return state.getHarmTestsList().stream()
                .filter(test -> test.getMetric() == state.getMetric()
                        || (hasEvidence(test)
                                && DenseArms.estimateRatio(test.getCanary(), test.getControl()).stream()
                                        .anyMatch(ratio -> DenseChange.computeSeverity(
                                                        context.layout.getMetric(test.getMetric()), ratio)
                                                < MAX_TESTED_SEVERITY)))
                .mapToInt(BetRecord::getMetric);
    }

    /** A probe without evidence gives up early, because its cohorts can be in no other probe. */
    @Override
    boolean hasTimedOut() {
        return super.hasTimedOut() || (getElapsedMillis() >= 3 * EVENT_TIMEOUT_MILLIS && !hasEvidence());
    }

    /** Returns the ratio that a certification must exclude. After the early stages, that is half of a gross change. */
    private double getClearingRatio(int metric, boolean wideLimit) {
        double limit = Tolerances.getLimitRatio(context.layout.getMetric(metric), wideLimit);
        return context.stage.getSchedule().isNarrow()
                ? limit
                : Math.pow(
                        limit,
                        Math.max(1, Math.min(MAX_CLEARING_SEVERITY, computeSeverity(state.getSuspectedRatio()) / 2)));
    }

    private boolean hasEvidence() {
        return hasEvidence(state.getHarmTests(0));
    }

    private boolean hasEvidence(BetRecord test) {
        ArmSums sums = DenseArms.addSums(test.getCanary(), test.getControl());
        MetricDefinition definition = context.layout.getMetric(test.getMetric());
        // A share that is nearly always 0 has few expected events, but its values show that it has not risen.
        return (Tolerances.isShare(definition)
                        ? sums.getDenominator()
                        : DenseArms.countEvents(definition, sums.getDenominator(), sums.getExpectedNumerator()))
                >= MIN_CLEARING_EVENT_COUNT;
    }

    /** Returns whether the suspected metric looks worse than the first stage's limit, or only one arm has been observed. */
    private boolean isEstimateBeyondLimit() {
        ArmSums canary = state.getHarmTests(0).getCanary();
        ArmSums control = state.getHarmTests(0).getControl();
        if (canary.getExpectedNumerator() == 0 || control.getExpectedNumerator() == 0) {
            return canary.getExpectedNumerator() + control.getExpectedNumerator() > 0
                    && state.getFinishedPeriodCount() < MAX_PERIOD_COUNT / 2;
        }
        // The baselines of later periods contain the harm, which dilutes the estimate. Working shares are comparable
        // without them.
        if (isAboutWorkingShare()
                && isBeyondWideLimit(canary.getNumerator()
                        * control.getDenominator()
                        / (control.getNumerator() * canary.getDenominator()))) {
            return true;
        }
        return isBeyondWideLimit(canary.getNumerator()
                * control.getExpectedNumerator()
                / (control.getNumerator() * canary.getExpectedNumerator()));
    }

    private boolean isAboutWorkingShare() {
        return context.layout.getMetricId(state.getMetric()) == BuiltInMetrics.WORKING_SHARE;
    }

    private boolean isBeyondWideLimit(double ratio) {
        return computeSeverity(ratio) > 1;
    }

    private double computeSeverity(double ratio) {
        return DenseChange.computeSeverity(context.layout.getMetric(state.getMetric()), ratio);
    }

    private BetRecord scoreTest(BetRecord test, double ratio, int sign, RandomGenerator random) {
        RankSample sample = readSample(test.getMetric());
        return EProcess.addPayoffs(test, sample.computePayoffs(ratio, sign, random)).toBuilder()
                .setCanary(DenseArms.addSums(test.getCanary(), sample.sumArm(true)))
                .setControl(DenseArms.addSums(test.getControl(), sample.sumArm(false)))
                .build();
    }

    private RankSample readSample(int metric) {
        return new RankSample(
                experiment.getPeriod(),
                Objects.requireNonNull(experiment.findDenseOrigin()),
                metric,
                context.selectTested(context.layout.getFleetScope())
                        .and(cohort -> context.layout.isMember(cohort, state.getScope())
                                || !context.assignments.isProbed(cohort)));
    }
}
