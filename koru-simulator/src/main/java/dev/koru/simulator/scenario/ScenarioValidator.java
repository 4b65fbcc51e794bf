package dev.koru.simulator.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.protocol.Components;
import dev.koru.simulator.scenario.Disturbance.Kind;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rejects keys that would have no effect, and disturbances that cannot occur. */
final class ScenarioValidator {
    private final Scenario scenario;
    private final MetricTable metrics;
    private final JsonNode tree;
    private final JsonNode defaults;

    private ScenarioValidator(Scenario scenario, JsonNode tree, JsonNode defaults) {
        this.scenario = scenario;
        this.metrics = scenario.createMetricTable();
        this.tree = tree;
        this.defaults = defaults;
    }

    /** Throws an {@link IllegalArgumentException} that names the key. {@code tree} is the source of {@code scenario}. */
    static void validateScenario(Scenario scenario, JsonNode tree, JsonNode defaults) {
        ScenarioValidator validator = new ScenarioValidator(scenario, tree, defaults);
        validator.checkFleet();
        validator.checkMetrics();
        validator.checkComponents();
        validator.checkEvaluation();
        validator.checkDisturbances("effects", scenario.effects(), "old_model_only");
        validator.checkDisturbances(
                "scripted_nuisance", scenario.scriptedNuisance(), "carry_over", "component", "with_component");
        validator.checkDisturbances(
                "history.disturbances",
                scenario.history().disturbances(),
                "stage",
                "drawn_from",
                "min_model_age",
                "max_model_age",
                "carry_over",
                "old_model_only",
                "component",
                "with_component");
    }

    private void checkFleet() {
        for (String task : scenario.rates().taskFactors().keySet()) {
            Checks.require(
                    scenario.fleet().tasks().contains(task),
                    "rates.task_factors: '%s' is not in fleet.tasks".formatted(task));
        }
        if (scenario.fleet().drawn()) {
            Stream.of(
                            "fleet.hardware_revisions",
                            "fleet.tasks",
                            "fleet.site_size_sigma",
                            "fleet.cohort_size_sigma",
                            "rates.task_factors")
                    .forEach(key -> requireDefault(key, "with fleet.drawn"));
        }
        if (scenario.evaluation().trace() != null) {
            Stream.of("fleet", "rates", "metrics", "nuisance")
                    .forEach(key -> requireDefault(key, "with evaluation.trace"));
        }
    }

    private void checkMetrics() {
        for (int index = 0; index < scenario.metrics().size(); index++) {
            CustomMetric.Kind kind = scenario.metrics().get(index).kind();
            List<String> unusedKeys = switch (kind) {
                case INCIDENTS, COMPLETIONS -> List.of("attempts_per_hour", "median", "share");
                case FAILURES -> List.of("median", "share");
                case MEAN -> List.of("attempts_per_hour", "share");
                case SHARE -> List.of("attempts_per_hour");
            };
            for (String key : unusedKeys) {
                requireDefault("metrics[%d].%s".formatted(index, key), "with kind " + getLabel(kind));
            }
        }
        Nuisance nuisance = scenario.nuisance();
        requireEventMetrics("nuisance.site_shocks", nuisance.siteShocks().metrics());
        requireEventMetrics("nuisance.cohort_shocks", nuisance.cohortShocks().metrics());
        requireEventMetrics("nuisance.faulty_robots", nuisance.faultyRobots().metrics());
        requireEventMetrics("nuisance.blocked_aisles", nuisance.blockedAisles().metrics());
    }

    private void checkComponents() {
        List<String> names =
                scenario.listComponents().stream().map(Scenario.Component::name).toList();
        Checks.require(Set.copyOf(names).size() == names.size(), "components has a name twice: " + names);
        Checks.requireRange(
                "the number of components beside main",
                names.size() - (names.contains(Components.MAIN_DISPLAY_NAME) ? 1 : 0),
                0,
                Components.MAX_COUNT - 1);
        for (int index = 0; index < scenario.effects().size(); index++) {
            Disturbance effect = scenario.effects().get(index);
            for (String name : Stream.of(effect.component(), effect.withComponent())
                    .filter(Objects::nonNull)
                    .toList()) {
                Checks.require(
                        names.contains(name),
                        "effects[%d] names the component '%s', but components has %s".formatted(index, name, names));
            }
            Checks.require(
                    effect.withComponent() == null
                            || scenario.getComponentIndex(effect.withComponent())
                                    != scenario.getComponentIndex(effect.component()),
                    "effects[%d].with_component must differ from its component".formatted(index));
        }
    }

