package dev.koru.simulator.scenario;

import dev.koru.api.Metric;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A scripted change in the behavior of a set of robots.
 *
 * @param name the site, hardware revision, task or cohort of the scope, or null to draw one that has canaries
 * @param siteFraction the probability that a site of the scope is affected
 * @param robotFraction the probability that a robot of the scope at such a site is affected
 * @param maxRobots the maximum number of affected robots, or null for no limit
 * @param stage the 1-based number of the stage in which the disturbance starts
 * @param onset the time from the start of that stage to the start of the disturbance
 * @param duration the length of the disturbance, or null if it never ends
 */
public record Disturbance(
        Kind kind,
        List<Metric> metrics,
        double factor,
        Duration meanInterval,
        double probability,
        Scope scope,
        @Nullable String name,
        double siteFraction,
        double robotFraction,
        @Nullable Integer maxRobots,
        int stage,
        Duration onset,
        @Nullable Duration duration) {

    public Disturbance {
        Checks.requireRange("factor", factor, 0, 10_000);
        Checks.requirePositive("mean_interval", meanInterval);
        Checks.requireRange("probability", probability, 0, 1);
        Checks.requireRange("site_fraction", siteFraction, 0, 1);
        Checks.requireRange("robot_fraction", robotFraction, 0, 1);
        Checks.requireRange("stage", stage, 1, 100);
        Checks.require(maxRobots == null || maxRobots > 0, "max_robots must be positive");
        Checks.require(name == null || scope != Scope.FLEET, "name requires a scope other than fleet");
    }

    /** What happens to an affected robot. */
    public enum Kind {
        /** The rates of {@code metrics} are multiplied by {@code factor}. */
        RATE,
        /** The robot stops reporting after an exponential time with mean {@code meanInterval}. */
        FREEZE,
        /** The control process crashes at exponential intervals with mean {@code meanInterval}. */
        CRASH,
        /** With {@code probability}, an incident of {@code metrics} cuts the link before it is reported. */
        LINK_CUT,
        /** The link is down. */
        OUTAGE
    }

    /** The set from which the affected robots are drawn. */
    public enum Scope {
        FLEET,
        SITE,
        HARDWARE_REVISION,
        TASK,
        /** One cohort. Without a name, a canary cohort of 8 to 15 robots if there is one. */
        COHORT
    }
}
