package dev.koru.ingest.state;

import com.google.protobuf.ByteString;
import dev.koru.ingest.encoding.RangeSet;
import dev.koru.ingest.migration.ChangeListTimelines;
import dev.koru.ingest.migration.PartitionFeature;
import dev.koru.ingest.proto.ComponentModelIds;
import dev.koru.ingest.proto.PartitionSnapshot.DeferredBlock;
import dev.koru.ingest.segment.EncodedBlock;
import dev.koru.ingest.segment.ReportStream;
import dev.koru.ingest.state.RobotRows.Field;
import dev.koru.protocol.report.BlockTotals;
import dev.koru.protocol.report.ColumnReader;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.ReportBatchWriter;
import dev.koru.protocol.report.ReportColumn;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Attribution;
import dev.koru.protocol.wire.Batch;
import dev.koru.protocol.wire.ReportBatch;
import dev.koru.protocol.wire.ReportCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Applies one report batch: stores and counts the reports whose sequence numbers are new, and flags the late ones. */
final class ReportApplier {

    static final long MAX_SEQUENCE = 1L << 62;

    /** After an outage of the partition, each connected robot's counts arrive within this time. */
    private static final long COUNTS_TIMEOUT_MILLIS = 3000;

    private final PartitionState state;
    private final RobotRows robotRows;
    private final ReportBatch batch;
    private final ColumnReader<ReportColumn> columns;
    private final byte[] reports;

    private final int[] slots;
    private final Attribution[] attributions;
    private final long batchAgeMillis;
    private final List<MetricNames> metricNames;
    private final int[] namesNumbers;
    /** Both are by model index. */
    private final ComponentModelIds[] otherModels;

    private final int[] componentNumbers;
    private final EvidenceRecorder recorder;
    private @Nullable ReadingSummer readings;

    /** By model index. */
    private final List<CriticalEventFilter> criticalFilters;

    ReportApplier(PartitionState state, Batch envelope, ReportBatch batch, BatchRows<ReportColumn> rows) {
        this.state = state;
        this.batch = batch;
        attributions = EvidenceRecorder.listAttributions(batch.getAttributionsMap(), batch.getModelIdsCount());
        metricNames = rows.metricNames();
        recorder = new EvidenceRecorder(state, metricNames);
        namesNumbers = new int[metricNames.size()];
        for (int index = 0; index < namesNumbers.length; index++) {
            namesNumbers[index] = state.openSegment.getNamesNumber(metricNames.get(index));
        }
        otherModels = new ComponentModelIds[attributions.length];
        componentNumbers = new int[attributions.length];
        criticalFilters = new ArrayList<>(attributions.length);
        for (int index = 0; index < attributions.length; index++) {
            otherModels[index] = listOtherModels(attributions[index]);
            componentNumbers[index] = state.openSegment.getComponentsNumber(otherModels[index]);
            criticalFilters.add(new CriticalEventFilter(state, batch.getModelIds(index), attributions[index]));
        }
        robotRows = state.robots.rows;
        reports = rows.payload();
        columns = rows.columns();
        slots = state.useSlots(envelope, columns.getRowCount(), row -> columns.getInt(row, ReportColumn.ROBOT_ID));
        batchAgeMillis = Integer.toUnsignedLong(envelope.getAgeMillis());
    }

    private ReadingSummer getReadingSummer() {
        if (readings == null) {
            readings = new ReadingSummer(state.metricTotals, metricNames, state.epochMillis);
        }
        return readings;
    }

    private static ComponentModelIds listOtherModels(Attribution attribution) {
        ComponentModelIds.Builder models = ComponentModelIds.newBuilder();
        attribution
                .getComponentModelsList()
                .forEach(model -> models.addComponents(model.getComponent()).addModelIds(model.getModelId()));
        return models.build();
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
            checksum += slot == RobotRows.NO_SLOT
                    ? 0
                    : robotRows.touchBlockFields(slot) + state.metricTotals.touchRobot(slot);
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
        EncodedBlock block = readBlock(row, offset);
        if (slot == RobotRows.NO_SLOT
                || !hasValidHeader(block, columns.getInt(row, ReportColumn.SITE_ID))
                || state.lacksCohort(getCohortNumber(row))) {
            return false;
        }
        long timelyMillis = getMaxTimelyAge(row) - block.ageMillis();
        boolean partlyLate = timelyMillis >= 0 && timelyMillis < columns.getInt(row, ReportColumn.SPAN_MILLIS);
        if (!partlyLate && continuesTail(row, block.firstSequence())) {
            robotRows.set(slot, Field.TAIL_NEXT_SEQUENCE, block.getLastSequence() + 1);
            storeBlock(row, block, readTotals(row));
            scoreIfRequired(row, block);
            return true;
        }
        // A second instance lets the compiler remove the allocation of the first.
        return applyIrregularBlock(row, readBlock(row, offset), partlyLate);
    }

