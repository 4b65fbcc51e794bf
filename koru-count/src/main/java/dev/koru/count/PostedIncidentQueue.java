package dev.koru.count;

import dev.koru.count.proto.CounterSnapshot;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Restores the spacing of incidents that a server posts in batches. Each is released a fixed delay after it occurred. The
 * delay is the largest age seen lately, so a batch looks like neither a burst nor a pause. {@link PostedIncidentSchedule} replaces it from feature level 3. */
final class PostedIncidentQueue {
    /** An older incident is stale, and must not be added. */
    static final long MAX_DELAY_MILLIS = 1_800_000;

    /** Beyond this size, the oldest incidents are released early. */
    static final int MAX_SIZE = 100_000;

    static final Comparator<CounterSnapshot.PostedIncident> ORDER = Comparator.comparingLong(
                    CounterSnapshot.PostedIncident::getOccurredMillis)
            .thenComparingInt(CounterSnapshot.PostedIncident::getRobotId)
            .thenComparingInt(CounterSnapshot.PostedIncident::getMetricId)
            .thenComparingLong(CounterSnapshot.PostedIncident::getModelId)
            .thenComparingInt(CounterSnapshot.PostedIncident::getCohortId);

    private final PriorityQueue<CounterSnapshot.PostedIncident> incidents = new PriorityQueue<>(ORDER);
    private long delayMillis;
    private long delayExpiryMillis;

    void addIncident(CounterSnapshot.PostedIncident incident, long nowMillis) {
        long ageMillis = nowMillis - incident.getOccurredMillis();
        if (ageMillis >= delayMillis || nowMillis > delayExpiryMillis) {
            delayMillis = ageMillis;
            delayExpiryMillis = nowMillis + 2 * ageMillis;
        }
        incidents.add(incident);
    }

    void releaseIncidents(long nowMillis, Consumer<CounterSnapshot.PostedIncident> consumer) {
        while (!incidents.isEmpty()
                && (incidents.size() > MAX_SIZE
                        || incidents.element().getOccurredMillis() + delayMillis <= nowMillis)) {
            consumer.accept(incidents.remove());
        }
    }

    /** Removes the incidents that the debounce filter would merge with {@code first}. */
    void removeBurst(CounterSnapshot.PostedIncident first) {
        incidents.removeIf(incident -> isInBurst(incident, first));
    }

    static boolean isInBurst(CounterSnapshot.PostedIncident incident, CounterSnapshot.PostedIncident first) {
        return incident.getRobotId() == first.getRobotId()
                && incident.getMetricId() == first.getMetricId()
                && incident.getOccurredMillis() - first.getOccurredMillis() < Debounce.MAX_MILLIS;
    }

    long getOldestMillis() {
        return incidents.isEmpty() ? Long.MAX_VALUE : incidents.element().getOccurredMillis();
    }

    void saveState(CounterSnapshot.Builder state) {
        state.addAllPostedIncidents(incidents.stream().sorted(ORDER).toList())
                .setPostingDelayMillis(delayMillis)
                .setPostingDelayExpiryMillis(delayExpiryMillis);
    }

    void restoreState(CounterSnapshot state) {
        incidents.addAll(state.getPostedIncidentsList());
        delayMillis = state.getPostingDelayMillis();
        delayExpiryMillis = state.getPostingDelayExpiryMillis();
    }
}
