package dev.koru.benchmark.peers;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The result of {@code koru gate compare}. Every figure comes from trials that tuning did not see. */
public record ComparisonReport(List<Entry> results) {
    static final String ALL_HARMS = "all";

    /**
     * Returns the gate, and for each peer its best tuning with at most 1% false rollbacks and its best of all. Selecting
     * them by their measured results favors the peers.
     */
    public List<Entry> listBestEntries() {
        Comparator<Entry> ranking = Comparator.comparing(
                entry -> entry.harms().get(ALL_HARMS),
                Comparator.comparing(Harms::excessIncidentsP50, Comparator.nullsLast(Comparator.naturalOrder()))
                        .thenComparing(Harms::missCount));
        return results.stream()
                .map(Entry::name)
                .distinct()
                .flatMap(name -> Stream.of(0.01, 1.0)
                        .flatMap(maxRate -> results.stream()
                                .filter(entry -> entry.name().equals(name) && entry.computeFalseRate() <= maxRate)
                                .min(ranking)
                                .stream()))
                .distinct()
                .toList();
    }

    /**
     * The gate or one tuning of a peer.
     *
     * @param tuningRate the false rollback rate on the tuning trials; null for the gate
     * @param falseRollbacks by good scenario; the first is the one that the peers were tuned on
     * @param harms for all harmful trials, for each scenario, and for each scope and onset of drawn harm
     */
    public record Entry(
            String name,
            @Nullable Double tuningRate,
            Map<String, FalseRollbacks> falseRollbacks,
            Map<String, Harms> harms,
            List<String> tunedRules) {
        double computeFalseRate() {
            FalseRollbacks counts = falseRollbacks.values().iterator().next();
            return (double) counts.rollbackCount() / counts.trialCount();
        }
    }

    /** The trials of one good scenario. */
    public record FalseRollbacks(int trialCount, int rollbackCount) {}

    /**
     * A group of harmful trials. A miss is a trial that ends without a rollback of the harm. Medians include misses as
     * infinite values, and are null if they fall on one.
     *
     * @param pairedCount the trials that neither this entry nor the gate missed
     * @param gateExcessRatioP50 the median over those trials of the gate's excess incidents over this entry's
     */
    public record Harms(
            int trialCount,
            int missCount,
            @Nullable Double detectionP50Seconds,
            @Nullable Double excessIncidentsP50,
            int pairedCount,
            @Nullable Double gateExcessRatioP50) {}
}
