package dev.koru.ingest.segment;

import dev.koru.ingest.encoding.ByteReader;
import dev.koru.ingest.proto.ComponentModelIds;
import dev.koru.ingest.proto.RobotSumsFile;
import dev.koru.protocol.report.MetricNames;
import dev.koru.runtime.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The stored hourly sums of consecutive segments. They are by robot instead of by cohort, so that no later move, split or restore
 * can outdate them.
 */
record RobotSums(RobotSumsFile file) {
    static RobotSums parseFile(byte[] content) throws IOException {
        int sizeBytes = content.length - Checksums.BYTES;
        if (!Checksums.isValidRecord(ByteBuffer.wrap(content), 0, sizeBytes)) {
            throw new IOException("the checksum of the sums does not match their content");
        }
        return new RobotSums(RobotSumsFile.parser().parseFrom(content, 0, sizeBytes));
    }

    /** Returns whether all reports arrived within the window of {@code filter}. */
    boolean isWithinWindow(ReportFilter filter) {
        return filter.overlapsArrivals(file.getMinArrivalEpochMillis(), file.getMinArrivalEpochMillis())
                && filter.overlapsArrivals(file.getMaxArrivalEpochMillis(), file.getMaxArrivalEpochMillis());
    }

    /** Passes the rows that match {@code filter} to {@code consumer}, whatever its window. Their streams have no boot id. */
    void forEachRow(ReportFilter filter, BiConsumer<ReportStream, ReportSums> consumer) {
        List<MetricNames> nameLists =
                file.getMetricNamesList().stream().map(MetricNames::parseNames).toList();
        ByteReader keys = ByteReader.fromCompressed(file.getKeys());
        ByteReader sums = ByteReader.fromCompressed(file.getSums());
        while (keys.hasRemaining()) {
            String robotName = keys.readString();
            String siteName = keys.readString();
            long modelId = keys.readVarint();
            MetricNames names = nameLists.get(keys.readInt());
            ComponentModelIds otherModels = file.getComponentModels(keys.readInt());
            boolean late = keys.readByte() != 0;
            ReportStream stream = new ReportStream(robotName, siteName, 0, modelId, names, otherModels);
            ReportSums row = ReportSums.readFrom(sums, names, file.getMinArrivalEpochMillis());
            if (filter.matchesStream(stream) && filter.matchesLateFlag(late)) {
                consumer.accept(stream, row);
            }
        }
    }
}
