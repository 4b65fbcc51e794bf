package dev.koru.controller.gate;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.wire.PartitionUpdate;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Parses the partitions' updates on its own thread, and passes them to the gates' event loop in order and in slices. So the gateways'
 * counters, and the decisions that follow them, wait for one slice instead of the whole backlog. Thread-safe.
 */
final class UpdateQueue {
    private static final Logger LOG = LoggerFactory.getLogger(UpdateQueue.class);

    /** A slice ends with the update that reaches this many rows, which take about 5 ms. */
    static final int SLICE_ROW_COUNT = 4096;

    /** About half a second of the gates' thread. */
    static final int CONGESTED_ROW_COUNT = 262_144;

    /** @param sentTimeMillis on this process's clock, like {@code dataTimeMillis} */
    record Entry(PartitionUpdate update, CountUpdate counts, long sentTimeMillis, long dataTimeMillis) {}

    private final Executor parser;
    private final Executor gateLoop;
    private final Consumer<Entry> consumer;
    private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
    private final AtomicLong rowCount = new AtomicLong();
    private final AtomicBoolean sliceScheduled = new AtomicBoolean();

    /** {@code consumer} runs on {@code gateLoop}. If it throws {@link IllegalArgumentException}, that update is ignored. */
    UpdateQueue(Executor parser, Executor gateLoop, Consumer<Entry> consumer) {
        this.parser = parser;
        this.gateLoop = gateLoop;
        this.consumer = consumer;
    }

    void addUpdate(PartitionUpdate update, long sentTimeMillis, long dataTimeMillis) {
        parser.execute(() -> {
            try {
                CountUpdate counts = CountUpdate.parseFrom(update.getCounts());
                rowCount.addAndGet(countRows(counts));
                entries.add(new Entry(update, counts, sentTimeMillis, dataTimeMillis));
                scheduleSlice();
            } catch (InvalidProtocolBufferException e) {
                logMalformedUpdate(update, e);
            }
        });
    }

    /** Returns whether the partitions must pause. Their next update then has each cohort and robot once, which bounds the queue. */
    boolean isCongested() {
        return rowCount.get() >= CONGESTED_ROW_COUNT;
    }

    private static long countRows(CountUpdate counts) {
        long robotCount = (long) counts.getRobotCountersCount() + counts.getScoredReportsCount();
        long count = 1 + counts.getCohortsCount() + robotCount;
        for (CountUpdate component : counts.getComponentUpdatesMap().values()) {
            count += component.getCohortsCount() + robotCount;
        }
        return count;
    }

    private static void logMalformedUpdate(PartitionUpdate update, Exception cause) {
        LOG.warn("Ignoring malformed counts of partition {}: {}", update.getPartitionId(), cause.getMessage());
    }

    private void scheduleSlice() {
        if (!sliceScheduled.getAndSet(true)) {
            gateLoop.execute(this::applySlice);
        }
    }

    private void applySlice() {
        long appliedCount = 0;
        while (appliedCount < SLICE_ROW_COUNT && !entries.isEmpty()) {
            Entry entry = entries.remove();
            appliedCount += countRows(entry.counts());
            try {
                consumer.accept(entry);
            } catch (IllegalArgumentException e) {
                logMalformedUpdate(entry.update(), e);
            }
        }
        rowCount.addAndGet(-appliedCount);
        sliceScheduled.set(false);
        if (!entries.isEmpty()) {
            scheduleSlice();
        }
    }
}
