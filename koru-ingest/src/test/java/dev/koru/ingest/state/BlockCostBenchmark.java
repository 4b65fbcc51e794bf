package dev.koru.ingest.state;

import com.sun.management.ThreadMXBean;
import dev.koru.ingest.ReportRow;
import dev.koru.ingest.SummaryRow;
import dev.koru.ingest.TestFleet;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.wire.RobotStatus;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.stream.IntStream;

/**
 * Prints the CPU time and the allocation of applying one robot's frame of 20 reports, by its delay. The arguments are the
 * feature level and a {@link Delivery}. See journal/late-blocks.md.
 */
public final class BlockCostBenchmark {
    private static final int PERIOD_MILLIS = 2000;
    private static final int REPORT_COUNT = 20;
    private static final int WARM_UP_ROUND_COUNT = 6000;
    private static final int ROUND_COUNT = 4000;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private enum Delivery {
        PROMPT(0),
        DELAYED(2500),
        PARTLY_LATE(9000),
        LATE(12_000),
        /** The summary has expired, so the gate reads the block. */
        UNSUMMARIZED(20_000),
        /** Only the second copy of each block is measured. */
        DUPLICATE(5000),
        /** Each frame also has a new status. */
        STATUS(0);

        final int waitMillis;

        Delivery(int waitMillis) {
            this.waitMillis = waitMillis;
        }
    }

    private final TestPartition partition;
    private final Delivery delivery;
    private long cpuNanos;
    private long allocatedBytes;

    private BlockCostBenchmark(int featureLevel, Delivery delivery) {
        partition = TestPartition.createAtLevel(featureLevel);
        this.delivery = delivery;
    }

    public static void main(String[] arguments) {
        BlockCostBenchmark benchmark =
                new BlockCostBenchmark(Integer.parseInt(arguments[0]), Delivery.valueOf(arguments[1]));
        IntStream.range(0, WARM_UP_ROUND_COUNT).forEach(benchmark::runRound);
        benchmark.cpuNanos = 0;
        benchmark.allocatedBytes = 0;
        IntStream.range(WARM_UP_ROUND_COUNT, WARM_UP_ROUND_COUNT + ROUND_COUNT).forEach(benchmark::runRound);
        long frameCount = (long) ROUND_COUNT * TestFleet.ROBOT_COUNT;
        System.out.printf(
                "level %s %s: %.2f us and %d bytes per frame%n",
                arguments[0],
                arguments[1],
                benchmark.cpuNanos / 1e3 / frameCount,
                benchmark.allocatedBytes / frameCount);
    }

    /** The clock advances as if 100 robots were a thousandth of the partition, and then by the rest of the period. */
    private void runRound(int round) {
        partition.clockMillis = 30_000 + (long) round * PERIOD_MILLIS - 2;
        partition.applyEntry(PartitionEntry.newBuilder().setSealThresholdBytes(15 << 20));
        partition.clockMillis += 2;
        if (round == 0 || delivery != Delivery.UNSUMMARIZED) {
            SummaryRow.Builder[] summaries = IntStream.range(0, TestFleet.ROBOT_COUNT)
                    .mapToObj(robotId -> createSummary(robotId, round))
                    .toArray(SummaryRow.Builder[]::new);
            applyEntry(
                    PartitionEntry.newBuilder().setSummaryBatch(TestFleet.createSummaryBatch(1, summaries)),
                    delivery != Delivery.DUPLICATE);
        }
        ReportRow.Builder[] blocks = IntStream.range(0, TestFleet.ROBOT_COUNT)
                .mapToObj(robotId -> createBlock(robotId, round))
                .toArray(ReportRow.Builder[]::new);
        PartitionEntry.Builder entry = PartitionEntry.newBuilder().setReportBatch(TestFleet.createReportBatch(blocks));
        if (delivery == Delivery.DUPLICATE) {
            applyEntry(entry, false);
        }
        applyEntry(entry, true);
    }

    private SummaryRow.Builder createSummary(int robotId, int round) {
        SummaryRow.Builder frame = TestFleet.createSummaryFrame(robotId, round + 1L, 0);
        frame.getSummariesBuilder(0)
                .setFirstReportSequence(1 + (long) round * REPORT_COUNT)
                .setReportCount(REPORT_COUNT);
        return round > 0 && delivery != Delivery.STATUS
                ? frame
                : frame.setStatus(
                        RobotStatus.newBuilder().setSequence(round + 1L).setRunningModelId(TestFleet.KNOWN_GOOD_ID));
    }

    private ReportRow.Builder createBlock(int robotId, int round) {
        ReportRow.Builder frame = TestFleet.createReportFrame(robotId, 1 + (long) round * REPORT_COUNT, REPORT_COUNT);
        frame.getBlockBuilder()
                .setScorable(true)
                .setAgeMillis(50)
                .setReports(ReportCodec.encode(
                        Collections.nCopies(REPORT_COUNT, new HealthReport(100, true, 0, 0, 0, 0, 0))));
        return frame.setWaitMillis(delivery.waitMillis);
    }

    private void applyEntry(PartitionEntry.Builder entry, boolean isMeasured) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        partition.applyEntry(entry.setSealThresholdBytes(15 << 20));
        if (isMeasured) {
            cpuNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
            allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
        }
    }
}
