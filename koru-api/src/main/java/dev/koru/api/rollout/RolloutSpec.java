package dev.koru.api.rollout;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.koru.api.Validation;
import dev.koru.api.fleet.Selector;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What to roll out, where and in which stages.
 *
 * @param name unique name of the rollout
 * @param model name or digest of a registered model
 * @param selector target cohorts; all of them by default
 * @param stages {@link StageSpec#DEFAULT_STAGES} if empty
 * @param metrics names of the gated metrics; all of them if empty
 * @param seed seed of the canary selection; random if absent
 * @param shadow whether the gate only records its verdicts, leaving advances and rollbacks to the operator
 * @param allowUnwatched has no effect, because the gate watches every cohort
 * @param freezeWindows periods in which no cohort receives the candidate
 * @param warmUpSeconds time after a switch in which the model is expected to perform worse; the gate does not count it
 * @param probes whether the gate may return cohorts to the old model to test a suspicion; true if absent
 * @param watchSeconds time for which the gate monitors the model after its promotion; 7 days if absent
 * @param maxSwitches limit on a cohort's model switches in 7 days; 60 if absent
 * @param criticalEvents events of which a number on the new model rolls the rollout back
 * @param takeOver whether the targets may be taken from active rollouts
 * @param localGuards rules by which a robot leaves the model by itself, beside the policy's; if absent, two failures of the model or two critical events of one metric in 600 s
 * @param component if present, the rollout is refused unless its model belongs to this component
 */
public record RolloutSpec(
        String name,
        String model,
        @JsonSetter(nulls = Nulls.SET) Selector selector,
        List<StageSpec> stages,
        List<String> metrics,
        @Nullable Long seed,
        boolean shadow,
        boolean allowUnwatched,
        List<FreezeWindow> freezeWindows,
        long warmUpSeconds,
        @JsonSetter(nulls = Nulls.SET) Boolean probes,
        @JsonSetter(nulls = Nulls.SET) Long watchSeconds,
        @JsonSetter(nulls = Nulls.SET) Integer maxSwitches,
        List<CriticalEvent> criticalEvents,
        boolean takeOver,

        @JsonSetter(nulls = Nulls.SET, contentNulls = Nulls.FAIL) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
        List<GuardSpec> localGuards,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String component) {

    public static final int MAX_STAGE_COUNT = 16;
    private static final long DEFAULT_WATCH_SECONDS = Duration.ofDays(7).toSeconds();
    private static final int DEFAULT_MAX_SWITCHES = 60;

    /**
     * A limit that needs no statistics.
     *
     * @param count number of events on the new model, however late they arrive, at which the rollout is rolled back
     */
    public record CriticalEvent(
            String metric, @JsonSetter(nulls = Nulls.FAIL) int count) {
        public CriticalEvent {
            Validation.requireName("metric", metric);
            Validation.requireRange("count", count, 1, Integer.MAX_VALUE);
        }
    }

    public RolloutSpec {
        Validation.requireName("name", name);
        Validation.requireName("model", model);
        selector = requireNonNullElse(selector, Selector.ALL);
        stages = stages.isEmpty() ? StageSpec.DEFAULT_STAGES : List.copyOf(stages);
        metrics = metrics.stream()
                .map(metric -> metric.toLowerCase(Locale.ROOT))
                .distinct()
                .toList();
        probes = requireNonNullElse(probes, true);
        watchSeconds = requireNonNullElse(watchSeconds, DEFAULT_WATCH_SECONDS);
        maxSwitches = requireNonNullElse(maxSwitches, DEFAULT_MAX_SWITCHES);
        Validation.requireRange(
                "warm_up_seconds", warmUpSeconds, 0, Duration.ofDays(1).toSeconds());
        Validation.requireRange(
                "watch_seconds", watchSeconds, 0, Duration.ofDays(365).toSeconds());
        Validation.requireRange("max_switches", maxSwitches, 10, 10_000);
        validateStages(stages);
        GuardSpec.checkCount(requireNonNullElse(localGuards, List.of()));
    }

    /** Creates a specification that accepts a model of any component. */
    public RolloutSpec(
            String name,
            String model,
            Selector selector,
            List<StageSpec> stages,
            List<String> metrics,
            @Nullable Long seed,
            boolean shadow,
            boolean allowUnwatched,
            List<FreezeWindow> freezeWindows,
            long warmUpSeconds,
            Boolean probes,
            Long watchSeconds,
            Integer maxSwitches,
            List<CriticalEvent> criticalEvents,
            boolean takeOver,
            @Nullable List<GuardSpec> localGuards) {
        this(
                name,
                model,
                selector,
                stages,
                metrics,
                seed,
                shadow,
                allowUnwatched,
                freezeWindows,
                warmUpSeconds,
                probes,
                watchSeconds,
                maxSwitches,
                criticalEvents,
                takeOver,
                localGuards,
                null);
    }

    /** Creates a specification with the default warm-up, probes, watch and switch limit. */
    public RolloutSpec(
            String name,
            String model,
            Selector selector,
            List<StageSpec> stages,
            List<String> metrics,
            @Nullable Long seed,
            boolean shadow,
            boolean allowUnwatched,
            List<FreezeWindow> freezeWindows) {
        this(
                name,
                model,
                selector,
                stages,
                metrics,
                seed,
                shadow,
                allowUnwatched,
                freezeWindows,
                0,
                true,
                DEFAULT_WATCH_SECONDS,
                DEFAULT_MAX_SWITCHES,
                List.of(),
                false,
                null,
                null);
    }

    /** Creates a specification for the whole fleet with all metrics. */
    public static RolloutSpec of(String name, String model, List<StageSpec> stages, @Nullable Long seed) {
        return new RolloutSpec(name, model, Selector.ALL, stages, List.of(), seed, false, false, List.of());
    }

    public RolloutSpec withName(String newName) {
        return createCopy(newName, localGuards);
    }

    public RolloutSpec withLocalGuards(List<GuardSpec> guards) {
        return createCopy(name, guards);
    }

    private RolloutSpec createCopy(String newName, @Nullable List<GuardSpec> guards) {
        return new RolloutSpec(
                newName,
                model,
                selector,
                stages,
                metrics,
                seed,
                shadow,
                allowUnwatched,
                freezeWindows,
                warmUpSeconds,
                probes,
                watchSeconds,
                maxSwitches,
                criticalEvents,
                takeOver,
                guards,
                component);
    }

    private static void validateStages(List<StageSpec> stages) {
        Validation.requireRange("the number of stages", stages.size(), 1, MAX_STAGE_COUNT);
        for (int index = 1; index < stages.size(); index++) {
            StageSpec previous = stages.get(index - 1);
            StageSpec stage = stages.get(index);
            // The width of stages with different labels depends on the inventory.
            Validation.require(
                    !stage.labels().equals(previous.labels())
                            || stage.percent() > previous.percent()
                            || (previous.holdback() && stage.coversAllCohorts()),
                    "stage " + (index + 1) + " (percent " + stage.percent() + ") must be wider than stage " + index
                            + " (percent " + previous.percent() + ")");
        }
        Validation.require(
                stages.get(stages.size() - 1).coversAllCohorts(),
                "the last stage must have percent 100 and no holdback or labels");
    }
}
