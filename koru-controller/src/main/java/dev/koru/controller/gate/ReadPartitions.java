package dev.koru.controller.gate;

import dev.koru.gate.state.Conditions;
import dev.koru.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Tracks whether the gates have judged each partition's current counts. After an outage, these can hold a rollback. */
final class ReadPartitions {
    /** The time from fresh counts to the first grant. It covers the rules that run on a timer, and the delivery of their order. */
    private static final long REVIEW_MILLIS = 1000;

    private record Review(Map<Integer, Long> freshSinceMillis, long timeMillis) {}

    private final EventLoop gateLoop;
    private volatile Review lastReview = new Review(Map.of(), 0);

    ReadPartitions(EventLoop gateLoop) {
        this.gateLoop = gateLoop;
    }

    /** Call it on the gates' event loop, once they have run with the counts of {@code freshPartitionIds}. */
    void recordReview(Set<Integer> freshPartitionIds) {
        long nowMillis = gateLoop.getTimeMillis();
        Map<Integer, Long> previous = isCurrent(lastReview) ? lastReview.freshSinceMillis() : Map.of();
        Map<Integer, Long> next = new HashMap<>();
        freshPartitionIds.forEach(id -> next.put(id, previous.getOrDefault(id, nowMillis)));
        lastReview = new Review(next, nowMillis);
    }

    /** Thread-safe. */
    List<Integer> listUnreadPartitionIds(int partitionCount) {
        Review review = lastReview;
        return IntStream.range(0, partitionCount)
                .filter(id -> !isCurrent(review)
                        || review.freshSinceMillis().getOrDefault(id, Long.MAX_VALUE)
                                > review.timeMillis() - REVIEW_MILLIS)
                .boxed()
                .toList();
    }

    private boolean isCurrent(Review review) {
        return gateLoop.getTimeMillis() - review.timeMillis() <= Conditions.MAX_DATA_AGE_MILLIS;
    }
}
