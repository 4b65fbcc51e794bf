package dev.koru.gate.plan;

import dev.koru.gate.Metric;
import dev.koru.gate.Scope;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.plan.StageDesign.PooledDesign;
import dev.koru.gate.proto.PlannedCohort;
import dev.koru.gate.stats.Bets;
import dev.koru.gate.stats.ChangeDetector;
import dev.koru.gate.stats.Debounce;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Predicts delays as the log wealth that a test needs, divided by its expected growth rate. */
final class PlanEstimator {
    static final double AT_RISK_SHARE = 0.78;
    private static final double INITIAL_BUDGET = ChangeDetector.computeReleasedBudget(0);

    /** With fewer canaries, a pooled test saturates before it alarms, and the cohort tests decide. */
    private static final int MIN_POOLED_CANARY_COUNT = 3;

    /** A site whose controls have this many events per second is usually steady, and shares the other sites' controls. */
    private static final double MIN_POOLED_SITE_RATE = 30.0 / 3600;
    /** A stage waits for the slowest of many tests, which takes longer than the largest mean. */
    private static final double SLOWEST_TEST_FACTOR = 1.7;

    private static final double MAX_SECONDS = 30 * 86_400;

    private static final List<Double> RATE_RATIOS = List.of(2.0, 3.0, 10.0);

    private final GatePlan plan;

    PlanEstimator(GatePlan plan) {
        this.plan = plan;
    }

    PlanEstimates computeEstimates(FleetHistory history, int historyDays) {
        List<PlanEstimates.Stage> stages = IntStream.range(0, plan.getStages().size())
                .mapToObj(this::estimateStage)
                .toList();
        Double falseRollbackRate = historyDays < FalseRollbackEstimator.MIN_HISTORY_DAYS
                ? null
                : FalseRollbackEstimator.estimateRate(plan, history, stages);
        return new PlanEstimates(
                falseRollbackRate,
                historyDays,
                plan.getCalibration(Metric.TAKEOVER).getCohortDrift(),
                stages,
                PlanNotes.listNotes(plan, historyDays, stages, falseRollbackRate != null));
    }

    private PlanEstimates.Stage estimateStage(int stage) {
        StageDesign design = plan.getDesign(stage);
        double seconds = (double) design.getSpec().soak().toSeconds();
        for (PooledDesign test : design.getPooledDesigns()) {
            if (test.advanceRequired()) {
                Comparison comparison = design.compareScope(test.scopeIndex(), test.metric());
                seconds = Math.max(
                        seconds,
                        SLOWEST_TEST_FACTOR
                                * test.dispersion()
                                * estimateSeconds(comparison, test.advanceBets(), 1, 1));
            }
        }
        List<PlannedCohort> canaries = design.getCanaries();
        return new PlanEstimates.Stage(
                canaries.size(),
                canaries.stream().mapToInt(PlannedCohort::getRobotCount).sum(),
                (int) canaries.stream()
                        .mapToInt(PlannedCohort::getSiteId)
                        .distinct()
                        .count(),
                design.lacksAdvanceCriterion() ? null : toDuration(seconds),
                RATE_RATIOS.stream()
                        .flatMap(ratio -> estimateDetections(stage, ratio).stream())
                        .toList());
    }

    private List<PlanEstimates.Detection> estimateDetections(int stage, double rateRatio) {
        StageDesign design = plan.getDesign(stage);
        List<Double> cohortDelays = design.sampleCanaries().stream()
                .map(canary -> estimateCohortDelay(design, canary, rateRatio))
                .toList();
        Map<Scope.Kind, List<Double>> delaysByKind = new EnumMap<>(Scope.Kind.class);
        for (PooledDesign test : design.getPooledDesigns()) {
            int canaryCount = design.countCanaries(test.scopeIndex());
            if (test.metric() == Metric.TAKEOVER && canaryCount > 0) {
                boolean saturates = canaryCount < MIN_POOLED_CANARY_COUNT
                        && !design.getSpec().releasesHoldback();
                delaysByKind
                        .computeIfAbsent(test.scope().kind(), kind -> new ArrayList<>())
                        .add(saturates ? computeMedian(cohortDelays) : estimatePooledDelay(stage, test, rateRatio));
                delaysByKind.put(Scope.Kind.COHORT, cohortDelays);
            }
        }
        List<PlanEstimates.Detection> detections = new ArrayList<>();
        delaysByKind.forEach((kind, delays) ->
                detections.add(new PlanEstimates.Detection(kind, rateRatio, toDuration(computeMedian(delays)))));
        return detections;
    }

