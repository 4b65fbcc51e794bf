package dev.koru.ingest.state;

import dev.koru.count.ActivationTracker;
import dev.koru.count.PartitionCounter;
import dev.koru.ingest.encoding.RangeSet;
import dev.koru.ingest.migration.ChangeListTimelines;
import dev.koru.ingest.migration.PartitionFeature;
import dev.koru.ingest.state.RobotRows.Field;
import dev.koru.protocol.Components;
import dev.koru.protocol.report.ColumnReader;
import dev.koru.protocol.report.MetricSummaryReader;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.report.SummaryBatchWriter;
import dev.koru.protocol.report.SummaryColumn;
import dev.koru.protocol.wire.ActivationCounts;
import dev.koru.protocol.wire.ActivationLog;
import dev.koru.protocol.wire.Attribution;
import dev.koru.protocol.wire.Batch;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.SummaryBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Applies one summary batch: deduplicates its summaries, passes them to the gate's counter and advances the watermark. */
final class SummaryApplier {
    private static final List<SummaryColumn> EVIDENCE_COLUMNS = List.of(
            SummaryColumn.WORKING_MILLIS,
            SummaryColumn.TAKEOVER_COUNT,
            SummaryColumn.STUCK_COUNT,
            SummaryColumn.SAFETY_STOP_COUNT,
            SummaryColumn.PICK_FAILURE_COUNT);

    private final PartitionState state;
    private final RobotRows robotRows;
    private final SummaryBatch batch;
    private final ColumnReader<SummaryColumn> columns;
    private final BatchRows<SummaryColumn> rows;
    private final EvidenceRecorder recorder;
    private final int[] slots;
    private final Attribution[] attributions;
    private final long sealMillis;
    private final Set<Integer> refusedRobotIds = new TreeSet<>();
    private int metricsOffset;

    /** Those of the current row. */
    private @Nullable ActivationCounts counts;

    private boolean gatewayFault;
    private long acceptedCount;
    private long lateCount;
    private long duplicateCount;

    SummaryApplier(PartitionState state, Batch envelope, SummaryBatch batch, BatchRows<SummaryColumn> rows) {
        this.state = state;
        this.batch = batch;
        attributions = EvidenceRecorder.listAttributions(batch.getAttributionsMap(), batch.getModelIdsCount());
        robotRows = state.robots.rows;
        this.rows = rows;
        recorder = new EvidenceRecorder(state, rows.metricNames());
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
        state.components.forEachCounter(counter -> {
            counter.setDeferredSilence(state.supports(PartitionFeature.DEFERRED_SILENCE));
            counter.advanceWatermark(state.gateways.getWatermarkMillis());
        });
        return new ApplyResult("", refusedRobotIds, acceptedCount, lateCount, duplicateCount, waitMillis);
    }

    /** As in {@link ReportApplier}, the cache misses of this loop overlap. */
    private void prefetchRobots() {
        long checksum = 0;
        int[] robotIds = new int[slots.length];
        for (int row = 0; row < slots.length; row++) {
            robotIds[row] = columns.getInt(row, SummaryColumn.ROBOT_ID);
            checksum += robotRows.touchSummaryFields(slots[row]);
        }
        for (ComponentCounters.Component component : state.components.listAll()) {
            checksum += component.counter().prefetchRobots(robotIds);
        }
        state.prefetchChecksum = checksum;
    }

