package dev.koru.simulator.robot;

import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.SequenceRange;
import dev.koru.protocol.wire.Summary;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Credits a limited uplink with one copy of each summary and block that is acknowledged, and with its share of its frame's
 * overhead. Confined to the agent's event loop.
 */
final class StoredBytesMeter {
    private record BlockId(long bootId, long firstSequence) {}

    private final SiteUplink uplink;
    private final Map<BlockId, Double> blockBytes = new HashMap<>();
    private final NavigableMap<Long, Double> summaryBytes = new TreeMap<>();

    StoredBytesMeter(SiteUplink uplink) {
        this.uplink = uplink;
    }

    void recordFrame(ReportFrame frame, double wireBytes) {
        if (!uplink.isLimited()) {
            return;
        }
        double payloadBytes = frame.getBlocksList().stream()
                        .mapToDouble(ReportBlock::getSerializedSize)
                        .sum()
                + frame.getSummariesList().stream()
                        .mapToDouble(Summary::getSerializedSize)
                        .sum();
        for (ReportBlock block : frame.getBlocksList()) {
            blockBytes.put(
                    new BlockId(block.getBootId(), block.getFirstSequence()),
                    wireBytes * block.getSerializedSize() / payloadBytes);
        }
        for (Summary summary : frame.getSummariesList()) {
            summaryBytes.put(summary.getSequence(), wireBytes * summary.getSerializedSize() / payloadBytes);
        }
    }

    void recordAcknowledgement(Acknowledgement acknowledgement) {
        Map<Long, Double> summaries = summaryBytes.headMap(acknowledgement.getSummarySequence(), true);
        double bytes =
                summaries.values().stream().mapToDouble(Double::doubleValue).sum();
        summaries.clear();
        for (SequenceRange range : acknowledgement.getRangesList()) {
            Double stored = blockBytes.remove(new BlockId(range.getBootId(), range.getFirstSequence()));
            bytes += stored == null ? 0 : stored;
        }
        if (uplink.isLimited()) {
            uplink.addStoredBytes(bytes);
        }
    }
}