    private void checkEvaluation() {
        Evaluation evaluation = scenario.evaluation();
        int stageCount = scenario.rollout().stages().size();
        Checks.require(
                evaluation.stageHolds().size() <= stageCount,
                "evaluation.stage_holds has %d elements, but the rollout has %d stages"
                        .formatted(evaluation.stageHolds().size(), stageCount));
        if (evaluation.lastStage() != null && evaluation.lastStage() < stageCount) {
            Stream.of("evaluation.watch_duration", "evaluation.escape_timeout")
                    .forEach(key -> requireDefault(key, "with evaluation.last_stage " + evaluation.lastStage()));
        }
        Evaluation.DrawnHarm drawnHarm = evaluation.drawnHarm();
        if (drawnHarm != null) {
            Checks.requireRange(
                    "evaluation.drawn_harm.max_metrics",
                    drawnHarm.resolveMaxMetricCount(),
                    1,
                    metrics.getEventMetricCount());
            Checks.require(
                    !drawnHarm.resolveScopes().contains(Disturbance.Scope.LABEL)
                            || !scenario.fleet().labels().isEmpty(),
                    "evaluation.drawn_harm.scopes has label, but fleet.labels is empty");
            Checks.require(
                    drawnHarm.offlineFor() == null || evaluation.watchDuration().toHours() >= 1,
                    "evaluation.drawn_harm.offline_for requires an evaluation.watch_duration of at least 1h");
        }
        for (Disturbance disturbance : scenario.history().disturbances()) {
            Checks.require(
                    disturbance.onset().compareTo(scenario.history().duration()) < 0,
                    "history.disturbances: onset must be below history.duration");
        }
    }

    private void checkDisturbances(String listKey, List<Disturbance> disturbances, String... unusedKeys) {
        int stageCount = scenario.rollout().stages().size();
        for (int index = 0; index < disturbances.size(); index++) {
            Disturbance disturbance = disturbances.get(index);
            String path = "%s[%d]".formatted(listKey, index);
            Kind kind = disturbance.kind();
            Checks.require(
                    disturbance.stage() <= stageCount,
                    "%s.stage is %d, but the rollout has %d stages".formatted(path, disturbance.stage(), stageCount));
            Checks.require(
                    kind != Kind.LOAD_FAILURE || listKey.equals("effects"),
                    path + ": kind load_failure is valid only in effects");
            Checks.require(
                    disturbance.scope() != Disturbance.Scope.LABEL
                            || scenario.fleet().listLabels().contains(disturbance.name()),
                    "%s.name must be one of the labels %s, but is '%s'"
                            .formatted(path, scenario.fleet().listLabels(), disturbance.name()));
            if (kind == Kind.OUTAGE && disturbance.link() == Link.UPLINK) {
                Checks.require(!listKey.equals("effects"), path + ": link uplink is not valid in effects");
                Stream.of("min_model_age", "max_model_age", "old_model_only")
                        .forEach(key -> requireDefault(path + "." + key, "with link uplink"));
            }
            if (kind == Kind.EXCLUSION) {
                Checks.require(
                        listKey.equals("scripted_nuisance"),
                        path + ": kind exclusion is valid only in scripted_nuisance");
                Stream.of("duration", "min_model_age", "max_model_age", "old_model_only")
                        .forEach(key -> requireDefault(path + "." + key, "with kind exclusion"));
            }
            Stream.of(unusedKeys).forEach(key -> requireDefault(path + "." + key, "in " + listKey));
            Stream.of(Kind.values())
                    .flatMap(other -> other.getKeys().stream().sorted())
                    .filter(key -> !kind.getKeys().contains(key))
                    .forEach(key -> requireDefault(path + "." + key, "with kind " + getLabel(kind)));
            if (kind != Kind.RATE || disturbance.addedPerHour() > 0) {
                requireEventMetrics(path, disturbance.metrics());
            }
            long mask = toMask(path, disturbance.metrics());
            Checks.require(
                    !kind.getKeys().contains("metrics")
                            || (kind == Kind.OUTAGE && disturbance.factor() == 1)
                            || disturbance.addedPerHour() > 0
                            || IntStream.range(0, metrics.getCount())
                                    .anyMatch(metric -> (mask >> metric & 1) != 0
                                            && metrics.getMetric(metric).perRobotHour() > 0),
                    "%s cannot occur, because the rate of %s is 0".formatted(path, disturbance.metrics()));
        }
    }

    private void requireEventMetrics(String path, List<String> names) {
        Checks.require(
                (toMask(path, names) & ~metrics.getEventMask()) == 0,
                "%s.metrics must name incidents or failures, but is %s".formatted(path, names));
    }

    private long toMask(String path, List<String> names) {
        try {
            return metrics.toMask(names);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(path + "." + e.getMessage(), e);
        }
    }

    private void requireDefault(String key, String condition) {
        String pointer = "/" + key.replace('.', '/');
        JsonNode value = tree.at(pointer.replaceAll("\\[(\\d+)]", "/$1"));
        JsonNode template = defaults.at(pointer.replaceAll("\\[\\d+]", "/0"));
        JsonNode defaultValue = ScenarioTrees.applyDefaults(template, tree.path(0));
        Checks.require(
                value.equals(ScenarioValidator::compareScalars, defaultValue), key + " has no effect " + condition);
    }

    private static int compareScalars(JsonNode first, JsonNode second) {
        return first.isNumber() && second.isNumber()
                ? Double.compare(first.doubleValue(), second.doubleValue())
                : first.toString().compareToIgnoreCase(second.toString());
    }

    private static String getLabel(Enum<?> kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }
}
