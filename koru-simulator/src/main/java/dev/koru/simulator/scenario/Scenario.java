package dev.koru.simulator.scenario;

import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.StageSpec;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fleet, its nuisance and the effect of a candidate model, for live and virtual-time runs.
 *
 * @param effects disturbances that apply to a robot only while it runs the candidate model
 * @param scriptedNuisance disturbances that apply whichever model a robot runs
 */
public record Scenario(
        String description,
        FleetShape fleet,
        EventRates rates,
        Nuisance nuisance,
        History history,
        List<Disturbance> effects,
        List<Disturbance> scriptedNuisance,
        Rollout rollout,
        Evaluation evaluation,
        LiveRun live) {

    public Scenario {
        for (String task : rates.taskFactors().keySet()) {
            Checks.require(
                    fleet.tasks().contains(task), "rates.task_factors: '%s' is not in fleet.tasks".formatted(task));
        }
    }

    /** The length of the report history that precedes the rollout. */
    public record History(Duration duration) {
        public History {
            Checks.require(duration.compareTo(Duration.ofDays(90)) <= 0, "duration must be at most 90d");
        }
    }

    /** The stages of the rollout, which are the default stages if the list is empty. */
    public record Rollout(List<StageSpec> stages, boolean allowUnwatched) {
        public Rollout {
            stages = RolloutSpec.of("scenario", "candidate", stages, null).stages();
        }
    }

    /** How the gate learned the history in a virtual-time trial. Live runs always import it. */
    public enum HistorySource {
        /** The production monitor observed the fleet. */
        MONITORED,
        /** An operator imported daily totals per cohort. */
        IMPORTED
    }

    /**
     * Settings of virtual-time trials.
     *
     * @param warmUp the time for which the monitor observes the sites of the first stage before it starts
     * @param stageHolds fixed lengths of the first stages; later stages follow the advance verdicts
     * @param stageTimeout the time after which a stage without a verdict ends the trial as held
     * @param lastStage the stage whose advance ends the trial, or null to run every stage
     * @param canarySitesOnly whether a site is simulated only from the stage in which it gets a canary, for speed
     * @param allSitesMargin the time before and after the start of the first stage in which the other sites run too
     */
    public record Evaluation(
            Duration warmUp,
            List<Duration> stageHolds,
            Duration stageTimeout,
            @Nullable Integer lastStage,
            boolean canarySitesOnly,
            Duration allSitesMargin,
            HistorySource historySource) {
        public Evaluation {
            Checks.requirePositive("stage_timeout", stageTimeout);
            Checks.require(allSitesMargin.compareTo(warmUp) <= 0, "all_sites_margin must be at most warm_up");
            Checks.require(
                    warmUp.toMillis() % 60_000 == 0 && warmUp.toHours() < 24,
                    "warm_up must be whole minutes, below 24h");
            if (lastStage != null) {
                Checks.requireRange("last_stage", lastStage, 1, 100);
            }
        }
    }
}
