package dev.koru.simulator.evaluation;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Summaries of trial results. */
public final class SampleStatistics {
    private SampleStatistics() {}

    /** Returns the nearest-rank quantile, or null if there are no items or it is infinite (censored). */
    public static <T> @Nullable Double computeQuantile(List<T> items, ToDoubleFunction<T> measure, double probability) {
        double[] sorted = items.stream().mapToDouble(measure).sorted().toArray();
        int rank = (int) Math.ceil(probability * sorted.length);
        return rank > 0 && Double.isFinite(sorted[rank - 1]) ? Double.valueOf(sorted[rank - 1]) : null;
    }

    /** Returns the exact one-sided 95% upper confidence bound of a binomial probability. */
    public static double computeUpperBound(int eventCount, int trialCount) {
        double lower = (double) eventCount / trialCount;
        double upper = 1;
        while (upper - lower > 1e-9) {
            double middle = (lower + upper) / 2;
            if (computeBinomialCdf(eventCount, trialCount, middle) > 0.05) {
                lower = middle;
            } else {
                upper = middle;
            }
        }
        return upper;
    }

    private static double computeBinomialCdf(int eventCount, int trialCount, double probability) {
        double logTerm = trialCount * Math.log1p(-probability);
        double sum = Math.exp(logTerm);
        for (int count = 1; count <= eventCount; count++) {
            logTerm += Math.log((trialCount - count + 1.0) / count * probability / (1 - probability));
            sum += Math.exp(logTerm);
        }
        return sum;
    }
}
