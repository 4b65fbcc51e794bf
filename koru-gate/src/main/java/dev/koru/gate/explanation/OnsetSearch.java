package dev.koru.gate.explanation;

import dev.koru.gate.state.Finding;
import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;

/** Estimates when, after {@code startMillis}, the canaries' rate rose against that of the controls. */
record OnsetSearch(EventSeries canary, EventSeries control, long startMillis) {
    private static final double ONSET_SEARCH_GROWTH = 1.1;
    private static final int FINE_STEP_COUNT = 200;

    /** A rise with a smaller log likelihood ratio has no onset worth naming. */
    private static final double MIN_ONSET_STRENGTH = 5;

    /** The debounce distorts only large rises. A smaller one before the onset is more likely an error of the baseline. */
    private static final double MIN_RAMP_RATIO = 3;

    /** A candidate that begins just before the {@code eventCount}-th newest event of the searched interval. */
    private record Rise(int eventCount, long startMillis, double observedCount, double expectedCount) {
        double computeStrength() {
            return Finding.computeStrength(observedCount, expectedCount);
        }
    }

    OptionalLong findOnset() {
        return findFirstStep(findRise(canary.nowMillis() + 1, 0));
    }

    /** Like {@link #findOnset}, but ignores a rise that is too small for the debounce to distort. */
    OptionalLong findLargeOnset() {
        return findFirstStep(findLargeRise(canary.nowMillis() + 1));
    }

    /** The counted events of a large rise are a ramp, whose most likely step is late. */
    private OptionalLong findFirstStep(Optional<Rise> lastRise) {
        OptionalLong onsetMillis = OptionalLong.empty();
        for (Optional<Rise> rise = lastRise;
                rise.isPresent();
                rise = findLargeRise(rise.get().startMillis())) {
            onsetMillis = OptionalLong.of(rise.get().startMillis());
        }
        return onsetMillis;
    }

    private Optional<Rise> findLargeRise(long endMillis) {
        // Controls with few events by chance must not make an interval before the onset look like a rise.
        return findRise(endMillis, 1).filter(rise -> rise.observedCount() >= MIN_RAMP_RATIO * rise.expectedCount());
    }

    /** Returns the most likely rise that lasts until {@code endMillis}. */
    private Optional<Rise> findRise(long endMillis, double minControlLevel) {
        int maxCount = canary.timesMillis().length - canary.countSince(endMillis);
        IntStream coarseCounts =
                IntStream.iterate(maxCount, count -> count > 0, count -> (int) (count / ONSET_SEARCH_GROWTH));
        LongToDoubleFunction controlLevelSince =
                fromMillis -> Math.max(minControlLevel, computeControlLevel(fromMillis, endMillis));
        return selectStrongest(coarseCounts, endMillis, controlLevelSince)
                .flatMap(coarse -> {
                    // The noise of a level for each candidate would outweigh the few events between close ones.
                    double controlLevel = controlLevelSince.applyAsDouble(coarse.startMillis());
                    int stepSize = (int) Math.ceil(coarse.eventCount() * (ONSET_SEARCH_GROWTH - 1) / FINE_STEP_COUNT);
                    return selectStrongest(
                                    streamNeighbors(coarse, stepSize, maxCount), endMillis, fromMillis -> controlLevel)
                            .flatMap(fine -> selectStrongest(
                                    streamNeighbors(fine, 1, maxCount), endMillis, fromMillis -> controlLevel));
                })
                .filter(rise -> rise.computeStrength() > MIN_ONSET_STRENGTH);
    }

    private Optional<Rise> selectStrongest(
            IntStream eventCounts, long endMillis, LongToDoubleFunction controlLevelSince) {
        int laterCount = canary.countSince(endMillis);
        return eventCounts
                .mapToObj(count -> {
                    // A summary covers the second before it arrives.
                    long fromMillis = Math.max(startMillis, canary.timesMillis()[laterCount + count - 1] - 1000);
                    return new Rise(
                            count,
                            fromMillis,
                            canary.countSince(fromMillis) - laterCount,
                            canary.sumExpected(fromMillis, endMillis) * controlLevelSince.applyAsDouble(fromMillis));
                })
                .max(Comparator.comparingDouble(Rise::computeStrength));
    }

    /** Returns the event counts up to {@link #FINE_STEP_COUNT} steps away from that of {@code rise}. */
    private static IntStream streamNeighbors(Rise rise, int stepSize, int maxCount) {
        return IntStream.rangeClosed(-FINE_STEP_COUNT, FINE_STEP_COUNT)
                .map(step -> rise.eventCount() + step * stepSize)
                .filter(neighbor -> neighbor > 0 && neighbor <= maxCount);
    }

    private double computeControlLevel(long fromMillis, long toMillis) {
        return EvidenceBuilder.computeControlLevel(
                control.countBetween(fromMillis, toMillis), control.sumExpected(fromMillis, toMillis));
    }
}