    private double estimatePooledDelay(int stage, PooledDesign test, double rateRatio) {
        StageDesign design = plan.getDesign(stage);
        Comparison comparison = design.compareScope(test.scopeIndex(), Metric.TAKEOVER);
        if (stage == 0) {
            long siteCount = plan.getSites().stream()
                    .filter(site -> site.stream()
                            .anyMatch(cohort -> cohort.getScopesList().contains(test.scopeIndex())))
                    .count();
            comparison = comparison.scaleControls(
                    MIN_POOLED_SITE_RATE,
                    (double) siteCount / comparison.sites().size());
        }
        double seconds =
                test.dispersion() * estimateSeconds(comparison, test.rollbackBets(), rateRatio, INITIAL_BUDGET);
        if (design.getSpec().releasesHoldback()) {
            seconds = Math.min(
                    seconds, estimateHistorySeconds(comparison, test.grossHarmBets(), rateRatio, INITIAL_BUDGET));
        }
        return addRestingTime(seconds, comparison.sumCanaries(), design.countCanaries(test.scopeIndex()), rateRatio);
    }

    private static double estimateCohortDelay(StageDesign design, PlannedCohort canary, double rateRatio) {
        Comparison comparison = design.compareCohort(canary, Metric.TAKEOVER);
        double seconds = estimateSeconds(
                comparison, design.createCohortBets(canary, Metric.TAKEOVER), rateRatio, INITIAL_BUDGET);
        return addRestingTime(seconds, comparison.sumCanaries(), 1, rateRatio);
    }

    private static double computeMedian(List<Double> values) {
        return values.stream().sorted().toList().get(values.size() / 2);
    }

    /** Lengthens a delay by the additional time that harmed robots rest after their events. */
    private static double addRestingTime(double seconds, ArmRate canaries, int cohortCount, double rateRatio) {
        double rate = canaries.rate() / canaries.robotCount();
        // Rests accumulate from the onset, so a short delay sees only those of its first half on average.
        double restSeconds = Math.min(Debounce.computeRestMillis(rate) / 1000.0, seconds / 2);
        double eventsPerRest = (rateRatio - 1) * rate * restSeconds;
        int cohortSize = (int) Math.ceil(AT_RISK_SHARE * canaries.robotCount() / cohortCount);
        int minAtRiskCount = cohortSize - Debounce.computeRestingLimit(cohortSize);
        // In a cohort that can rest entirely, events do not extend a rest.
        return seconds
                * (minAtRiskCount > 0
                        ? Math.min(Math.exp(eventsPerRest), (double) cohortSize / minAtRiskCount)
                        : 1 + eventsPerRest);
    }

    private static double estimateSeconds(Comparison comparison, Bets bets, double rateRatio, double budget) {
        return findFastestBet(bets, budget, bet -> comparison.computeGrowthRate(bets, bet, rateRatio));
    }

    private static double estimateHistorySeconds(Comparison comparison, Bets bets, double rateRatio, double budget) {
        double rate = comparison.sumCanaries().rate();
        return findFastestBet(bets, budget, bet -> bets.computePoissonScore(bet, rateRatio * rate, rate));
    }

    /** Returns the seconds that the fastest bet needs to win; infinity if none grows. */
    private static double findFastestBet(Bets bets, double budget, IntToDoubleFunction growthRates) {
        double seconds = Double.POSITIVE_INFINITY;
        for (int bet = 0; bet < bets.getCount(); bet++) {
            double growthRate = AT_RISK_SHARE * growthRates.applyAsDouble(bet);
            if (growthRate > 0) {
                double threshold = 1 / (budget * bets.getWeight(bet));
                long elapsedMillis = (long) (1000 * Math.log(threshold) / growthRate);
                threshold = Math.max(threshold, bets.computeMinExcursion(bet, elapsedMillis));
                seconds = Math.min(seconds, Math.log(threshold) / growthRate);
            }
        }
        return seconds;
    }

    private static @Nullable Duration toDuration(double seconds) {
        return seconds > MAX_SECONDS ? null : Duration.ofSeconds((long) Math.ceil(seconds));
    }
}