    private boolean continuesTail(int row, long firstSequence) {
        return robotRows.get(slots[row], Field.TAIL_BOOT_ID) == columns.getLong(row, ReportColumn.BOOT_ID)
                && robotRows.get(slots[row], Field.TAIL_NEXT_SEQUENCE) == firstSequence;
    }

    /** Applies a block that does not continue the robot's last range, or is partly late. It may have to be split, so it is decoded. */
    private boolean applyIrregularBlock(int row, EncodedBlock block, boolean partlyLate) {
        BlockTotals totals;
        try {
            totals = sumBlock(block);
        } catch (IllegalArgumentException e) {
            return false;
        }
        slots[row] = findOwnerSlot(row);
        List<RangeSet.Range> newRanges = recordRange(row, block.firstSequence(), block.getLastSequence());
        if (newRanges == null) {
            return false;
        }
        if (partlyLate || !newRanges.contains(new RangeSet.Range(block.firstSequence(), block.getLastSequence()))) {
            storeParts(row, block, newRanges);
        } else {
            storeBlock(row, block, totals);
        }
        if (!newRanges.isEmpty()) {
            scoreIfRequired(row, block);
        }
        return true;
    }

    /**
     * The summaries of a late block may have expired. Those of a timely one are on their way, and only a failure loses them. A
     * critical event does not wait for them. A block that an activation's counts may cover waits for those, which do not expire.
     */
    private void scoreIfRequired(int row, EncodedBlock block) {
        int slot = slots[row];
        long bootId = columns.getLong(row, ReportColumn.BOOT_ID);
        if (columns.getInt(row, ReportColumn.SCORABLE) == 0
                || robotRows.isScored(slot, bootId, block.firstSequence(), block.getLastSequence())
                || state.robots.getRobot(slot).hasUnmatchedSummaries(bootId)) {
            return;
        }
        boolean late = block.ageMillis() + columns.getInt(row, ReportColumn.SPAN_MILLIS) > getMaxTimelyAge(row);
        boolean due = late || containsCriticalEvent(row, block);
        boolean awaitsCounts = due
                && !block.isGap()
                && !state.deferredBlocks.isFull()
                && columns.getInt(row, ReportColumn.EARLIER_BOOT) == 0
                && state.counter
                        .getActivations()
                        .awaitsCounts(columns.getInt(row, ReportColumn.ROBOT_ID), bootId, block.getLastSequence());
        if (due && !awaitsCounts) {
            scoreBlock(row, readBlock(row, block.offset()), bootId);
        } else if (state.supports(PartitionFeature.DEFERRED_BLOCKS) && !block.isGap()) {
            DeferredBlock.Builder deferred = DeferredBlock.newBuilder();
            if (batch.containsAttributions(columns.getInt(row, ReportColumn.MODEL_INDEX))) {
                deferred.setAttribution(attributions[columns.getInt(row, ReportColumn.MODEL_INDEX)]);
            }
            state.deferredBlocks.addBlock(deferred.setSlot(slot)
                    .setBootId(bootId)
                    .setCohortNumber(getCohortNumber(row))
                    .setModelId(batch.getModelIds(columns.getInt(row, ReportColumn.MODEL_INDEX)))
                    .setFirstSequence(block.firstSequence())
                    .setReportCount(block.reportCount())
                    .setEndMillis(state.clockMillis - getMillisSinceArrival(row) - block.ageMillis())
                    .setHoldUntilMillis(awaitsCounts ? state.clockMillis + COUNTS_TIMEOUT_MILLIS : 0)
                    .setReports(ByteString.copyFrom(reports, block.offset(), block.sizeBytes()))
                    .setMetricNames(metricNames
                            .get(columns.getInt(row, ReportColumn.METRIC_NAMES_INDEX))
                            .encoded())
                    .build());
        }
    }

