package dev.koru.ingest.state;

import com.google.protobuf.ByteString;
import dev.koru.ingest.encoding.RangeSet;
import dev.koru.ingest.segment.EncodedBlock;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.ReportCodec;
import java.util.ArrayList;
import java.util.List;

/** Cuts a block that is partly a duplicate, or partly late, into uniform blocks. */
final class BlockSplitter {
    private BlockSplitter() {}

    /** Returns the parts of a valid {@code block} within {@code ranges}, cut where the age crosses {@code lateAgeMillis}. */
    static List<EncodedBlock> splitBlock(EncodedBlock block, List<RangeSet.Range> ranges, long lateAgeMillis) {
        if (block.isGap() || ranges.isEmpty()) {
            return ranges.stream()
                    .map(range -> new EncodedBlock(
                            range.first(),
                            (int) (range.last() - range.first() + 1),
                            block.ageMillis(),
                            ByteString.EMPTY))
                    .toList();
        }
        List<HealthReport> reports = new ArrayList<>();
        ReportCodec.decode(ByteString.copyFrom(block.bytes(), block.offset(), block.sizeBytes()), reports::add);
        long[] ages = computeAges(reports, block.ageMillis());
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
                            ReportCodec.encode(reports.subList(startIndex, index + 1))));
                    startIndex = index + 1;
                }
            }
        }
        return parts;
    }

    private static long[] computeAges(List<HealthReport> reports, long lastAgeMillis) {
        long[] ages = new long[reports.size()];
        long ageMillis = lastAgeMillis;
        for (int index = ages.length - 1; index >= 0; index--) {
            ages[index] = ageMillis;
            // Saturates, because the robot chooses lastAgeMillis.
            ageMillis = Math.max(ageMillis, ageMillis + reports.get(index).intervalMillis());
        }
        return ages;
    }
}
