package dev.koru.gate.detector.availability;

import dev.koru.count.CohortCounts;
import dev.koru.count.CohortStops;
import dev.koru.count.RobotGauge;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.ScopeMapping;
import dev.koru.protocol.BuiltInMetrics;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * From 100%, suspects a pooled scope that usually works around the clock if its robots have stopped in order. Nothing shows the
 * cause while they are off. The probe gives them the old model when they return, and then decides.
 */
public final class ShutdownRule extends AvailabilityRule {
    /** Longer than a reboot. */
    private static final long LASTING_SHUTDOWN_MILLIS = 600_000;

    private static final long RECHECK_INTERVAL_MILLIS = 60_000;

    /** The cohorts that are shut down, with the time since which they have been. */
    private final Map<Integer, Long> stoppedSinceMillis = new TreeMap<>();

    /** By cohort, the longest shutdown that a probe has tested. A shorter one is not probed again. */
    private final long[] longestProbedMillis;

    private OptionalInt stoppedScope = OptionalInt.empty();
    private long nextCheckMillis;

    public ShutdownRule(RolloutContext context) {
        super(context);
        longestProbedMillis = new long[layout.getCohortCount()];
    }

    public void inheritShutdowns(ShutdownRule previous, ScopeMapping mapping) {
        stoppedSinceMillis.putAll(previous.stoppedSinceMillis);
        mapping.copyCohorts(previous.longestProbedMillis, longestProbedMillis);
    }

    /** Returns the widest scope whose shutdown is suspected now. */
    public OptionalInt findStoppedScope() {
        return stoppedScope;
    }

    @Override
    void trackCohort(int cohort) {
        CohortCounts counts = context.observations.getCohort(cohort);
        int presentCount = counts.getRobotCount(RobotGauge.REPORTING) + counts.getRobotCount(RobotGauge.SILENT);
        if (layout.worksAroundTheClock(cohort)
                && 2 * presentCount < context.observations.getUsualWorkingCount(cohort)) {
            // The robots of a failed gateway are absent too.
            if (assignments.isOnCandidate(cohort)
                    && counts.getStops().countStops(context.getTimeMillis() - CohortStops.LOOP_TIMEOUT_MILLIS) > 0) {
                stoppedSinceMillis.putIfAbsent(cohort, context.getTimeMillis());
            }
        } else if (stoppedSinceMillis.containsKey(cohort)) {
            if (assignments.isProbed(cohort)) {
                longestProbedMillis[cohort] = Math.max(longestProbedMillis[cohort], getStoppedMillis(cohort));
            }
            stoppedSinceMillis.remove(cohort);
        }
    }

    @Override
    void checkCohorts() {
        if (context.getTimeMillis() < nextCheckMillis) {
            return;
        }
        nextCheckMillis = context.getTimeMillis() + RECHECK_INTERVAL_MILLIS;
        int[] cohorts = streamLasting(stoppedSinceMillis, LASTING_SHUTDOWN_MILLIS)
                .filter(cohort -> assignments.isEligible(cohort)
                        && (double) getStoppedMillis(cohort)
                                >= OutageHistory.REPROBE_DURATION_FACTOR * (double) longestProbedMillis[cohort])
                .toArray();
        stoppedScope = Arrays.stream(layout.listPooledScopes())
                .filter(scope -> cohorts.length > 0
                        && context.stage.getSchedule().isLast()
                        && (scope == layout.getFleetScope() || spansSites(cohorts, scope))
                        && 2 * streamMembers(cohorts, scope).count()
                                > context.streamEligible(scope).count())
                .findFirst();
        stoppedScope.ifPresent(scope ->
                reportFinding(Finding.ofStops(scope, layout.findMetric(BuiltInMetrics.SILENCE), SUSPECTED_RATIO, 1)));
    }

    private long getStoppedMillis(int cohort) {
        return context.getTimeMillis() - stoppedSinceMillis.getOrDefault(cohort, context.getTimeMillis());
    }
}
