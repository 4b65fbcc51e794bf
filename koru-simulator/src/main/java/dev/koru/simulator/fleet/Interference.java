package dev.koru.simulator.fleet;

import java.util.SplittableRandom;

/** Selects the robot that reports an incident, under {@code nuisance.interference}. Robot indexes are relative to the site. */
final class Interference {
    private final SiteState state;
    private final double share;
    private final SplittableRandom random;
    private final int[] candidates;

    Interference(SiteState state) {
        this.state = state;
        share = state.model().getScenario().nuisance().interference();
        random = Sampling.createRandom(
                state.model().getRunSeed(), "interference", state.site().index());
        candidates = new int[share > 0 ? state.site().robotCount() : 0];
    }

    /**
     * Returns {@code robot}, or another active robot of the site that has {@code metric}.
     *
     * @param excessShare the probability that an effect caused the incident
     */
    int selectReporter(int robot, int metric, double excessShare) {
        if (share == 0 || excessShare <= 0 || random.nextDouble() >= share * excessShare) {
            return robot;
        }
        int candidateCount = 0;
        for (int other = 0; other < candidates.length; other++) {
            if (other != robot && state.robots().isActive(other) && hasMetric(other, metric)) {
                candidates[candidateCount++] = other;
            }
        }
        return candidateCount == 0 ? robot : candidates[random.nextInt(candidateCount)];
    }

    private boolean hasMetric(int robot, int metric) {
        FleetModel model = state.model();
        int cohortIndex = model.getLayout().getCohortIndex(state.site().firstRobot() + robot);
        return model.getBaselines().getLevel(cohortIndex, metric) > 0;
    }
}
