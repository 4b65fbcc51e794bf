package dev.koru.gate.detector.incident;

import dev.koru.count.RobotGauge;
import dev.koru.gate.design.Baselines;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.ScopeMapping;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The counted events per working robot-second that a harmless model would have now: the baseline, the accepted rises and the {@link SiteLevel}. */
public final class ExpectedRates {
    /** A candidate can harm all metrics at once, so their sum excuses only this level, and no shock. */
    private static final double MAX_SUM_LEVEL = 1.3;

    /** A baseline counts with this many of its standard errors added. */
    private static final double BASELINE_DEVIATIONS = 0.5;

    private final RolloutContext context;
    private final Layout layout;
    private final Signals signals;
    private final SiteLevel[] sites;

    // Both by cohort * signal count + signal.
    private final float[] baselineRates;
    private final float[] margins;

    ExpectedRates(RolloutContext context, Signals signals) {
        this.context = context;
        this.signals = signals;
        layout = context.layout;
        sites = IntStream.range(0, layout.getSiteCount())
                .mapToObj(site -> new SiteLevel(signals, context.getTimeSeconds()))
                .toArray(SiteLevel[]::new);
        baselineRates = new float[layout.getCohortCount() * signals.getCount()];
        margins = new float[baselineRates.length];
        readBaselines();
    }

    void inheritLevels(ExpectedRates previous, ScopeMapping mapping) {
        for (int index = 0; index < previous.sites.length; index++) {
            sites[mapping.getNewScope(previous.layout.getCohortCount() + index) - layout.getCohortCount()] =
                    previous.sites[index];
        }
    }

    /** Must be called after the baselines or the offsets have changed. */
    void readBaselines() {
        for (int cohort = 0; cohort < layout.getCohortCount(); cohort++) {
            int first = cohort * signals.getCount();
            double sum = 0;
            double toleratedSum = 0;
            for (int signal = 0; signal < signals.getSum(); signal++) {
                int metric = signals.getMetric(signal);
                double rate = context.offsets.getRate(metric, cohort);
                double toleratedRatio = Tolerances.getToleratedRatio(layout.getMetric(metric))
                        * RepeatFilter.computePassingRatio(layout.getRobotCount(cohort));
                double eventCount = context.baselines.getEventCount(metric, cohort) + Baselines.PRIOR_EVENT_COUNT;
                baselineRates[first + signal] = (float) rate;
                margins[first + signal] = (float) (toleratedRatio * (1 + BASELINE_DEVIATIONS / Math.sqrt(eventCount)));
                sum += rate;
                toleratedSum += rate * toleratedRatio;
            }
            baselineRates[first + signals.getSum()] = (float) sum;
            margins[first + signals.getSum()] = (float) (toleratedSum / (sum + 1e-30));
        }
    }

    /** Returns the level of the site whose scope is {@code site}. */
    SiteLevel getSiteLevel(int site) {
        return sites[site - layout.getCohortCount()];
    }

    /** Updates the level of {@code site}, which has no events of {@code omittedCohorts}. */
    void updateSite(int site, BitSet omittedCohorts) {
        SiteLevel level = getSiteLevel(site);
        level.updateShiftLevels(context.getTimeSeconds());
        double[] rates = new double[signals.getCount()];
        for (int cohort : layout.getMembers(site)) {
            int workingCount = omittedCohorts.get(cohort)
                    ? 0
                    : context.observations.getCohort(cohort).getRobotCount(RobotGauge.WORKING);
            for (int signal = 0; signal < rates.length; signal++) {
                rates[signal] += baselineRates[cohort * rates.length + signal] * workingCount;
            }
        }
        IntStream.range(0, rates.length).forEach(signal -> level.setBaselineRate(signal, rates[signal]));
    }

    /** Returns the share of its site's expected events that {@code cohort} has. */
    double computeSiteShare(int cohort, int signal) {
        return Math.min(
                1,
                baselineRates[cohort * signals.getCount() + signal]
                        * context.observations.getCohort(cohort).getRobotCount(RobotGauge.WORKING)
                        / (getSiteLevel(layout.getSite(cohort)).getBaselineRate(signal) + 1e-30));
    }

    /** Returns the best estimate of the rate. */
    public double getRate(int cohort, int signal) {
        SiteLevel site = getSiteLevel(layout.getSite(cohort));
        return baselineRates[cohort * signals.getCount() + signal]
                * (signal == signals.getSum()
                        ? Math.min(MAX_SUM_LEVEL, site.getShiftLevel(signal))
                        : site.getShiftLevel(signal) * site.getShockLevel(signal));
    }

    /** Returns the rate of the events that the {@link RepeatFilter} passes, with the tolerated change and with a margin for the error of its baseline. */
    double getToleratedRate(int cohort, int signal) {
        return getRate(cohort, signal) * margins[cohort * signals.getCount() + signal];
    }

    /** Returns the debounced events per counted event. */
    public double getDebouncedRatio(int cohort, int signal) {
        int[] metrics = signals.listMetrics(signal);
        return Arrays.stream(metrics)
                        .mapToDouble(metric -> context.baselines.getRate(metric, cohort)
                                * context.baselines.getDebouncedRatio(metric, cohort))
                        .sum()
                / Arrays.stream(metrics)
                        .mapToDouble(metric -> context.baselines.getRate(metric, cohort))
                        .sum();
    }
}
