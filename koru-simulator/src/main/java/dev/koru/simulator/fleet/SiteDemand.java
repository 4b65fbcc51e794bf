package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.DemandProcess.Shape;
import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.fleet.FleetLayout.Site;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The demand for work in the cohorts of one site, relative to their long-run levels. Every site replays the processes
 * of the fleet and of the tasks from the same seeds.
 */
final class SiteDemand {
    private static final Shape FLEET = new Shape(0.03, 60, 1, 0.7, 30);
    private static final Shape TASK = new Shape(0.05, 120, 0.5, 0.7, 30);
    private static final Shape SITE = new Shape(0.15, 20, 3, 0.5, 8);
    private static final Shape TASK_AT_SITE = new Shape(0.1, 15, 0, 1, 8);
    private static final Shape COHORT = new Shape(0.05, 2, 2, 0.3, 8);
    /** The change of a cohort's level between the history and the run. */
    private static final double COHORT_DRIFT_SIGMA = 0.1;

    private static final double COHORT_NOISE_SIGMA = 0.5;

    private final DemandProcess fleetProcess;
    private final DemandProcess siteProcess;
    private final DemandProcess[] taskProcesses;
    private final DemandProcess[] localTaskProcesses;
    private final DemandProcess[] cohortProcesses;
    private final int[] taskIndexes;
    private final double[] taskLevels;
    private final double[] cohortDrifts;

    SiteDemand(FleetModel model, Site site) {
        double scale = model.getScenario().nuisance().demand().scale();
        long seed = model.getRunSeed();
        SplittableRandom random = Sampling.createRandom(seed, "demand", site.index());
        List<String> tasks =
                site.cohorts().stream().map(Cohort::task).distinct().toList();
        fleetProcess = new DemandProcess(FLEET, scale, Sampling.createRandom(seed, "fleet demand", 0));
        siteProcess = new DemandProcess(SITE, scale, random);
        taskProcesses = tasks.stream()
                .map(task -> new DemandProcess(TASK, scale, Sampling.createRandom(seed, "demand for " + task, 0)))
                .toArray(DemandProcess[]::new);
        localTaskProcesses = tasks.stream()
                .map(task -> new DemandProcess(TASK_AT_SITE, scale, random))
                .toArray(DemandProcess[]::new);
        cohortProcesses = site.cohorts().stream()
                .map(cohort ->
                        new DemandProcess(COHORT, scale * Sampling.drawLognormal(random, COHORT_NOISE_SIGMA), random))
                .toArray(DemandProcess[]::new);
        taskIndexes = site.cohorts().stream()
                .mapToInt(cohort -> tasks.indexOf(cohort.task()))
                .toArray();
        taskLevels = new double[tasks.size()];
        cohortDrifts = site.cohorts().stream()
                .mapToDouble(cohort -> scale * COHORT_DRIFT_SIGMA * random.nextGaussian())
                .toArray();
    }

    /** Advances by {@link DemandProcess#STEP_SECONDS}, and stores the demand of each cohort in {@code demands}. */
    void drawNextDemands(double shiftFactor, double[] demands) {
        double siteLevel = fleetProcess.drawNextLevel() + siteProcess.drawNextLevel();
        for (int task = 0; task < taskLevels.length; task++) {
            taskLevels[task] =
                    siteLevel + taskProcesses[task].drawNextLevel() + localTaskProcesses[task].drawNextLevel();
        }
        for (int cohort = 0; cohort < demands.length; cohort++) {
            demands[cohort] = shiftFactor
                    * Math.exp(taskLevels[taskIndexes[cohort]]
                            + cohortDrifts[cohort]
                            + cohortProcesses[cohort].drawNextLevel());
        }
    }
}
