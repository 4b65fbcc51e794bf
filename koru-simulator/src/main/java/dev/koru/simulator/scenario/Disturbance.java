package dev.koru.simulator.scenario;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A scripted change in the behavior of a set of robots.
 *
 * @param addedPerHour incidents per working robot-hour that are added after {@code factor} is applied
 * @param ramp the time over which the change grows to its full size
 * @param timeFraction the share of time for which an affected robot does not work
 * @param name the site, hardware revision, task, cohort or label of the scope, or null to draw one from {@code drawnFrom}
 * @param siteFraction the probability that a site of the scope is affected
 * @param robotFraction the probability that a robot of the scope at such a site is affected
 * @param maxRobots the maximum number of affected robots, or null for no limit
 * @param stage the 1-based number of the stage in which the disturbance starts
 * @param onset the time from the start of that stage to the start of the disturbance
 * @param duration the length of the disturbance, or null if it never ends
 * @param minModelAge the time since a robot's last model switch from which it is affected
 * @param maxModelAge the time since that switch until which it is affected, or null for no limit
 * @param carryOver the time for which an effect outlasts a robot's revert
 * @param oldModelOnly whether scripted nuisance spares the robots that run the candidate
 * @param component the component whose candidate has the effect, or null for the scenario's first
 * @param withComponent the effect also needs the candidate of this component, unless it is null
 */
public record Disturbance(
        Kind kind,
        List<String> metrics,
        double factor,
        double addedPerHour,
        Duration ramp,
        Duration meanInterval,
        double probability,
        double timeFraction,
        Scope scope,
        @Nullable String name,
        Population drawnFrom,
        double siteFraction,
        double robotFraction,
        @Nullable Integer maxRobots,
        int stage,
        Duration onset,
        @Nullable Duration duration,
        Duration minModelAge,
        @Nullable Duration maxModelAge,
        Duration carryOver,
        boolean oldModelOnly,
        Link link,
        @Nullable String component,
        @Nullable String withComponent) {

    public Disturbance {
        metrics = MetricTable.normalizeNames(metrics);
        Checks.require(!metrics.isEmpty(), "metrics must not be empty");
        Checks.requireRange("factor", factor, 0, 10_000);
        Checks.requireRange("added_per_hour", addedPerHour, 0, 3_600);
        Checks.requirePositive("mean_interval", meanInterval);
        Checks.requireFraction("probability", probability);
        Checks.requireFraction("time_fraction", timeFraction);
        Checks.requireFraction("site_fraction", siteFraction);
        Checks.requireFraction("robot_fraction", robotFraction);
        Checks.requireRange("stage", stage, 1, 100);
        Checks.require(maxRobots == null || maxRobots > 0, "max_robots must be positive");
        Checks.require(name == null || scope != Scope.FLEET, "name requires a scope other than fleet");
        Checks.require(name != null || scope != Scope.LABEL, "scope label requires a name, such as climate=cold");
        Checks.require(drawnFrom == Population.CANARIES || name == null, "drawn_from has no effect with a name");
        if (duration != null) {
            Checks.requirePositive("duration", duration);
        }
        Checks.require(
                maxModelAge == null || maxModelAge.compareTo(minModelAge) > 0,
                "max_model_age must exceed min_model_age");
    }

    /** Creates a lasting change of the rates of {@code metrics} on all robots of a scope. */
    public static Disturbance createRateChange(
            List<String> metrics,
            double factor,
            double addedPerHour,
            Scope scope,
            @Nullable String name,
            int stage,
            Duration onset) {
        return new Disturbance(
                Kind.RATE,
                metrics,
                factor,
                addedPerHour,
                Duration.ZERO,
                Duration.ofSeconds(1),
                1,
                1,
                scope,
                name,
                Population.CANARIES,
                1,
                1,
                null,
                stage,
                onset,
                null,
                Duration.ZERO,
                null,
                Duration.ZERO,
                false,
                Link.ROBOT,
                null,
                null);
    }

    /** Returns an outage of the uplinks of this disturbance's sites, from {@code lead} before its onset. */
    public Disturbance createUplinkOutage(Duration lead, Duration outageDuration) {
        return new Disturbance(
                Kind.OUTAGE,
                metrics,
                1,
                0,
                Duration.ZERO,
                meanInterval,
                1,
                1,
                scope,
                name,
                drawnFrom,
                1,
                1,
                null,
                stage,
                onset.minus(lead),
                outageDuration,
                Duration.ZERO,
                null,
                Duration.ZERO,
                false,
                Link.UPLINK,
                null,
                null);
    }

    /** What happens to an affected robot. */
    public enum Kind {
        /** The rates or values of {@code metrics} are multiplied by {@code factor}. */
        RATE("metrics", "factor", "added_per_hour", "ramp"),
        /** The robot stops reporting after an exponential time with mean {@code meanInterval}. */
        FREEZE("mean_interval"),
        /** The control process crashes at exponential intervals with mean {@code meanInterval}. */
        CRASH("mean_interval"),
        /** The agent and the control process die together at such intervals, and restart on the same model. */
        RESTART("mean_interval"),
        /** The candidate fails to load. */
        LOAD_FAILURE,
        /** With {@code probability}, an incident of {@code metrics} cuts the link before it is reported. */
        LINK_CUT("metrics", "probability"),
        /** With {@code probability}, the robot stops working before an incident of {@code metrics} is reported. */
        HALT("metrics", "probability"),
        /** The link is down, and meanwhile the rates of {@code metrics} are multiplied by {@code factor}. */
        OUTAGE("link", "metrics", "factor"),
        /** The robot does not work for {@code timeFraction} of the time. */
        IDLE("time_fraction"),
        /** The robot is switched off in an orderly way. */
        SHUTDOWN,
        /** Another rollout takes the robot's cohort, so the gate can no longer use it. */
        EXCLUSION;

        @SuppressWarnings("ImmutableEnumChecker")
        private final Set<String> keys;

        Kind(String... keys) {
            this.keys = Set.of(keys);
        }

        /** Returns the keys that this kind reads, beyond those that every kind reads. */
        Set<String> getKeys() {
            return keys;
        }
    }

    /** The set from which the affected robots are drawn. */
    public enum Scope {
        FLEET,
        SITE,
        HARDWARE_REVISION,
        TASK,
        /** One cohort. Without a name, a cohort of 8 to 15 robots if there is one. */
        COHORT,
        /** The cohorts with one value of a label of {@code fleet.labels}. */
        LABEL
    }

    /** The cohorts, at the start of the stage, of which one determines an unnamed scope. */
    public enum Population {
        CANARIES,
        /** With the scope fleet, all controls are affected and no canaries. */
        CONTROLS
    }
}
