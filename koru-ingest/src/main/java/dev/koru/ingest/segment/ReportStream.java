package dev.koru.ingest.segment;

import dev.koru.ingest.encoding.ByteReader;
import dev.koru.ingest.encoding.ByteWriter;
import dev.koru.ingest.proto.ComponentModelIds;
import dev.koru.ingest.proto.SegmentColumns;
import dev.koru.protocol.Components;
import dev.koru.protocol.report.MetricNames;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** What consecutive reports of a robot have in common. It holds names, so a segment is readable without the inventory. */
public record ReportStream(
        String robotName,
        String siteName,
        long bootId,
        long modelId,
        MetricNames metricNames,
        ComponentModelIds otherModels) {
    /** Creates the stream of a robot that has only the component "main". */
    public ReportStream(String robotName, String siteName, long bootId, long modelId, MetricNames metricNames) {
        this(robotName, siteName, bootId, modelId, metricNames, ComponentModelIds.getDefaultInstance());
    }

    /** Returns 0 if the robot had no model of {@code component}. */
    long getModelId(String component) {
        if (component.equals(Components.MAIN)) {
            return modelId;
        }
        int index = otherModels.getComponentsList().indexOf(component);
        return index < 0 ? 0 : otherModels.getModelIds(index);
    }

    static List<ReportStream> readAll(
            SegmentColumns columns, List<MetricNames> nameLists, List<ComponentModelIds> componentModels) {
        ByteReader input = ByteReader.fromCompressed(columns.getStreams());
        ByteReader nameNumbers = ByteReader.fromCompressed(columns.getStreamNameNumbers());
        ByteReader componentNumbers = ByteReader.fromCompressed(columns.getStreamComponentNumbers());
        List<ReportStream> streams = new ArrayList<>();
        while (input.hasRemaining()) {
            String robotName = input.readString();
            String siteName = input.readString();
            long modelId = input.readVarint();
            MetricNames names = nameLists.get(nameNumbers.hasRemaining() ? nameNumbers.readInt() : 0);
            int number = componentNumbers.hasRemaining() ? componentNumbers.readInt() : 0;
            ComponentModelIds otherModels =
                    number == 0 ? ComponentModelIds.getDefaultInstance() : componentModels.get(number - 1);
            streams.add(new ReportStream(robotName, siteName, input.readVarint(), modelId, names, otherModels));
        }
        return streams;
    }

    /** Passes the {@link KeyFilter} keys of a result of {@link #writeTo} to {@code keys}. */
    static void listKeys(ByteReader input, LongConsumer keys) {
        keys.accept(KeyFilter.hashName(input.readBytes(input.readInt())));
        keys.accept(KeyFilter.hashName(input.readBytes(input.readInt())));
        keys.accept(input.readVarint());
    }

    /** Omits the metric names and the other models, which many streams share. */
    void writeTo(ByteWriter output) {
        output.writeString(robotName);
        output.writeString(siteName);
        output.writeVarint(modelId);
        output.writeVarint(bootId);
    }
}
