package dev.koru.benchmark.ingest;

import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.report.MetricSummaryWriter;
import dev.koru.protocol.wire.MetricDefinition;
import dev.koru.protocol.wire.Summary;
import dev.koru.protocol.report.MetricNames;

import com.google.protobuf.ByteString;
import dev.koru.protocol.report.BlockTotals;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.ReportBatchWriter;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.ReportBatch;
import dev.koru.protocol.wire.ReportBlock;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A seeded report stream as gateways would batch it. Each robot sends its frames at a fixed period, with a random phase.
 * Site sizes are skewed, every
 * tenth site reports five times as often as the others, and 1% of the blocks are sent twice.
 */
final class Workload {
    static final int SITE_COUNT = 310;
    static final int TICK_MILLIS = 100;
    static final int TICKS_PER_SECOND = 1000 / TICK_MILLIS;

    
    private static final long MODEL_ID = 0x5EED_0F_A1L;

    /** The frames of one gateway for one partition in one tick. */
    record GatewayBatch(int gateway, int partition, List<Frame> frames) {
        int countReports() {
            return frames.stream()
                    .mapToInt(frame -> frame.block().getReportCount())
                    .sum();
        }
    }

    /** One block of a robot, and how long it waited at the gateway. */
    record Frame(int robotId, int waitMillis, ReportBlock block, ReportFrame summaryFrame) {}

    /** Sums over distinct reports. */
    record Totals(long reportCount, long pickAttemptCount) {}

    private final WorkloadOptions options;
    private final SplittableRandom random;
    private final int partitionCount;
private final int cohortsPerSite;
private final boolean hasNamedMetrics;
    private final MetricSummaryWriter metricSummary;
private final FleetTable fleet;
    private final int[] arrivalOrder;
    private final long[] bootIds;
    private final long[] lastSequences;
    private final double reportsPerWeight;
    private long reportCount;
    private long pickAttemptCount;

    Workload(long seed, WorkloadOptions options) {
        this.options = options;
        int robotCount = options.robotCount;
        cohortsPerSite = options.cohortsPerSite;
        hasNamedMetrics = options.hasNamedMetrics;
        partitionCount = options.partitionCount;
        random = new SplittableRandom(seed);
metricSummary = new MetricSummaryWriter(random);
        FleetTable.Builder builder = FleetTable.newBuilder();
        for (int site = 0; site < SITE_COUNT; site++) {
            builder.addSitesBuilder().setName("site-" + site).setPartitionId(site % partitionCount);
            for (int cohort = 0; cohort < cohortsPerSite; cohort++) {
                builder.addCohortsBuilder()
                        .setSiteId(site)
                        .setHardwareRevision("r1")
                        .setTask("task-" + cohort);
            }
        }
        for (int robot = 0; robot < robotCount; robot++) {
            builder.addRobotNames("robot-" + robot)
                    .addRobotCohortIds(random.nextInt(1 + random.nextInt(builder.getCohortsCount())));
        }
        fleet = builder.build();
        bootIds = random.longs(robotCount).toArray();
        arrivalOrder = IntStream.range(0, robotCount)
                .boxed()
                .sorted(Comparator.comparingLong(robot -> bootIds[robot]))
                .mapToInt(Integer::intValue)
                .toArray();
        lastSequences = new long[robotCount];
        reportsPerWeight = (double) options.reportsPerSecond * options.frameSeconds
                / IntStream.range(0, robotCount).map(this::getWeight).sum();
    }

    /** Returns a serialized {@link ReportBatch}, which is the input of both systems. */
    static ByteString encodeFrames(List<Frame> frames) {
        ReportBatchWriter writer = new ReportBatchWriter();
        frames.forEach(frame -> writer.addBlock(
                frame.robotId(),
                frame.block().getBootId(),
                frame.waitMillis(),
                frame.block(),
                BlockTotals.sumBlock(frame.block())));
        return writer.finishBatch();
    }

    FleetTable getFleet() {
        return fleet;
    }

    List<MetricDefinition> listMetrics() {
 return hasNamedMetrics ? NamedMetrics.DEFINITIONS : List.of();
}

    int getGatewayCount() {
        return options.gatewayCount;
    }

    int getPartitionCount() {
        return partitionCount;
    }

    Totals getTotals() {
        return new Totals(reportCount, pickAttemptCount);
    }

