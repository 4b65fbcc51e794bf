package dev.koru.simulator.live;

import static java.util.Objects.requireNonNullElse;

import dev.koru.api.json.Json;
import dev.koru.simulator.scenario.Action;
import dev.koru.simulator.scenario.Checks;
import dev.koru.simulator.scenario.Disturbance;
import dev.koru.simulator.scenario.MetricTable;
import dev.koru.simulator.scenario.Scenario;
import java.util.Set;
import java.util.stream.Stream;

/** Refuses the parts of a scenario that only virtual-time trials simulate. */
final class LiveLimits {
    private static final Set<Disturbance.Kind> VIRTUAL_KINDS = Set.of(
            Disturbance.Kind.RESTART,
            Disturbance.Kind.SHUTDOWN,
            Disturbance.Kind.LOAD_FAILURE,
            Disturbance.Kind.EXCLUSION);

    private LiveLimits() {}

    static void checkScenario(Scenario scenario) {
        requireUnused("fleet.drawn", scenario.fleet().drawn());
        requireUnused(
                "nuisance.schedules.shutdown", scenario.nuisance().schedules().shutdown());
        requireUnused("evaluation.trace", scenario.evaluation().trace() != null);
        requireUnused("evaluation.drawn_harm", scenario.evaluation().drawnHarm() != null);
        Stream.concat(scenario.effects().stream(), scenario.scriptedNuisance().stream())
                .map(Disturbance::kind)
                .forEach(kind -> requireUnused("kind: " + Json.formatEnum(kind), VIRTUAL_KINDS.contains(kind)));
        requireUnused("with_component", scenario.effects().stream().anyMatch(effect -> effect.withComponent() != null));
        Checks.require(
                scenario.effects().stream()
                                .map(effect -> scenario.getComponentIndex(effect.component()))
                                .distinct()
                                .count()
                        <= 1,
                "effects of several components work only with 'koru gate evaluate'");
        MetricTable metrics = scenario.createMetricTable();
        for (Action action : scenario.live().actions()) {
            Checks.require(
                    (metrics.toMask(action.eventMetrics()) & ~metrics.getEventMask()) == 0,
                    "event_metrics must name incidents or failures, but is " + action.eventMetrics());
        }
        int stageCount = scenario.rollout().stages().size();
        Checks.requireRange("live.start_stage", scenario.live().startStage(), 1, stageCount);
        scenario.live()
                .actions()
                .forEach(action -> Checks.requireRange(
                        "the stage of an action", requireNonNullElse(action.stage(), 1), 1, stageCount));
    }

    private static void requireUnused(String key, boolean used) {
        Checks.require(!used, "'" + key + "' works only with 'koru gate evaluate'");
    }
}
