package dev.koru.gateway;

import dev.koru.cluster.PartitionClient;
import dev.koru.protocol.report.BatchWriter;
import dev.koru.protocol.wire.Batch;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Batches the items of one lane of one partition in arrival order. The batches in flight are bounded in number and
 * size; items beyond them wait. Waiting items are bounded by each robot's credit and by {@link LaneItem#isObsolete}.
 */
final class Lane<W extends BatchWriter> {

    private static final long PURGE_PERIOD_MILLIS = 1000;

    /** Covers 1.6 s of periodic batches, or a round trip of 300 ms with urgent ones. */
    private static final int MAX_IN_FLIGHT_COUNT = 32;

    private static final int MAX_BATCH_BYTES = 256 << 10;

    private final IntSupplier windowBytes;
    private final EventLoop eventLoop;
    private final PartitionClient client;
    private final Supplier<W> writerFactory;
    private final BiFunction<IngestRequest.Builder, Batch, IngestRequest.Builder> bodySetter;
    private final Consumer<IngestResponse> responseListener;
    private final Queue<LaneItem<W>> items = new ConcurrentLinkedQueue<>();
    private volatile long generation;
    private int inFlightCount;
    private int inFlightBytes;
    private boolean isBlocked;

    private long purgeTimeMillis;

    Lane(
            IntSupplier windowBytes,
            EventLoop eventLoop,
            PartitionClient client,
            Supplier<W> writerFactory,
            BiFunction<IngestRequest.Builder, Batch, IngestRequest.Builder> bodySetter,
            Consumer<IngestResponse> responseListener) {
        this.windowBytes = windowBytes;
        this.eventLoop = eventLoop;
        this.client = client;
        this.writerFactory = writerFactory;
        this.bodySetter = bodySetter;
        this.responseListener = responseListener;
        this.purgeTimeMillis = eventLoop.getTimeMillis();
    }

    /** Any thread may add items. Adding does not wake the lane's event loop. */
    void addItem(LaneItem<W> item) {
        items.add(item);
    }

    /** Any thread may call it, before it adds items of that generation. Items of other generations are dropped. */
    void setGeneration(long generation) {
        this.generation = generation;
    }

    /** Sends the waiting items. With {@code sendsEmptyBatch}, sends a batch even if none is waiting. */
    void flush(boolean sendsEmptyBatch) {
        long nowMillis = eventLoop.getTimeMillis();
        boolean hasMore = !items.isEmpty() || sendsEmptyBatch;
        while (hasMore && canSend(MAX_IN_FLIGHT_COUNT)) {
            hasMore = sendBatch(nowMillis, false);
        }
        isBlocked = hasMore && inFlightBytes >= windowBytes.getAsInt();
        if (hasMore && nowMillis - purgeTimeMillis >= PURGE_PERIOD_MILLIS) {
            purgeTimeMillis = nowMillis;
            items.removeIf(item -> item.isObsolete(nowMillis - item.getArrivalMillis()));
        }
    }

    /** Sends one urgent batch, unless the partition is slow to answer the earlier ones. */
    void flushUrgently() {
        if (!items.isEmpty() && canSend(MAX_IN_FLIGHT_COUNT / 2)) {
            sendBatch(eventLoop.getTimeMillis(), true);
        }
    }

    private boolean canSend(int maxInFlightCount) {
        return generation != 0 && inFlightCount < maxInFlightCount && inFlightBytes < windowBytes.getAsInt();
    }

    /** Returns true if the batch was full. */
    private boolean sendBatch(long nowMillis, boolean urgent) {
        W writer = writerFactory.get();
        Map<EventLoop, List<LaneItem<W>>> itemsByOwner = new LinkedHashMap<>();

        long batchGeneration = generation;
        int maxBatchBytes = Math.min(MAX_BATCH_BYTES, windowBytes.getAsInt());
        while (writer.estimateSizeBytes() < maxBatchBytes
                && !items.isEmpty()
                && items.element().getGeneration() <= batchGeneration) {
            LaneItem<W> item = items.remove();
            long waitMillis = Math.max(0, nowMillis - item.getArrivalMillis());
            if (item.getGeneration() == batchGeneration && !item.isObsolete(waitMillis)) {
                item.writeTo(writer, (int) Math.min(waitMillis, Integer.MAX_VALUE));
                itemsByOwner
                        .computeIfAbsent(item.getSession().getEventLoop(), owner -> new ArrayList<>())
                        .add(item);
            }
        }
        Batch.Builder batch = Batch.newBuilder()
                .setGeneration(batchGeneration)
                .setUrgent(urgent)
                .setBody(writer.finishBatch());

        int sizeBytes = batch.getBody().size();
        inFlightCount++;
        inFlightBytes += sizeBytes;
        client.send(() -> createRequest(batch, nowMillis)).thenAccept(response -> {
            inFlightCount--;
            inFlightBytes -= sizeBytes;
            completeBatch(itemsByOwner, response);
            if (isBlocked) {
                flush(false);
            }
        });
        return writer.estimateSizeBytes() >= maxBatchBytes;
    }

    private IngestRequest.Builder createRequest(Batch.Builder batch, long sealMillis) {
        int ageMillis = (int) Math.min(eventLoop.getTimeMillis() - sealMillis, Integer.MAX_VALUE);
        return bodySetter.apply(
                IngestRequest.newBuilder(), batch.setAgeMillis(ageMillis).build());
    }

    private void completeBatch(Map<EventLoop, List<LaneItem<W>>> itemsByOwner, IngestResponse response) {
        responseListener.accept(response);
        itemsByOwner.forEach((owner, storedItems) -> owner.execute(() -> {
            long nowMillis = owner.getTimeMillis();
            for (LaneItem<W> item : storedItems) {
                RobotSession session = item.getSession();
                if (response.getStatus() == IngestResponse.Status.STATUS_OK
                        && !response.getRefusedRobotIdsList()
                                .contains(session.getPlacement().robotId())) {
                    item.onStored(response.getGateReachable(), nowMillis);
                } else {
                    session.close();
                }
            }
        }));
    }
}
