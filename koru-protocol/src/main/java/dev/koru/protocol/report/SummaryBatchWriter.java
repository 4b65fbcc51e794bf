package dev.koru.protocol.report;

import com.google.protobuf.ByteString;
import dev.koru.protocol.wire.Attribution;
import dev.koru.protocol.wire.ComponentModel;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.Summary;
import dev.koru.protocol.wire.SummaryBatch;
import java.util.function.Predicate;

/** Builds a {@link SummaryBatch}. */
public final class SummaryBatchWriter extends BatchWriter {
    /** A crash or a self-revert. At feature level 1, the four lower bits stood for the four event count columns. */
    public static final int CRASH_FLAG = 16;

    public static final int STOPPED_FLAG = 32;
    public static final int UNCLEAN_RESTART_FLAG = 64;

    /** The summary is from a site of this partition, but the robot's connection belongs to another partition. */
    public static final int REROUTED_FLAG = 128;

    private static final int ROW_BYTES = 24;

    private final SummaryBatch.Builder batch = SummaryBatch.newBuilder();
    private final ColumnWriter<SummaryColumn> columns = new ColumnWriter<>(SummaryColumn.class);

    public SummaryBatchWriter(long gatewayBootId) {
        batch.setGatewayBootId(gatewayBootId);
    }

    /** Adds the summaries and the status of {@code frame}. */
    public void addFrame(int robotId, long bootId, int waitMillis, ReportFrame frame) {
        addFrame(robotId, bootId, waitMillis, frame, summary -> true);
    }

    /** Like the other overload. {@code needsCounts} is called for each summary that has counts, and selects those that keep them. */
    public void addFrame(int robotId, long bootId, int waitMillis, ReportFrame frame, Predicate<Summary> needsCounts) {
        if (frame.hasStatus()) {
            batch.addChanges(
                    createChange().setStatus(frame.getStatus()).setStatusDelayMillis(frame.getStatusDelayMillis()));
        }
        if (frame.getSummariesCount() == 0) {
            addRow(robotId, bootId, waitMillis, Summary.getDefaultInstance(), 0);
        }
        for (int index = 0; index < frame.getSummariesCount(); index++) {
            addCounts(frame.getSummaries(index), needsCounts);
            addRow(robotId, bootId, waitMillis, frame.getSummaries(index), 0);
        }
    }

    /** See {@link #REROUTED_FLAG}. */
    public void addReroutedSummary(int robotId, long bootId, int waitMillis, Summary summary) {
        addCounts(summary, rerouted -> true);
        addRow(robotId, bootId, waitMillis, summary, REROUTED_FLAG);
    }

    public void addDisconnection(int robotId, long bootId, int waitMillis, boolean gatewayFault) {
        batch.addChanges(createChange().setDisconnected(true).setGatewayFault(gatewayFault));
        addRow(robotId, bootId, waitMillis, Summary.getDefaultInstance(), 0);
    }

    @Override
    public int estimateSizeBytes() {
        return ROW_BYTES * (columns.getRowCount() + 2 * (batch.getChangesCount() + batch.getCountedRowsCount()))
                + getPayloadBytes();
    }

    @Override
    public ByteString finishBatch() {
        return batch.setColumns(columns.packColumns())
                .addAllModelIds(getModelIds())
                .putAllAttributions(getAttributions())
                .addAllMetricNames(getMetricNames())
                .setMetrics(getPayload())
                .build()
                .toByteString();
    }

    private SummaryBatch.ConnectionChange.Builder createChange() {
        return SummaryBatch.ConnectionChange.newBuilder().setRowIndex(columns.getRowCount());
    }

    private void addCounts(Summary summary, Predicate<Summary> needsCounts) {
        if (summary.hasActivationCounts() && needsCounts.test(summary)) {
            batch.addCountedRows(SummaryBatch.CountedRow.newBuilder()
                    .setRowIndex(columns.getRowCount())
                    .setCounts(summary.getActivationCounts()));
        }
    }

    /** The signal of another component than "main" has only that one in its attribution. */
    private int getModelIndex(Summary summary) {
        if (summary.getComponent().isEmpty()) {
            return getModelIndex(summary.getModelId(), summary.getAttribution());
        }
        return getModelIndex(
                0,
                Attribution.newBuilder()
                        .addComponentModels(ComponentModel.newBuilder()
                                .setComponent(summary.getComponent())
                                .setModelId(summary.getModelId())
                                .setAttribution(summary.getAttribution()))
                        .build());
    }

    private void addRow(int robotId, long bootId, int waitMillis, Summary summary, int flags) {
        if (summary.getCohortNumber() != 0) {
            while (batch.getCohortNumbersCount() < columns.getRowCount()) {
                batch.addCohortNumbers(0);
            }
            batch.addCohortNumbers(summary.getCohortNumber());
        }
        columns.addRow()
                .set(SummaryColumn.ROBOT_ID, robotId)
                .set(SummaryColumn.BOOT_ID, bootId)
                .set(SummaryColumn.WAIT_MILLIS, waitMillis)
                .set(SummaryColumn.SEQUENCE, summary.getSequence())
                .set(SummaryColumn.MODEL_INDEX, getModelIndex(summary))
                .set(SummaryColumn.AGE_MILLIS, summary.getAgeMillis())
                .set(SummaryColumn.WORKING_MILLIS, summary.getWorkingMillis())
                .set(SummaryColumn.PICK_ATTEMPT_COUNT, summary.getPickAttemptCount())
                .set(
                        SummaryColumn.FLAGS,
                        flags
                                | (summary.getCrashed() || summary.getSelfReverted() ? CRASH_FLAG : 0)
                                | (summary.getStopped() ? STOPPED_FLAG : 0)
                                | (summary.getUncleanRestart() ? UNCLEAN_RESTART_FLAG : 0))
                .set(SummaryColumn.INTERVAL_MILLIS, summary.getIntervalMillis())
                .set(SummaryColumn.TAKEOVER_COUNT, summary.getTakeoverCount())
                .set(SummaryColumn.STUCK_COUNT, summary.getStuckCount())
                .set(SummaryColumn.SAFETY_STOP_COUNT, summary.getSafetyStopCount())
                .set(SummaryColumn.PICK_FAILURE_COUNT, summary.getPickFailureCount())
                .set(SummaryColumn.FIRST_REPORT_SEQUENCE, summary.getFirstReportSequence())
                .set(SummaryColumn.REPORT_COUNT, summary.getReportCount())
                .set(SummaryColumn.METRIC_NAMES_INDEX, getMetricNamesIndex(summary.getMetricNames()))
                .set(SummaryColumn.METRICS_BYTES, summary.getMetrics().size());
        appendPayload(summary.getMetrics());
    }
}
