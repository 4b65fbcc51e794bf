package dev.koru.gate.plan;

import dev.koru.gate.Metric;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.plan.StageDesign.PooledDesign;
import dev.koru.gate.proto.PlannedCohort;
import dev.koru.gate.stats.Bets;
import dev.koru.gate.stats.ChangeDetector;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the probability that a plan rolls back a good model. Each test's alarm probability is computed at the rate
 * ratios of {@link HistorySplits} and averaged, which resolves far smaller probabilities than counting alarms would.
 * Alarms of several bets and scopes in one rollout count separately, so the estimate is too high.
 */
final class FalseRollbackEstimator {
    static final int MIN_HISTORY_DAYS = 3;
    static final int MIN_COHORT_DAY_COUNT = 200;

    /** How long a stage that cannot pass by itself is assumed to wait for an operator. */
    private static final Duration HELD_STAGE_DURATION = Duration.ofDays(1);

    private static final double[] EXPONENTS = {0.1, 0.2, 0.3, 0.45, 0.6, 0.8, 1, 1.2, 1.5, 2, 3};

    private FalseRollbackEstimator() {}

    /** Returns null if {@code history} has too few cohort-days. */
    static @Nullable Double estimateRate(GatePlan plan, FleetHistory history, List<PlanEstimates.Stage> stages) {
        List<Duration> durations = stages.stream()
                .map(stage -> Objects.requireNonNullElse(stage.expectedDuration(), HELD_STAGE_DURATION))
                .toList();
        double alarmCount = 0;
        for (Metric metric : Metric.ALL) {
            HistorySplits splits = new HistorySplits(plan, history, metric);
            if (metric == Metric.TAKEOVER && splits.countCohortDays() < MIN_COHORT_DAY_COUNT) {
                return null;
            }
            for (int stage = 0; stage < stages.size() && plan.isGated(metric); stage++) {
                Duration remaining = durations.stream().skip(stage).reduce(Duration.ZERO, Duration::plus);
                alarmCount += countPooledAlarms(plan.getDesign(stage), metric, splits, durations.get(stage))
                        + countCohortAlarms(plan.getDesign(stage), metric, splits, remaining);
            }
        }
        return -Math.expm1(-alarmCount);
    }

    private static double countPooledAlarms(
            StageDesign design, Metric metric, HistorySplits splits, Duration duration) {
        double alarmCount = 0;
        for (PooledDesign test : design.getPooledDesigns()) {
            if (test.metric() == metric) {
                int scope = test.scopeIndex();
                double[] ratios = splits.drawRateRatios(scope, design.countCanaries(scope), test.variance());
                alarmCount += averageAlarmProbability(
                        design.compareScope(scope, metric), test.rollbackBets(), ratios, duration);
            }
        }
        return alarmCount;
    }

    private static double countCohortAlarms(
            StageDesign design, Metric metric, HistorySplits splits, Duration duration) {
        List<PlannedCohort> sample = design.sampleCanaries();
        double alarmCount = 0;
        for (PlannedCohort cohort : sample) {
            Comparison comparison = design.compareCohort(cohort, metric);
            Bets bets = design.createCohortBets(cohort, metric);
            double[] ratios = splits.drawRateRatios(GatePlan.FLEET_SCOPE, 1, comparison.computeVariance());
            alarmCount += averageAlarmProbability(comparison, bets, ratios, duration)
                    + BurstCalibration.estimateAlarmProbability(bets, duration.toMillis());
        }
        return alarmCount * design.countNewCanaries() / Math.max(1, sample.size());
    }

    private static double averageAlarmProbability(
            Comparison comparison, Bets bets, double[] ratios, Duration duration) {
        double seconds = PlanEstimator.AT_RISK_SHARE * duration.toSeconds();
        double canaryCount = comparison.sumCanaries().rate() * seconds;
        double controlCount = comparison.sumControlRates() * seconds;
        if (canaryCount == 0 || controlCount == 0) {
            return 0;
        }
        double share = canaryCount / (canaryCount + controlCount);
        double[] probabilities = new double[ratios.length];
        for (int bet = 0; bet < bets.getCount(); bet++) {
            double gain = Math.log(bets.computeFactor(bet, true, share));
            double loss = Math.log(bets.computeFactor(bet, false, share));
            // The wealth passes its threshold by about a third of one event's gain.
            double threshold = gain / 3
                    + Math.log(Math.max(
                            1 / (bets.getWeight(bet) * ChangeDetector.computeReleasedBudget(duration.toMillis())),
                            bets.computeMinExcursion(bet, duration.toMillis() / 2)));
            // Chernoff's bound with Doob's maximal inequality, at the best of the exponents.
            double[] logBounds = new double[ratios.length];
            for (double exponent : EXPONENTS) {
                double canaryTerm = canaryCount * Math.expm1(exponent * gain);
                double controlTerm = controlCount * Math.expm1(exponent * loss);
                Arrays.setAll(
                        logBounds,
                        split -> Math.min(
                                logBounds[split],
                                Math.max(0, ratios[split] * canaryTerm + controlTerm) - exponent * threshold));
            }
            Arrays.setAll(probabilities, split -> Math.min(1, probabilities[split] + Math.exp(logBounds[split])));
        }
        return Arrays.stream(probabilities).average().orElse(0);
    }
}
