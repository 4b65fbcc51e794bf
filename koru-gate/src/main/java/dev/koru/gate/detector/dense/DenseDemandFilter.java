package dev.koru.gate.detector.dense;

import dev.koru.gate.design.Tolerances;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.Collection;
import java.util.Comparator;

/** Tells a change in a pooled scope from one in the demand at a few sites, which is frequent and not worth a probe. */
final class DenseDemandFilter {
    static final int MIN_STEADY_SITE_COUNT = 20;

    /** A class at fewer sites is left to {@link DenseLevelDetector}. */
    private static final int MIN_SITE_COUNT = 4;

    private static final double MIN_WORSE_SITE_SHARE = 0.75;

    /** A site with less than this share of the largest site's sums is too noisy, or has stopped working. */
    private static final double MIN_EXPECTED_SHARE = 0.02;

    private DenseDemandFilter() {}

    /** Returns whether a change by {@code ratio} is beyond the first stage's limit, and too large or widespread for demand. */
    static boolean isBeyondLocalDemand(
            MetricDefinition metric, double ratio, boolean fleet, Collection<DenseChange> sites) {
        double severity = DenseChange.computeSeverity(metric, ratio);
        if (!(severity > 1) || (sites.size() < MIN_SITE_COUNT && !fleet)) {
            return false;
        }
        if (sites.size() >= MIN_STEADY_SITE_COUNT) {
            return true;
        }
        if (severity > DenseChange.GROSS_SEVERITY) {
            DenseChange rest = sumWithoutWorstSite(metric, sites);
            return rest.expected() == 0 || DenseChange.computeSeverity(metric, rest.getRatio()) > severity / 2;
        }
        return fleet
                && sites.size() >= MIN_SITE_COUNT
                && computeWorseShare(metric, sites, severity / 2) >= MIN_WORSE_SITE_SHARE;
    }

    private static DenseChange sumWithoutWorstSite(MetricDefinition metric, Collection<DenseChange> sites) {
        int sign = Tolerances.getHarmSign(metric);
        return sites.stream()
                .sorted(Comparator.comparingDouble(site -> sign * (site.expected() - site.observed())))
                .skip(1)
                .reduce(DenseChange.NONE, DenseChange::add);
    }

    private static double computeWorseShare(
            MetricDefinition metric, Collection<DenseChange> sites, double minSeverity) {
        double maxExpected =
                sites.stream().mapToDouble(DenseChange::expected).max().orElse(0);
        return sites.stream()
                .filter(site -> site.expected() > MIN_EXPECTED_SHARE * maxExpected)
                .mapToInt(site -> DenseChange.computeSeverity(metric, site.getRatio()) > minSeverity ? 1 : 0)
                .average()
                .orElse(0);
    }
}
