package dev.koru.agent.storage;

import com.google.protobuf.ByteString;
import dev.koru.runtime.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * The spool's records, and an index file of their sequence ranges. The index is written second, so a range that the records
 * lack was lost to damage, and not to an interrupted write. Methods block, and one thread calls them at a time. Blocks in
 * this class have wall-clock times.
 */
final class SpoolFile implements RecordWriter.Target<SpoolRecord> {
    static final String FILE_NAME = "spool";
    static final String INDEX_FILE_NAME = "spool-index";

    /** The saved blocks, with gaps for {@code lostCount} reports. */
    record Content(List<SpoolBlock> blocks, long lostCount, boolean readError) {}

    private final RecordFile recordFile;
    private final RecordFile indexFile;
    private List<SpoolBlock> indexedRanges = List.of();

    SpoolFile(Disk disk) {
        recordFile = new RecordFile(disk, FILE_NAME);
        indexFile = new RecordFile(disk, INDEX_FILE_NAME);
    }

    /**
     * Returns a gap for each lost range, and then the readable blocks. The cluster ignores a gap whose reports it has.
     *
     * @param endTimes returns the end of a record on the present wall clock
     * @param maxBytes above this size, the oldest blocks count as lost
     */
    Content readBlocks(ToLongFunction<SpoolRecord> endTimes, long maxBytes) throws IOException {
        Deque<SpoolBlock> blocks = new ArrayDeque<>();
        AtomicLong totalBytes = new AtomicLong();
        AtomicLong droppedBytes = new AtomicLong();
        RecordFile.Damage damage = recordFile
                .streamRecords(payload -> {
                    blocks.addLast(parseBlock(payload, endTimes));
                    totalBytes.addAndGet(blocks.getLast().getSizeBytes());
                    while (totalBytes.get() - droppedBytes.get() > maxBytes) {
                        droppedBytes.addAndGet(blocks.removeFirst().getSizeBytes());
                    }
                })
                .orElse(RecordFile.Damage.NONE);
        Map<Long, List<SpoolBlock>> blocksByBoot = blocks.stream()
                .sorted(Comparator.comparingLong(SpoolBlock::firstSequence))
                .collect(Collectors.groupingBy(SpoolBlock::bootId));
        List<SpoolBlock> ranges = new ArrayList<>();
        indexFile.streamRecords(payload -> ranges.add(parseBlock(payload, endTimes)));
        indexedRanges = List.copyOf(ranges);
        if (ranges.isEmpty() && damage.skippedBytes() + droppedBytes.get() > 0) {
            // The first release wrote no index. Any report before the last one of a boot may be lost.
            blocksByBoot.values().stream()
                    .map(bootBlocks -> bootBlocks.get(bootBlocks.size() - 1))
                    .map(last -> last.createGap(1, last.getEndSequence(), last.endMillis()))
                    .forEach(ranges::add);
        }
        List<SpoolBlock> result = new ArrayList<>();
        ranges.forEach(range -> result.addAll(findGaps(range, blocksByBoot.getOrDefault(range.bootId(), List.of()))));
        long lostCount = result.stream().mapToLong(SpoolBlock::reportCount).sum();
        result.addAll(blocks);
        return new Content(result, lostCount, damage.readError());
    }

    /** Like {@link #readBlocks}, but throws while the whole disk fails. */
    Content recoverBlocks(ToLongFunction<SpoolRecord> endTimes, long maxBytes) throws IOException {
        recordFile.checkDiskWritable();
        Content content = readBlocks(endTimes, maxBytes);
        recordFile.checkDiskWritable();
        return content;
    }

    @Override
    public void replaceRecords(List<? extends SpoolRecord> records) throws IOException {
        List<SpoolBlock> ranges = extendRanges(List.of(), records);
        if (!indexedRanges.isEmpty()) {
            // A crash before the last write must not leave the index with ranges that the compaction has dropped.
            indexFile.replaceRecords(toRecords(intersectRanges(ranges, indexedRanges)));
        }
        recordFile.replaceRecords(records);
        indexFile.replaceRecords(toRecords(ranges));
        indexedRanges = ranges;
    }

    @Override
    public void appendRecords(List<? extends SpoolRecord> records) throws IOException {
        recordFile.appendRecords(records);
        List<SpoolBlock> ranges = extendRanges(indexedRanges, records);
        indexFile.overwriteRecords(toRecords(ranges));
        indexedRanges = ranges;
    }

    private static List<SpoolBlock> findGaps(SpoolBlock range, List<SpoolBlock> sortedBlocks) {
        List<SpoolBlock> gaps = new ArrayList<>();
        long nextSequence = range.firstSequence();
        for (SpoolBlock block : sortedBlocks) {
            long endSequence = Math.min(block.firstSequence(), range.getEndSequence());
            if (nextSequence < endSequence) {
                long endMillis = Math.min(range.endMillis(), block.endMillis() - block.durationMillis());
                gaps.add(range.createGap(nextSequence, endSequence, endMillis));
            }
            nextSequence = Math.max(nextSequence, block.getEndSequence());
        }
        if (nextSequence < range.getEndSequence()) {
            gaps.add(range.createGap(nextSequence, range.getEndSequence(), range.endMillis()));
        }
        return gaps;
    }

    private static List<SpoolBlock> extendRanges(List<SpoolBlock> ranges, List<? extends SpoolRecord> records) {
        List<SpoolBlock> result = new ArrayList<>(ranges);
        for (SpoolRecord record : records) {
            SpoolBlock range = SpoolBlock.fromRecord(record).toGap();
            int lastIndex = result.size() - 1;
            if (lastIndex >= 0 && result.get(lastIndex).canMerge(range)) {
                result.set(lastIndex, result.get(lastIndex).merge(range));
            } else {
                result.add(range);
            }
        }
        return result;
    }

    private static List<SpoolBlock> intersectRanges(List<SpoolBlock> ranges, List<SpoolBlock> otherRanges) {
        List<SpoolBlock> result = new ArrayList<>();
        for (SpoolBlock range : ranges) {
            for (SpoolBlock other : otherRanges) {
                long startSequence = Math.max(range.firstSequence(), other.firstSequence());
                long endSequence = Math.min(range.getEndSequence(), other.getEndSequence());
                if (range.bootId() == other.bootId() && startSequence < endSequence) {
                    result.add(range.createGap(startSequence, endSequence, range.endMillis()));
                }
            }
        }
        return result;
    }

    private static List<SpoolRecord> toRecords(List<SpoolBlock> ranges) {
        return ranges.stream().map(range -> range.toRecord(0)).toList();
    }

    private static SpoolBlock parseBlock(ByteString payload, ToLongFunction<SpoolRecord> endTimes) throws IOException {
        SpoolRecord record = SpoolRecord.parseFrom(payload);
        return SpoolBlock.fromRecord(record).withEndMillis(endTimes.applyAsLong(record));
    }
}
