package dev.koru.ingest.segment;

import dev.koru.ingest.encoding.ByteReader;
import dev.koru.ingest.encoding.ByteWriter;
import dev.koru.ingest.proto.SegmentColumns;
import dev.koru.protocol.report.MetricNames;
import java.util.ArrayList;
import java.util.List;

/** What consecutive reports of a robot have in common. It holds names, so a segment is readable without the inventory. */
public record ReportStream(String robotName, String siteName, long bootId, long modelId, MetricNames metricNames) {
    static List<ReportStream> readAll(SegmentColumns columns) {
        ByteReader input = ByteReader.fromCompressed(columns.getStreams());
        ByteReader nameNumbers = ByteReader.fromCompressed(columns.getStreamNameNumbers());
        List<MetricNames> nameLists = MetricNames.parseTable(columns.getMetricNamesList());
        List<ReportStream> streams = new ArrayList<>();
        while (input.hasRemaining()) {
            String robotName = input.readString();
            String siteName = input.readString();
            long modelId = input.readVarint();
            MetricNames names = nameLists.get(nameNumbers.hasRemaining() ? nameNumbers.readInt() : 0);
            streams.add(new ReportStream(robotName, siteName, input.readVarint(), modelId, names));
        }
        return streams;
    }

    /** Omits the metric names, which many streams share. */
    void writeTo(ByteWriter output) {
        output.writeString(robotName);
        output.writeString(siteName);
        output.writeVarint(modelId);
        output.writeVarint(bootId);
    }
}
