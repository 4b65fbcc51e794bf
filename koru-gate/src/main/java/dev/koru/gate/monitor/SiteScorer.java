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
    private final SiteForecast forecast;
    /** The pooled scopes that have a canary at this site, sorted. */
    private final int[] scopes;
    /** For each tested cohort, its indexes into {@link #scopes}. */
    private final int[][] scopeSlots;

    private final double[] testedRates;
    private final double[] scopeRates;
    private final double[] unsaturatedRates;

    SiteScorer(RolloutMonitor rollout, List<RolloutMember> members, SiteForecast forecast) {
        this.rollout = rollout;
        this.forecast = forecast;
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
        testedRates = new double[tested.size()];
        scopeRates = new double[scopes.length];
        unsaturatedRates = new double[scopes.length];
    }

    /** Scores a counted event on {@code cohort}, and returns whether any test used it. */
    boolean scoreEvent(CohortState cohort, Metric metric, long nowMillis) {
        boolean onControl = false;
        double controlRate = 0;
        for (int i = 0; i < controls.size(); i++) {
            controlRate += controls.get(i).computeExpectedRate(metric, nowMillis);
            onControl |= controls.get(i).cohort.id == cohort.id;
        }
        if (controlRate == 0) {
            return false;
        }
        computeCanaryRates(metric, nowMillis);
        if (onControl) {
            scoreControlEvent(metric, controlRate, nowMillis);
            return true;
        }
        for (int i = 0; i < tested.size(); i++) {
            if (tested.get(i).cohort.id == cohort.id) {
                scoreCanaryEvent(i, metric, controlRate, nowMillis);
                return true;
            }
        }
        return false;
    }

    /** Adds the canaries' forecast events of an interval to the pooled rollback tests. */
    void addForecasts(double seconds, long nowMillis) {
        for (Metric metric : Metric.BEHAVIORAL) {
            double factor = forecast.computeFactor(metric);
            if (factor > 0) {
                computeCanaryRates(metric, nowMillis);
                for (int slot = 0; slot < scopes.length; slot++) {
                    rollout.getPooledScorer(scopes[slot], metric)
                            .addForecast(factor * unsaturatedRates[slot] * seconds);
                }
                if (COHORT_FORECAST_MODE > 0)
                    for (int i = 0; i < tested.size(); i++)
                        tested.get(i).getDetector(metric).pending += factor * testedRates[i] * seconds;
            }
        }
    }

    private static final int COHORT_FORECAST_MODE = 0;

    private static List<Integer> listScopes(RolloutMember member) {
        return member.getRole() == Role.CANARY ? member.baseline.getScopesList() : List.of();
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
        for (int slot = 0; slot < scopes.length; slot++) {
            scoreScope(slot, metric, false, unsaturatedRates[slot], controlRate);
        }
        for (int i = 0; i < tested.size(); i++) {
            scoreCohort(i, metric, false, controlRate, nowMillis);
        }
    }

    private void scoreCanaryEvent(int index, Metric metric, double controlRate, long nowMillis) {
        double excursion = tested.get(index).getDetector(metric).getMaxExcursion();
        for (int slot : scopeSlots[index]) {
            scoreScope(slot, metric, true, isSaturated(excursion, slot) ? 0 : unsaturatedRates[slot], controlRate);
        }
        scoreCohort(index, metric, true, controlRate, nowMillis);
    }

    private boolean isSaturated(double excursion, int slot) {
        return excursion >= (scopes[slot] == GatePlan.FLEET_SCOPE ? FLEET_SATURATION : CLASS_SATURATION);
    }

    /** {@code rollbackRate} is the canaries' rate in the rollback test, or 0 if that test ignores the event. */
    private void scoreScope(int slot, Metric metric, boolean onCanary, double rollbackRate, double controlRate) {
        PooledScorer scorer = rollout.getPooledScorer(scopes[slot], metric);
        if (scopeRates[slot] > 0) {
            scorer.addEvent(onCanary, scopeRates[slot] / (scopeRates[slot] + controlRate));
        }
        if (rollbackRate > 0 && forecast.computeFactor(metric) == 0) {
            scorer.addRollbackEvent(onCanary, rollbackRate / (rollbackRate + controlRate));
        } else if (rollbackRate > 0 && onCanary) {
            // The Poisson likelihood ratio is the limit of the conditional one as the share tends to 0.
            scorer.addRollbackEvent(true, 0);
        }
    }

    private void scoreCohort(int index, Metric metric, boolean onCohort, double controlRate, long nowMillis) {
        double rate = testedRates[index];
        if (rate > 0) {
            RolloutMember member = tested.get(index);
            long elapsedMillis = rollout.getElapsedMillis(nowMillis);
            member.getDetector(metric).forecast =
                    COHORT_FORECAST_MODE > 0 && forecast.computeFactor(metric) > 0 ? COHORT_FORECAST_MODE : 0;
            member.addEvent(metric, elapsedMillis, onCohort, rate / (rate + controlRate));
            if (member.getDetector(metric).hasWarning(elapsedMillis)) {
                rollout.flagSite(member.cohort.site.id);
            }
        }
    }
}
