package dev.koru.api.model;

import java.util.List;

/**
 * One independently released model of the robots.
 *
 * @param name {@code main}, or the name under which its models were registered
 * @param knownGoodModels the models that cohorts have as their known-good one, by descending number of robots
 * @param activeRollouts names of its running and paused rollouts
 * @param watchedRollouts names of its promoted rollouts that the gate still watches
 */
public record ComponentInfo(
        String name, List<KnownGoodModel> knownGoodModels, List<String> activeRollouts, List<String> watchedRollouts) {
    /**
     * A model, and the robots of the cohorts that have it.
     *
     * @param name name of the model
     */
    public record KnownGoodModel(String name, int robotCount) {}
}
