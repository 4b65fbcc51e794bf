package dev.koru.ingest.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.ingest.IngestOptions;
import dev.koru.ingest.TestFleet;
import dev.koru.ingest.proto.SegmentRows;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.wire.StoredReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentEncoderTest {
    @Property(seed = "4", tries = 50)
    void restoresExtremeValuesInStreamOrder(@ForAll List<Long> values) throws IOException {
        OpenSegment segment = new OpenSegment();
        List<ReportStream> streams = IntStream.range(0, 4)
                .mapToObj(
                        index -> new ReportStream("róbot-" + index, "site", -index, Long.MIN_VALUE, MetricNames.EMPTY))
                .toList();
        streams.forEach(stream -> segment.addStream(streams.indexOf(stream), stream));
        List<StoredReport> expected = new ArrayList<>();
        for (long value : values) {
            ReportStream stream = streams.get((int) (value & 3));
            EncodedBlock block = new EncodedBlock(
                    value >>> 2,
                    1,
                    value >>> 1,
                    ReportCodec.encode(List.of(new HealthReport(1, true, 2, 3, 4, 5, 100_000))));
            segment.appendBlock((int) (value & 3), block, value, value < 0);
            expected.add(StoredReport.newBuilder()
                    .setRobotName(stream.robotName())
                    .setSiteName("site")
                    .setBootId(stream.bootId())
                    .setModelId(Long.MIN_VALUE)
                    .setSequence(value >>> 2)
                    .setPosted(value >>> 2 == EncodedBlock.POSTED_SEQUENCE)
                    .setArrivalEpochMillis(value)
                    .setEndEpochMillis(value - (value >>> 1))
                    .setLate(value < 0)
                    .setIntervalMillis(1)
                    .setWorking(true)
                    .setStuckCount(2)
                    .setSafetyStopCount(3)
                    .setTakeoverCount(4)
                    .setPickFailureCount(5)
                    .setPickAttemptCount(100_000)
                    .build());
        }
        expected.sort(Comparator.comparing(StoredReport::getRobotName));

        assertThat(new SegmentReader(SegmentEncoder.encodeSegment(segment.captureRows()), ReportFilter.ALL, 0))
                .toIterable()
                .containsExactlyElementsOf(expected);
    }

    @Test
    void detectsEveryBitFlipAndTruncation() {
        byte[] file = SegmentEncoder.encodeSegment(createJitteredRows(3, 200));
        for (int bit = 0; bit < 8 * file.length; bit++) {
            byte[] corrupt = file.clone();
            corrupt[bit / 8] ^= (byte) (1 << (bit % 8));
            byte[] truncated = Arrays.copyOf(file, bit / 8);
            assertThatThrownBy(() -> new SegmentReader(corrupt, ReportFilter.ALL, 0))
                    .isInstanceOf(IOException.class);
            assertThatThrownBy(() -> new SegmentReader(truncated, ReportFilter.ALL, 0))
                    .isInstanceOf(IOException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {14_000, 42_000})
    void storesSingleReportBlocksInFourBytes(int robotCount) throws IOException {
        SegmentRows rows = createJitteredRows(robotCount, IngestOptions.DEFAULT.segmentBytes());
        byte[] file = SegmentEncoder.encodeSegment(rows);

        assertThat((double) file.length / rows.getReportCount()).isLessThan(4);
    }

    @Test
    void storesTwelveMetricsInThirteenBytes() {
        SegmentRows rows = createJitteredRows(42_000, IngestOptions.DEFAULT.segmentBytes(), 8);

        assertThat((double) SegmentEncoder.encodeSegment(rows).length / rows.getReportCount())
                .isLessThan(13);
    }

    static SegmentRows createJitteredRows(int robotCount, int sizeBytes) {
        return createJitteredRows(robotCount, sizeBytes, 0);
    }

    /** Lognormal values with sigma 0.3 and medians that cover a decade evenly. One in 100 is 5 to 50 times higher. */
    private static List<MetricReading> drawValues(int valueCount, SplittableRandom random) {
        return IntStream.range(0, valueCount)
                .mapToObj(index -> MetricReading.ofValue(
                        "latency_" + index,
                        20
                                * Math.pow(10, (double) index / valueCount)
                                * Math.exp(0.3 * random.nextGaussian())
                                * (random.nextInt(100) == 0 ? 5 * Math.pow(10, random.nextDouble()) : 1)))
                .toList();
    }

    /** One report per robot and second, with random jitter in the arrival time, the age and the interval. */
    static SegmentRows createJitteredRows(int robotCount, int sizeBytes, int valueCount) {
        SplittableRandom random = new SplittableRandom(5);
        MetricNames names =
                MetricNames.EMPTY.withNamesOf(TestFleet.createReport(1).withReadings(drawValues(valueCount, random)));
        OpenSegment segment = new OpenSegment();
        List<Integer> robotIds =
                new ArrayList<>(IntStream.range(0, robotCount).boxed().toList());
        Collections.shuffle(robotIds, new Random(5));
        robotIds.forEach(robot -> segment.addStream(
                robot,
                new ReportStream(
                        "robot-" + robot, "site-" + robot / 135, random.nextLong(), TestFleet.KNOWN_GOOD_ID, names)));
        for (int row = 0; !segment.isFull(sizeBytes); row++) {
            int robot = row % robotCount;
            HealthReport report = new HealthReport(
                    random.nextInt(998, 1003),
                    true,
                    0,
                    0,
                    random.nextInt(3600) == 0 ? 1 : 0,
                    0,
                    random.nextInt(6) == 0 ? 1 : 0,
                    drawValues(valueCount, random));
            EncodedBlock block = new EncodedBlock(
                    100_000 + 31L * robotIds.get(robot) + row / robotCount,
                    1,
                    robotIds.get(robot) * 37L % 1000 + random.nextInt(5),
                    ReportCodec.encode(List.of(report), names));
            segment.appendBlock(robot, block, 1000L * row / robotCount + random.nextInt(50), false);
        }
        return segment.captureRows();
    }
}
