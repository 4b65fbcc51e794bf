package dev.koru.gate.monitor;

import dev.koru.gate.Metric;
import dev.koru.gate.monitor.RolloutMember.Role;
import dev.koru.gate.plan.GatePlan;
import java.util.Arrays;
import java.util.List;

/**
 * Scores the events of one site for one rollout. Holds no state of its own between events.
 *
 * <p>A canary is <em>saturated</em> while its own test has a large excursion, and pooled rollback tests then ignore it.
 * That bounds what one cohort's local problem adds to them, so a pooled alarm needs evidence from several cohorts.
 */
final class SiteScorer {
    private static final double FLEET_SATURATION = 40;
    /** Higher, because a class has fewer cohorts to collect its evidence from. */
    private static final double CLASS_SATURATION = 150;

    final List<RolloutMember> controls;
    /** Canaries and rolled-back cohorts. */
    final List<RolloutMember> tested;

    private final RolloutMonitor rollout;
    /** The pooled scopes that have a canary at this site, sorted. */
    private final int[] scopes;
    /** For each tested cohort, its indexes into {@link #scopes}. */
    private final int[][] scopeSlots;

    /**
     * By metric, the controls' current baseline, to which the site's level refers. 0 if the site's canaries never join the {@link SitePool}.
     */
    private final double[] currentBaselines = new double[Metric.COUNT];

    private final double[] controlRates;
    private final double[] testedRates;
    private final double[] scopeRates;
    private final double[] unsaturatedRates;

    SiteScorer(RolloutMonitor rollout, boolean usesPool, List<RolloutMember> members) {
        this.rollout = rollout;
        controls = members.stream()
                .filter(member -> member.getRole() == Role.CONTROL)
                .toList();
        tested = members.stream().filter(RolloutMember::isTested).toList();
        scopes = tested.stream()
                .flatMap(member -> listScopes(member).stream())
                .mapToInt(Integer::intValue)
                .distinct()
                .sorted()
                .toArray();
        scopeSlots = tested.stream()
                .map(member -> listScopes(member).stream()
                        .mapToInt(scope -> Arrays.binarySearch(scopes, scope))
                        .toArray())
                .toArray(int[][]::new);
        controlRates = new double[controls.size()];
        testedRates = new double[tested.size()];
        scopeRates = new double[scopes.length];
        unsaturatedRates = new double[scopes.length];
        if (usesPool && scopes.length > 0) {
            Metric.BEHAVIORAL.forEach(metric -> currentBaselines[metric.ordinal()] = computeCurrentBaseline(metric));
        }
    }

    boolean canJoinPool() {
        return Arrays.stream(currentBaselines).anyMatch(baseline -> baseline > 0);
    }

    /** Adds the rates of this site's unsaturated canaries to {@code ratesByScope}, if they are in the pool now. */
    void addPoolRates(Metric metric, double[] ratesByScope, long nowMillis) {
        double factor = computePoolFactor(metric);
        if (factor > 0) {
            computeCanaryRates(metric, nowMillis);
            for (int slot = 0; slot < scopes.length; slot++) {
                ratesByScope[scopes[slot]] += factor * unsaturatedRates[slot];
            }
        }
    }

    /** Scores a counted event on {@code cohort}, and returns whether any test used it. */
    boolean scoreEvent(CohortState cohort, Metric metric, long nowMillis) {
        if (tested.isEmpty() && !metric.isBehavioral()) {
            return false;
        }
        RolloutMember sourceControl = null;
        double controlRate = 0;
        for (int i = 0; i < controls.size(); i++) {
            controlRates[i] = controls.get(i).computeExpectedRate(metric, nowMillis);
            controlRate += controlRates[i];
            sourceControl = controls.get(i).cohort.id == cohort.id ? controls.get(i) : sourceControl;
        }
        if (controlRate == 0) {
            return false;
        }
        computeCanaryRates(metric, nowMillis);
        if (sourceControl != null) {
            scoreControlEvent(metric, controlRate, nowMillis);
            if (metric.isBehavioral()) {
                RolloutMember.updateClassLevels(controls, controlRates, controlRate, sourceControl, metric, nowMillis);
            }
            return !tested.isEmpty();
        }
        for (int i = 0; i < tested.size(); i++) {
            if (tested.get(i).cohort.id == cohort.id) {
                scoreCanaryEvent(i, metric, controlRate, nowMillis);
                return true;
            }
        }
        return false;
    }

    private static List<Integer> listScopes(RolloutMember member) {
        return member.getRole() == Role.CANARY ? member.baseline.getScopesList() : List.of();
    }

