package dev.koru.agent.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.agent.storage.MemoryStorage;
import dev.koru.agent.storage.SpoolBlock;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.report.BlockTotals;
import dev.koru.protocol.report.FrameDecoder;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.report.MetricSummaryReader;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.Summary;
import dev.koru.runtime.EventLoop;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random reports, gaps, names and outages. The frames must describe exactly what was submitted. */
class ReportCollectorTest {
    private static final int FAMILY_SIZE = 40;
    private static final int MAX_TIME_ERROR_MILLIS = 1500;

    private record Submission(HealthReport report, long endMillis) {}

    private final Simulation simulation = new Simulation(1);
    private final EventLoop eventLoop = simulation.addMachine("robot").start().createEventLoop("agent");
    private final ReportSpool spool = new ReportSpool(new MemoryStorage(eventLoop), 1 << 26, sequence -> {});
    private final FrameSender sender = new FrameSender(eventLoop, simulation.getRandom(), spool, this::receiveFrame);
    private final ReportCollector collector = new ReportCollector(eventLoop, simulation.getRandom(), 1, spool, sender);
    private final Map<Long, Submission> submissions = new HashMap<>();
    private final Set<Long> deliveredSequences = new HashSet<>();
    private final List<Summary> summaries = new ArrayList<>();
    private final List<ReportFrame> frames = new ArrayList<>();
    private final List<Long> arrivalTimesMillis = new ArrayList<>();
    private FrameDecoder decoder;
    private int maxFrameBytes;

