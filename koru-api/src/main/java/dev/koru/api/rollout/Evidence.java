package dev.koru.api.rollout;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The comparison of canaries with controls for one metric in one scope.
 *
 * @param metric a reported metric such as {@code takeover}, or a derived one such as {@code silence}
 * @param scopeName the hardware revision, task, site or cohort; for the fleet, empty or the label of the part that the test covers
 * @param rule the rule that raised an alarm, such as {@code look} or {@code probe}; absent if none did
 * @param canaryEventCount counted events; a burst from one robot counts once
 * @param canaryRawEventCount events as the robots reported them
 * @param canaryExposureSeconds working time, summed over the canaries
 * @param canaryValue completions per working hour, the mean value, or the share beyond the limit; absent for incidents
 * @param canaryBaseline what the canaries' own past predicts for their value, or for their counted events if there is no value
 * @param controlEventCount as for the canaries
 * @param controlRawEventCount as for the canaries
 * @param controlExposureSeconds as for the canaries
 * @param controlValue as for the canaries
 * @param controlBaseline as for the canaries
 * @param rateRatio canary over control, each relative to its baseline; with few controls, and after the promotion, canary over baseline
 * @param rateRatioLower lower end of a descriptive 99% interval, which no decision uses
 * @param rateRatioUpper upper end of that interval; absent while unbounded
 * @param rollbackEvidence evidence of harm, scaled so that the gate rolls back at 1
 * @param advanceEvidence evidence of no harm, scaled so that the test passes at 1; absent if there is no such test
 * @param rateRatioLimit the ratio that the test of no harm must exclude
 * @param onsetAt the estimated start of the harm
 * @param rateRatioSinceOnset the ratio without the time before the onset
 * @param worstSites at most 5, worst first
 * @param worstCohorts at most 5, worst first
 * @param series canary against control over time, oldest first
 * @param notes further findings, for people
 */
public record Evidence(
        String metric,
        Scope scope,
        String scopeName,
        @Nullable String rule,
        long canaryEventCount,
        @Nullable Long canaryRawEventCount,
        double canaryExposureSeconds,
        @Nullable Double canaryValue,
        @Nullable Double canaryBaseline,
        long controlEventCount,
        @Nullable Long controlRawEventCount,
        double controlExposureSeconds,
        @Nullable Double controlValue,
        @Nullable Double controlBaseline,
        @Nullable Double rateRatio,
        @Nullable Double rateRatioLower,
        @Nullable Double rateRatioUpper,
        double rollbackEvidence,
        @Nullable Double advanceEvidence,
        @Nullable Double rateRatioLimit,
        @Nullable Instant onsetAt,
        @Nullable Double rateRatioSinceOnset,
        List<Contribution> worstSites,
        List<Contribution> worstCohorts,
        List<Point> series,
        List<String> notes) {

    /** The kind of cohort set that a test covers. */
    public enum Scope {
        FLEET,
        HARDWARE_REVISION,
        TASK,
        COHORT,
        SITE
    }

    /**
     * The events on the candidate in one site or cohort since the onset.
     *
     * @param name name of the site or cohort
     * @param cohortId absent for a site
     * @param eventCount counted events
     * @param expectedCount events expected without harm
     * @param rateRatio counted over expected
     */
    public record Contribution(
            String name, @Nullable Integer cohortId, long eventCount, double expectedCount, double rateRatio) {}

    /**
     * One interval of a chart. A ratio is observed over baseline, and is absent if no robot of the arm worked.
     *
     * @param startAt start of the interval
     * @param endAt end of the interval
     * @param canaryRatio reported events over baseline on the candidate
     * @param controlRatio reported events over baseline on the old model
     * @param canaryEventCount counted events on the candidate
     * @param controlEventCount counted events on the old model
     */
    public record Point(
            Instant startAt,
            Instant endAt,
            @Nullable Double canaryRatio,
            @Nullable Double controlRatio,
            long canaryEventCount,
            long controlEventCount) {}

    public Evidence withWorstScopesOf(Evidence other) {
        return new Evidence(
                metric,
                scope,
                scopeName,
                rule,
                canaryEventCount,
                canaryRawEventCount,
                canaryExposureSeconds,
                canaryValue,
                canaryBaseline,
                controlEventCount,
                controlRawEventCount,
                controlExposureSeconds,
                controlValue,
                controlBaseline,
                rateRatio,
                rateRatioLower,
                rateRatioUpper,
                rollbackEvidence,
                advanceEvidence,
                rateRatioLimit,
                onsetAt,
                rateRatioSinceOnset,
                other.worstSites,
                other.worstCohorts,
                series,
                notes);
    }

    /** Formats a measured value with four significant digits, and with an exponent only if it is extreme. */
    public static String formatValue(double value) {
        return Math.abs(value) >= 1e-4 && Math.abs(value) < 1e12
                ? new BigDecimal(value, new MathContext(4)).toPlainString()
                : String.format(Locale.ROOT, "%.4g", value);
    }
}