    /** Returns the wait of each summary. */
    private int[] applyRows() {
        int[] waitMillis = new int[slots.length];
        int summaryCount = 0;
        int changeIndex = 0;
        int countsIndex = 0;
        for (int row = 0; row < slots.length; row++) {
            counts = countsIndex < batch.getCountedRowsCount()
                            && batch.getCountedRows(countsIndex).getRowIndex() == row
                    ? batch.getCountedRows(countsIndex++).getCounts()
                    : null;
            boolean hasChange = changeIndex < batch.getChangesCount()
                    && batch.getChanges(changeIndex).getRowIndex() == row;
            if (!applyRow(
                    row,
                    hasChange ? batch.getChanges(changeIndex++) : SummaryBatch.ConnectionChange.getDefaultInstance())) {
                refusedRobotIds.add(columns.getInt(row, SummaryColumn.ROBOT_ID));
            }
            metricsOffset += columns.getInt(row, SummaryColumn.METRICS_BYTES);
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
        if (slot == RobotRows.NO_SLOT || state.lacksCohort(getCohortNumber(row))) {
            return false;
        }
        if ((columns.getInt(row, SummaryColumn.FLAGS) & SummaryBatchWriter.REROUTED_FLAG) != 0) {
            return applyReroutedRow(row, bootId);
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

    /** Such a row says nothing about the robot's connection. Returns false if it is refused. */
    private boolean applyReroutedRow(int row, long bootId) {
        int slot = slots[row];
        if (robotRows.isCurrentBoot(slot, bootId)) {
            robotRows.set(slot, Field.SUMMARY_SEQUENCE, applySummary(row, robotRows.get(slot, Field.SUMMARY_SEQUENCE)));
            return true;
        }
        state.robots.reclaimBoot(slot, bootId);
        BootState boot = state.robots.getRobotForChange(slot).useBoot(bootId);
        if (boot != null) {
            boot.summarySequence = applySummary(row, boot.summarySequence);
        }
        return boot != null;
    }

    private @Nullable BootState updateBoot(int row, SummaryBatch.ConnectionChange change, boolean isLatestFrame) {
        RobotState robot = state.robots.getRobotForChange(slots[row]);
        if (robot.cohortId == RobotState.NO_COHORT && robot.getLastSeenMillis().isEmpty()) {
            // The gateway has not learned of a split or a move, so the robot must send the frame again.
            return null;
        }
        long bootId = columns.getLong(row, SummaryColumn.BOOT_ID);
        state.robots.reclaimBoot(robot.slot, bootId);
        BootState boot = robot.useBoot(bootId);
        if (boot == null) {
            return null;
        }
        if (change.hasStatus()
                && (boot.status == null || change.getStatus().getSequence() >= boot.status.getSequence())) {
            recordEndOfSilence(robot, change.getStatus(), getArrivalMillis(row));
            try (TimelineEditor editor = new TimelineEditor(robot)) {
                addMainStatus(row, robot, editor, change, isLatestFrame, boot.status == null && isLatestFrame);
                boot.status = recordActivations(robot, editor, bootId, change, getArrivalMillis(row));
            }
        }
        if (isLatestFrame) {
            robot.setCurrentBoot(boot, state.clockMillis);
        }
        state.robots.refreshActivationLogFlag(robot);
        if (!state.supports(PartitionFeature.TIMELINE_RUNS)
                && isLatestFrame
                && change.hasStatus()
                && boot.status != null) {
            RobotStatusPage.ModelChange status = ModelTimeline.createChange(
                    state.toEpochSeconds(getArrivalMillis(row)), boot.status.getRunningModelId(), robot.cohortId);
            robot.setTimeline(
                    robot.getTimeline().withChanges(changes -> ChangeListTimelines.addStatus(changes, status)));
        }
        return boot;
    }

    private void addMainStatus(
            int row,
            RobotState robot,
            TimelineEditor editor,
            SummaryBatch.ConnectionChange change,
            boolean isLatestFrame,
            boolean isNewBoot) {
        RobotStatus status = change.getStatus();
        if (state.supports(PartitionFeature.ORDERED_TIMELINE_EVIDENCE)) {
            long sendSeconds =
                    state.toEpochSeconds(getArrivalMillis(row) - Integer.toUnsignedLong(change.getStatusDelayMillis()));
            RobotStatus previousStatus = robot.getStatus();
            if (isNewBoot
                    && previousStatus != null
                    && previousStatus.getRunningModelId() != status.getKnownGoodModelId()) {
                state.findPastEpochSeconds(robot.getLastSeenMillis().orElseThrow())
                        .ifPresent(contactSeconds -> editor.openRuns(Components.MAIN)
                                .addFallback(previousStatus, contactSeconds, sendSeconds, robot.cohortId));
            }
            editor.openRuns(Components.MAIN)
                    .addOrderedStatus(
                            columns.getLong(row, SummaryColumn.BOOT_ID),
                            status,
                            sendSeconds,
                            state.toEpochSeconds(state.clockMillis),
                            robot.cohortId,
                            state.supports(PartitionFeature.RETAINED_BACKLOG_PERIODS));
            if (status.getStopping() && isLatestFrame) {
                editor.openRuns(Components.MAIN).addFallback(status, sendSeconds, sendSeconds + 1, robot.cohortId);
            }
        } else if (state.supports(PartitionFeature.TIMELINE_RUNS)) {
            editor.openRuns(Components.MAIN)
                    .addStatus(
                            state.toEpochSeconds(getArrivalMillis(row)),
                            state.toEpochSeconds(state.clockMillis),
                            status.getRunningModelId(),
                            robot.cohortId,
                            state.supports(PartitionFeature.OVERTAKEN_STATUSES));
        }
    }

    /** Returns the status to keep. */
    private RobotStatus recordActivations(
            RobotState robot,
            TimelineEditor editor,
            long bootId,
            SummaryBatch.ConnectionChange change,
            long arrivalMillis) {
        RobotStatus status = change.getStatus();
        long sendMillis = arrivalMillis - Integer.toUnsignedLong(change.getStatusDelayMillis());
        ActivationTimelines.addComponentStatuses(state, robot, editor, bootId, status, sendMillis);
        if (status.getActivationLog().getPeriodsCount() == 0) {
            return status;
        }
        ActivationTimelines.addLog(state, robot, editor, status.getActivationLog(), sendMillis);
        return status.toBuilder()
                .setActivationLog(ActivationLog.getDefaultInstance())
                .build();
    }

    private void recordEndOfSilence(RobotState robot, RobotStatus status, long arrivalMillis) {
        CanarySilence.findCurrentSilence(state, robot, state.toEpochMillis(arrivalMillis))
                .filter(silence -> silence.status().getRunningModelId() != status.getRunningModelId()
                        && silence.endMillis() - silence.startMillis() > RobotLimits.LATE_AGE_MILLIS)
                .ifPresent(silence -> robot.endedSilence = silence);
    }

    /** Returns the new highest sequence number of the row's boot. */
    private long applySummary(int row, long highestSequence) {
        long sequence = columns.getLong(row, SummaryColumn.SEQUENCE);
        if (sequence <= highestSequence) {
            duplicateCount += sequence == 0 ? 0 : 1;
            return highestSequence;
        }
        acceptedCount++;
        long endMillis = getArrivalMillis(row) - Integer.toUnsignedLong(columns.getInt(row, SummaryColumn.AGE_MILLIS));
        lateCount += endMillis < state.gateways.getWatermarkMillis() - RobotLimits.LATE_AGE_MILLIS ? 1 : 0;
        recorder.selectSource(
                slots[row],
                columns.getInt(row, SummaryColumn.ROBOT_ID),
                batch.getModelIds(columns.getInt(row, SummaryColumn.MODEL_INDEX)),
                attributions[columns.getInt(row, SummaryColumn.MODEL_INDEX)],
                columns.getInt(row, SummaryColumn.METRIC_NAMES_INDEX),
                getCohortNumber(row));
        if (getCounterFlags(row) != 0) {
            recorder.selectSignallingComponent();
        }
        // The time keeps the robot's departures out of the CPU cache. A flag concerns the robot's present cohort.
        if ((getCohortNumber(row) != 0 || state.toEpochMillis(endMillis) < state.robots.getLastDepartureEpochMillis())
                && getCounterFlags(row) == 0) {
            recorder.selectCohortAt(endMillis);
        }
        if (counts != null) {
            applyCountedSummary(row, counts, endMillis, highestSequence == 0);
        } else if (markScored(row, highestSequence == 0)) {
            scoreSummary(row, endMillis);
            recorder.extendActivation(
                    columns.getLong(row, SummaryColumn.BOOT_ID),
                    columns.getLong(row, SummaryColumn.FIRST_REPORT_SEQUENCE),
                    columns.getInt(row, SummaryColumn.REPORT_COUNT),
                    endMillis,
                    columns.getInt(row, SummaryColumn.WORKING_MILLIS));
        } else if (getCounterFlags(row) != 0) {
            recorder.addSummary(endMillis, 0, 0, 0, 0, 0, 0, 0, getCounterFlags(row));
        }
        return sequence;
    }

    /** The counts cover all reports since the previous ones, unless any of these has been scored. The summary then counts by itself. */
    private void applyCountedSummary(int row, ActivationCounts rowCounts, long endMillis, boolean isFirstOfBoot) {
        ActivationTracker activations = state.counter.getActivations();
        int robotId = columns.getInt(row, SummaryColumn.ROBOT_ID);
        long bootId = columns.getLong(row, SummaryColumn.BOOT_ID);
        int reportCount = columns.getInt(row, SummaryColumn.REPORT_COUNT);
        long nextSequence = rowCounts.getFirstReportSequence() + rowCounts.getReportCount();
        boolean isCurrent = robotRows.isCurrentBoot(slots[row], bootId) && !recorder.hasOtherCohort();
        long firstSequence = isCurrent
                ? activations.findFirstNewReport(robotId, bootId, rowCounts).orElse(0)
                : 0;
        if (firstSequence > 0
                && firstSequence < nextSequence
                && firstSequence <= nextSequence - reportCount
                && markRangeScored(row, firstSequence, nextSequence)) {
            recorder.addCounts(
                    bootId, rowCounts, endMillis, reportCount, columns.getInt(row, SummaryColumn.WORKING_MILLIS));
            if (reportCount > 0) {
                scoreSummary(row, endMillis);
            }
            recorder.finishSummary();
        } else if (reportCount == 0) {
            recordUnmatchedSummary(row, bootId, isFirstOfBoot);
        } else {
            if (markRangeScored(row, nextSequence - reportCount, nextSequence)) {
                scoreSummary(row, endMillis);
                recorder.publishScoredEvents(bootId, nextSequence - 1);
            }
            if (isCurrent) {
                activations.adoptCounts(robotId, bootId, rowCounts);
            }
        }
    }

    /** Returns false, and leaves the summary's other reports to the bulk lane, if that has already scored any of them. */
    private boolean markScored(int row, boolean isFirstOfBoot) {
        long bootId = columns.getLong(row, SummaryColumn.BOOT_ID);
        long first = columns.getLong(row, SummaryColumn.FIRST_REPORT_SEQUENCE);
        int reportCount = columns.getInt(row, SummaryColumn.REPORT_COUNT);
        if (first <= 0 || first > ReportApplier.MAX_SEQUENCE || reportCount <= 0) {
            recordUnmatchedSummary(row, bootId, isFirstOfBoot);
            return true;
        }
        return markRangeScored(row, first, first + reportCount);
    }

    /** Marks the reports from {@code first} until before {@code next}, unless any of them has been scored. */
    private boolean markRangeScored(int row, long first, long next) {
        long bootId = columns.getLong(row, SummaryColumn.BOOT_ID);
        return robotRows.tryExtendScoredRange(slots[row], bootId, first, next - first)
                || state.robots
                        .getRobotForChange(slots[row])
                        .markScoredIfNew(bootId, new RangeSet.Range(first, next - 1));
    }

    /** A summary without reports is a signal, or does not name them. Only the latter makes hasUnmatchedSummaries true. */
    private void recordUnmatchedSummary(int row, long bootId, boolean isFirstOfBoot) {
        boolean hasEvidence = EVIDENCE_COLUMNS.stream().anyMatch(column -> columns.getInt(row, column) != 0);
        if ((getCounterFlags(row) & PartitionCounter.UNCLEAN_RESTART) != 0
                || (state.supports(PartitionFeature.SIGNAL_ONLY_BOOTS) && isFirstOfBoot && !hasEvidence)) {
            state.robots.getRobotForChange(slots[row]).markScored(bootId, RobotState.SIGNAL_RANGE);
        } else if (state.supports(PartitionFeature.SIGNAL_ONLY_BOOTS)
                && hasEvidence
                && state.robots.getRobot(slots[row]).hasOnlySignals(bootId)) {
            state.robots.getRobotForChange(slots[row]).clearScoredRanges(bootId);
        }
    }

    private void scoreSummary(int row, long endMillis) {
        recorder.addSummary(
                endMillis,
                columns.getInt(row, SummaryColumn.INTERVAL_MILLIS),
                columns.getInt(row, SummaryColumn.WORKING_MILLIS),
                columns.getInt(row, SummaryColumn.TAKEOVER_COUNT),
                columns.getInt(row, SummaryColumn.STUCK_COUNT),
                columns.getInt(row, SummaryColumn.SAFETY_STOP_COUNT),
                columns.getInt(row, SummaryColumn.PICK_FAILURE_COUNT),
                columns.getInt(row, SummaryColumn.PICK_ATTEMPT_COUNT),
                getCounterFlags(row));
        MetricSummaryReader.readMetrics(
                rows.payload(),
                metricsOffset,
                columns.getInt(row, SummaryColumn.METRICS_BYTES),
                rows.countNames(row, SummaryColumn.METRIC_NAMES_INDEX),
                recorder);
    }

    private int getCohortNumber(int row) {
        return row < batch.getCohortNumbersCount() ? batch.getCohortNumbers(row) : 0;
    }

    private int getCounterFlags(int row) {
        int flags = columns.getInt(row, SummaryColumn.FLAGS);
        return ((flags & SummaryBatchWriter.CRASH_FLAG) == 0 ? 0 : PartitionCounter.CRASHED)
                | ((flags & SummaryBatchWriter.STOPPED_FLAG) == 0 ? 0 : PartitionCounter.STOPPED)
                | ((flags & SummaryBatchWriter.UNCLEAN_RESTART_FLAG) == 0 ? 0 : PartitionCounter.UNCLEAN_RESTART);
    }

    private long getArrivalMillis(int row) {
        return sealMillis - Integer.toUnsignedLong(columns.getInt(row, SummaryColumn.WAIT_MILLIS));
    }
}
