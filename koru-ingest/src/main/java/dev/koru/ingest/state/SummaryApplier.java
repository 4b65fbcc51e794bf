package dev.koru.ingest.state;

import dev.koru.ingest.state.RobotRows.Field;
import dev.koru.protocol.report.ColumnReader;
import dev.koru.protocol.report.SummaryBatchWriter;
import dev.koru.protocol.report.SummaryColumn;
import dev.koru.protocol.wire.Batch;
import dev.koru.protocol.wire.SummaryBatch;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Applies one summary batch: deduplicates its summaries, passes them to the gate's monitor and advances the watermark. */
final class SummaryApplier {
    private final PartitionState state;
    private final RobotRows robotRows;
    private final SummaryBatch batch;
    private final ColumnReader<SummaryColumn> columns;
    private final int[] slots;
    private final long sealMillis;
    private final Set<Integer> refusedRobotIds = new TreeSet<>();
    private boolean gatewayFault;
    private long acceptedCount;
    private long lateCount;
    private long duplicateCount;

    SummaryApplier(PartitionState state, Batch envelope, SummaryBatch batch, BatchRows<SummaryColumn> rows) {
        this.state = state;
        this.batch = batch;
        robotRows = state.robots.rows;
        columns = rows.columns();
        slots = state.useSlots(envelope, columns.getRowCount(), row -> columns.getInt(row, SummaryColumn.ROBOT_ID));
        sealMillis = state.clockMillis - Integer.toUnsignedLong(envelope.getAgeMillis());
        gatewayFault = !state.hasGeneration(envelope);
    }

    ApplyResult applyBatch() {
        prefetchRobots();
        int[] waitMillis = applyRows();
        if (gatewayFault) {
            state.maskSilence();
        }
        // A full batch leaves later frames at the gateway, so only the arrival of its last frame is a safe watermark.
        state.gateways.recordBatch(
                batch.getGatewayBootId(),
                slots.length == 0 ? sealMillis : getArrivalMillis(slots.length - 1),
                state.clockMillis);
        state.monitor.advanceWatermark(state.gateways.getWatermarkMillis());
        return new ApplyResult("", refusedRobotIds, acceptedCount, lateCount, duplicateCount, waitMillis);
    }

    /** As in {@link ReportApplier}, the cache misses of this loop overlap. */
    private void prefetchRobots() {
        long checksum = 0;
        for (int row = 0; row < slots.length; row++) {
            if (slots[row] != RobotRows.NO_SLOT) {
                checksum += robotRows.touchSummaryFields(slots[row])
                        + state.monitor.touchRobot(columns.getInt(row, SummaryColumn.ROBOT_ID));
            }
        }
        state.prefetchChecksum = checksum;
    }

    /** Returns the wait of each summary. */
    private int[] applyRows() {
        int[] waitMillis = new int[slots.length];
        int summaryCount = 0;
        int changeIndex = 0;
        for (int row = 0; row < slots.length; row++) {
            boolean hasChange = changeIndex < batch.getChangesCount()
                    && batch.getChanges(changeIndex).getRowIndex() == row;
            if (!applyRow(
                    row,
                    hasChange ? batch.getChanges(changeIndex++) : SummaryBatch.ConnectionChange.getDefaultInstance())) {
                refusedRobotIds.add(columns.getInt(row, SummaryColumn.ROBOT_ID));
            }
            if (columns.getLong(row, SummaryColumn.SEQUENCE) != 0) {
                waitMillis[summaryCount++] = columns.getInt(row, SummaryColumn.WAIT_MILLIS);
            }
        }
        return Arrays.copyOf(waitMillis, summaryCount);
    }

