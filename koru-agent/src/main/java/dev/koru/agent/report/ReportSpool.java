package dev.koru.agent.report;

import com.google.protobuf.ByteString;
import dev.koru.agent.storage.AgentStorage;
import dev.koru.agent.storage.SpoolBlock;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.SequenceRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * The unacknowledged raw reports, in memory and mirrored to storage. Adjacent unsent blocks are merged, and the newest
 * is sent first. Above the capacity, the oldest unsent reports become gaps. Confined to the agent's event loop.
 */
public final class ReportSpool {
    private static final long MAX_CURRENT_AGE_MILLIS = 2000;
    /** Backlog leaves the rest of the bulk window to current blocks. */
    private static final int BACKLOG_WINDOW_BYTES = RobotLimits.BULK_WINDOW_BYTES * 5 / 6;

    /** The range of a backlog's random delay grows by one millisecond per byte, up to this limit. */
    private static final long MAX_BACKLOG_DELAY_MILLIS = 10_000;

    /**
     * A frame takes no further block above this size. With the last block, the summaries and one held order, it stays within
     * {@link RobotLimits#MAX_FRAME_BYTES}. The bulk window does not bound the size, because it ignores names.
     */
    private static final int MAX_BLOCK_BYTES_PER_FRAME = 24 * 1024;

    private final AgentStorage storage;
    private final long capacityBytes;
    private final LongConsumer saveListener;
    private final Deque<SpoolBlock> unsentBlocks = new ArrayDeque<>(2);
    /** The blocks that exceeded the capacity. They merge, so they do not count against it. */
    private final Deque<SpoolBlock> unsentGaps = new ArrayDeque<>(0);

    private final List<SentBlock> sentBlocks = new ArrayList<>(2);
    private final List<ForeignBlock> unsavedForeignBlocks = new ArrayList<>(0);

    /** The last block of this boot has these. */
    private long bootId;

    private long lastSequence;
    private long unsentBytes;
    private long backlogStartMillis = Long.MIN_VALUE;
    private int usedWindowBytes;
    private SpoolBlock.Site firstSite = SpoolBlock.Site.UNKNOWN;
    private boolean sitesDurable;
    private boolean frameFull;

    private record SentBlock(SpoolBlock block, int cost) {}

    /** {@code precedingSequence} is that of the last report of this boot before the block was added. */
    private record ForeignBlock(long bootId, long precedingSequence, Runnable onDurable) {}

    /** {@code saveListener} receives a sequence number through which the reports of this boot are durable, here or in the cluster. */
    public ReportSpool(AgentStorage storage, long capacityBytes, LongConsumer saveListener) {
        this.saveListener = saveListener;
        this.storage = storage;
        this.capacityBytes = capacityBytes;
        storage.loadBlocks(this::enqueueSavedBlocks, this::recoverBlocks);
    }

    /** Returns the number of unacknowledged reports, including those in gaps. */
    public long getReportCount() {
        return listBlocks().stream().mapToLong(SpoolBlock::reportCount).sum();
    }

    /** Returns the highest unacknowledged sequence number of a boot, or 0. */
    public long getLastSequence(long blockBootId) {
        return listBlocks().stream()
                .filter(block -> block.bootId() == blockBootId)
                .mapToLong(block -> block.firstSequence() + block.reportCount() - 1)
                .max()
                .orElse(0);
    }

    public void saveBlocks(Runnable onDurable) {
        storage.replaceBlocks(listBlocks(), onDurable);
    }

    void addBlock(SpoolBlock block) {
        enqueueBlock(block);
        long blockSequence = block.firstSequence() + block.reportCount() - 1;
        bootId = block.bootId();
        lastSequence = blockSequence;
        Runnable onDurable = () -> saveListener.accept(blockSequence);
        if (!storage.appendBlock(block, unsentBytes + usedWindowBytes, onDurable)) {
            saveBlocks(onDurable);
        }
    }

