package dev.koru.gate.explanation;

import dev.koru.gate.state.WorkLog.Span;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Selects the times between a chart's points, so that each point's working time is known for both models. A span of the work
 * log is divided only if no robot switched in it, and its robots worked as much as in an adjacent span.
 *
 * @param spans adjacent, and the last one ends now
 * @param workSince the work of the charted cohorts from a time until now
 */
record ChartGrid(List<Span> spans, LongToDoubleFunction workSince) {
    private static final int POINT_COUNT = 30;
    private static final double MAX_WORK_CHANGE = 0.2;

    /** Robots pause for about this long before any reports its new model. */
    private static final long MAX_PAUSE_MILLIS = 3000;

    /** Returns ascending times from about {@code startMillis} until now, none of which precedes {@code minMillis}. */
    long[] listBoundaries(long minMillis, long startMillis) {
        long nowMillis = spans.get(spans.size() - 1).endMillis();
        long stepMillis = Math.max(1000, (nowMillis - startMillis) / POINT_COUNT + 1);
        List<Long> switchEdges = IntStream.range(1, spans.size())
                .filter(index ->
                        spans.get(index - 1).hasSwitch() != spans.get(index).hasSwitch())
                .mapToObj(index -> spans.get(index).startMillis())
                .toList();
        long[] times = LongStream.iterate(startMillis, time -> time < nowMillis, time -> time + stepMillis)
                .map(time -> switchEdges.stream()
                        .filter(edge -> 2 * Math.abs(edge - time) <= stepMillis)
                        .min(Comparator.comparingLong(edge -> Math.abs(edge - time)))
                        .orElseGet(() -> findDivisibleTime(time)))
                .filter(time -> time >= minMillis && time < nowMillis)
                .toArray();
        return LongStream.concat(
                        times.length == 0 ? LongStream.of(Math.min(startMillis, nowMillis)) : LongStream.of(times),
                        LongStream.of(nowMillis))
                .sorted()
                .distinct()
                .toArray();
    }

    private long findDivisibleTime(long timeMillis) {
        int index = 0;
        while (spans.get(index).endMillis() <= timeMillis) {
            index++;
        }
        Span span = spans.get(index);
        if (index + 1 < spans.size()
                && !span.hasSwitch()
                && spans.get(index + 1).hasSwitch()
                && span.endMillis() - timeMillis < Math.min(MAX_PAUSE_MILLIS, timeMillis - span.startMillis())) {
            return span.endMillis();
        }
        if (!span.hasSwitch() && (hasSimilarWork(index, index - 1) || hasSimilarWork(index, index + 1))) {
            return timeMillis;
        }
        return timeMillis - span.startMillis() <= span.endMillis() - timeMillis ? span.startMillis() : span.endMillis();
    }

    private boolean hasSimilarWork(int index, int otherIndex) {
        return otherIndex >= 0
                && otherIndex < spans.size()
                && Math.abs(computeWorkRate(index) - computeWorkRate(otherIndex))
                        <= MAX_WORK_CHANGE * computeWorkRate(index);
    }

    private double computeWorkRate(int index) {
        Span span = spans.get(index);
        return (workSince.applyAsDouble(span.startMillis()) - workSince.applyAsDouble(span.endMillis()))
                / (double) (span.endMillis() - span.startMillis());
    }
}