    GatewayBatch[] createBatches(long tick, int gateway) {
        int frameTickCount = TICKS_PER_SECOND * options.frameSeconds;
        GatewayBatch[] batches = IntStream.range(0, partitionCount)
                .mapToObj(partition -> new GatewayBatch(gateway, partition, new ArrayList<>()))
                .toArray(GatewayBatch[]::new);
        for (int index = (int) (tick % frameTickCount) * getGatewayCount() + gateway;
                index < arrivalOrder.length;
                index += frameTickCount * getGatewayCount()) {
            int robot = arrivalOrder[index];
            Frame frame = createFrame(robot, tick / frameTickCount);
            batches[getSite(robot) % partitionCount]
                    .frames()
                    .addAll(Collections.nCopies(random.nextInt(100) == 0 ? 2 : 1, frame));
        }
        return batches;
    }

    private Frame createFrame(int robot, long frameIndex) {
        int intervalMillis = 1000 * options.frameSeconds;
        long switchFrameCount = options.switchSeconds == 0 ? Long.MAX_VALUE : Math.max(3, options.switchSeconds / options.frameSeconds);
        long modelId = MODEL_ID + frameIndex / switchFrameCount % 2;
        int blockCount = Math.max(1, (int) (reportsPerWeight * getWeight(robot) + random.nextDouble()));
        MetricNames names = hasNamedMetrics ? NamedMetrics.NAMES : MetricNames.EMPTY;
        ByteArrayOutputStream encoded = new ByteArrayOutputStream();
        Summary.Builder summary = Summary.newBuilder()
                .setSequence(lastSequences[robot] + 1)
                .setFirstReportSequence(lastSequences[robot] + 1)
                .setReportCount(blockCount)
                .setSiteId(getSite(robot))
                .setModelId(modelId)
                .setAgeMillis(random.nextInt(100))
                .setIntervalMillis(intervalMillis)
                .setWorkingMillis(intervalMillis);
        for (int index = 0; index < blockCount; index++) {
            HealthReport report = new HealthReport(
                            intervalMillis / blockCount + random.nextInt(3),
                            true,
                            random.nextInt(options.reportsPerTakeover) == 0 ? 1 : 0,
                            0,
                            random.nextInt(20 * options.reportsPerTakeover) == 0 ? 1 : 0,
                            0,
                            random.nextInt(6) == 0 ? 1 : 0,
                            hasNamedMetrics ? NamedMetrics.drawReadings(random) : List.of());
            ReportCodec.append(report, names, encoded);
            metricSummary.addReadings(report);
            summary.setStuckCount(summary.getStuckCount() + report.stuckCount())
                    .setTakeoverCount(summary.getTakeoverCount() + report.takeoverCount())
                    .setPickAttemptCount(summary.getPickAttemptCount() + report.pickAttemptCount());
        }
        metricSummary.drainInto(summary);
        pickAttemptCount += summary.getPickAttemptCount();
        reportCount += blockCount;
        lastSequences[robot] += blockCount;
        ReportBlock block = ReportBlock.newBuilder()
                .setBootId(bootIds[robot])
                .setFirstSequence(summary.getFirstReportSequence())
                .setReportCount(blockCount)
                .setSiteId(getSite(robot))
                .setModelId(modelId)
                .setAgeMillis(summary.getAgeMillis())
                .setMetricNames(names.encoded())
                .setReports(ByteString.copyFrom(encoded.toByteArray()))
                .build();
        ReportFrame.Builder frame = ReportFrame.newBuilder().addSummaries(summary);
        if (options.switchSeconds > 0 && frameIndex % switchFrameCount < 3) {
            frame.setStatus(createStatus(frameIndex, modelId, frameIndex % switchFrameCount * intervalMillis));
        }
        return new Frame(robot, random.nextInt(TICK_MILLIS), block, frame.build());
    }

    private static RobotStatus createStatus(long frameIndex, long modelId, long runningMillis) {
        RobotStatus.Builder status = RobotStatus.newBuilder()
                .setSequence(frameIndex + 1)
                .setRunningModelId(modelId)
                .setKnownGoodModelId(MODEL_ID)
                .setConfirmedStamp(Stamp.newBuilder().setGeneration(1))
                .setAgentVersion("benchmark")
                .setSupportsComponents(true);
        status.getActivationLogBuilder()
                .addPeriodsBuilder()
                .setModelId(modelId)
                .setAgeMillis(runningMillis)
                .setDurationMillis(runningMillis)
                .setOpen(true);
        return status.build();
    }

    private int getSite(int robot) {
        return fleet.getRobotCohortIds(robot) / cohortsPerSite;
    }

    private int getWeight(int robot) {
        return getSite(robot) % 10 == 0 ? 5 : 1;
    }
}
