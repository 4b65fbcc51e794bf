package dev.koru.ingest.segment;

import com.google.protobuf.ByteString;
import dev.koru.ingest.proto.ComponentModelIds;
import dev.koru.ingest.proto.SegmentRows;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.report.ReportCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Rows of every kind: blocks of any age and length, gaps, posted incidents, counters, values, and several models per robot. */
final class RandomSegments {
    static final long START_MILLIS = 1_800_000_000_000L;

    /** Robot 3 runs it as "main", and robot 250 as "wrist". */
    static final long RARE_MODEL_ID = 77;

    private static final MetricNames NAMES = MetricNames.EMPTY.withNamesOf(new HealthReport(1, true, 0, 0, 0, 0, 0)
            .withReadings(Stream.of("bumps", "cycle", "drops", "slips")
                    .map(name -> MetricReading.ofCount(name, 0))
                    .toList()));

    private RandomSegments() {}

    /** Robot N is at site N / 10. Segment {@code number} has the arrivals of the fifth minute with that number. */
    static SegmentRows createRows(int number, int robotCount, int rowCount) {
        SplittableRandom random = new SplittableRandom(number);
        OpenSegment segment = new OpenSegment();
        for (int index = 0; index < 2 * robotCount; index++) {
            int robotId = index / 2;
            ComponentModelIds.Builder others = ComponentModelIds.newBuilder();
            if (robotId % 2 == 0) {
                others.addComponents("wrist").addModelIds(robotId == 250 ? RARE_MODEL_ID : 5 + random.nextInt(2));
            }
            segment.addStream(
                    robotId,
                    new ReportStream(
                            "robot-" + robotId,
                            "site-" + robotId / 10,
                            index,
                            robotId == 3 ? RARE_MODEL_ID : -random.nextInt(2),
                            index % 2 == 0 ? NAMES : MetricNames.EMPTY,
                            others.build()));
        }
        for (int row = 0; row < rowCount; row++) {
            int index = random.nextInt(2 * robotCount);
            boolean late = random.nextInt(5) == 0;
            boolean posted = random.nextInt(30) == 0;
            int reportCount = posted ? 1 : random.nextInt(1, 8);
            List<HealthReport> reports = Stream.generate(() -> drawReport(index % 2 == 0, random))
                    .limit(reportCount)
                    .toList();
            EncodedBlock block = new EncodedBlock(
                    posted ? EncodedBlock.POSTED_SEQUENCE : 1 + 8L * (number * rowCount + row),
                    reportCount,
                    random.nextInt(late ? 10_000_000 : 1000),
                    random.nextInt(30) == 0 ? ByteString.EMPTY : ReportCodec.encode(reports, NAMES));
            segment.appendBlock(index, block, START_MILLIS + 300_000L * number + 300_000L * row / rowCount, late);
        }
        return segment.captureRows();
    }

    /** The values are multiples of 0.5, so their sums are the same in any order. */
    private static HealthReport drawReport(boolean hasReadings, SplittableRandom random) {
        List<MetricReading> readings = new ArrayList<>();
        for (String name : hasReadings ? NAMES.names() : List.<String>of()) {
            if (random.nextInt(4) > 0) {
                readings.add(
                        random.nextInt(4) == 0
                                ? MetricReading.ofValue(name, random.nextInt(-100, 100) / 2.0)
                                : MetricReading.ofCount(name, random.nextInt(2)));
            }
        }
        return new HealthReport(
                random.nextInt(60_000),
                random.nextBoolean(),
                random.nextInt(2),
                random.nextInt(3),
                random.nextInt(4),
                random.nextInt(5),
                random.nextInt(6),
                readings);
    }
}
