package dev.koru.simulator.scenario;

import static java.util.Objects.requireNonNullElse;

import dev.koru.simulator.scenario.Disturbance.Scope;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings that only virtual-time trials read.
 *
 * @param warmUp the time for which the gate observes the fleet between the history and the rollout
 * @param stageHolds fixed lengths of the first stages; later stages follow the gate
 * @param stageTimeout the time after which a stage without a verdict ends the trial as held
 * @param lastStage the stage whose advance ends the trial, or null to run every stage
 * @param watchDuration the time for which the trial continues after the promotion
 * @param escapeTimeout ends the trial this long after the later of the first harm and the start of the last stage
 * @param canarySitesOnly permits an approximation that trials do not need: every site is simulated
 * @param allSitesMargin a parameter of that approximation
 * @param trace the path, without extension, of a recorded fleet that replaces the simulated one
 * @param drawnHarm adds an effect with a random scope, metric, onset and size to each trial
 */
public record Evaluation(
        Duration warmUp,
        List<Duration> stageHolds,
        Duration stageTimeout,
        @Nullable Integer lastStage,
        Duration watchDuration,
        @Nullable Duration escapeTimeout,
        boolean canarySitesOnly,
        Duration allSitesMargin,
        HistorySource historySource,
        @Nullable String trace,
        @Nullable DrawnHarm drawnHarm,
        Field field) {
    private static final Duration MAX_PHASE_DURATION = Duration.ofDays(90);

    public Evaluation {
        Checks.requirePositive("stage_timeout", stageTimeout);
        Checks.requireAtMost("stage_timeout", stageTimeout, MAX_PHASE_DURATION);
        Checks.requireAtMost("watch_duration", watchDuration, MAX_PHASE_DURATION);
        stageHolds.forEach(hold -> Checks.requireAtMost("stage_holds", hold, MAX_PHASE_DURATION));
        Checks.require(
                warmUp.toMillis() % 60_000 == 0 && warmUp.toHours() < 24, "warm_up must be whole minutes, below 24h");
        if (lastStage != null) {
            Checks.requireRange("last_stage", lastStage, 1, 100);
        }
    }

    /** How the gate learned the history. Live runs always import it. */
    public enum HistorySource {
        /** The gate observed the fleet. */
        MONITORED,
        /** An operator imported daily totals per cohort. */
        IMPORTED
    }

    /**
     * The distribution of a drawn effect, whose rate ratio is log-uniform.
     *
     * @param minMetrics the minimum number of harmed metrics, or null for 1
     * @param maxMetrics the maximum number of harmed metrics, or null for {@code minMetrics}
     * @param scopes the equally likely kinds of scope, or empty for all except labels
     * @param offlineFor if present, the harm starts in the watch, during an uplink outage of its sites that lasts this long
     * @param inWatch whether the harm always starts in the watch
     */
    public record DrawnHarm(
            double minFactor,
            double maxFactor,
            @Nullable Integer minMetrics,
            @Nullable Integer maxMetrics,
            List<Scope> scopes,
            @Nullable Duration offlineFor,
            @Nullable Boolean inWatch) {
        private static final List<Scope> DEFAULT_SCOPES =
                List.of(Scope.FLEET, Scope.SITE, Scope.HARDWARE_REVISION, Scope.TASK, Scope.COHORT);

        public DrawnHarm {
            if (offlineFor != null) {
                Checks.requirePositive("offline_for", offlineFor);
            }
            int minMetricCount = requireNonNullElse(minMetrics, 1);
            Checks.requireRange("min_metrics", minMetricCount, 1, Long.SIZE);
            Checks.requireRange(
                    "max_metrics", requireNonNullElse(maxMetrics, minMetricCount), minMetricCount, Long.SIZE);
            Checks.requireRange("min_factor", minFactor, 1.01, 1_000);
            Checks.requireRange("max_factor", maxFactor, minFactor, 1_000);
        }

        public boolean startsInWatch() {
            return offlineFor != null || Boolean.TRUE.equals(inWatch);
        }

        public int resolveMinMetricCount() {
            return requireNonNullElse(minMetrics, 1);
        }

        public int resolveMaxMetricCount() {
            return requireNonNullElse(maxMetrics, resolveMinMetricCount());
        }

        public List<Scope> resolveScopes() {
            return scopes.isEmpty() ? DEFAULT_SCOPES : scopes;
        }
    }

    /**
     * Delays between the gate and the robots. They are rounded down to whole seconds.
     *
     * @param drawnSwitchTime whether each trial draws one load time for its models, instead of one for each switch
     * @param neverSwitchingFraction the share of robots that ignore every switch
     * @param maxReportDelay each robot's reports are late by a constant time up to this value
     * @param switchCongestion the mean time for which a site's reports stall when all its robots switch
     * @param fleetStall the time for which all reports stall, every 10 minutes
     */
    public record Field(
            Duration minSwitchTime,
            Duration maxSwitchTime,
            boolean drawnSwitchTime,
            double neverSwitchingFraction,
            Duration maxReportDelay,
            Duration switchCongestion,
            Duration fleetStall) {
        public Field {
            Checks.requireOrdered("switch_time", minSwitchTime, maxSwitchTime);
            Checks.requireAtMost("max_switch_time", maxSwitchTime, Duration.ofMinutes(10));
            Checks.requireRange("never_switching_fraction", neverSwitchingFraction, 0, 1);
            Checks.requireAtMost("max_report_delay", maxReportDelay, Duration.ofMinutes(2));
            Checks.requireAtMost("switch_congestion", switchCongestion, Duration.ofMinutes(2));
            Checks.requireAtMost("fleet_stall", fleetStall, Duration.ofMinutes(5));
        }
    }
}