    private void scoreBlock(int row, EncodedBlock block, long bootId) {
        int slot = slots[row];
        long minEndMillis = findMinEndMillis(row, block, bootId);
        RangeSet.Range wholeBlock = new RangeSet.Range(block.firstSequence(), block.getLastSequence());
        List<RangeSet.Range> ranges =
                robotRows.tryExtendScoredRange(slot, bootId, wholeBlock.first(), block.reportCount())
                        ? List.of(wholeBlock)
                        : state.robots.getRobotForChange(slot).markScored(bootId, wholeBlock);
        int namesIndex = columns.getInt(row, ReportColumn.METRIC_NAMES_INDEX);
        recorder.selectSource(
                slot,
                state.robots.getRobot(slot).id,
                batch.getModelIds(columns.getInt(row, ReportColumn.MODEL_INDEX)),
                attributions[columns.getInt(row, ReportColumn.MODEL_INDEX)],
                namesIndex,
                getCohortNumber(row));
        BacklogScorer scorer = new BacklogScorer(recorder, minEndMillis, 0);
        long arrivalMillis = state.clockMillis - getMillisSinceArrival(row);
        if (!block.isGap() && ranges.contains(wholeBlock)) {
            scorer.scoreBlock(block, readTotals(row), namesIndex != 0, arrivalMillis);
        } else {
            scorer.scoreRanges(block, ranges, arrivalMillis);
        }
        if (!ranges.isEmpty()) {
            recorder.publishScoredEvents(bootId, ranges.get(ranges.size() - 1).last());
        }
    }

    /**
     * The robot's wall clock dates the reports of an earlier boot, and can put a critical event before its rollout. One that
     * follows every scored report occurred after the boot's last contact.
     */
    private long findMinEndMillis(int row, EncodedBlock block, long bootId) {
        return state.supports(PartitionFeature.CRITICAL_EVENTS_AFTER_LAST_CONTACT)
                        && columns.getInt(row, ReportColumn.EARLIER_BOOT) != 0
                        && containsCriticalEvent(row, block)
                ? state.robots
                        .getRobotForChange(slots[row])
                        .findLastContactBefore(bootId, block.firstSequence())
                        .orElse(Long.MIN_VALUE)
                : Long.MIN_VALUE;
    }

    private boolean containsCriticalEvent(int row, EncodedBlock block) {
        CriticalEventFilter filter = criticalFilters.get(columns.getInt(row, ReportColumn.MODEL_INDEX));
        return filter.hasMetrics()
                && filter.containsEvent(
                        readBlock(row, block.offset()),
                        metricNames.get(columns.getInt(row, ReportColumn.METRIC_NAMES_INDEX)));
    }

    /** Robots that were made from one disk image send the same spooled reports. Those belong to the first that had the boot. */
    private int findOwnerSlot(int row) {
        RobotState sender = state.robots.getRobot(slots[row]);
        long bootId = columns.getLong(row, ReportColumn.BOOT_ID);
        if (columns.getInt(row, ReportColumn.EARLIER_BOOT) == 0) {
            state.robots.reclaimBoot(sender.slot, bootId);
            return sender.slot;
        }
        if (sender.hasBoot(bootId)) {
            return sender.slot;
        }
        List<Integer> cohortIds = state.listCohortIds(columns.getInt(row, ReportColumn.SITE_ID));
        Optional<RobotState> knownOwner = state.robots.findBootOwner(bootId, cohortIds);
        if (knownOwner.isEmpty() && state.supports(PartitionFeature.BOOT_ADOPTION)) {
            state.robots.adoptBoot(sender.slot, bootId);
        }
        RobotState owner = knownOwner.orElse(sender);
        state.robots.getRobotForChange(owner.slot).hasOtherSites |= !cohortIds.contains(owner.cohortId);
        return owner.slot;
    }

