package dev.koru.protocol.report;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.koru.protocol.wire.ReportBatch;
import dev.koru.protocol.wire.ReportBlock;
import java.util.Arrays;

/** Builds a {@link ReportBatch}. */
public final class ReportBatchWriter extends BatchWriter {
    /** Replaces the id of a site that a restore from backup has removed. */
    public static final int REMOVED_SITE_ID = -1;

    private static final int ROW_BYTES = 24;

    private final ColumnWriter<ReportColumn> columns = new ColumnWriter<>(ReportColumn.class);
    private byte[] reports = new byte[0];
    private int reportBytes;

    public void addBlock(int robotId, long currentBootId, int waitMillis, ReportBlock block) {
        int sizeBytes = block.getReports().size();
        columns.addRow()
                .set(ReportColumn.ROBOT_ID, robotId)
                .set(ReportColumn.EARLIER_BOOT, block.getBootId() == currentBootId ? 0 : 1)
                .set(ReportColumn.WAIT_MILLIS, waitMillis)
                .set(ReportColumn.SIZE_BYTES, sizeBytes)
                .set(ReportColumn.SITE_ID, block.getSiteId())
                .set(ReportColumn.MODEL_INDEX, getModelIndex(block.getModelId()))
                .set(ReportColumn.BOOT_ID, block.getBootId())
                .set(ReportColumn.FIRST_SEQUENCE, block.getFirstSequence())
                .set(ReportColumn.REPORT_COUNT, block.getReportCount())
                .set(ReportColumn.AGE_MILLIS, block.getAgeMillis());
        if (reportBytes + sizeBytes > reports.length) {
            reports = Arrays.copyOf(reports, 2 * (reportBytes + sizeBytes));
        }
        block.getReports().copyTo(reports, reportBytes);
        reportBytes += sizeBytes;
    }

    @Override
    public int estimateSizeBytes() {
        return ROW_BYTES * columns.getRowCount() + reportBytes;
    }

    @Override
    public ByteString finishBatch() {
        return ReportBatch.newBuilder()
                .setColumns(columns.packColumns())
                .addAllModelIds(getModelIds())
                .setReports(UnsafeByteOperations.unsafeWrap(reports, 0, reportBytes))
                .build()
                .toByteString();
    }
}
