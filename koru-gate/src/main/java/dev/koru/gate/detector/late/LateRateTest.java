package dev.koru.gate.detector.late;

import dev.koru.count.DistinctFilter;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.detector.late.SiteBacklog.Sums;
import dev.koru.gate.detector.late.SiteBacklog.Window;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Tests every window of a backlog for a rate that nothing but the candidate explains. An outage raises incidents by itself, and a
 * finding pages, so the null hypothesis is the highest rate that an outage and a busy shift can give, with a lasting change of the site or
 * two shocks at once, and a few faulty robots.
 */
final class LateRateTest {
    /** The log likelihood ratio of a finding. A site's backlog has a few thousand overlapping tests. */
    private static final double MIN_STRENGTH = 10;

    private static final double BASELINE_ERROR_RATIO = 1.2;

    /** An outage can double one metric or all. */
    private static final double OUTAGE_RATIO = 2 * BASELINE_ERROR_RATIO;

    /** The highest lasting level of all metrics that is no harm: an outage in a busy shift. */
    private static final double MAX_LEVEL = 3.4;

    // A change of the layout or the work multiplies one metric or all by up to this for hours, in a site and in a
    // cohort.
    private static final double SITE_CHANGE_RATIO = 3;
    private static final double COHORT_CHANGE_RATIO = 5;

    // A shock multiplies one metric or all by up to SHOCK_RATIO for SHOCK_SECONDS. A window has one, and one more per
    // SHOCK_PERIOD_SECONDS.
    private static final double SHOCK_RATIO = 5;
    private static final double SHOCK_SECONDS = 900;
    private static final double SHOCK_PERIOD_SECONDS = 14_400;

    /** The level of the other metrics is shrunk toward {@link #OUTAGE_RATIO} by this many expected events. */
    private static final double LEVEL_PRIOR_COUNT = 3;

    /** A scope can have one more faulty robot for this many robots. */
    private static final int ROBOTS_PER_FAULT = 40;

    /** A rise of {@code metric} in one window. */
    record Rise(int scope, int metric, Window window, double strength) {}

    private final Layout layout;
    private final int site;
    private final SiteBacklog backlog;
    private final List<Window> windows;
    private final Sums siteSums;
    private final Sums controls;

    LateRateTest(RolloutContext context, SiteBacklog backlog, int site) {
        layout = context.layout;
        this.site = site;
        this.backlog = backlog;
        windows = backlog.listWindows();
        siteSums = backlog.sumIncidents(site, true);
        controls = backlog.sumIncidents(site, false);
    }

    /** Returns the strongest rise in {@code scope}, if any is clear. */
    Optional<Rise> findRise(int scope) {
        Sums sums = scope == site ? siteSums : backlog.sumIncidents(scope, true);
        Rise best = null;
        for (Window window : windows) {
            for (int metric = 0; metric < layout.getIncidentMetricCount(); metric++) {
                double count = sums.getCount(metric, window);
                if (count == 0 || layout.isAvailability(metric)) {
                    continue;
                }
                double minStrength = best == null ? MIN_STRENGTH : best.strength();
                double toleratedCount =
                        computeToleratedRatio(scope, sums, metric, window) * sums.getExpectedCount(metric, window);
                if (Finding.computeStrength(count, toleratedCount) > minStrength) {
                    double strength =
                            Finding.computeStrength(countWithoutFaultyRobots(scope, metric, window), toleratedCount);
                    best = strength > minStrength ? new Rise(scope, metric, window, strength) : best;
                }
            }
        }
        return Optional.ofNullable(best);
    }

    /** Returns an upper estimate of the other metrics' events over their baselines. */
    private double estimateLevel(Sums sums, int metric, Window window) {
        double otherCount = 0;
        double otherExpectedCount = 0;
        for (int other = 0; other < layout.getIncidentMetricCount(); other++) {
            // A metric that no robot reports has only a guess as its baseline.
            if (other != metric
                    && !layout.isAvailability(other)
                    && sums.getCount(other, backlog.getWholeWindow()) > 0) {
                otherCount += sums.getCount(other, window);
                otherExpectedCount += sums.getExpectedCount(other, window);
            }
        }
        return (otherCount + Math.sqrt(otherCount) + OUTAGE_RATIO * LEVEL_PRIOR_COUNT)
                / (otherExpectedCount + LEVEL_PRIOR_COUNT);
    }

    private double computeToleratedRatio(int scope, Sums sums, int metric, Window window) {
        // A cohort may lack the other metrics in which its site's shock shows.
        double level = Math.max(estimateLevel(sums, metric, window), estimateLevel(siteSums, metric, window));
        double shockShare = Math.min(1, SHOCK_SECONDS / window.getSeconds() + SHOCK_SECONDS / SHOCK_PERIOD_SECONDS);
        double shockRatio = 1 + (SHOCK_RATIO - 1) * shockShare;
        boolean wholeSite = layout.getMembers(scope).length == layout.getMembers(site).length;
        double changeRatio = wholeSite ? SITE_CHANGE_RATIO : COHORT_CHANGE_RATIO;
        double ratio = Math.min(
                MAX_LEVEL * Math.max(changeRatio, shockRatio * shockRatio),
                Math.max(1, level) * Math.max(BASELINE_ERROR_RATIO * changeRatio, shockRatio));

        // The same rise on other models, as after a lease has expired, excuses it whatever its size.
        double controlCount = controls.getCount(metric, window);
        double controlRatio = Math.max(0, controlCount - 2 * Math.sqrt(controlCount))
                / (controls.getExpectedCount(metric, window) + 1e-9);
        return Math.max(ratio, OUTAGE_RATIO * controlRatio) * Tolerances.getToleratedRatio(layout.getMetric(metric));
    }

    /** Gives the worst few robots the count of the next one. A robot that is alone in its scope keeps its own. */
    private double countWithoutFaultyRobots(int scope, int metric, Window window) {
        int robotCount = Arrays.stream(layout.getMembers(scope))
                .map(layout::getRobotCount)
                .sum();
        int faultyCount = Math.min(
                robotCount - 1, Math.max(1, DistinctFilter.getDepth(robotCount)) + robotCount / ROBOTS_PER_FAULT);
        int[] counts = backlog.listRobotCounts(scope, metric, window);
        int limit = counts.length > faultyCount ? counts[counts.length - 1 - Math.max(0, faultyCount)] : 0;
        return Arrays.stream(counts).map(count -> Math.min(count, limit)).sum();
    }
}