    /** Marks a range as stored. Returns the parts of it that are new, or null if the robot is at a limit. */
    private @Nullable List<RangeSet.Range> recordRange(int row, long first, long last) {
        if (continuesTail(row, first)) {
            robotRows.set(slots[row], Field.TAIL_NEXT_SEQUENCE, last + 1);
            return List.of(new RangeSet.Range(first, last));
        }
        RobotState robot = state.robots.getRobotForChange(slots[row]);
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
            storeBlock(row, part, sumBlock(part));
            duplicates.duplicateReportCount -= part.isGap() ? 0 : part.reportCount();
        }
        addCounters(row, duplicates);
    }

    private void storeBlock(int row, EncodedBlock block, BlockTotals totals) {
        boolean late = block.ageMillis() > getMaxTimelyAge(row);
        if (!block.isGap() && !state.robots.hasActivationLog(slots[row])) {
            recordModel(row, block, totals, late);
        }
        int streamIndex = findStreamIndex(row);
        ReportCounters counters = new ReportCounters();
        if (block.isGap()) {
            counters.gapReportCount = block.reportCount();
        } else {
            counters.reportCount = block.reportCount();
            counters.lateReportCount = late ? block.reportCount() : 0;
            counters.addTotals(totals);
            sumReadings(row, block);
        }

        addCounters(row, counters);
        long gatewayEpochMillis = state.epochMillis - getMillisSinceArrival(row);
        long arrivalEpochMillis = state.supports(PartitionFeature.MONOTONIC_ARRIVAL_TIMES)
                ? state.arrivalEpochMillis
                : gatewayEpochMillis;
        state.openSegment.appendBlock(
                streamIndex, block.withDelay(arrivalEpochMillis - gatewayEpochMillis), arrivalEpochMillis, late);
    }

    /** Statuses date the changes of a connected robot, so a prompt block with the model of the previous one adds nothing. */
    private void recordModel(int row, EncodedBlock block, BlockTotals totals, boolean late) {
        int slot = slots[row];
        long modelId = batch.getModelIds(columns.getInt(row, ReportColumn.MODEL_INDEX));
        // The age of a block is that of its last report, which is recent even if the block spans an outage.
        long delayMillis = block.ageMillis()
                + (state.supports(PartitionFeature.BLOCK_SPAN_DELAY) ? totals.spanMillis() : 0)
                + (state.supports(PartitionFeature.GATEWAY_WAIT_DELAY) ? getMillisSinceArrival(row) : 0);
        boolean addsEvidence = late
                || (state.supports(PartitionFeature.TIMELINE_RUNS)
                        && (delayMillis > PartitionState.MAX_DELAY_MILLIS
                                || robotRows.get(slot, Field.STREAM_MODEL_ID) != modelId));
        if (!addsEvidence && !OpenReportPeriod.isOpen(robotRows, slot)) {
            return;
        }
        long lastMillis = state.clockMillis - getMillisSinceArrival(row) - block.ageMillis();
        long firstMillis = lastMillis - totals.spanMillis();
        OpenReportPeriod period = new OpenReportPeriod(
                columns.getLong(row, ReportColumn.BOOT_ID),
                modelId,
                Math.max(state.toEpochSeconds(firstMillis), findMinSeconds(row, block)),
                state.toEpochSeconds(lastMillis));
        if (period.firstSeconds() > period.lastSeconds()) {
            return;
        }
        if (!state.supportsOpenReportPeriods()) {
            rewriteTimeline(state.robots.getRobotForChange(slot), period, firstMillis, lastMillis);
        } else if (!period.tryMergeInto(robotRows, slot, 0)
                && addsEvidence
                && !period.tryMergeInto(robotRows, slot, readFirstIntervalSeconds(block))) {
            if (OpenReportPeriod.isOpen(robotRows, slot)) {
                RobotState robot = state.robots.getRobotForChange(slot);
                robot.setTimeline(robot.getTimeline());
            }
            period.writeTo(robotRows, slot);
        }
    }

    private static long readFirstIntervalSeconds(EncodedBlock block) {
        return block.openCursor().readIntervalMillis() / 1000;
    }

    /** The rules up to feature level 6. */
    private void rewriteTimeline(RobotState robot, OpenReportPeriod period, long firstMillis, long lastMillis) {
        if (!state.supports(PartitionFeature.TIMELINE_RUNS)) {
            robot.setTimeline(robot.getTimeline()
                    .withChanges(changes ->
                            ChangeListTimelines.addLateReport(changes, period.firstSeconds(), period.modelId())));
            return;
        }
        robot.editTimeline(runs -> runs.addReports(
                period.firstSeconds(),
                period.lastSeconds(),
                period.modelId(),
                robot.findCohortIdAt(state.toEpochMillis(firstMillis)),
                state.supports(PartitionFeature.ORDERED_TIMELINE_EVIDENCE)));
        if (state.supports(PartitionFeature.RESTORED_RUNNING_MODEL)
                && robot.isRunning(period.bootId(), period.modelId())) {
            robot.editTimeline(runs -> runs.restoreRunningModel(
                    period.lastSeconds(), period.modelId(), robot.findCohortIdAt(state.toEpochMillis(lastMillis))));
        }
    }

    /** The robot's wall clock dates the spool of an earlier boot, and can put it before that boot's last contact. */
    private long findMinSeconds(int row, EncodedBlock block) {
        return state.supports(PartitionFeature.SPOOLS_AFTER_LAST_CONTACT)
                        && columns.getInt(row, ReportColumn.EARLIER_BOOT) != 0
                ? state.robots
                        .getRobotForChange(slots[row])
                        .findLastContactBeforeSpool(columns.getLong(row, ReportColumn.BOOT_ID), block.firstSequence())
                        .flatMap(state::findPastEpochSeconds)
                        .map(contactSeconds -> contactSeconds - ModelTimeline.MAX_SKEW_SECONDS)
                        .orElse(Long.MIN_VALUE)
                : Long.MIN_VALUE;
    }

    private void sumReadings(int row, EncodedBlock block) {
        int namesIndex = columns.getInt(row, ReportColumn.METRIC_NAMES_INDEX);
        if (namesIndex != 0) {
            getReadingSummer().sumReadings(slots[row], namesIndex, block);
        }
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
        int modelIndex = columns.getInt(row, ReportColumn.MODEL_INDEX);
        long modelId = batch.getModelIds(modelIndex);
        int namesIndex = columns.getInt(row, ReportColumn.METRIC_NAMES_INDEX);
        long tableNumbers = ((long) componentNumbers[modelIndex] << Integer.SIZE) | namesNumbers[namesIndex];
        if (robotRows.get(slot, Field.STREAM_NUMBER) < firstStreamNumber
                || robotRows.get(slot, Field.STREAM_NAMES_NUMBER) != tableNumbers
                || robotRows.get(slot, Field.STREAM_BOOT_ID) != bootId
                || robotRows.get(slot, Field.STREAM_SITE_ID) != siteId
                // Such an id denotes another site in each batch.
                || siteId <= ReportBatchWriter.FIRST_NAMED_SITE_ID
                || robotRows.get(slot, Field.STREAM_MODEL_ID) != modelId) {
            SiteCounter.selectSite(state, slot, getSiteName(siteId));
            RobotState robot = state.robots.getRobot(slot);
            int streamIndex = state.openSegment.addStream(
                    robot.id,
                    new ReportStream(
                            robot.name,
                            getSiteName(siteId),
                            bootId,
                            modelId,
                            metricNames.get(namesIndex),
                            otherModels[modelIndex]));
            robotRows.set(slot, Field.STREAM_NAMES_NUMBER, tableNumbers);
            robotRows.set(slot, Field.STREAM_NUMBER, firstStreamNumber + streamIndex);
            robotRows.set(slot, Field.STREAM_BOOT_ID, bootId);
            robotRows.set(slot, Field.STREAM_SITE_ID, siteId);
            robotRows.set(slot, Field.STREAM_MODEL_ID, modelId);
        }
        return (int) (robotRows.get(slot, Field.STREAM_NUMBER) - firstStreamNumber);
    }

    private String getSiteName(int siteId) {
        return siteId <= ReportBatchWriter.FIRST_NAMED_SITE_ID
                ? batch.getSiteNames(ReportBatchWriter.FIRST_NAMED_SITE_ID - siteId)
                        .toStringUtf8()
                : state.getSiteName(siteId);
    }

    private int getCohortNumber(int row) {
        return row < batch.getCohortNumbersCount() ? batch.getCohortNumbers(row) : 0;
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
                && (siteId < 0
                        ? siteId >= ReportBatchWriter.REMOVED_SITE_ID - batch.getSiteNamesCount()
                        : state.hasSite(siteId));
    }

    private EncodedBlock readBlock(int row, int offset) {
        return new EncodedBlock(
                columns.getLong(row, ReportColumn.FIRST_SEQUENCE),
                columns.getInt(row, ReportColumn.REPORT_COUNT),
                columns.getLong(row, ReportColumn.AGE_MILLIS),
                reports,
                offset,
                columns.getInt(row, ReportColumn.SIZE_BYTES));
    }

    private BlockTotals readTotals(int row) {
        return new BlockTotals(
                columns.getInt(row, ReportColumn.SPAN_MILLIS),
                columns.getInt(row, ReportColumn.WORKING_MILLIS),
                columns.getInt(row, ReportColumn.STUCK_COUNT),
                columns.getInt(row, ReportColumn.SAFETY_STOP_COUNT),
                columns.getInt(row, ReportColumn.TAKEOVER_COUNT),
                columns.getInt(row, ReportColumn.PICK_FAILURE_COUNT),
                columns.getInt(row, ReportColumn.PICK_ATTEMPT_COUNT));
    }

    private static BlockTotals sumBlock(EncodedBlock block) {
        return BlockTotals.sumReports(block.openCursor(), block.isGap() ? 0 : block.reportCount());
    }
}
