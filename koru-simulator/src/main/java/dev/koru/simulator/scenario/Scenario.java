package dev.koru.simulator.scenario;

import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.StageSpec;
import dev.koru.protocol.Components;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fleet, its nuisance and the effect of a candidate model, for live and virtual-time runs.
 *
 * @param metrics the metrics that robots report besides the built-in ones
 * @param components the concurrent rollouts; empty for one of the main component
 * @param effects disturbances that apply to a robot only while it runs the candidate model
 * @param scriptedNuisance disturbances that apply whichever model a robot runs
 */
public record Scenario(
        String description,
        FleetShape fleet,
        EventRates rates,
        List<CustomMetric> metrics,
        Nuisance nuisance,
        History history,
        List<Component> components,
        List<Disturbance> effects,
        List<Disturbance> scriptedNuisance,
        Rollout rollout,
        Evaluation evaluation,
        LiveRun live) {

    public MetricTable createMetricTable() {
        return new MetricTable(rates, metrics);
    }

    /** Returns at least one component. Its position in the list is its index. */
    public List<Component> listComponents() {
        return components.isEmpty() ? List.of(new Component(Components.MAIN_DISPLAY_NAME, Duration.ZERO)) : components;
    }

    /** Returns the index of the component {@code name}, which is 0 for null and -1 for an unknown name. */
    public int getComponentIndex(@Nullable String name) {
        return name == null
                ? 0
                : listComponents().stream().map(Component::name).toList().indexOf(name);
    }

    /** Returns the component whose releases a live run scripts and measures: that of the effects. */
    public Component getMeasuredComponent() {
        return listComponents()
                .get(effects.isEmpty() ? 0 : getComponentIndex(effects.get(0).component()));
    }

    /** Returns the number of stages that a trial runs. */
    public int countEvaluatedStages() {
        Integer lastStage = evaluation.lastStage();
        return Math.min(rollout.stages().size(), lastStage == null ? Integer.MAX_VALUE : lastStage);
    }

    /** Returns whether {@code effect} makes robots worse for longer than the warm-up that the rollout declares. */
    public boolean isHarmful(Disturbance effect) {
        Duration maxAge = effect.maxModelAge();
        return (maxAge == null || maxAge.compareTo(Duration.ofSeconds(rollout.warmUpSeconds())) > 0)
                && createMetricTable().isHarmful(effect);
    }

    /**
     * The period that precedes the rollout.
     *
     * @param drawn whether each fleet has one of 0 h, 1 h, 6 h, 24 h and {@code duration} instead
     * @param disturbances scripted nuisance, with onsets that count from the start of the period
     */
    public record History(Duration duration, boolean drawn, List<Disturbance> disturbances) {
        public History {
            Checks.requireAtMost("duration", duration, Duration.ofDays(90));
        }
    }

    /**
     * One of several rollouts with the same spec.
     *
     * @param name the component's display name
     * @param start the time from the end of the warm-up to the start of the rollout
     */
    public record Component(String name, Duration start) {
        public Component {
            Checks.require(Components.isValidName(name), "name must have " + Components.NAME_RULE);
            Checks.requireAtMost("start", start, Duration.ofDays(30));
        }

        public String getWireName() {
            return Components.toWireName(name);
        }
    }

    /** The fields of the rollout spec. An empty list of stages selects the default stages. */
    public record Rollout(List<StageSpec> stages, boolean allowUnwatched, int warmUpSeconds) {
        public Rollout {
            stages = RolloutSpec.of("scenario", "candidate", stages, null).stages();
            Checks.requireRange("warm_up_seconds", warmUpSeconds, 0, 86_400);
        }
    }
}
