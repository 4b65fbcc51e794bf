package dev.koru.simulator.evaluation;

import static dev.koru.simulator.evaluation.SampleStatistics.computeQuantile;

import dev.koru.simulator.evaluation.TrialResult.Costs;
import dev.koru.simulator.evaluation.TrialResult.Harm;
import dev.koru.simulator.evaluation.TrialResult.Rollback;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code koru gate evaluate} for one scenario; {@link TrialResult} defines the measures. Those of harm
 * cover the {@code harmedCount} trials in which it occurred. A quantile counts a trial that never reaches the event as
 * infinitely late, and is null if it falls on such a trial. Costs are means.
 *
 * @param outageCount the uplink outages that site nodes watched in all trials; {@code holdCount} of them caused a hold
 * @param alarmCounts the first rollback of each trial, by stage, scope kind and metric
 * @param ruleCounts the same by rule
 * @param componentRollbackCounts the trials with a rollback of each component that had one
 */
public record EvaluationSummary(
        String scenario,
        int trialCount,
        int rollbackCount,
        int falseRollbackCount,
        int wrongComponentCount,
        int promotionCount,
        int heldCount,
        int harmedCount,
        int escapeCount,
        double rollbackRateUpperBound,
        @Nullable Double detectionP50Seconds,
        @Nullable Double detectionP95Seconds,
        @Nullable Double exposureCutP50Seconds,
        @Nullable Double exposureCutP95Seconds,
        @Nullable Double revertP50Seconds,
        @Nullable Double revertP95Seconds,
        @Nullable Double excessIncidentsP50,
        @Nullable Double excessIncidentsP90,
        @Nullable Double excessIncidentsMean,
        @Nullable Double promotionP50Seconds,
        @Nullable Double promotionP95Seconds,
        List<@Nullable Double> stagePassP50Seconds,
        @Nullable Double probeTimeFraction,
        double switchesPerRobot,
        double leftOnOldModelFraction,
        double pagesPerTrial,
        int outageCount,
        int holdCount,
        Map<String, Integer> alarmCounts,
        Map<String, Integer> ruleCounts,
        Map<String, Integer> componentRollbackCounts) {

    public static EvaluationSummary summarizeTrials(String scenarioName, List<TrialResult> results) {
        int rollbackCount = countMatches(results, result -> !result.rollbacks().isEmpty());
        List<Harm> harms =
                results.stream().map(TrialResult::harm).filter(Objects::nonNull).toList();
        List<Costs> costs = results.stream().map(TrialResult::costs).toList();
        List<Double> probeFractions = costs.stream()
                .map(Costs::probeTimeFraction)
                .filter(Objects::nonNull)
                .toList();
        return new EvaluationSummary(
                scenarioName,
                results.size(),
                rollbackCount,
                countMatches(results, TrialResult::hasFalseRollback),
                countMatches(results, TrialResult::wrongComponent),
                countMatches(results, TrialResult::promoted),
                countMatches(
                        results,
                        result -> !result.promoted() && result.rollbacks().isEmpty()),
                harms.size(),
                countMatches(harms, Harm::escaped),
                SampleStatistics.computeUpperBound(rollbackCount, results.size()),
                computeQuantile(harms, Harm::detectionSeconds, 0.5),
                computeQuantile(harms, Harm::detectionSeconds, 0.95),
                computeQuantile(harms, Harm::cutSeconds, 0.5),
                computeQuantile(harms, Harm::cutSeconds, 0.95),
                computeQuantile(harms, Harm::revertSeconds, 0.5),
                computeQuantile(harms, Harm::revertSeconds, 0.95),
                computeQuantile(harms, Harm::excessIncidents, 0.5),
                computeQuantile(harms, Harm::excessIncidents, 0.9),
                harms.isEmpty() ? null : computeMean(harms, Harm::excessIncidents),
                computeQuantile(results, TrialResult::fullExposureSeconds, 0.5),
                computeQuantile(results, TrialResult::fullExposureSeconds, 0.95),
                computeStageMedians(results),
                probeFractions.isEmpty() ? null : computeMean(probeFractions, Double::doubleValue),
                computeMean(costs, Costs::switchesPerRobot),
                computeMean(costs, Costs::leftRobotFraction),
                computeMean(costs, Costs::pageCount),
                costs.stream().mapToInt(Costs::outageCount).sum(),
                costs.stream().mapToInt(Costs::holdCount).sum(),
                countFirstRollbacks(results, Rollback::label),
                countFirstRollbacks(results, Rollback::rule),
                countRollbacksByComponent(results));
    }

    private static <T> int countMatches(List<T> items, Predicate<T> condition) {
        return (int) items.stream().filter(condition).count();
    }

    private static <T> double computeMean(List<T> items, ToDoubleFunction<T> measure) {
        return items.stream().mapToDouble(measure).average().orElseThrow();
    }

    private static List<@Nullable Double> computeStageMedians(List<TrialResult> results) {
        List<List<Double>> passes =
                results.stream().map(TrialResult::passSeconds).toList();
        int stageCount = passes.stream().mapToInt(List::size).max().orElse(0);
        List<@Nullable Double> medians = new ArrayList<>();
        while (medians.size() < stageCount) {
            int stageIndex = medians.size();
            medians.add(computeQuantile(
                    passes,
                    seconds -> stageIndex < seconds.size() ? seconds.get(stageIndex) : Double.POSITIVE_INFINITY,
                    0.5));
        }
        return medians;
    }

    private static Map<String, Integer> countFirstRollbacks(List<TrialResult> results, Function<Rollback, String> key) {
        Map<String, Integer> counts = new TreeMap<>();
        results.stream()
                .flatMap(result -> result.rollbacks().stream().limit(1))
                .forEach(rollback -> counts.merge(key.apply(rollback), 1, Integer::sum));
        return counts;
    }

    private static Map<String, Integer> countRollbacksByComponent(List<TrialResult> results) {
        Map<String, Integer> counts = new TreeMap<>();
        results.stream()
                .flatMap(result ->
                        result.rollbacks().stream().map(Rollback::component).distinct())
                .forEach(component -> counts.merge(component, 1, Integer::sum));
        return counts;
    }
}
