package dev.koru.protocol.report;

import com.google.protobuf.ByteString;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.wire.ReportBatch;
import dev.koru.protocol.wire.ReportBatchOrBuilder;
import dev.koru.protocol.wire.ReportBlock;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.CRC32C;

/** Builds a {@link ReportBatch}. */
public final class ReportBatchWriter extends BatchWriter {
    /** Replaces the id of a site that a restore from backup has removed or reassigned. */
    public static final int REMOVED_SITE_ID = -1;

    /** In a batch, this id minus {@code i} stands for element {@code i} of {@code site_names}. */
    public static final int FIRST_NAMED_SITE_ID = -2;

    private static final int ROW_BYTES = 24;

    private final ReportBatch.Builder batch = ReportBatch.newBuilder();
    private final ColumnWriter<ReportColumn> columns = new ColumnWriter<>(ReportColumn.class);
    private final Map<ByteString, Integer> namedSiteIds = new LinkedHashMap<>();

    /** Returns the expected {@code reports_checksum} of {@code batch}. */
    public static int computeChecksum(ReportBatchOrBuilder batch) {
        CRC32C checksum = new CRC32C();
        checksum.update(batch.getReports().asReadOnlyByteBuffer());
        for (int index = ReportColumn.SIZE_BYTES.ordinal();
                index < batch.getColumns().getColumnsCount();
                index++) {
            checksum.update(batch.getColumns().getColumns(index).toByteArray());
        }
        return (int) checksum.getValue();
    }

    public void addBlock(int robotId, long currentBootId, int waitMillis, ReportBlock block, BlockTotals totals) {
        if (block.getCohortNumber() != 0) {
            while (batch.getCohortNumbersCount() < columns.getRowCount()) {
                batch.addCohortNumbers(0);
            }
            batch.addCohortNumbers(block.getCohortNumber());
        }
        columns.addRow()
                .set(ReportColumn.ROBOT_ID, robotId)
                .set(ReportColumn.EARLIER_BOOT, block.getBootId() == currentBootId ? 0 : 1)
                .set(ReportColumn.WAIT_MILLIS, waitMillis)
                .set(ReportColumn.SIZE_BYTES, block.getReports().size())
                .set(ReportColumn.SITE_ID, encodeSite(block))
                .set(ReportColumn.MODEL_INDEX, getModelIndex(block.getModelId(), block.getAttribution()))
                .set(ReportColumn.BOOT_ID, block.getBootId())
                .set(ReportColumn.FIRST_SEQUENCE, block.getFirstSequence())
                .set(ReportColumn.REPORT_COUNT, block.getReportCount())
                .set(ReportColumn.AGE_MILLIS, block.getAgeMillis())
                .set(ReportColumn.SPAN_MILLIS, totals.spanMillis())
                .set(ReportColumn.WORKING_MILLIS, totals.workingMillis())
                .set(ReportColumn.STUCK_COUNT, totals.stuckCount())
                .set(ReportColumn.SAFETY_STOP_COUNT, totals.safetyStopCount())
                .set(ReportColumn.TAKEOVER_COUNT, totals.takeoverCount())
                .set(ReportColumn.PICK_FAILURE_COUNT, totals.pickFailureCount())
                .set(ReportColumn.PICK_ATTEMPT_COUNT, totals.pickAttemptCount())
                .set(ReportColumn.METRIC_NAMES_INDEX, getMetricNamesIndex(block.getMetricNames()))
                .set(ReportColumn.SCORABLE, block.getScorable() ? 1 : 0);
        appendPayload(block.getReports());
    }

    @Override
    public int estimateSizeBytes() {
        return ROW_BYTES * columns.getRowCount() + getPayloadBytes();
    }

    @Override
    public ByteString finishBatch() {
        batch.setColumns(columns.packColumns())
                .addAllModelIds(getModelIds())
                .putAllAttributions(getAttributions())
                .addAllMetricNames(getMetricNames())
                .addAllSiteNames(namedSiteIds.keySet())
                .setReports(getPayload());
        return batch.setReportsChecksum(computeChecksum(batch)).build().toByteString();
    }

    private int encodeSite(ReportBlock block) {
        return block.getSiteId() != REMOVED_SITE_ID || block.getSiteName().isEmpty()
                ? StableIds.toSiteId(block.getSiteId())
                : namedSiteIds.computeIfAbsent(
                        block.getSiteName(), absent -> FIRST_NAMED_SITE_ID - namedSiteIds.size());
    }
}
