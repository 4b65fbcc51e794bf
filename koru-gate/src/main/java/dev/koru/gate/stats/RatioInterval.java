package dev.koru.gate.stats;

import dev.koru.gate.proto.EventCounts;
import java.util.Locale;
import java.util.function.DoublePredicate;

/**
 * The maximum likelihood rate ratio with a 95% confidence sequence: an interval that contains the true ratio at all
 * times at once, so it may be read continuously. It holds the ratios that a mixture likelihood ratio test does not
 * reject (Lindon and Malek, "Anytime-Valid Inference for Multinomial Count Data"). Values are limited to [0.01, 100].
 */
public record RatioInterval(double estimate, double lower, double upper) {
    private static final double MAX_RATIO = 100;
    private static final double MAX_LOG_RATIO = Math.log(MAX_RATIO);
    private static final double ERROR_PROBABILITY = 0.05;
    private static final int BISECTION_STEPS = 24;
    private static final int INTEGRATION_STEPS = 48;
    private static final double NEGLIGIBLE_LOG_LIKELIHOOD = 12;

    /**
     * Computes the interval.
     *
     * @param baselineVariance the variance of the log baseline ratio, which widens the interval
     * @param dispersion the variance of an event count over its mean, which does too
     */
    public static RatioInterval compute(EventCounts counts, double baselineVariance, double dispersion) {
        if (counts.getEventCount() == 0) {
            return new RatioInterval(1, 1 / MAX_RATIO, MAX_RATIO);
        }
        double mode = findBoundary(-MAX_LOG_RATIO, MAX_LOG_RATIO, logRatio -> computeSlope(counts, logRatio) > 0);
        double threshold = computeLogMixture(counts, mode) + Math.log(ERROR_PROBABILITY);
        double driftWidth = 2 * Math.sqrt(baselineVariance);
        double lowerWidth = mode - findCrossing(counts, mode, -MAX_LOG_RATIO, threshold);
        double upperWidth = findCrossing(counts, mode, MAX_LOG_RATIO, threshold) - mode;
        return new RatioInterval(
                toRatio(mode),
                toRatio(mode - Math.hypot(Math.sqrt(dispersion) * lowerWidth, driftWidth)),
                toRatio(mode + Math.hypot(Math.sqrt(dispersion) * upperWidth, driftWidth)));
    }

    /** Formats the interval for operators. A value at the limit is not a bound, so it is omitted. */
    public String formatText() {
        return upper < MAX_RATIO
                ? String.format(Locale.ROOT, "%.2f (95%% interval %.2f to %.2f)", estimate, lower, upper)
                : String.format(Locale.ROOT, "%.2f or more (95%% interval)", lower);
    }

    private static double toRatio(double logRatio) {
        return Math.max(1 / MAX_RATIO, Math.min(MAX_RATIO, Math.exp(logRatio)));
    }

    /** Integrates the likelihood over a standard normal prior on the log ratio. */
    private static double computeLogMixture(EventCounts counts, double mode) {
        double peak = computeLogLikelihood(counts, mode);
        double start = findCrossing(counts, mode, -MAX_LOG_RATIO, peak - NEGLIGIBLE_LOG_LIKELIHOOD);
        double end = findCrossing(counts, mode, MAX_LOG_RATIO, peak - NEGLIGIBLE_LOG_LIKELIHOOD);
        double step = (end - start) / INTEGRATION_STEPS;
        double sum = 0;
        for (int i = 0; i < INTEGRATION_STEPS; i++) {
            double logRatio = start + (i + 0.5) * step;
            sum += Math.exp(computeLogLikelihood(counts, logRatio) - peak - logRatio * logRatio / 2);
        }
        return peak + Math.log(sum * step / Math.sqrt(2 * Math.PI));
    }

    private static double computeLogLikelihood(EventCounts counts, double logRatio) {
        double result = counts.getCanaryEventCount() * logRatio;
        double excess = Math.expm1(logRatio);
        for (int bin = 0; bin < counts.getBinCountsCount(); bin++) {
            long count = counts.getBinCounts(bin);
            if (count > 0) {
                result -= count * Math.log(1 + excess * counts.getBinShareSums(bin) / count);
            }
        }
        return result;
    }

    private static double computeSlope(EventCounts counts, double logRatio) {
        return computeLogLikelihood(counts, logRatio + 1e-4) - computeLogLikelihood(counts, logRatio - 1e-4);
    }

    private static double findCrossing(EventCounts counts, double mode, double end, double threshold) {
        return findBoundary(mode, end, logRatio -> computeLogLikelihood(counts, logRatio) > threshold);
    }

    /** Returns the point between {@code start} and {@code end} at which {@code condition} stops being true. */
    private static double findBoundary(double start, double end, DoublePredicate condition) {
        double inside = start;
        double outside = end;
        for (int i = 0; i < BISECTION_STEPS; i++) {
            double middle = (inside + outside) / 2;
            if (condition.test(middle)) {
                inside = middle;
            } else {
                outside = middle;
            }
        }
        return outside;
    }
}
