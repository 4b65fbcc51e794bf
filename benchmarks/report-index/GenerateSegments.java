import dev.koru.ingest.IngestOptions;
import dev.koru.ingest.segment.EncodedBlock;
import dev.koru.ingest.segment.OpenSegment;
import dev.koru.ingest.segment.ReportStream;
import dev.koru.ingest.segment.SegmentEncoder;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.report.ReportCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Writes the segment files of a fleet that sends one report per robot and second, and prints each robot's number of
 * takeovers. Arguments: FLEET_CSV OUTPUT_DIRECTORY SECONDS END_EPOCH_MILLIS METRIC_COUNT INDEXED SEED.
 */
public final class GenerateSegments {
    /** The size of a row without metrics, with its share of the stream table. */
    private static final int ROW_BYTES = 21;

    private static final int REPORT_VARIANT_COUNT = 1 << 16;

    private final List<String[]> robots;
    private final Path outputDirectory;
    private final int secondCount;
    private final long startEpochMillis;
    private final boolean indexed;
    private final long seed;
    private final int secondsPerSegment;
    private final MetricNames names;
    private final List<HealthReport> reports = new ArrayList<>();
    private final List<byte[]> encodedReports;
    private final AtomicLongArray takeoverCounts;

    private GenerateSegments(String[] arguments) throws IOException {
        robots = Files.readAllLines(Path.of(arguments[0])).stream()
                .skip(1)
                .map(line -> line.split(","))
                .toList();
        outputDirectory = Path.of(arguments[1]);
        secondCount = Integer.parseInt(arguments[2]);
        startEpochMillis = Long.parseLong(arguments[3]) - 1000L * secondCount;
        indexed = Boolean.parseBoolean(arguments[5]);
        seed = Long.parseLong(arguments[6]);
        secondsPerSegment = Math.max(1, Math.min(600, IngestOptions.DEFAULT.segmentBytes() / ROW_BYTES / robots.size()));
        SplittableRandom random = new SplittableRandom(seed);
        for (int index = 0; index < REPORT_VARIANT_COUNT; index++) {
            reports.add(drawReport(Integer.parseInt(arguments[4]), random));
        }
        names = MetricNames.EMPTY.withNamesOf(reports.get(0));
        encodedReports = reports.stream()
                .map(report -> ReportCodec.encode(List.of(report), names).toByteArray())
                .toList();
        takeoverCounts = new AtomicLongArray(robots.size());
    }

    public static void main(String[] arguments) throws IOException {
        GenerateSegments generator = new GenerateSegments(arguments);
        IntStream.range(0, (generator.secondCount - 1) / generator.secondsPerSegment + 1)
                .parallel()
                .forEach(generator::writeSegment);
        for (int robotId = 0; robotId < generator.robots.size(); robotId++) {
            System.out.println(generator.robots.get(robotId)[0] + " " + generator.takeoverCounts.get(robotId));
        }
    }

    private static HealthReport drawReport(int metricCount, SplittableRandom random) {
        List<MetricReading> readings = IntStream.range(0, metricCount)
                .mapToObj(index ->
                        MetricReading.ofValue("latency_" + index, (20 + index) * Math.exp(0.3 * random.nextGaussian())))
                .toList();
        return new HealthReport(
                random.nextInt(998, 1003),
                true,
                0,
                0,
                random.nextInt(3600) == 0 ? 1 : 0,
                0,
                random.nextInt(6) == 0 ? 1 : 0,
                readings);
    }

    /** In each segment, one robot in 1,000 sends reports that are up to two hours old. */
    private void writeSegment(int number) {
        SplittableRandom random = new SplittableRandom(seed + 1 + number);
        OpenSegment segment = new OpenSegment();
        int firstSecond = number * secondsPerSegment;
        for (int robotId = 0; robotId < robots.size(); robotId++) {
            String[] robot = robots.get(robotId);
            long bootId = new SplittableRandom(robotId).nextLong();
            int stream = segment.addStream(robotId, new ReportStream(robot[0], robot[1], bootId, -7, names));
            long delayMillis = random.nextInt(1000) == 0 ? random.nextInt(10_000, 7_200_000) : 0;
            for (int second = firstSecond; second < Math.min(secondCount, firstSecond + secondsPerSegment); second++) {
                int variant = random.nextInt(REPORT_VARIANT_COUNT);
                byte[] bytes = encodedReports.get(variant);
                long ageMillis = delayMillis + robotId * 37L % 1000 + random.nextInt(5);
                long arrivalMillis = startEpochMillis + 1000L * second + robotId * 211L % 950 + random.nextInt(50);
                segment.appendBlock(
                        stream,
                        new EncodedBlock(100_000L + second, 1, ageMillis, bytes, 0, bytes.length),
                        arrivalMillis,
                        delayMillis > 0);
                if (reports.get(variant).takeoverCount() > 0) {
                    takeoverCounts.incrementAndGet(robotId);
                }
            }
        }
        try {
            Files.write(
                    outputDirectory.resolve("%010d.segment".formatted(number)),
                    SegmentEncoder.encodeSegment(
                            segment.captureRows().toBuilder().setIndexed(indexed).build()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
