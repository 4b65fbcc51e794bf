package dev.koru.simulator.scenario;

import java.util.Map;
import java.util.stream.Collectors;

/**
 * Mean rates of the built-in metrics per working robot-hour on the old model, before nuisance.
 *
 * @param byMetric rates that replace {@code perRobotHour} for single metrics
 * @param taskFactors multipliers of all incident rates, by task name
 */
public record EventRates(
        double perRobotHour, Map<String, Double> byMetric, Map<String, Double> taskFactors, double picksPerHour) {

    public EventRates {
        Checks.requireRange("per_robot_hour", perRobotHour, 0, 3_600);
        byMetric = byMetric.entrySet().stream()
                .collect(Collectors.toMap(entry -> MetricTable.normalizeName(entry.getKey()), Map.Entry::getValue));
        byMetric.values().forEach(rate -> Checks.requireRange("by_metric", rate, 0, 3_600));
        taskFactors.values().forEach(factor -> Checks.requireRange("task_factors", factor, 0, 1_000));
        Checks.requireRange("picks_per_hour", picksPerHour, 0, 36_000);
    }
}
