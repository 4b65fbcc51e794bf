package dev.koru.simulator.scenario;

import java.time.Duration;
import java.util.List;

/**
 * Variation in incident rates and connectivity that the model under test does not cause.
 *
 * @param enabled false for homogeneous Poisson incidents on robots that always work and are always connected
 * @param stageDuration the nominal stage length, within which once-per-stage nuisance is scheduled
 * @param interference the share of an effect's incidents that a random other robot of the site reports
 */
public record Nuisance(
        boolean enabled,
        Duration stageDuration,
        Baselines baselines,
        Drift drift,
        Shifts shifts,
        Shocks siteShocks,
        Shocks cohortShocks,
        FaultyRobots faultyRobots,
        Bursts bursts,
        BlockedAisles blockedAisles,
        Idling idling,
        Dropouts dropouts,
        CohortOutages cohortOutages,
        SiteOutages siteOutages,
        LastingChanges lastingChanges,
        Schedules schedules,
        Demand demand,
        double interference) {

    public Nuisance {
        Checks.require(stageDuration.toSeconds() >= 1, "stage_duration must be at least 1s");
        Checks.requireRange("interference", interference, 0, 1);
    }

    /** Permanent lognormal rate differences, per metric. */
    public record Baselines(double cohortSigma, double robotSigma) {
        public Baselines {
            Checks.requireRange("cohort_sigma", cohortSigma, 0, 3);
            Checks.requireRange("robot_sigma", robotSigma, 0, 3);
        }
    }

    /** Lognormal rate differences, per metric, drawn for each day. */
    public record Drift(double cohortSigma, double hardwareSigma, double taskSigma) {
        public Drift {
            Checks.requireRange("cohort_sigma", cohortSigma, 0, 3);
            Checks.requireRange("hardware_sigma", hardwareSigma, 0, 3);
            Checks.requireRange("task_sigma", taskSigma, 0, 3);
        }
    }

    /** A cycle of site-wide rate factors with a random phase per site. */
    public record Shifts(List<Double> factors, Duration duration) {
        public Shifts {
            Checks.require(!factors.isEmpty(), "factors must not be empty");
            factors.forEach(factor -> Checks.requireRange("factors", factor, 0, 1_000));
            Checks.require(duration.toSeconds() >= 1, "duration must be at least 1s");
        }
    }

    /**
     * Temporary increases of {@code metrics} at a site or cohort; {@code perDay} is per site or per cohort.
     *
     * @param singleMetricFraction the share of the shocks that raise only one random element of {@code metrics}
     */
    public record Shocks(
            List<String> metrics,
            double perDay,
            double minFactor,
            double maxFactor,
            Duration minDuration,
            Duration maxDuration,
            double singleMetricFraction) {
        public Shocks {
            Checks.requireRange("single_metric_fraction", singleMetricFraction, 0, 1);
            metrics = MetricTable.normalizeNames(metrics);
            Checks.requireRange("per_day", perDay, 0, 100);
            requireFactors(minFactor, maxFactor);
            Checks.requireOrdered("duration", minDuration, maxDuration);
        }
    }

    /**
     * Robots with a hardware fault that multiplies their rates of {@code metrics}. Half of the faults start during a stage.
     *
     * @param inCanaryCohort whether a scenario without effects gets one more in a small canary cohort in each stage
     */
    public record FaultyRobots(
            List<String> metrics, double fraction, double minFactor, double maxFactor, boolean inCanaryCohort) {
        public FaultyRobots {
            metrics = MetricTable.normalizeNames(metrics);
            Checks.requireRange("fraction", fraction, 0, 1);
            requireFactors(minFactor, maxFactor);
        }
    }

    /** Incidents that repeat on the same robot a geometrically distributed number of times. */
    public record Bursts(double probability, double meanRepeats, Duration minGap, Duration maxGap) {
        public Bursts {
            Checks.requireRange("probability", probability, 0, 1);
            Checks.requireRange("mean_repeats", meanRepeats, 1, 1_000);
            Checks.requireOrdered("gap", minGap, maxGap);
        }
    }

    /** Obstructions that add incidents of {@code metrics} to a few robots of a cohort; {@code perDay} is per cohort. */
    public record BlockedAisles(
            List<String> metrics,
            double perDay,
            int minRobots,
            int maxRobots,
            double eventsPerMinute,
            Duration minDuration,
            Duration maxDuration) {
        public BlockedAisles {
            metrics = MetricTable.normalizeNames(metrics);
            Checks.requireRange("per_day", perDay, 0, 1_000);
            Checks.requireRange("min_robots", minRobots, 1, 1_000);
            Checks.requireRange("max_robots", maxRobots, minRobots, 1_000);
            Checks.requireRange("events_per_minute", eventsPerMinute, 0, 60);
            Checks.requireOrdered("duration", minDuration, maxDuration);
        }
    }

    /** Alternating exponential periods of work and idleness. A zero {@code meanIdle} disables idling. */
    public record Idling(Duration meanWorking, Duration meanIdle) {
        public Idling {
            Checks.requirePositive("mean_working", meanWorking);
        }
    }

    /** Link losses of single robots: spontaneous, or caused by an incident with {@code incidentProbability}. */
    public record Dropouts(
            double perRobotHour, double incidentProbability, Duration minDuration, Duration meanExtraDuration) {
        public Dropouts {
            Checks.requireRange("per_robot_hour", perRobotHour, 0, 3_600);
            Checks.requireRange("incident_probability", incidentProbability, 0, 1);
        }
    }

    /** Link losses of a whole cohort; {@code perDay} is per cohort. */
    public record CohortOutages(double perDay, Duration minDuration, Duration maxDuration) {
        public CohortOutages {
            Checks.requireRange("per_day", perDay, 0, 1_000);
            Checks.requireOrdered("duration", minDuration, maxDuration);
        }
    }

    /**
     * Link losses of a fraction of the sites, once per stage, for half of the stage up to {@code maxDuration}.
     *
     * @param incidentFactor multiplies all incident rates of the site during its outage
     */
    public record SiteOutages(double fraction, Duration maxDuration, double incidentFactor) {
        public SiteOutages {
            Checks.requireRange("incident_factor", incidentFactor, 0, 1_000);
            Checks.requireRange("fraction", fraction, 0, 1);
        }
    }

    /** Rate increases of cohorts, sites, tasks and the fleet that last for hours or more. {@code perWeek} scales all. */
    public record LastingChanges(double perWeek) {
        public LastingChanges {
            Checks.requireRange("per_week", perWeek, 0, 100);
        }
    }

    /**
     * Cohorts that work only from 06:00 to 22:00 on five days of seven.
     *
     * @param fraction the probability that a task at a site has this schedule
     * @param shutdown whether the robots are switched off outside these hours, instead of idle
     */
    public record Schedules(double fraction, boolean shutdown) {
        public Schedules {
            Checks.requireRange("fraction", fraction, 0, 1);
            Checks.require(!shutdown || fraction > 0, "shutdown has no effect with fraction 0");
        }
    }

    /** Variation of the dense metrics. {@code scale} multiplies each sigma and the frequency of dips. */
    public record Demand(double scale) {
        public Demand {
            Checks.requireRange("scale", scale, 0, 5);
        }
    }

    private static void requireFactors(double minFactor, double maxFactor) {
        Checks.requireRange("min_factor", minFactor, 0, 1_000);
        Checks.requireRange("max_factor", maxFactor, minFactor, 1_000);
    }
}
