package dev.koru.ingest.state;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.ingest.encoding.RangeSet;
import dev.koru.ingest.segment.EncodedBlock;
import dev.koru.ingest.segment.ReportStream;
import dev.koru.ingest.state.RobotRows.Field;
import dev.koru.protocol.report.ColumnReader;
import dev.koru.protocol.report.ReportBatchWriter;
import dev.koru.protocol.report.ReportColumn;
import dev.koru.protocol.report.ReportCursor;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Batch;
import dev.koru.protocol.wire.ReportBatch;
import dev.koru.protocol.wire.ReportCounts;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Applies one report batch: stores and counts the reports whose sequence numbers are new, and flags the late ones. */
final class ReportApplier {

    private static final long MAX_SEQUENCE = 1L << 62;

    private final PartitionState state;
    private final RobotRows robotRows;
    private final ReportBatch batch;
    private final ColumnReader<ReportColumn> columns;
    private final byte[] reports;
    private final ReportCursor cursor;
    private final int[] slots;
    private final long batchAgeMillis;
    private final long epochMillis;

    ReportApplier(PartitionState state, Batch envelope, ReportBatch batch, long epochMillis)
            throws InvalidProtocolBufferException {
        this.state = state;
        this.batch = batch;
        this.epochMillis = epochMillis;
        robotRows = state.robots.rows;
        reports = batch.getReports().toByteArray();
        cursor = new ReportCursor(reports);
        columns = state.reportColumns;
        BatchColumns.unpackBatch(batch, columns);
        slots = state.useSlots(envelope, columns.getRowCount(), row -> columns.getInt(row, ReportColumn.ROBOT_ID));
        batchAgeMillis = Integer.toUnsignedLong(envelope.getAgeMillis());
    }

    ApplyResult applyBatch() {
        prefetchRobots();
        ReportCounts before = ReportCounters.toCounts(state.totals, 0);
        Set<Integer> refusedRobotIds = applyRows();
        ReportCounts after = ReportCounters.toCounts(state.totals, 0);
        return new ApplyResult(
                "",
                refusedRobotIds,
                after.getReportCount() - before.getReportCount(),
                after.getLateReportCount() - before.getLateReportCount(),
                after.getDuplicateReportCount() - before.getDuplicateReportCount(),
                ApplyResult.NO_WAITS);
    }

    /** A robot is visited once a second, so its state is never in the CPU cache. In this short loop the misses overlap. */
    private void prefetchRobots() {
        long checksum = 0;
        for (int slot : slots) {
            checksum += slot == RobotRows.NO_SLOT ? 0 : robotRows.touchBlockFields(slot);
        }
        state.prefetchChecksum = checksum;
    }

    /** Returns the ids of the robots that have a refused row. */
    private Set<Integer> applyRows() {
        Set<Integer> refusedRobotIds = new TreeSet<>();
        int offset = 0;
        for (int row = 0; row < slots.length; row++) {
            if (!applyRow(row, offset)) {
                refusedRobotIds.add(columns.getInt(row, ReportColumn.ROBOT_ID));
            }
            offset += columns.getInt(row, ReportColumn.SIZE_BYTES);
        }
        return refusedRobotIds;
    }

    /** Returns false, having stored nothing, if the row is refused. */
    private boolean applyRow(int row, int offset) {
        int slot = slots[row];
        EncodedBlock block = new EncodedBlock(
                columns.getLong(row, ReportColumn.FIRST_SEQUENCE),
                columns.getInt(row, ReportColumn.REPORT_COUNT),
                columns.getLong(row, ReportColumn.AGE_MILLIS),
                reports,
                offset,
                columns.getInt(row, ReportColumn.SIZE_BYTES));
        ReportCounters counters = new ReportCounters();
        long spanMillis =
                hasValidHeader(block, columns.getInt(row, ReportColumn.SITE_ID)) ? countReports(block, counters) : -1;
        if (slot == RobotRows.NO_SLOT || spanMillis < 0) {
            return false;
        }
        long timelyMillis = getMaxTimelyAge(row) - block.ageMillis();
        boolean partlyLate = timelyMillis >= 0 && timelyMillis < spanMillis;
        if (!partlyLate
                && robotRows.get(slot, Field.TAIL_BOOT_ID) == columns.getLong(row, ReportColumn.BOOT_ID)
                && robotRows.get(slot, Field.TAIL_NEXT_SEQUENCE) == block.firstSequence()) {
            robotRows.set(slot, Field.TAIL_NEXT_SEQUENCE, block.getLastSequence() + 1);
        } else {
            List<RangeSet.Range> newRanges = recordRange(row, block.firstSequence(), block.getLastSequence());
            if (newRanges == null) {
                return false;
            }
            if (partlyLate || !newRanges.contains(new RangeSet.Range(block.firstSequence(), block.getLastSequence()))) {
                storeParts(row, block, newRanges);
                return true;
            }
        }
        storeBlock(row, block, counters);
        return true;
    }

