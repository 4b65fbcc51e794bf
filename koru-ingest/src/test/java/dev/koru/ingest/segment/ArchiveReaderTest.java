package dev.koru.ingest.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.ingest.proto.SegmentRows;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.wire.ReportQuery;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.testkit.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class ArchiveReaderTest {
    private static final ReportQuery QUERY =
            ReportQuery.newBuilder().setLimit(2).addRobotNames("robot-1").build();

    private final SimulatedDisk archive = new SimulatedDisk(new SplittableRandom(8));
    private final DiskObjectStore store = new DiskObjectStore(() -> archive.getRoot(), "a");

    @Test
    void pagesMatchesOfAllPartitions() throws IOException {
        int rowCount = archiveSegment("partition-0");
        archiveSegment("partition-1");
        List<List<StoredReport>> pages = new ArrayList<>();

        ArchiveReader.readReports(store, QUERY, pages::add);

        assertThat(pages).allMatch(page -> page.size() <= 2);
        assertThat(pages.stream().flatMap(List::stream).map(StoredReport::getRobotName))
                .hasSize(rowCount / 2 * 2)
                .containsOnly("robot-1");
    }

    @Test
    void failsOnEmptyArchiveAndNamesCorruptFile() throws IOException {
        assertThatThrownBy(() -> ArchiveReader.readReports(store, QUERY, page -> {}))
                .hasMessageContaining("no partition-N directory");

        archiveSegment("partition-0");
        archive.corruptFile(path -> true);

        assertThatThrownBy(() -> ArchiveReader.readReports(store, QUERY, page -> {}))
                .hasMessageContaining("0000000000.segment");
    }

    private int archiveSegment(String partitionName) throws IOException {
        return archiveSegment(partitionName, 1, 300);
    }

    private int archiveSegment(String partitionName, long generation, int size) throws IOException {
        SegmentRows rows = SegmentEncoderTest.createJitteredRows(2, size);
        SegmentId id = SegmentCatalog.EMPTY
                .withSegment(rows, generation, 0)
                .findSegment(0)
                .orElseThrow();
        new SegmentArchive(store, partitionName).writeSegment(id, SegmentEncoder.encodeSegment(rows));
        return rows.getRowCount();
    }

    @Test
    void readsEachReportOnceIfTwoGenerationsHaveIt() throws IOException {
        archiveSegment("partition-0", 1, 300);
        int rowCount = archiveSegment("partition-0", 2, 400);
        List<StoredReport> reports = new ArrayList<>();

        ArchiveReader.readReports(store, QUERY, reports::addAll);

        assertThat(reports)
                .extracting(StoredReport::getSequence)
                .hasSize(rowCount / 2)
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsOnlyForWindowsThatCanOverlapAMissingOrCorruptSegment(boolean corrupt) throws IOException {
        for (int number = 5; number <= 8; number++) {
            if (corrupt || number != 6) {
                archiveReport("partition-0", 1, number, number, 1000L * number);
            }
        }
        if (corrupt) {
            archive.corruptFile(path -> path.endsWith("6.segment"));
        }

        assertThat(readSequences(0, 5000)).isEmpty();
        assertThat(readSequences(7001, 9000)).containsExactly(8L);
        assertThatThrownBy(() -> readSequences(0, 9000))
                .hasMessageContainingAll("partition-0", "6", "1970-01-01T00:00:05Z", "1970-01-01T00:00:07Z");
        assertThatThrownBy(() -> readSequences(6000, 6001)).isInstanceOf(IOException.class);
    }

    @Test
    void findsMissingSegmentsBetweenAndWithinGenerations() throws IOException {
        archiveReport("partition-0", 1, 0, 1, 1000);
        archiveReport("partition-0", 2, 2, 3, 3000);
        assertThatThrownBy(() -> readSequences(0, 9000)).hasMessageContaining("segments 1 to 1");

        archiveReport("partition-0", 1, 1, 2, 2000);
        archiveReport("partition-0", 3, 0, 4, 4000);
        assertThat(readSequences(0, 9000)).containsExactly(1L, 2L, 3L, 4L);

        archiveReport("partition-0", 3, 2, 6, 6000);
        assertThatThrownBy(() -> readSequences(0, 9000)).hasMessageContaining("segments 1 to 1");
    }

    /** A rebuilt partition numbers its segments from 0 again. The archive has lost that first one. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void findsTheMissingFirstSegmentOfARebuiltPartition() throws IOException {
        archiveReport("partition-0", 1, 0, 1, 1000);
        archiveReport("partition-0", 1, 1, 2, 2000);
        archiveReport("partition-0", 2, 1, 4, 4000);

        assertAll(() -> assertThatThrownBy(() -> readSequences(0, 9000)).hasMessageContaining("segments 0 to 0"));
    }

    /** Partition 1 stands for one that a rebuild from a backup has undone. */
    @ParameterizedTest
    @CsvSource({"partition-0, 1, 1", "partition-0, 1, 0", "partition-1, 0, 0"})
    void reportThatIsResentAfterARecoveryIsInOneWindow(String firstPartitionName, int firstNumber, int resentNumber)
            throws IOException {
        archiveReport("partition-0", 1, 0, 1, 1000);
        archiveReport(firstPartitionName, 1, firstNumber, 2, 2000);
        archiveReport("partition-0", 2, resentNumber, 2, 3000);
        archiveReport("partition-0", 2, resentNumber + 1, 3, 4000);

        assertThat(readSequences(0, 9000)).containsExactly(1L, 2L, 3L);
        assertThat(readSequences(0, 2500)).containsExactly(1L, 2L);
        assertThat(readSequences(2500, 9000)).containsExactly(3L);
    }

    private void archiveReport(String partitionName, long generation, long number, long sequence, long arrivalMillis)
            throws IOException {
        OpenSegment segment = new OpenSegment();
        int streamIndex = segment.addStream(0, new ReportStream("robot-1", "berlin", 7, 1, MetricNames.EMPTY));
        HealthReport report = new HealthReport(1000, true, 0, 0, 0, 0, 0);
        segment.appendBlock(
                streamIndex,
                new EncodedBlock(sequence, 1, 0, ReportCodec.encode(List.of(report), MetricNames.EMPTY)),
                arrivalMillis,
                false);
        new SegmentArchive(store, partitionName)
                .writeSegment(
                        new SegmentId(number, generation, 0, "label-h0-g" + generation),
                        SegmentEncoder.encodeSegment(segment.captureRows()));
    }

    private List<Long> readSequences(long fromEpochMillis, long toEpochMillis) throws IOException {
        List<StoredReport> reports = new ArrayList<>();
        ArchiveReader.readReports(
                store,
                QUERY.toBuilder()
                        .setFromEpochMillis(fromEpochMillis)
                        .setToEpochMillis(toEpochMillis)
                        .build(),
                reports::addAll);
        return reports.stream().map(StoredReport::getSequence).toList();
    }
}
