package dev.koru.protocol.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.entry;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.Summary;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NamedMetricsTest {
    private static final HealthReport PLAIN_REPORT = new HealthReport(1000, true, 0, 0, 1, 0, 2);
    private static final HealthReport REPORT = PLAIN_REPORT.withReadings(List.of(
            MetricReading.ofValue("cycle_time", 4.2),
            MetricReading.ofCount("collision_count", 300),
            MetricReading.ofValue("cycle_time", -17)));
    private static final MetricNames NAMES = MetricNames.EMPTY.withNamesOf(REPORT);

    @Test
    void restoresEveryValueOfThreeDigitsInOrder() {
        for (int code = -ValueCodec.MAX_CODE + 1; code <= ValueCodec.MAX_CODE; code++) {
            double value = ValueCodec.decodeValue(code);
            assertThat(ValueCodec.encodeValue(value)).isEqualTo(code);
            assertThat(value)
                    .isGreaterThan(ValueCodec.decodeValue(code - 1))
                    .isEqualTo(new BigDecimal(value, new MathContext(3)).doubleValue());
        }
    }

    @ParameterizedTest
    @CsvSource({"4.2049,4.2", "999.6,1000", "-0.012351,-0.0124", "1e300,9.99e17", "1e-300,0"})
    void roundsToTheNearestValue(double value, double expected) {
        assertThat(ValueCodec.decodeValue(ValueCodec.encodeValue(value))).isEqualTo(expected);
    }

    @Test
    void restoresReadingsBetweenPlainReports() {
        List<HealthReport> reports = List.of(PLAIN_REPORT, REPORT, PLAIN_REPORT);
        ReportCursor cursor = new ReportCursor(ReportCodec.encode(reports, NAMES));
        MetricNames parsed = MetricNames.parseNames(NAMES.encoded());

        assertThat(Stream.generate(() -> cursor.readReport(parsed)).limit(3)).isEqualTo(reports);
        assertThat(cursor.hasRemaining()).isFalse();
    }

    @Test
    void storesNineCountersOfZeroInThreeBytes() {
        List<MetricReading> zeros = IntStream.range(0, MetricNames.MAX_COUNT)
                .mapToObj(index -> MetricReading.ofCount("counter_" + (100 + index), 0))
                .toList();
        MetricNames names = MetricNames.EMPTY.withNamesOf(PLAIN_REPORT.withReadings(zeros));
        SplittableRandom random = new SplittableRandom(3);
        for (int trial = 0; trial < 1000; trial++) {
            HealthReport report = PLAIN_REPORT.withReadings(
                    zeros.stream().filter(zero -> random.nextInt(3) == 0).toList());
            assertThat(new ReportCursor(ReportCodec.encode(List.of(report), names)).readReport(names))
                    .isEqualTo(report);
        }

        ByteString encoded = ReportCodec.encode(List.of(PLAIN_REPORT.withReadings(zeros.subList(0, 9))), names);

        assertThat(encoded.size())
                .isEqualTo(ReportCodec.encode(List.of(PLAIN_REPORT)).size() + 3);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new ReportCursor(encoded.toByteArray(), 0, encoded.size(), 8).readReport());
    }

    @Test
    void refusesABlockWhoseReadingsHaveNoName() {
        assertThatIllegalArgumentException()
                .isThrownBy(() ->
                        BlockTotals.sumBlock(createBlock().clearMetricNames().build()));
    }

    @Test
    void acceptsNewNamesAfterTheListWasFull() {
        MetricSummaryWriter writer = new MetricSummaryWriter(new SplittableRandom(1));
        for (int index = 0; index < MetricNames.MAX_COUNT; index++) {
            writer.addReadings(PLAIN_REPORT.withReadings(List.of(MetricReading.ofCount("order_" + index, 1))));
        }
        assertThat(writer.canKeepEvents(REPORT)).isFalse();
        assertThat(drainSums(writer)).hasSize(MetricNames.MAX_COUNT);
        assertThat(writer.canKeepReadings(REPORT)).isTrue();
        writer.addReadings(REPORT);

        assertThat(drainSums(writer)).containsOnly(entry("collision_count", 300.0), entry("cycle_time", 4.2 - 17));
    }

    @Test
    void summaryEstimatesTheSumOfValuesWithoutBias() {
        MetricSummaryWriter writer = new MetricSummaryWriter(new SplittableRandom(2));
        double total = 0;
        for (int trial = 0; trial < 20_000; trial++) {
            for (double value : new double[] {1, 30, 2, 100, 7}) {
                writer.addReadings(PLAIN_REPORT.withReadings(List.of(MetricReading.ofValue("latency", value))));
            }
            total += drainSums(writer).getOrDefault("latency", 0.0);
        }

        assertThat(total / 20_000).isCloseTo(140, within(1.0));
    }

    @Test
    void sendsNamesOncePerConnection() {
        FrameEncoder encoder = new FrameEncoder(0);
        FrameDecoder decoder = new FrameDecoder(0);
        decoder.decodeFrame(
                encoder.finishFrame(ReportFrame.newBuilder().addBlocks(createBlock()), 0)
                        .build(),
                0);

        ReportFrame second = encoder.finishFrame(ReportFrame.newBuilder().addBlocks(createBlock()), 0)
                .build();

        assertThat(second.getBlocks(0).getMetricNames()).isEmpty();
        assertThat(decoder.decodeFrame(second, 0).getBlocks(0).getMetricNames()).isEqualTo(NAMES.encoded());
    }

    @Test
    void addsTheTimeOnASlowUplinkToTheAges() {
        FrameEncoder encoder = new FrameEncoder(500_000);
        FrameDecoder decoder = new FrameDecoder(1000);
        encoder.onAcknowledgement(
                Acknowledgement.newBuilder()
                        .setSessionMillis(decoder.getSessionMillis(9000))
                        .build(),
                507_000);
        ReportFrame.Builder frame = ReportFrame.newBuilder()
                .addSummaries(Summary.newBuilder().setAgeMillis(5))
                .addBlocks(createBlock().setAgeMillis(7));

        ReportFrame decoded =
                decoder.decodeFrame(encoder.finishFrame(frame, 508_000).build(), 30_000);

        // The session clock allows 1 ms of drift for the second since the acknowledgement.
        assertThat(decoded.getSummaries(0).getAgeMillis()).isEqualTo(20_006);
        assertThat(decoded.getBlocks(0).getAgeMillis()).isEqualTo(20_008);
    }

    private static ReportBlock.Builder createBlock() {
        return ReportBlock.newBuilder()
                .setReportCount(1)
                .setReports(ReportCodec.encode(List.of(REPORT), NAMES))
                .setMetricNames(NAMES.encoded());
    }

    private static Map<String, Double> drainSums(MetricSummaryWriter writer) {
        Summary.Builder summary = Summary.newBuilder();
        writer.drainInto(summary);
        List<String> names = MetricNames.parseNames(summary.getMetricNames()).names();
        byte[] metrics = summary.getMetrics().toByteArray();
        Map<String, Double> sums = new HashMap<>();
        MetricSummaryReader.readMetrics(metrics, 0, metrics.length, names.size(), new MetricSummaryReader.Listener() {
            @Override
            public void onCounter(int nameIndex, int count) {
                sums.put(names.get(nameIndex), (double) count);
            }

            @Override
            public void onValues(int nameIndex, int count, double maximum, double sample) {
                sums.put(names.get(nameIndex), maximum + (count - 1) * sample);
            }
        });
        return sums;
    }
}