    /** Returns false if the row is refused. */
    private boolean applyRow(int row, SummaryBatch.ConnectionChange change) {
        int slot = slots[row];
        long bootId = columns.getLong(row, SummaryColumn.BOOT_ID);
        long arrivalMillis = getArrivalMillis(row);
        gatewayFault |= change.getGatewayFault() || state.clockMillis - arrivalMillis > PartitionState.MAX_DELAY_MILLIS;
        if (slot == RobotRows.NO_SLOT) {
            return false;
        }
        // Frames from different gateways can overtake each other, so the one that arrived last describes the
        // connection.
        boolean sameGateway = robotRows.get(slot, Field.GATEWAY_BOOT_ID) == batch.getGatewayBootId();
        boolean isLatestFrame = !change.getDisconnected()
                && (sameGateway
                        || arrivalMillis >= robotRows.get(slot, Field.LAST_SEEN_MILLIS)
                        || robotRows.get(slot, Field.CONNECTION) == RobotRows.NEVER_CONNECTED);
        if (change.hasStatus() || !robotRows.isCurrentBoot(slot, bootId)) {
            BootState boot = updateBoot(row, change, isLatestFrame);
            if (boot == null) {
                return false;
            }
            if (!robotRows.isCurrentBoot(slot, bootId)) {
                boot.summarySequence = applySummary(row, boot.summarySequence);
                return true;
            }
        }
        if (!isLatestFrame || !sameGateway || robotRows.get(slot, Field.CONNECTION) != RobotRows.CONNECTED) {
            state.robots.getGroups().markChanged(state.robots.getRobot(slot));
        }
        if (isLatestFrame) {
            robotRows.set(slot, Field.CONNECTION, RobotRows.CONNECTED);
            robotRows.set(slot, Field.LAST_SEEN_MILLIS, arrivalMillis);
            robotRows.set(slot, Field.GATEWAY_BOOT_ID, batch.getGatewayBootId());
        } else if (sameGateway) {
            robotRows.set(slot, Field.CONNECTION, RobotRows.DISCONNECTED);
        }
        robotRows.set(slot, Field.SUMMARY_SEQUENCE, applySummary(row, robotRows.get(slot, Field.SUMMARY_SEQUENCE)));
        return true;
    }

    private @Nullable BootState updateBoot(int row, SummaryBatch.ConnectionChange change, boolean isLatestFrame) {
        RobotState robot = state.robots.getRobotForChange(slots[row]);
        BootState boot = robot.useBoot(columns.getLong(row, SummaryColumn.BOOT_ID));
        if (boot == null) {
            return null;
        }
        if (change.hasStatus()
                && (boot.status == null || change.getStatus().getSequence() >= boot.status.getSequence())) {
            boot.status = change.getStatus();
        }
        if (isLatestFrame) {
            robot.setCurrentBoot(boot, getArrivalMillis(row));
        }
        if (isLatestFrame && change.hasStatus() && boot.status != null) {
            robot.timeline = robot.timeline.withCurrentModel(
                    state.toEpochSeconds(getArrivalMillis(row)), boot.status.getRunningModelId());
        }
        return boot;
    }

    /** Returns the new highest sequence number of the row's boot. */
    private long applySummary(int row, long highestSequence) {
        long sequence = columns.getLong(row, SummaryColumn.SEQUENCE);
        if (sequence <= highestSequence) {
            duplicateCount += sequence == 0 ? 0 : 1;
            return highestSequence;
        }
        acceptedCount++;
        if (!scoreSummary(row) && state.robots.getRobot(slots[row]).cohortId != RobotState.NO_COHORT) {
            lateCount++;
        }
        return sequence;
    }

    private boolean scoreSummary(int row) {
        int flags = columns.getInt(row, SummaryColumn.FLAGS);
        return state.monitor.addSummary(
                columns.getInt(row, SummaryColumn.ROBOT_ID),
                getArrivalMillis(row) - Integer.toUnsignedLong(columns.getInt(row, SummaryColumn.AGE_MILLIS)),
                columns.getInt(row, SummaryColumn.WORKING_MILLIS),
                batch.getModelIds(columns.getInt(row, SummaryColumn.MODEL_INDEX)),
                columns.getInt(row, SummaryColumn.TAKEOVER_COUNT),
                columns.getInt(row, SummaryColumn.STUCK_COUNT),
                columns.getInt(row, SummaryColumn.SAFETY_STOP_COUNT),
                columns.getInt(row, SummaryColumn.PICK_FAILURE_COUNT),
                columns.getInt(row, SummaryColumn.PICK_ATTEMPT_COUNT),
                (flags & SummaryBatchWriter.CRASH_FLAG) != 0);
    }

    private long getArrivalMillis(int row) {
        return sealMillis - Integer.toUnsignedLong(columns.getInt(row, SummaryColumn.WAIT_MILLIS));
    }
}
