package dev.koru.ingest.state;

import dev.koru.protocol.report.ColumnReader;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricNames;
import java.util.List;

/**
 * The unpacked rows of a summary or report batch.
 *
 * @param <C> the columns
 * @param payload the variable-length parts of the rows, concatenated
 */
@SuppressWarnings("ArrayRecordComponent")
record BatchRows<C extends Enum<C>>(
        ColumnReader<C> columns, int modelCount, List<MetricNames> metricNames, byte[] payload) {
    /** Throws {@link IllegalArgumentException} unless each row refers to a model, to names and to bytes that exist. */
    void checkReferences(C modelIndex, C namesIndex, C sizeBytes) {
        long totalBytes = 0;
        for (int row = 0; row < columns.getRowCount(); row++) {
            HealthReport.checkRange("an index of model_ids", columns.getLong(row, modelIndex), modelCount - 1L);
            HealthReport.checkRange(
                    "an index of metric_names", columns.getLong(row, namesIndex), metricNames.size() - 1L);
            totalBytes += Integer.toUnsignedLong(columns.getInt(row, sizeBytes));
        }
        if (totalBytes != payload.length) {
            throw new IllegalArgumentException("the rows have " + payload.length + " bytes, expected " + totalBytes);
        }
    }

    int countNames(int row, C namesIndex) {
        return metricNames.get(columns.getInt(row, namesIndex)).names().size();
    }
}
