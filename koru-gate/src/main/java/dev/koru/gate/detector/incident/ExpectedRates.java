package dev.koru.gate.detector.incident;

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

    // Additive harm gives every robot this many times the mean rate of the cohorts more. A cohort's ratio is limited to
    // this, because
    // an obstruction would supply the evidence, and is ignored below this, because drift would.
    private static final double ADDED_RATIO = 4;
    private static final double MAX_ADDITIVE_RATIO = 16;
    private static final double MIN_ADDITIVE_RATIO = 3;

    private final RolloutContext context;
    private final Layout layout;
    private final Signals signals;
    private final SiteLevel[] sites;

    // Both by cohort * signal count + signal.
    private final float[] baselineRates;
    private final float[] margins;

    /** By signal, the mean of the cohorts' baseline rates. */
    private final double[] meanRates;

    ExpectedRates(RolloutContext context, Signals signals) {
        this.context = context;
        this.signals = signals;
        layout = context.layout;
        sites = IntStream.range(0, layout.getSiteCount())
                .mapToObj(site -> new SiteLevel(signals, context.getTimeSeconds()))
                .toArray(SiteLevel[]::new);
        baselineRates = new float[layout.getCohortCount() * signals.getCount()];
        margins = new float[baselineRates.length];
        meanRates = new double[signals.getCount()];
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
        Arrays.fill(meanRates, 0);
        for (int index = 0; index < baselineRates.length; index++) {
            meanRates[index % meanRates.length] += (double) baselineRates[index] / layout.getCohortCount();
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
            int workingCount = omittedCohorts.get(cohort) ? 0 : context.observations.getWorkingCount(cohort);
            for (int signal = 0; signal < rates.length; signal++) {
                rates[signal] += baselineRates[cohort * rates.length + signal] * workingCount;
            }
        }
        IntStream.range(0, rates.length).forEach(signal -> level.setBaselineRate(signal, rates[signal]));
    }

    /** Returns the rate ratio of {@code cohort} under harm that adds the same rate to every robot, or the null ratio if that is too small to test. */
    double getAdditiveRatio(int cohort, int signal) {
        double ratio =
                1 + ADDED_RATIO * meanRates[signal] / (baselineRates[cohort * signals.getCount() + signal] + 1e-30);
        return ratio < MIN_ADDITIVE_RATIO ? OddsTable.NULL_RATIO : Math.min(MAX_ADDITIVE_RATIO, ratio);
    }

    /** Returns the share of its site's expected events that {@code cohort} has. */
    double computeSiteShare(int cohort, int signal) {
        return Math.min(
                1,
                baselineRates[cohort * signals.getCount() + signal]
                        * context.observations.getWorkingCount(cohort)
                        / (getSiteLevel(layout.getSite(cohort)).getBaselineRate(signal) + 1e-30));
    }

    /** Returns the best estimate of the rate. */
    public double getRate(int cohort, int signal) {
        return baselineRates[cohort * signals.getCount() + signal] * getLevel(cohort, signal);
    }

    /** Returns the factor by which the activity and shocks of the site of {@code cohort} raise its rate. */
    public double getLevel(int cohort, int signal) {
        SiteLevel site = getSiteLevel(layout.getSite(cohort));
        return signal == signals.getSum()
                ? Math.min(MAX_SUM_LEVEL, site.getShiftLevel(signal))
                : site.getShiftLevel(signal) * site.getShockLevel(signal);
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
