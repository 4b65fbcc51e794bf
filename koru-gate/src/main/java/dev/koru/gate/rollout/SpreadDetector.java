package dev.koru.gate.rollout;

import dev.koru.gate.design.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Suspects a pooled scope once unusually many of its sites and cohorts have been probed for one metric. Harm that grows with
 * the model's age reaches the cohorts one by one, and each local probe ends it there, so the pooled rate never rises far.
 */
final class SpreadDetector {
    private static final long WINDOW_MILLIS = Duration.ofHours(6).toMillis();

    // An alarm needs this many probed scopes in the window, and this many more per cohort.
    private static final double MIN_SCOPE_COUNT = 3;
    private static final double SCOPE_COUNT_PER_COHORT = 0.03;

    /** Each probe of a pooled scope that this detector suspects multiplies its metric's threshold by this. */
    private static final double BACKOFF = 1.3;

    /** A class is suspected instead of the fleet if it has this share of the probed scopes. */
    private static final double MIN_CLASS_SHARE = 0.75;

    // An alarm stands for a rise of this ratio and duration.
    private static final double SUSPECTED_RATIO = 3;
    private static final double SUSPECTED_SECONDS = 1800;

    private record LocalProbe(int scope, int metric, long startMillis) {}

    private final RolloutContext context;
    private final Layout layout;
    private final List<LocalProbe> localProbes = new ArrayList<>();

    /** By metric. */
    private final int[] alarmCounts;

    SpreadDetector(RolloutContext context) {
        this.context = context;
        layout = context.layout;
        alarmCounts = new int[layout.getIncidentMetricCount()];
    }

    /** Must be called on every replica when a probe of an incident metric has started. */
    void addProbe(int scope, int metric, long startMillis) {
        if (layout.isPooled(scope)) {
            if (isSuspected(scope, metric)) {
                alarmCounts[metric]++;
                localProbes.removeIf(probe -> probe.metric() == metric);
            }
        } else if (context.stage.getSchedule().isLast()) {
            localProbes.add(new LocalProbe(scope, metric, startMillis));
            Arrays.stream(layout.listPooledScopes())
                    .filter(pooled -> containsScope(pooled, scope) && isSuspected(pooled, metric))
                    .boxed()
                    .min(Comparator.comparingInt(pooled -> layout.getMembers(pooled).length))
                    .ifPresent(pooled -> raiseSuspicion(pooled, metric));
        }
    }

    private void raiseSuspicion(int scope, int metric) {
        double expectedCount = 1 + SUSPECTED_SECONDS * context.sumExpectedRates(metric, layout.getMembers(scope));
        context.alarms.raiseAlarm(Alarm.ofSuspicion(scope, metric, SUSPECTED_RATIO * expectedCount, expectedCount));
    }

    boolean isSuspected(int pooledScope, int metric) {
        localProbes.removeIf(probe -> context.getTimeMillis() - probe.startMillis() > WINDOW_MILLIS);
        int[] probedScopes = localProbes.stream()
                .filter(probe -> probe.metric() == metric)
                .mapToInt(LocalProbe::scope)
                .distinct()
                .toArray();
        double containedCount = (double) Arrays.stream(probedScopes)
                .filter(scope -> containsScope(pooledScope, scope))
                .count();
        return containedCount >= MIN_CLASS_SHARE * probedScopes.length
                && containedCount
                        >= (MIN_SCOPE_COUNT + SCOPE_COUNT_PER_COHORT * layout.getMembers(pooledScope).length)
                                * Math.pow(BACKOFF, alarmCounts[metric]);
    }

    private boolean containsScope(int pooledScope, int localScope) {
        return pooledScope == layout.getFleetScope()
                || (layout.isCohort(localScope) && layout.isMember(localScope, pooledScope));
    }
}
