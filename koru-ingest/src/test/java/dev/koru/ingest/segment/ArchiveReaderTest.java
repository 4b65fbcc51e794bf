package dev.koru.ingest.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.ingest.proto.SegmentRows;
import dev.koru.protocol.wire.ReportQuery;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.testkit.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ArchiveReaderTest {
    private static final ReportQuery QUERY =
            ReportQuery.newBuilder().setLimit(2).addRobotNames("robot-1").build();

    private final SimulatedDisk archive = new SimulatedDisk(new SplittableRandom(8));

    @Test
    void pagesMatchesOfAllPartitions() throws IOException {
        int rowCount = archiveSegment("partition-0");
        archiveSegment("partition-1");
        List<List<StoredReport>> pages = new ArrayList<>();

        ArchiveReader.readReports(archive.getRoot(), QUERY, pages::add);

        assertThat(pages).allMatch(page -> page.size() <= 2);
        assertThat(pages.stream().flatMap(List::stream).map(StoredReport::getRobotName))
                .hasSize(rowCount / 2 * 2)
                .containsOnly("robot-1");
    }

    @Test
    void failsOnEmptyArchiveAndNamesCorruptFile() throws IOException {
        assertThatThrownBy(() -> ArchiveReader.readReports(archive.getRoot(), QUERY, page -> {}))
                .hasMessageContaining("no partition-N directory");

        archiveSegment("partition-0");
        archive.corruptFile(path -> true);

        assertThatThrownBy(() -> ArchiveReader.readReports(archive.getRoot(), QUERY, page -> {}))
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
        new SegmentFiles(() -> archive.getRoot(), partitionName, "a")
                .writeSegment(id, SegmentEncoder.encodeSegment(rows));
        return rows.getRowCount();
    }

    @Test
    void readsEachReportOnceIfTwoGenerationsHaveIt() throws IOException {
        archiveSegment("partition-0", 1, 300);
        int rowCount = archiveSegment("partition-0", 2, 400);
        List<StoredReport> reports = new ArrayList<>();

        ArchiveReader.readReports(archive.getRoot(), QUERY, reports::addAll);

        assertThat(reports)
                .extracting(StoredReport::getSequence)
                .hasSize(rowCount / 2)
                .doesNotHaveDuplicates();
    }
}
