package dev.koru.gate.scheduler;

import dev.koru.gate.design.Layout;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import java.util.Arrays;
import java.util.Comparator;

/**
 * Suspects a small class once the gate has reverted cohorts of it at several sites. Harm to such a class is found first in its
 * busiest cohorts. Their probes take them out of the class's detector, and the others may be too quiet to raise an alarm.
 */
final class ClassEscalation {
    private static final int MIN_SITE_COUNT = 2;

    /** Two unrelated cohorts often share a class that has more than this share of the fleet's cohorts. */
    private static final double MAX_CLASS_SHARE = 0.25;

    private static final double SUSPECTED_RATIO = 3;

    private ClassEscalation() {}

    /** Must be called after a probe of {@code metric} has reverted {@code revertedScope}. */
    static void raiseIfShared(RolloutContext context, int revertedScope, int metric) {
        Layout layout = context.layout;
        if (!layout.isCohort(revertedScope) || layout.isDense(metric)) {
            return;
        }
        long minSiteCount = Math.max(MIN_SITE_COUNT, countRevertedSites(context, layout.getFleetScope()) / 2 + 1);
        Arrays.stream(layout.getScopes(revertedScope))
                .filter(scope -> layout.getMembers(scope).length <= MAX_CLASS_SHARE * layout.getCohortCount()
                        && countRevertedSites(context, scope) >= minSiteCount)
                .boxed()
                .min(Comparator.comparingInt(scope -> layout.getMembers(scope).length))
                .ifPresent(scope -> context.findings.addFinding(Finding.ofAnomaly(scope, metric, SUSPECTED_RATIO, 1)));
    }

    private static long countRevertedSites(RolloutContext context, int scope) {
        return Arrays.stream(context.layout.getMembers(scope))
                .filter(context.assignments::isRevertedByGate)
                .map(context.layout::getSite)
                .distinct()
                .count();
    }
}
