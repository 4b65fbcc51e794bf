package dev.koru.gate.explanation;

import dev.koru.gate.experiment.SortedArrays;
import java.util.function.LongToDoubleFunction;

/**
 * The events of one arm until {@code nowMillis}, and the counts that its baselines predict.
 *
 * @param timesMillis newest first
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
record EventSeries(long[] timesMillis, LongToDoubleFunction expectedSince, long nowMillis) {
    int countSince(long sinceMillis) {
        return SortedArrays.countLeading(timesMillis.length, index -> timesMillis[index] >= sinceMillis);
    }

    int countBetween(long fromMillis, long toMillis) {
        return countSince(fromMillis) - countSince(toMillis);
    }

    double sumExpected(long fromMillis, long toMillis) {
        return expectedSince.applyAsDouble(fromMillis)
                - (toMillis > nowMillis ? 0 : expectedSince.applyAsDouble(toMillis));
    }
}
