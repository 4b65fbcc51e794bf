package dev.koru.ingest.state;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.protocol.report.ColumnReader;
import dev.koru.protocol.report.ReportBatchWriter;
import dev.koru.protocol.report.ReportColumn;
import dev.koru.protocol.report.SummaryColumn;
import dev.koru.protocol.wire.ReportBatch;
import dev.koru.protocol.wire.SummaryBatch;

/** Unpacks the columns of a batch and checks that they are consistent, before any of its rows is applied. */
final class BatchColumns {
    private BatchColumns() {}

    static void unpackBatch(SummaryBatch batch, ColumnReader<SummaryColumn> columns)
            throws InvalidProtocolBufferException {
        columns.unpackColumns(batch.getColumns());
        for (int row = 0; row < columns.getRowCount(); row++) {
            checkModelIndex(columns.getInt(row, SummaryColumn.MODEL_INDEX), batch.getModelIdsCount());
        }
    }

    static void unpackBatch(ReportBatch batch, ColumnReader<ReportColumn> columns)
            throws InvalidProtocolBufferException {
        columns.unpackColumns(batch.getColumns());
        if (batch.getReportsChecksum() != ReportBatchWriter.computeChecksum(batch)) {
            throw new InvalidProtocolBufferException("reports_checksum does not match the content");
        }
        long totalBytes = 0;
        for (int row = 0; row < columns.getRowCount(); row++) {
            checkModelIndex(columns.getInt(row, ReportColumn.MODEL_INDEX), batch.getModelIdsCount());
            totalBytes += Integer.toUnsignedLong(columns.getInt(row, ReportColumn.SIZE_BYTES));
        }
        if (totalBytes != batch.getReports().size()) {
            throw new InvalidProtocolBufferException(
                    "reports has " + batch.getReports().size() + " bytes, expected " + totalBytes);
        }
    }

    private static void checkModelIndex(int index, int modelCount) throws InvalidProtocolBufferException {
        if (index < 0 || index >= modelCount) {
            throw new InvalidProtocolBufferException("model_ids has no index " + index);
        }
    }
}
