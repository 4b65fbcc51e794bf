package dev.koru.gate.detector;

import dev.koru.gate.design.Layout;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/**
 * Keeps the direct rules from rolling back while a flood is beginning on the old model too. In those seconds, the ratio of the arms
 * shows only which robots the flood or their reports have reached first. The rules repeat their tests, so harm is found afterwards.
 */
final class SharedFloodFilter {
    /** A flood is beginning if the latest window has it, and the window that ended ONSET_MILLIS ago did not. */
    private static final long WINDOW_MILLIS = 2000;

    private static final long ONSET_MILLIS = 10_000;

    // A flood has this log likelihood ratio against a shock of this ratio, and more robots than an obstruction.
    private static final double MIN_STRENGTH = 5;
    private static final double SHOCK_RATIO = 4;
    private static final int MIN_ROBOT_COUNT = 4;

    private SharedFloodFilter() {}

    /** Returns whether {@code finding} is an alarm, and a flood is beginning on the old model at half or more of its sites that have controls. */
    static boolean isShared(RolloutContext context, Finding finding) {
        Layout layout = context.layout;
        int metric = finding.metric();
        if (finding.isAnomaly() || layout.isDense(metric) || layout.isAvailability(metric)) {
            return false;
        }
        long nowMillis = context.getTimeMillis();
        // All by the scope of a site.
        int[] latestCounts = new int[layout.getFirstPooledScope()];
        int[] earlierCounts = new int[latestCounts.length];
        int[] robotCounts = new int[latestCounts.length];
        context.rawEventLog.visitEvents(
                metric, nowMillis - ONSET_MILLIS - WINDOW_MILLIS + 1, (timeMillis, cohort, onCandidate, eventCount) -> {
                    if (!onCandidate && context.assignments.isControl(cohort)) {
                        latestCounts[layout.getSite(cohort)] += nowMillis - timeMillis < WINDOW_MILLIS ? eventCount : 0;
                        earlierCounts[layout.getSite(cohort)] +=
                                nowMillis - timeMillis >= ONSET_MILLIS ? eventCount : 0;
                    }
                });
        context.eventLog.visitEvents(
                metric,
                nowMillis - ONSET_MILLIS,
                (timeMillis, cohort, flags) -> robotCounts[layout.getSite(cohort)] +=
                        (flags & EventLog.ON_CANDIDATE) == 0 && context.assignments.isControl(cohort) ? 1 : 0);
        IntToDoubleFunction shockCounts =
                site -> SHOCK_RATIO * sumControlRates(context, site, metric) * WINDOW_MILLIS / 1000;
        int[] sites = Arrays.stream(layout.getMembers(finding.scope()))
                .map(layout::getSite)
                .distinct()
                .toArray();
        long floodedCount = Arrays.stream(sites)
                .filter(site -> robotCounts[site] >= MIN_ROBOT_COUNT
                        && Finding.computeStrength(latestCounts[site], shockCounts.applyAsDouble(site)) >= MIN_STRENGTH
                        && Finding.computeStrength(earlierCounts[site], shockCounts.applyAsDouble(site)) < MIN_STRENGTH)
                .count();
        return floodedCount > 0
                && 2 * floodedCount
                        >= Arrays.stream(sites)
                                .filter(site -> shockCounts.applyAsDouble(site) > 0)
                                .count();
    }

    private static double sumControlRates(RolloutContext context, int site, int metric) {
        return Arrays.stream(context.layout.getMembers(site))
                .filter(context.assignments::isControl)
                .mapToDouble(cohort ->
                        context.baselines.getRate(metric, cohort) * context.observations.getWorkingCount(cohort))
                .sum();
    }
}