    @BeforeEach
    void connect() {
        collector.setSite(new SpoolBlock.Site(0, ByteString.EMPTY, 0));
        decoder = new FrameDecoder(eventLoop.getTimeMillis());
        sender.onConnected();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void framesFitAndDescribeExactlyTheReports(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < 1500; step++) {
            simulation.runFor(Duration.ofMillis(100));
            switch (random.nextInt(100)) {
                case 0, 1, 2 -> collector.addGap(1 + random.nextInt(3));
                case 3, 4 -> submitReport(1000 + random.nextInt(59_000), List.of());
                case 5 -> sender.onDisconnected();
                case 6 -> connect();
                default -> submitReport(100, createReadings(random.nextInt(3), random.nextInt(2 * FAMILY_SIZE)));
            }
        }
        connect();
        simulation.runFor(Duration.ofSeconds(60));

        checkFrames();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 50, 500})
    void alternatingNamesLoseNoEventAndDelayNoSummary(int intervalMillis) {
        for (int index = 0; index < 60_000 / intervalMillis; index++) {
            simulation.runFor(Duration.ofMillis(intervalMillis));
            submitReport(intervalMillis, createReadings(index % 2, 0));
        }
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(summaries.stream().mapToInt(Summary::getReportCount).sum()).isEqualTo(submissions.size());
        assertThat(summaries).allMatch(summary -> summary.getAgeMillis() <= 1000);
        summaries.forEach(this::checkSummary);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 7})
    void alternatingNamesLoseNoMeasuredValue(int familyCount) {
        int reportCount = 500;
        for (int index = 0; index < reportCount; index++) {
            simulation.runFor(Duration.ofMillis(20));
            submitReport(
                    20,
                    createReadings(index % familyCount, 0).stream()
                            .map(reading -> MetricReading.ofValue(reading.name(), 1))
                            .toList());
        }
        simulation.runFor(Duration.ofSeconds(60));
        assertThat(summaries.stream().mapToInt(Summary::getReportCount).sum()).isEqualTo(reportCount);

        int valueCount =
                summaries.stream().mapToInt(ReportCollectorTest::countValues).sum();

        assertThat(valueCount).isEqualTo(reportCount * FAMILY_SIZE);
    }

    @Test
    void eventsOfOver64NamesGetSeveralSummaries() {
        for (int index = 0; index < 100; index++) {
            submitReport(
                    1,
                    createReadings(index % 2, 0).stream()
                            .map(reading -> MetricReading.ofCount(reading.name(), 1))
                            .toList());
        }
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(summaries).hasSize(100).allSatisfy(this::checkSummary);
    }

    private static int countValues(Summary summary) {
        AtomicInteger valueCount = new AtomicInteger();
        int nameCount = MetricNames.parseNames(summary.getMetricNames()).names().size();
        byte[] metrics = summary.getMetrics().toByteArray();
        MetricSummaryReader.readMetrics(metrics, 0, metrics.length, nameCount, new MetricSummaryReader.Listener() {
            @Override
            public void onCounter(int nameIndex, int count) {
                throw new AssertionError("no report has counters");
            }

            @Override
            public void onValues(int nameIndex, int count, double maximum, double sample) {
                valueCount.addAndGet(count);
            }
        });
        return valueCount.get();
    }

    /** The counter at {@code eventIndex} is 1, if there is one. */
    private static List<MetricReading> createReadings(int familyIndex, int eventIndex) {
        return IntStream.range(0, FAMILY_SIZE)
                .mapToObj(index -> MetricReading.ofCount(
                        "family_%d_%050d".formatted(familyIndex, index), index == eventIndex ? 1 : 0))
                .toList();
    }

    private void submitReport(int intervalMillis, List<MetricReading> readings) {
        HealthReport report = new HealthReport(intervalMillis, true, 0, 0, 0, 0, 1).withReadings(readings);
        collector.addReport(report, eventLoop.getTimeMillis(), ReportSource.ofModel(0));
        submissions.put(collector.getLastSequence(), new Submission(report, eventLoop.getTimeMillis()));
    }

    private void receiveFrame(ReportFrame.Builder sent) {
        maxFrameBytes = Math.max(maxFrameBytes, sent.build().getSerializedSize());
        ReportFrame frame = decoder.decodeFrame(sent.build(), eventLoop.getTimeMillis());
        frames.add(frame);
        arrivalTimesMillis.add(eventLoop.getTimeMillis());
        summaries.addAll(frame.getSummariesList());
        Acknowledgement.Builder acknowledgement =
                Acknowledgement.newBuilder().setSessionMillis(decoder.getSessionMillis(eventLoop.getTimeMillis()));
        frame.getSummariesList().forEach(summary -> acknowledgement.setSummarySequence(summary.getSequence()));
        frame.getBlocksList()
                .forEach(block -> acknowledgement
                        .addRangesBuilder()
                        .setBootId(block.getBootId())
                        .setFirstSequence(block.getFirstSequence())
                        .setReportCount(block.getReportCount()));
        eventLoop.execute(() -> sender.onAcknowledgement(acknowledgement.build()));
    }

    private void checkFrames() {
        assertThat(maxFrameBytes).isLessThan(RobotLimits.MAX_FRAME_BYTES - RevertOrders.MAX_ORDER_BYTES - 1024);
        assertThat(summaries).isNotEmpty().allSatisfy(this::checkSummary);
        for (int index = 0; index < frames.size(); index++) {
            for (ReportBlock block : frames.get(index).getBlocksList()) {
                if (!block.getGap()) {
                    checkBlock(block, arrivalTimesMillis.get(index));
                }
            }
        }
        assertThat(deliveredSequences).isEqualTo(submissions.keySet());
    }

    private void checkBlock(ReportBlock block, long arrivalMillis) {
        assertThat(BlockTotals.sumBlock(block)).isNotNull();
        long endMillis = arrivalMillis - block.getAgeMillis();
        for (int index = block.getReportCount() - 1; index >= 0; index--) {
            Submission submission = submissions.get(block.getFirstSequence() + index);
            assertThat(Math.abs(endMillis - submission.endMillis())).isLessThan(MAX_TIME_ERROR_MILLIS);
            endMillis -= submission.report().intervalMillis();
            deliveredSequences.add(block.getFirstSequence() + index);
        }
    }

    private void checkSummary(Summary summary) {
        Map<String, Integer> expectedCounts = new HashMap<>();
        for (int index = 0; index < summary.getReportCount(); index++) {
            Submission submission = submissions.get(summary.getFirstReportSequence() + index);
            assertThat(submission).as("a report in the range of a summary").isNotNull();
            submission.report().readings().stream()
                    .filter(reading -> reading.value() > 0)
                    .forEach(reading -> expectedCounts.merge(reading.name(), (int) reading.value(), Integer::sum));
        }
        List<String> names = MetricNames.parseNames(summary.getMetricNames()).names();
        Map<String, Integer> counts = new HashMap<>();
        byte[] metrics = summary.getMetrics().toByteArray();
        MetricSummaryReader.readMetrics(metrics, 0, metrics.length, names.size(), new MetricSummaryReader.Listener() {
            @Override
            public void onCounter(int nameIndex, int count) {
                if (count > 0) {
                    counts.put(names.get(nameIndex), count);
                }
            }

            @Override
            public void onValues(int nameIndex, int count, double maximum, double sample) {
                throw new AssertionError("no report has measured values");
            }
        });
        assertThat(counts).isEqualTo(expectedCounts);
        assertThat(summary.getPickAttemptCount()).isEqualTo(summary.getReportCount());
    }
}