    /** Marks a range as stored. Returns the parts of it that are new, or null if the robot is at a limit. */
    private @Nullable List<RangeSet.Range> recordRange(int row, long first, long last) {
        RobotState robot = state.robots.getRobot(slots[row]);
        BootState boot = robot.useBoot(columns.getLong(row, ReportColumn.BOOT_ID));
        if (boot == null || !robot.canStoreRange(boot, first, last)) {
            return null;
        }
        List<RangeSet.Range> newRanges = boot.storedSequences.findMissingRanges(first, last);
        robot.addRange(boot, first, last);
        return newRanges;
    }

    private void storeParts(int row, EncodedBlock block, List<RangeSet.Range> newRanges) {
        ReportCounters duplicates = new ReportCounters();
        duplicates.duplicateReportCount = block.isGap() ? 0 : block.reportCount();
        for (EncodedBlock part : BlockSplitter.splitBlock(block, newRanges, getMaxTimelyAge(row))) {
            ReportCounters counters = new ReportCounters();
            countReports(part, counters);
            storeBlock(row, part, counters);
            duplicates.duplicateReportCount -= counters.reportCount;
        }
        addCounters(row, duplicates);
    }

    private void storeBlock(int row, EncodedBlock block, ReportCounters counters) {
        boolean late = block.ageMillis() > getMaxTimelyAge(row);
        if (block.isGap()) {
            counters.gapReportCount = block.reportCount();
        } else if (late) {
            counters.lateReportCount = block.reportCount();
        }
        addCounters(row, counters);
        state.openSegment.appendBlock(findStreamIndex(row), block, epochMillis - getMillisSinceArrival(row), late);
    }

    private void addCounters(int row, ReportCounters counters) {
        robotRows.addCounters(slots[row], counters);
        counters.addTo(state.totals, 0);
    }

    /** Continues the stream of the robot's last block if possible. */
    private int findStreamIndex(int row) {
        int slot = slots[row];
        long firstStreamNumber = state.openSegment.getFirstStreamNumber();
        long bootId = columns.getLong(row, ReportColumn.BOOT_ID);
        int siteId = columns.getInt(row, ReportColumn.SITE_ID);
        long modelId = batch.getModelIds(columns.getInt(row, ReportColumn.MODEL_INDEX));
        if (robotRows.get(slot, Field.STREAM_NUMBER) < firstStreamNumber
                || robotRows.get(slot, Field.STREAM_BOOT_ID) != bootId
                || robotRows.get(slot, Field.STREAM_SITE_ID) != siteId
                || robotRows.get(slot, Field.STREAM_MODEL_ID) != modelId) {
            RobotState robot = state.robots.getRobot(slot);
            int streamIndex = state.openSegment.addStream(
                    robot.id, new ReportStream(robot.name, state.getSiteName(siteId), bootId, modelId));
            robotRows.set(slot, Field.STREAM_NUMBER, firstStreamNumber + streamIndex);
            robotRows.set(slot, Field.STREAM_BOOT_ID, bootId);
            robotRows.set(slot, Field.STREAM_SITE_ID, siteId);
            robotRows.set(slot, Field.STREAM_MODEL_ID, modelId);
        }
        return (int) (robotRows.get(slot, Field.STREAM_NUMBER) - firstStreamNumber);
    }

    private long getMillisSinceArrival(int row) {
        return batchAgeMillis + Integer.toUnsignedLong(columns.getInt(row, ReportColumn.WAIT_MILLIS));
    }

    /** Returns the highest age in milliseconds, on arrival at the gateway, of a report that is not late now. */
    private long getMaxTimelyAge(int row) {
        return columns.getInt(row, ReportColumn.EARLIER_BOOT) != 0
                ? -1
                : RobotLimits.LATE_AGE_MILLIS - getMillisSinceArrival(row);
    }

    private boolean hasValidHeader(EncodedBlock block, int siteId) {
        return block.firstSequence() > 0
                && block.firstSequence() <= MAX_SEQUENCE
                && block.reportCount() > 0
                && block.ageMillis() >= 0
                && (block.isGap() || block.reportCount() <= RobotLimits.MAX_REPORTS_PER_BLOCK)
                && (siteId == ReportBatchWriter.REMOVED_SITE_ID || state.hasSite(siteId));
    }

    /** Returns the time from the end of the block's first report to the end of its last, or -1 if it is malformed. */
    private long countReports(EncodedBlock block, ReportCounters counters) {
        cursor.selectRange(block.offset(), block.sizeBytes());
        int reportCount = block.isGap() ? 0 : block.reportCount();
        long spanMillis = 0;
        try {
            for (int index = 0; index < reportCount; index++) {
                cursor.readReport();
                counters.addReport(cursor);
                spanMillis += index == 0 ? 0 : cursor.getIntervalMillis();
            }
        } catch (IllegalArgumentException e) {
            return -1;
        }
        return cursor.hasRemaining() ? -1 : spanMillis;
    }
}