    /** Adds a block whose sequence numbers are not those of this boot. */
    void addForeignBlock(SpoolBlock block, Runnable onDurable) {
        enqueueBlock(block);
        ForeignBlock foreign = new ForeignBlock(block.bootId(), lastSequence, onDurable);
        unsavedForeignBlocks.add(foreign);
        saveBlocks(() -> confirmForeignBlock(foreign));
    }

    /**
     * Gives {@code site} to the blocks that have no site, and enables sending. The site selects the partition that
     * deduplicates a block, so the assignment is made durable first.
     */
    void assignFirstSite(SpoolBlock.Site site, Runnable onSendable) {
        firstSite = site;
        List<SpoolBlock> blocks = listBlocks();
        sitesDurable = blocks.stream().noneMatch(block -> block.site().equals(SpoolBlock.Site.UNKNOWN));
        if (!sitesDurable) {
            resetBlocks(
                    blocks.stream().map(block -> block.withDefaultSite(site)).toList());
            saveBlocks(() -> {
                sitesDurable = true;
                onSendable.run();
            });
        }
    }

    /** Marks as sent, and returns, the blocks that fit the bulk window and one frame, while {@code pacer} admits them. */
    List<ReportBlock> takeBlocks(long nowMillis, BlockPacer pacer) {
        List<ReportBlock> blocks = new ArrayList<>(1);
        int frameBytes = 0;
        ByteString names = ByteString.EMPTY;
        frameFull = false;
        while (sitesDurable && !frameFull && !(unsentBlocks.isEmpty() && unsentGaps.isEmpty())) {
            Deque<SpoolBlock> queue = unsentBlocks.isEmpty() ? unsentGaps : unsentBlocks;
            ReportBlock block = queue.getLast().toWire(nowMillis);
            int cost = RobotLimits.getBlockCost(block);
            boolean current = block.getAgeMillis() <= MAX_CURRENT_AGE_MILLIS;
            boolean delayed = block.getAgeMillis() > RobotLimits.LATE_AGE_MILLIS && nowMillis < backlogStartMillis;
            if (delayed || usedWindowBytes + cost > (current ? RobotLimits.BULK_WINDOW_BYTES : BACKLOG_WINDOW_BYTES)) {
                break;
            }
            // FrameEncoder omits names that equal the previous ones.
            int unnamedBytes =
                    block.getSerializedSize() - block.getMetricNames().size();
            if (!pacer.tryAdmitBlock(unnamedBytes, block.getAgeMillis() > RobotLimits.LATE_AGE_MILLIS, nowMillis)) {
                break;
            }
            unsentBytes -= unsentBlocks.isEmpty() ? 0 : queue.getLast().getSizeBytes();
            usedWindowBytes += cost;
            sentBlocks.add(new SentBlock(queue.removeLast(), cost));
            blocks.add(block);
            frameBytes += block.getMetricNames().equals(names) ? unnamedBytes : block.getSerializedSize();
            names = block.getMetricNames();
            frameFull = frameBytes >= MAX_BLOCK_BYTES_PER_FRAME;
        }
        Collections.reverse(blocks);
        return blocks;
    }

    /** Returns true if the size of a frame ended the last {@link #takeBlocks}. */
    boolean isFrameFull() {
        return frameFull;
    }

    void acknowledgeRange(SequenceRange range) {
        for (int index = 0; index < sentBlocks.size(); index++) {
            SpoolBlock block = sentBlocks.get(index).block();
            if (block.bootId() == range.getBootId()
                    && block.firstSequence() == range.getFirstSequence()
                    && block.reportCount() == range.getReportCount()) {
                usedWindowBytes -= sentBlocks.remove(index).cost();
                if (unsentBlocks.isEmpty()
                        && unsentGaps.isEmpty()
                        && storage.findFailure().isPresent()) {
                    confirmAcknowledgedReports();
                }
                return;
            }
        }
    }

    /** Marks all blocks as unsent. */
    void restartSending() {
        if (!sentBlocks.isEmpty()) {
            resetBlocks(listBlocks());
        }
    }

