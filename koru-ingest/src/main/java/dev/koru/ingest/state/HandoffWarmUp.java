package dev.koru.ingest.state;

import com.google.protobuf.ByteString;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.ingest.proto.PartitionInventory;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.report.BlockTotals;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.ReportBatchWriter;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.report.SummaryBatchWriter;
import dev.koru.protocol.wire.Batch;
import dev.koru.protocol.wire.HandoffChunk;
import dev.koru.protocol.wire.PartitionSplit;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.Stamp;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Splits a synthetic partition, so that the JVM loads and compiles that code before summaries wait for it
 * (journal/partition-splits.md). It shares no state with the node, so any thread may run it.
 */
public final class HandoffWarmUp {
    private static final int ROBOT_COUNT = 8000;
    private static final int COHORT_COUNT = 1000;
    private static final int SITE_COUNT = 100;
    private static final int SPLIT_COUNT = 3;
    private static final long MODEL_ID = 1;
    private static final PartitionSplit SPLIT =
            PartitionSplit.newBuilder().setChildId(1).build();
    private static final AtomicBoolean STARTED = new AtomicBoolean();

    private HandoffWarmUp() {}

    public static void runOncePerProcess() throws IOException {
        if (!STARTED.getAndSet(true)) {
            for (int index = 0; index < SPLIT_COUNT; index++) {
                runSplit();
            }
        }
    }

    /** Returns the child, after it has applied one frame of each of its robots. */
    static PartitionQueries runSplit() throws IOException {
        PartitionState parent = PartitionState.createEmpty();
        parent.applyConfiguration(createConfiguration());
        applyFrames(parent, 1);
        parent.splits.splitParent(parent, SPLIT);
        ByteString content = parent.splits.findHandoff().orElseThrow().content().call();
        PartitionState empty = PartitionState.createEmpty();
        empty.splits.receiveChunk(
                empty,
                HandoffChunk.newBuilder().setSplit(SPLIT).setContent(content).build());
        PartitionState child = empty.splits.openHandoff();
        applyFrames(child, 2);
        PartitionQueries queries = new PartitionQueries(child);
        queries.createCountUpdate(0).writeTo(OutputStream.nullOutputStream());
        queries.getRobots().countObservedModels();
        return queries;
    }

    private static PartitionConfiguration createConfiguration() {
        PartitionConfiguration.Builder configuration = PartitionConfiguration.newBuilder();
        PartitionInventory.Builder inventory = configuration.getInventoryBuilder();
        for (int siteId = 0; siteId < SITE_COUNT; siteId++) {
            inventory.addSiteNames("site-" + siteId);
        }
        for (int cohortId = 0; cohortId < COHORT_COUNT; cohortId++) {
            inventory.addCohortsBuilder().setId(cohortId).getAttributesBuilder().setSiteId(cohortId % SITE_COUNT);
            configuration.addKnownGoodModelIds(MODEL_ID);
        }
        for (int robotId = 0; robotId < ROBOT_COUNT; robotId++) {
            inventory.addRobotIds(robotId).addRobotNames("robot-" + robotId).addRobotCohortIds(robotId % COHORT_COUNT);
        }
        return configuration.build();
    }

    private static void applyFrames(PartitionState state, long sequence) {
        ReportFrame.Builder builder = ReportFrame.newBuilder();
        builder.getStatusBuilder()
                .setRunningModelId(MODEL_ID)
                .setConfirmedStamp(Stamp.newBuilder().setIndex(1));
        builder.addSummariesBuilder()
                .setSequence(sequence)
                .setModelId(MODEL_ID)
                .setIntervalMillis(1000)
                .setWorkingMillis(1000)
                .setPickAttemptCount(1)
                .setFirstReportSequence(sequence)
                .setReportCount(1);
        ReportFrame frame = (sequence == 1 ? builder : builder.clearStatus()).build();
        ReportBlock.Builder block = ReportBlock.newBuilder()
                .setFirstSequence(sequence)
                .setReportCount(1)
                .setModelId(MODEL_ID)
                .setReports(ReportCodec.encode(List.of(new HealthReport(1000, true, 0, 0, 0, 0, 1))));
        BlockTotals totals = BlockTotals.sumBlock(block.build());
        SummaryBatchWriter summaries = new SummaryBatchWriter(1);
        ReportBatchWriter reports = new ReportBatchWriter();
        for (int robotId = 0; robotId < ROBOT_COUNT; robotId++) {
            if (state.hasSite(robotId % SITE_COUNT)) {
                summaries.addFrame(robotId, robotId, 0, frame);
                reports.addBlock(
                        robotId,
                        robotId,
                        0,
                        block.setBootId(robotId).setSiteId(robotId % SITE_COUNT).build(),
                        totals);
            }
        }
        applyEntry(
                state,
                PartitionEntry.newBuilder().setSummaryBatch(Batch.newBuilder().setBody(summaries.finishBatch())));
        applyEntry(
                state,
                PartitionEntry.newBuilder().setReportBatch(Batch.newBuilder().setBody(reports.finishBatch())));
    }

    private static void applyEntry(PartitionState state, PartitionEntry.Builder entry) {
        new EntryParser()
                .parseChange(entry.setFeatureLevel(FeatureLevels.MAX_SUPPORTED).build())
                .applyTo(state);
    }
}
