package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.fleet.FleetLayout.Site;
import dev.koru.simulator.scenario.MetricTable;
import dev.koru.simulator.scenario.Nuisance;
import dev.koru.simulator.scenario.Scenario;
import java.util.SplittableRandom;

/** The permanent event rates of a fleet's robots, and the permanent levels of its cohorts' dense metrics. Immutable. */
final class BaselineRates {
    private static final double LEVEL_SIGMA = 0.3;
    private static final double MAX_SITE_SIGMA = 0.4;
    private static final double MAX_HARDWARE_SIGMA = 0.3;
    private static final double MAX_TASK_SIGMA = 0.8;
    private static final double NON_PICKING_TASK_PROBABILITY = 1 / 3.0;

    private final long seed;
    private final boolean drawn;
    private final int eventMetricCount;
    private final int metricCount;
    /** Events per working second, by robot and event metric. */
    private final double[] robotRates;
    /** By cohort and metric. */
    private final double[] levels;

    BaselineRates(Scenario scenario, MetricTable metrics, FleetLayout layout, long seed) {
        this.seed = seed;
        drawn = scenario.fleet().drawn();
        eventMetricCount = metrics.getEventMetricCount();
        metricCount = metrics.getCount();
        robotRates = new double[layout.getRobotCount() * eventMetricCount];
        levels = new double[layout.getCohorts().size() * metricCount];
        if (scenario.evaluation().trace() == null) {
            layout.getSites().forEach(site -> drawSite(scenario, metrics, site));
        }
    }

    double getRobotRate(int robotIndex, int metric) {
        return robotRates[robotIndex * eventMetricCount + metric];
    }

    /** Returns the factor of a cohort's attempts, completions or values. It is 0 if the cohort has none. */
    double getLevel(int cohortIndex, int metric) {
        return levels[cohortIndex * metricCount + metric];
    }

    private void drawSite(Scenario scenario, MetricTable metrics, Site site) {
        SplittableRandom rateRandom = Sampling.createRandom(seed, "baselines", site.index());
        SplittableRandom levelRandom = Sampling.createRandom(seed, "levels", site.index());
        boolean varies = scenario.nuisance().enabled();
        Nuisance.Baselines sigmas = varies ? scenario.nuisance().baselines() : new Nuisance.Baselines(0, 0);
        for (Cohort cohort : site.cohorts()) {
            double taskFactor =
                    scenario.rates().taskFactors().getOrDefault(LayoutGenerator.getBaseTask(cohort.task()), 1.0);
            boolean picks = !drawn
                    || Sampling.createRandom(seed, "picks of " + cohort.task(), 0)
                                    .nextDouble()
                            >= NON_PICKING_TASK_PROBABILITY;
            for (int metric = 0; metric < metricCount; metric++) {
                if (!picks && (metric == MetricTable.PICK_FAILURE || metric == metrics.getThroughputIndex())) {
                    continue;
                }
                levels[cohort.index() * metricCount + metric] = varies
                        ? Sampling.drawLognormal(levelRandom, LEVEL_SIGMA)
                                * Sampling.drawSharedLognormal(seed, "level of " + cohort.task(), metric, LEVEL_SIGMA)
                        : 1;
                if (metric < eventMetricCount) {
                    double cohortRate = metrics.getMetric(metric).perRobotHour()
                            * taskFactor
                            / 3_600
                            * (drawn ? drawScopeFactors(cohort, metric) : 1)
                            * Sampling.drawLognormal(rateRandom, sigmas.cohortSigma());
                    for (int robot = cohort.firstRobot(); robot < cohort.getEndRobot(); robot++) {
                        robotRates[robot * eventMetricCount + metric] =
                                cohortRate * Sampling.drawLognormal(rateRandom, sigmas.robotSigma());
                    }
                }
            }
        }
    }

    /** In a drawn fleet, rates also differ by metric, site, hardware revision and task. */
    private double drawScopeFactors(Cohort cohort, int metric) {
        SplittableRandom sigmas = Sampling.createRandom(seed, "scope sigmas", 0);
        double metricFactor = metric == MetricTable.TAKEOVER
                ? 1
                : Sampling.drawLogUniform(Sampling.createRandom(seed, "metric rates", metric), 0.1, 3);
        return metricFactor
                * Sampling.drawSharedLognormal(seed, cohort.siteName(), metric, sigmas.nextDouble(MAX_SITE_SIGMA))
                * Sampling.drawSharedLognormal(
                        seed, cohort.hardwareRevision(), metric, sigmas.nextDouble(MAX_HARDWARE_SIGMA))
                * Sampling.drawSharedLognormal(seed, cohort.task(), metric, sigmas.nextDouble(MAX_TASK_SIGMA));
    }
}
