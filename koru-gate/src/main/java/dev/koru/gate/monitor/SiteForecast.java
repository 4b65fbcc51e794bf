package dev.koru.gate.monitor;

import dev.koru.gate.Metric;
import dev.koru.gate.monitor.RolloutMember.Role;
import java.util.List;

/**
 * Forecasts the rate of one site's canaries under a good model, from the recent level of its controls. The last hour
 * has far more control events than the seconds in which harm shows, so an event gives more evidence against a forecast
 * than against the concurrent controls. There is a forecast only while the site and its partition are both steady.
 */
final class SiteForecast {
    /** With weaker controls, a shock would show on the canaries before it ends the forecast. */
    private static final double MIN_CONTROL_RATE_RATIO = 1;

    private final RateTracker siteTracker;
    private final RateTracker partitionTracker;

    /** The controls' current baseline, to which levels refer, over their planned one. 0 for a metric with no forecast. */
    private final double[] baselineRatios = new double[Metric.COUNT];

    SiteForecast(
            RateTracker siteTracker, RateTracker partitionTracker, List<RolloutMember> members, List<Metric> metrics) {
        this.siteTracker = siteTracker;
        this.partitionTracker = partitionTracker;
        for (Metric metric : metrics) {
            double controlRate = RolloutMember.sumPlannedRates(members, Role.CONTROL, metric);
            double canaryRate = RolloutMember.sumPlannedRates(members, Role.CANARY, metric);
            for (RolloutMember member : members) {
                if (member.getRole() == Role.CONTROL && controlRate > MIN_CONTROL_RATE_RATIO * canaryRate) {
                    baselineRatios[metric.ordinal()] +=
                            member.cohort.getBaselineRate(metric) * member.cohort.robots.size() / controlRate;
                }
            }
        }
    }

    /** Returns the forecast rate over the planned rate, or 0 if there is no forecast now. */
    double computeFactor(Metric metric) {
        double ratio = baselineRatios[metric.ordinal()];
        return ratio > 0 && siteTracker.isSteady(metric) && partitionTracker.isSteady(metric)
                ? ratio * siteTracker.getLevel(metric)
                : 0;
    }
}
