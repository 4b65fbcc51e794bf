package dev.koru.simulator.evaluation;

import dev.koru.simulator.scenario.Scenario;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code koru gate components} for one scenario. Upper bounds are exact, one-sided and at 95%.
 *
 * @param wrongComponentUpperBound for the share of trials that roll back a harmless component beside a harmful one
 * @param falseRollbackCounts by component, the trials with a rollback of cohorts that it had not harmed
 * @param falseRollbackUpperBound for the largest of those counts
 * @param excessRatio the median excess incidents of {@code concurrent} over those of {@code alone}
 * @param alone the same trials without the components that have no effect; null if none has one
 */
public record ComponentSummary(
        double wrongComponentUpperBound,
        Map<String, Integer> falseRollbackCounts,
        double falseRollbackUpperBound,
        @Nullable Double excessRatio,
        EvaluationSummary concurrent,
        @Nullable EvaluationSummary alone) {

    /** Returns the components of {@code scenario} that an effect names, or the first if its harm is drawn. */
    public static List<Scenario.Component> listAffectedComponents(Scenario scenario) {
        Set<Integer> indexes = scenario.effects().stream()
                .flatMap(effect -> Stream.of(
                        effect.component(),
                        effect.withComponent() == null ? effect.component() : effect.withComponent()))
                .map(scenario::getComponentIndex)
                .collect(Collectors.toSet());
        return scenario.listComponents().stream()
                .filter(component -> {
                    int index = scenario.getComponentIndex(component.name());
                    return indexes.contains(index)
                            || (index == 0 && scenario.evaluation().drawnHarm() != null);
                })
                .toList();
    }

    /** {@code aloneResults} is empty if the scenario has no effect. */
    public static ComponentSummary summarizeTrials(
            String scenarioName, List<TrialResult> results, List<TrialResult> aloneResults) {
        EvaluationSummary concurrent = EvaluationSummary.summarizeTrials(scenarioName, results);
        EvaluationSummary alone =
                aloneResults.isEmpty() ? null : EvaluationSummary.summarizeTrials(scenarioName, aloneResults);
        Map<String, Integer> falseCounts = new TreeMap<>();
        results.stream()
                .flatMap(result -> result.rollbacks().stream()
                        .filter(TrialResult.Rollback::isFalse)
                        .map(TrialResult.Rollback::component)
                        .distinct())
                .forEach(component -> falseCounts.merge(component, 1, Integer::sum));
        Double excess = concurrent.excessIncidentsP50();
        double aloneExcess = alone == null ? 0 : Objects.requireNonNullElse(alone.excessIncidentsP50(), 0.0);
        return new ComponentSummary(
                SampleStatistics.computeUpperBound(concurrent.wrongComponentCount(), results.size()),
                falseCounts,
                SampleStatistics.computeUpperBound(
                        falseCounts.values().stream().max(Integer::compare).orElse(0), results.size()),
                excess == null || aloneExcess <= 0 ? null : excess / aloneExcess,
                concurrent,
                alone);
    }
}