    private double computeCurrentBaseline(Metric metric) {
        double controlRate = RolloutMember.sumPlannedRates(controls, Role.CONTROL, metric);
        if (controlRate < RolloutMember.sumPlannedRates(tested, Role.CANARY, metric)) {
            // A shock would show on the canaries before the controls take the site out of the pool.
            return 0;
        }
        double currentRate = 0;
        for (RolloutMember control : controls) {
            currentRate += control.cohort.getBaselineRate(metric) * control.cohort.robots.size();
        }
        return currentRate;
    }

    /** Returns the canaries' rate in the pool over their planned rate, or 0 if they are not in the pool now. */
    private double computePoolFactor(Metric metric) {
        double currentBaseline = currentBaselines[metric.ordinal()];
        if (currentBaseline == 0) {
            return 0;
        }
        double plannedRate = 0;
        for (int i = 0; i < controls.size(); i++) {
            plannedRate +=
                    controls.get(i).computePlannedRate(metric) * controls.get(i).computeClassFactor(metric);
        }
        return tested.get(0).cohort.site.tracker.computeSteadyLevel(metric) * currentBaseline / plannedRate;
    }

    private void computeCanaryRates(Metric metric, long nowMillis) {
        Arrays.fill(scopeRates, 0);
        Arrays.fill(unsaturatedRates, 0);
        for (int i = 0; i < tested.size(); i++) {
            testedRates[i] = tested.get(i).computeExpectedRate(metric, nowMillis);
            double excursion = tested.get(i).getDetector(metric).getMaxExcursion();
            for (int slot : scopeSlots[i]) {
                scopeRates[slot] += testedRates[i];
                unsaturatedRates[slot] += isSaturated(excursion, slot) ? 0 : testedRates[i];
            }
        }
    }

    private void scoreControlEvent(Metric metric, double controlRate, long nowMillis) {
        boolean inPool = computePoolFactor(metric) > 0;
        for (int slot = 0; slot < scopes.length; slot++) {
            scoreScope(
                    slot,
                    metric,
                    false,
                    inPool && rollout.pool.servesScope(scopes[slot]) ? 0 : computeRollbackShare(slot, controlRate),
                    controlRate);
        }
        for (int i = 0; i < tested.size(); i++) {
            scoreCohort(i, metric, false, controlRate, nowMillis);
        }
    }

    private void scoreCanaryEvent(int index, Metric metric, double controlRate, long nowMillis) {
        double excursion = tested.get(index).getDetector(metric).getMaxExcursion();
        // Saturated cohorts, which have nearly all events of a storm, skip the pool's scan of all sites.
        boolean inPool = computePoolFactor(metric) > 0 && excursion < CLASS_SATURATION;
        if (inPool) {
            rollout.pool.updateShares(metric, nowMillis);
        }
        for (int slot : scopeSlots[index]) {
            double share = inPool && rollout.pool.servesScope(scopes[slot])
                    ? rollout.pool.getCanaryShare(scopes[slot])
                    : computeRollbackShare(slot, controlRate);
            scoreScope(slot, metric, true, isSaturated(excursion, slot) ? 0 : share, controlRate);
        }
        scoreCohort(index, metric, true, controlRate, nowMillis);
    }

    private double computeRollbackShare(int slot, double controlRate) {
        return unsaturatedRates[slot] / (unsaturatedRates[slot] + controlRate);
    }

    private boolean isSaturated(double excursion, int slot) {
        return excursion >= (scopes[slot] == GatePlan.FLEET_SCOPE ? FLEET_SATURATION : CLASS_SATURATION);
    }

    /** {@code rollbackShare} is the canaries' share in the rollback test, or 0 if that test ignores the event. */
    private void scoreScope(int slot, Metric metric, boolean onCanary, double rollbackShare, double controlRate) {
        PooledScorer scorer = rollout.getPooledScorer(scopes[slot], metric);
        if (scopeRates[slot] > 0) {
            scorer.addEvent(onCanary, scopeRates[slot] / (scopeRates[slot] + controlRate));
        }
        if (rollbackShare > 0) {
            scorer.addRollbackEvent(onCanary, rollbackShare);
        }
    }

    private void scoreCohort(int index, Metric metric, boolean onCohort, double controlRate, long nowMillis) {
        double rate = testedRates[index];
        if (rate > 0) {
            RolloutMember member = tested.get(index);
            member.addEvent(metric, nowMillis, onCohort, rate / (rate + controlRate));
            if (member.hasWarning(metric, nowMillis)) {
                rollout.flagSite(member.cohort.site.id);
            }
        }
    }
}
