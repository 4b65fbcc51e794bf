package dev.koru.protocol.report;

import com.google.protobuf.ByteString;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.Summary;
import dev.koru.protocol.wire.SummaryBatch;

/** Builds a {@link SummaryBatch}. The gate counts a summary's events of one kind as one incident, so each is a flag. */
public final class SummaryBatchWriter extends BatchWriter {
    public static final int TAKEOVER_FLAG = 1;
    public static final int STUCK_FLAG = 2;
    public static final int SAFETY_STOP_FLAG = 4;
    public static final int PICK_FAILURE_FLAG = 8;
    /** A crash or a self-revert. */
    public static final int CRASH_FLAG = 16;

    private static final int ROW_BYTES = 24;

    private final SummaryBatch.Builder batch = SummaryBatch.newBuilder();
    private final ColumnWriter<SummaryColumn> columns = new ColumnWriter<>(SummaryColumn.class);

    public SummaryBatchWriter(long gatewayBootId) {
        batch.setGatewayBootId(gatewayBootId);
    }

    /** Adds the summaries and the status of {@code frame}. */
    public void addFrame(int robotId, long bootId, int waitMillis, ReportFrame frame) {
        if (frame.hasStatus()) {
            batch.addChanges(createChange().setStatus(frame.getStatus()));
        }
        if (frame.getSummariesCount() == 0) {
            addRow(robotId, bootId, waitMillis, Summary.getDefaultInstance());
        }
        for (int index = 0; index < frame.getSummariesCount(); index++) {
            addRow(robotId, bootId, waitMillis, frame.getSummaries(index));
        }
    }

    public void addDisconnection(int robotId, long bootId, int waitMillis, boolean gatewayFault) {
        batch.addChanges(createChange().setDisconnected(true).setGatewayFault(gatewayFault));
        addRow(robotId, bootId, waitMillis, Summary.getDefaultInstance());
    }

    @Override
    public int estimateSizeBytes() {
        return ROW_BYTES * (columns.getRowCount() + 2 * batch.getChangesCount());
    }

    @Override
    public ByteString finishBatch() {
        return batch.setColumns(columns.packColumns())
                .addAllModelIds(getModelIds())
                .build()
                .toByteString();
    }

    private SummaryBatch.ConnectionChange.Builder createChange() {
        return SummaryBatch.ConnectionChange.newBuilder().setRowIndex(columns.getRowCount());
    }

    private void addRow(int robotId, long bootId, int waitMillis, Summary summary) {
        columns.addRow()
                .set(SummaryColumn.ROBOT_ID, robotId)
                .set(SummaryColumn.BOOT_ID, bootId)
                .set(SummaryColumn.WAIT_MILLIS, waitMillis)
                .set(SummaryColumn.SEQUENCE, summary.getSequence())
                .set(SummaryColumn.MODEL_INDEX, getModelIndex(summary.getModelId()))
                .set(SummaryColumn.AGE_MILLIS, summary.getAgeMillis())
                .set(SummaryColumn.WORKING_MILLIS, summary.getWorkingMillis())
                .set(SummaryColumn.PICK_ATTEMPT_COUNT, summary.getPickAttemptCount())
                .set(
                        SummaryColumn.EVENT_FLAGS,
                        (summary.getTakeoverCount() > 0 ? TAKEOVER_FLAG : 0)
                                | (summary.getStuckCount() > 0 ? STUCK_FLAG : 0)
                                | (summary.getSafetyStopCount() > 0 ? SAFETY_STOP_FLAG : 0)
                                | (summary.getPickFailureCount() > 0 ? PICK_FAILURE_FLAG : 0)
                                | (summary.getCrashed() || summary.getSelfReverted() ? CRASH_FLAG : 0));
    }
}
