package dev.koru.gate.plan;

import dev.koru.gate.proto.PlannedCohort;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The classes that have enough controls in a stage for the partitions to measure their drift. Immutable. */
public final class TrackedClasses {
    /** With fewer, the controls' own drift would be as large as that of their class. */
    private static final int MIN_CONTROL_COUNT = 40;

    /** Keeps the sampling error of a class's level small against that of its canaries' count. */
    private static final int MIN_CONTROLS_PER_CANARY = 5;

    private final boolean[] trackedByScope;

    TrackedClasses(GatePlan plan, int stage) {
        int[] canaryCounts = new int[plan.getPooledScopes().size()];
        int[] controlCounts = new int[canaryCounts.length];
        for (List<PlannedCohort> site : plan.getSites()) {
            List<PlannedCohort> controls = new ArrayList<>();
            for (PlannedCohort cohort : site) {
                if (GatePlan.isCanary(cohort, stage)) {
                    GatePlan.listClassScopes(cohort).forEach(scope -> canaryCounts[scope]++);
                } else if (cohort.getControl() && !cohort.getLacksHistory()) {
                    controls.add(cohort);
                }
            }
            countInformativeControls(controls, controlCounts);
        }
        trackedByScope = new boolean[canaryCounts.length];
        for (int scope = 0; scope < trackedByScope.length; scope++) {
            trackedByScope[scope] =
                    controlCounts[scope] >= Math.max(MIN_CONTROL_COUNT, MIN_CONTROLS_PER_CANARY * canaryCounts[scope]);
        }
    }

    public boolean containsClass(int scope) {
        return trackedByScope[scope];
    }

    boolean containsClassesOf(PlannedCohort cohort) {
        return cohort.getTargeted() && GatePlan.listClassScopes(cohort).stream().allMatch(this::containsClass);
    }

    /** A site says nothing about a class that all of its controls have. */
    private static void countInformativeControls(List<PlannedCohort> siteControls, int[] countsByScope) {
        Map<Integer, Integer> siteCounts = new HashMap<>();
        siteControls.forEach(
                cohort -> GatePlan.listClassScopes(cohort).forEach(scope -> siteCounts.merge(scope, 1, Integer::sum)));
        siteCounts.forEach((scope, count) -> countsByScope[scope] += count < siteControls.size() ? count : 0);
    }
}
