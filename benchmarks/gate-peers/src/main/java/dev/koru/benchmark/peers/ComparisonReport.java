package dev.koru.benchmark.peers;

import java.util.List;
import java.util.Map;

/** The result of {@code koru gate compare}. Every figure comes from trials that tuning did not see. */
public record ComparisonReport(int goodTrialCount, int harmfulTrialCount, int horizonSeconds, List<Entry> results) {
    /**
     * The gate or one tuning of a peer.
     *
     * @param otherFalseRollbackCounts by scenario that was not used in tuning, of {@code harmfulTrialCount} trials
     */
    public record Entry(
            String name,
            int falseRollbackCount,
            Map<String, Integer> otherFalseRollbackCounts,
            Map<String, Delays> delaysByOnset,
            List<String> tunedRules) {}

    /**
     * Delays by harmful scenario, each censored at {@code horizonSeconds}.
     *
     * @param delayRatio the geometric mean over that of the gate
     */
    public record Delays(Map<String, Double> detectionP50Seconds, double geometricMeanSeconds, double delayRatio) {}
}
