package dev.koru.benchmark.peers;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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
     * Results by harmful scenario. A miss is a trial without a rollback of the harm within {@code horizonSeconds}. A
     * median that falls on a miss is null, and so is each mean or ratio that would include it.
     *
     * @param pooledExcessIncidentsP50 the median over the trials of all scenarios
     * @param geometricMeanSeconds the geometric mean of {@code detectionP50Seconds}
     * @param delayRatio that mean over the gate's
     */
    public record Delays(
            Map<String, @Nullable Double> detectionP50Seconds,
            Map<String, @Nullable Double> excessIncidentsP50,
            Map<String, Integer> missCounts,
            @Nullable Double pooledExcessIncidentsP50,
            @Nullable Double geometricMeanSeconds,
            @Nullable Double delayRatio) {}
}
