package dev.koru.ingest.state;

import com.google.protobuf.ByteString;
import dev.koru.ingest.encoding.RangeSet;
import dev.koru.ingest.segment.EncodedBlock;
import dev.koru.protocol.report.ReportCursor;
import java.util.ArrayList;
import java.util.List;

/** Cuts a block that is partly a duplicate, or partly late, into uniform blocks. */
final class BlockSplitter {
    private BlockSplitter() {}

    /** Returns the parts of a valid {@code block} within {@code ranges}, cut where the age crosses {@code lateAgeMillis}. */
    static List<EncodedBlock> splitBlock(EncodedBlock block, List<RangeSet.Range> ranges, long lateAgeMillis) {
        if (ranges.isEmpty()) {
            return List.of();
        }
        if (block.isGap()) {
            return ranges.stream()
                    .map(range -> new EncodedBlock(
                            range.first(),
                            (int) (range.last() - range.first() + 1),
                            block.ageMillis(),
                            ByteString.EMPTY))
                    .toList();
        }
        int[] offsets = new int[block.reportCount() + 1];
        long[] ages = indexReports(block, offsets);
        List<EncodedBlock> parts = new ArrayList<>();
        for (RangeSet.Range range : ranges) {
            int startIndex = (int) (range.first() - block.firstSequence());
            int lastIndex = (int) (range.last() - block.firstSequence());
            for (int index = startIndex; index <= lastIndex; index++) {
                if (index == lastIndex || (ages[index] > lateAgeMillis && ages[index + 1] <= lateAgeMillis)) {
                    parts.add(new EncodedBlock(
                            block.firstSequence() + startIndex,
                            index - startIndex + 1,
                            ages[index],
                            block.bytes(),
                            offsets[startIndex],
                            offsets[index + 1] - offsets[startIndex]));
                    startIndex = index + 1;
                }
            }
        }
        return parts;
    }

    /** Returns the age of each report, and fills {@code offsets} with the start of each and the end of the last. */
    private static long[] indexReports(EncodedBlock block, int[] offsets) {
        ReportCursor cursor = block.openCursor();
        long[] ages = new long[block.reportCount()];
        offsets[0] = block.offset();
        for (int index = 0; index < ages.length; index++) {
            ages[index] = cursor.readIntervalMillis();
            offsets[index + 1] = cursor.getOffset();
        }
        long ageMillis = block.ageMillis();
        for (int index = ages.length - 1; index >= 0; index--) {
            long intervalMillis = ages[index];
            ages[index] = ageMillis;
            // Saturates, because the robot chooses the block's age.
            ageMillis = Math.max(ageMillis, ageMillis + intervalMillis);
        }
        return ages;
    }
}
