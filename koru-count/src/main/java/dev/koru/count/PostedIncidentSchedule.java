package dev.koru.count;

import dev.koru.count.proto.CounterSnapshot;
import dev.koru.count.proto.CounterSnapshot.PostedIncident;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Restores the spacing of incidents that a server posts in batches. The late incidents of one metric that arrive within
 * seconds form a batch, and each is released the batch's largest age after it occurred. Timely incidents, other metrics
 * and later batches do not wait for it.
 */
final class PostedIncidentSchedule {
    /** A server may need several requests for one batch. */
    private static final long BATCH_MILLIS = 15_000;

    private static final Comparator<PostedIncident> RELEASE_ORDER =
            Comparator.comparingLong(PostedIncident::getReleaseMillis).thenComparing(PostedIncidentQueue.ORDER);

    /** A batch whose delay can still grow. */
    private static final class Batch {
        final PriorityQueue<PostedIncident> incidents = new PriorityQueue<>(PostedIncidentQueue.ORDER);
        final long endMillis;
        long delayMillis;

        Batch(long endMillis) {
            this.endMillis = endMillis;
        }
    }

    private final Map<Integer, Batch> batchesByMetricId = new TreeMap<>();
    private final PriorityQueue<PostedIncident> scheduled = new PriorityQueue<>(RELEASE_ORDER);

    /** Caches {@link #getOldestMillis}, which every update reads. */
    private OptionalLong oldestMillis = OptionalLong.empty();

    void addIncident(PostedIncident incident, long nowMillis) {
        oldestMillis = OptionalLong.empty();
        long ageMillis = nowMillis - incident.getOccurredMillis();
        if (ageMillis <= EventCounter.MAX_TIMELY_AGE_MILLIS) {
            scheduleIncident(incident, 0);
            return;
        }
        Batch batch =
                batchesByMetricId.computeIfAbsent(incident.getMetricId(), id -> new Batch(nowMillis + BATCH_MILLIS));
        batch.delayMillis = Math.max(batch.delayMillis, ageMillis);
        batch.incidents.add(incident);
    }

    void releaseIncidents(long nowMillis, Consumer<PostedIncident> consumer) {
        oldestMillis = OptionalLong.empty();
        for (Batch batch : batchesByMetricId.values()) {
            while (!batch.incidents.isEmpty()
                    && (nowMillis >= batch.endMillis
                            || batch.incidents.element().getOccurredMillis() + batch.delayMillis <= nowMillis)) {
                scheduleIncident(batch.incidents.remove(), batch.delayMillis);
            }
        }
        batchesByMetricId.values().removeIf(batch -> nowMillis >= batch.endMillis);
        while (!scheduled.isEmpty()
                && (scheduled.size() > PostedIncidentQueue.MAX_SIZE
                        || scheduled.element().getReleaseMillis() <= nowMillis)) {
            consumer.accept(scheduled.remove());
        }
    }

    /** Removes the incidents that the debounce filter would merge with {@code first}. */
    void removeBurst(PostedIncident first) {
        streamQueues().forEach(queue -> queue.removeIf(incident -> PostedIncidentQueue.isInBurst(incident, first)));
    }

    /** Returns when the oldest waiting incident occurred; {@link Long#MAX_VALUE} if there is none. */
    long getOldestMillis() {
        if (oldestMillis.isEmpty()) {
            oldestMillis = OptionalLong.of(streamQueues()
                    .flatMap(Collection::stream)
                    .mapToLong(PostedIncident::getOccurredMillis)
                    .min()
                    .orElse(Long.MAX_VALUE));
        }
        return oldestMillis.getAsLong();
    }

    void saveState(CounterSnapshot.Builder state) {
        batchesByMetricId.forEach((metricId, batch) -> state.addPostingBatchesBuilder()
                .setMetricId(metricId)
                .setDelayMillis(batch.delayMillis)
                .setEndMillis(batch.endMillis)
                .addAllIncidents(batch.incidents.stream()
                        .sorted(PostedIncidentQueue.ORDER)
                        .toList()));
        state.addAllScheduledIncidents(scheduled.stream().sorted(RELEASE_ORDER).toList());
    }

    void restoreState(CounterSnapshot state) {
        for (CounterSnapshot.PostingBatch saved : state.getPostingBatchesList()) {
            Batch batch = new Batch(saved.getEndMillis());
            batch.delayMillis = saved.getDelayMillis();
            batch.incidents.addAll(saved.getIncidentsList());
            batchesByMetricId.put(saved.getMetricId(), batch);
        }
        scheduled.addAll(state.getScheduledIncidentsList());
    }

    private void scheduleIncident(PostedIncident incident, long delayMillis) {
        scheduled.add(incident.toBuilder()
                .setReleaseMillis(incident.getOccurredMillis() + delayMillis)
                .build());
    }

    private Stream<PriorityQueue<PostedIncident>> streamQueues() {
        return Stream.concat(
                Stream.of(scheduled), batchesByMetricId.values().stream().map(batch -> batch.incidents));
    }
}
