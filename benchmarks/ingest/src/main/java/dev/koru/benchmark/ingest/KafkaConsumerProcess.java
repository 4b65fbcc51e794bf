package dev.koru.benchmark.ingest;

import dev.koru.protocol.report.ColumnReader;
import dev.koru.protocol.report.ReportColumn;
import dev.koru.protocol.wire.ReportBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Deduplicates and counts the topic's reports, in memory and without a standby. The arguments are the bootstrap servers,
 * the partition count and the file that receives the totals once a second.
 */
final class KafkaConsumerProcess {
    /** Indexed by robot id. The workload has one boot per robot and no reordering, so it needs no range set. */
    private long[] lastSequences = {};

    private final ColumnReader<ReportColumn> columns = new ColumnReader<>(ReportColumn.class);
    private long reportCount;
    private long pickAttemptCount;

    private KafkaConsumerProcess() {}

    public static void main(String[] arguments) throws IOException {
        KafkaConsumerProcess counter = new KafkaConsumerProcess();
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                arguments[0],
                "auto.offset.reset",
                "earliest",
                "fetch.min.bytes",
                1 << 20,
                "fetch.max.wait.ms",
                100);
        try (KafkaConsumer<byte[], byte[]> consumer =
                new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(IntStream.range(0, Integer.parseInt(arguments[1]))
                    .mapToObj(partition -> new TopicPartition(KafkaSystem.TOPIC, partition))
                    .toList());
            while (true) {
                long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
                while (System.nanoTime() - deadlineNanos < 0) {
                    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
                        counter.countBatch(ReportBatch.parseFrom(record.value()));
                    }
                }
                writeTotals(Path.of(arguments[2]), new Workload.Totals(counter.reportCount, counter.pickAttemptCount));
            }
        }
    }

    static void writeTotals(Path file, Workload.Totals totals) throws IOException {
        Path temporaryFile =
                Files.writeString(Path.of(file + ".tmp"), totals.reportCount() + "\n" + totals.pickAttemptCount());
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    static Workload.Totals readTotals(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);
        return new Workload.Totals(Long.parseLong(lines.get(0)), Long.parseLong(lines.get(1)));
    }

    /** The workload repeats whole blocks only, so a block that overlaps a stored range is a duplicate. */
    private void countBatch(ReportBatch batch) throws IOException {
        columns.unpackColumns(batch.getColumns());

        for (int row = 0; row < columns.getRowCount(); row++) {

            long firstSequence = columns.getLong(row, ReportColumn.FIRST_SEQUENCE);
            int robotId = columns.getInt(row, ReportColumn.ROBOT_ID);
            if (robotId >= lastSequences.length) {
                lastSequences = Arrays.copyOf(lastSequences, 2 * robotId + 1);
            }
            if (firstSequence > lastSequences[robotId]) {
                lastSequences[robotId] = firstSequence + columns.getInt(row, ReportColumn.REPORT_COUNT) - 1;
                reportCount += columns.getInt(row, ReportColumn.REPORT_COUNT);
                pickAttemptCount += columns.getInt(row, ReportColumn.PICK_ATTEMPT_COUNT);
            }
        }
    }
}
