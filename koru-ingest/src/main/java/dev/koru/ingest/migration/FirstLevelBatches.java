package dev.koru.ingest.migration;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.protocol.report.ColumnReader;
import dev.koru.protocol.report.ReportColumn;
import dev.koru.protocol.report.SummaryColumn;
import dev.koru.protocol.wire.PackedColumns;
import java.util.List;

/** Unpacks the batches of feature level 1, which have fewer columns. */
public final class FirstLevelBatches {
    /** A summary had one flag for each of these counts, from the lowest bit. */
    private static final List<SummaryColumn> EVENT_FLAGS = List.of(
            SummaryColumn.TAKEOVER_COUNT,
            SummaryColumn.STUCK_COUNT,
            SummaryColumn.SAFETY_STOP_COUNT,
            SummaryColumn.PICK_FAILURE_COUNT);

    private FirstLevelBatches() {}

    public static void unpackSummaries(PackedColumns packed, ColumnReader<SummaryColumn> columns)
            throws InvalidProtocolBufferException {
        columns.unpackColumns(packed, SummaryColumn.INTERVAL_MILLIS.ordinal());
        for (int row = 0; row < columns.getRowCount(); row++) {
            columns.set(row, SummaryColumn.INTERVAL_MILLIS, columns.getLong(row, SummaryColumn.WORKING_MILLIS));
            for (int bit = 0; bit < EVENT_FLAGS.size(); bit++) {
                columns.set(row, EVENT_FLAGS.get(bit), (columns.getLong(row, SummaryColumn.FLAGS) >> bit) & 1);
            }
        }
    }

    public static void unpackReports(PackedColumns packed, ColumnReader<ReportColumn> columns)
            throws InvalidProtocolBufferException {
        columns.unpackColumns(packed, ReportColumn.METRIC_NAMES_INDEX.ordinal());
    }
}