    /** Holds late blocks for a random time, so that a site's backlogs do not compete with its handshakes and summaries. */
    void delayBacklog(long nowMillis, RandomGenerator random) {
        backlogStartMillis = nowMillis + random.nextLong(1 + Math.min(unsentBytes, MAX_BACKLOG_DELAY_MILLIS));
    }

    /** A failing disk confirms nothing, so a client would declare the reports that the cluster has as a gap. */
    private void confirmAcknowledgedReports() {
        long acknowledgedSequence = sentBlocks.stream()
                .map(SentBlock::block)
                .filter(block -> block.bootId() == bootId)
                .mapToLong(block -> block.firstSequence() - 1)
                .reduce(lastSequence, Math::min);
        for (ForeignBlock foreign : List.copyOf(unsavedForeignBlocks)) {
            if (foreign.precedingSequence() <= acknowledgedSequence
                    && sentBlocks.stream().noneMatch(sent -> sent.block().bootId() == foreign.bootId())) {
                confirmForeignBlock(foreign);
            }
        }
        saveListener.accept(acknowledgedSequence);
    }

    private void confirmForeignBlock(ForeignBlock foreign) {
        if (unsavedForeignBlocks.remove(foreign)) {
            foreign.onDurable().run();
        }
    }

    /** Empties {@code blocks} one at a time, because merging copies them, and the heap has no room for two spools. */
    private void enqueueSavedBlocks(Queue<SpoolBlock> blocks) {
        while (!blocks.isEmpty()) {
            enqueueBlock(blocks.remove().withDefaultSite(firstSite));
        }
    }

    private void recoverBlocks(Queue<SpoolBlock> olderBlocks) {
        olderBlocks.addAll(unsentBlocks);
        unsentBlocks.clear();
        unsentBytes = 0;
        enqueueSavedBlocks(olderBlocks);
        boolean hasSite = !firstSite.equals(SpoolBlock.Site.UNKNOWN);
        sitesDurable = false;
        saveBlocks(() -> sitesDurable |= hasSite);
    }

    private List<SpoolBlock> listBlocks() {
        List<SpoolBlock> blocks = new ArrayList<>(unsentGaps);
        blocks.addAll(unsentBlocks);
        sentBlocks.forEach(sent -> blocks.add(sent.block()));
        blocks.sort(Comparator.comparingLong(SpoolBlock::endMillis).thenComparingLong(SpoolBlock::firstSequence));
        return blocks;
    }

    private void resetBlocks(List<SpoolBlock> blocks) {
        unsentBlocks.clear();
        unsentGaps.clear();
        sentBlocks.clear();
        unsentBytes = 0;
        usedWindowBytes = 0;
        blocks.forEach(this::enqueueBlock);
    }

    private void enqueueBlock(SpoolBlock block) {
        if (unsentBlocks.isEmpty() || unsentBlocks.getLast().durationMillis() < RobotLimits.LATE_AGE_MILLIS) {
            unsentBytes += mergeInto(unsentBlocks, block);
        } else {
            mergeLateBlock();
            unsentBlocks.addLast(block);
            unsentBytes += block.getSizeBytes();
        }
        while (unsentBytes > capacityBytes) {
            SpoolBlock oldest = unsentBlocks.removeFirst();
            unsentBytes -= oldest.getSizeBytes();
            mergeInto(unsentGaps, oldest.toGap());
        }
    }

    /** Reports join the large blocks of the backlog only once they are late, so that the timely ones can be sent first. */
    private void mergeLateBlock() {
        SpoolBlock recent = unsentBlocks.removeLast();
        SpoolBlock late = unsentBlocks.pollLast();
        if (late != null) {
            unsentBytes += mergeInto(unsentBlocks, late) - late.getSizeBytes();
        }
        unsentBlocks.addLast(recent);
    }

    /** Returns the growth of {@code queue} in bytes. */
    private static int mergeInto(Deque<SpoolBlock> queue, SpoolBlock block) {
        if (!queue.isEmpty() && queue.getLast().canMerge(block)) {
            queue.addLast(queue.removeLast().merge(block));
            return block.reports().size();
        }
        queue.addLast(block);
        return block.getSizeBytes();
    }
}
