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

    private final ReportBatch.Builder batch = ReportBatch.newBuilder();
    private byte[] reports = new byte[0];
    private int reportBytes;

    public void addBlock(int robotId, long currentBootId, int waitMillis, ReportBlock block) {
        int sizeBytes = block.getReports().size();
        batch.addRobotIds(robotId)
                .addEarlierBoots(block.getBootId() != currentBootId)
                .addWaitMillis(waitMillis)
                .addSizeBytes(sizeBytes)
                .addSiteIds(block.getSiteId())
                .addBootIds(block.getBootId())
                .addFirstSequences(block.getFirstSequence())
                .addReportCounts(block.getReportCount())
                .addModelIndexes(getModelIndex(block.getModelId()))
                .addAgeMillis(block.getAgeMillis());
        if (reportBytes + sizeBytes > reports.length) {
            reports = Arrays.copyOf(reports, 2 * (reportBytes + sizeBytes));
        }
        block.getReports().copyTo(reports, reportBytes);
        reportBytes += sizeBytes;
    }

    @Override
    public int estimateSizeBytes() {
        return ROW_BYTES * batch.getRobotIdsCount() + reportBytes;
    }

    @Override
    public ByteString finishBatch() {
        return batch.addAllModelIds(getModelIds())
                .setReports(UnsafeByteOperations.unsafeWrap(reports, 0, reportBytes))
                .build()
                .toByteString();
    }
}
