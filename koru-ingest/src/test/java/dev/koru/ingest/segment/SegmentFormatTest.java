package dev.koru.ingest.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.koru.ingest.IngestOptions;
import dev.koru.ingest.proto.SegmentRows;
import dev.koru.protocol.wire.ReportQuery;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.runtime.DamagedObjectException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Indexed files, compared with the unindexed files of the same rows. */
class SegmentFormatTest {
    private static final SegmentRows ROWS = RandomSegments.createRows(1, 300, 20_000);
    private static final byte[] INDEXED_FILE = encodeIndexed(ROWS);

    private long readBytes;

    @Test
    void bothFormatsHaveTheSameRowsInTheSameOrder() throws IOException {
        assertThat(SegmentFormat.parseFile(INDEXED_FILE, ReportFilter.ALL).chunks())
                .hasSizeGreaterThan(5);
        assertThat(SegmentReader.haveSameRows(INDEXED_FILE, SegmentEncoder.encodeSegment(ROWS)))
                .isTrue();
    }

    @Test
    void theIndexHidesNoMatch() throws IOException {
        List<StoredReport> all = readReports(SegmentEncoder.encodeSegment(ROWS), ReportQuery.newBuilder());
        for (int robotId = 0; robotId < 300; robotId += 7) {
            String robot = "robot-" + robotId;
            String site = "site-" + robotId / 10;
            checkMatches(
                    all,
                    ReportQuery.newBuilder().addRobotNames(robot),
                    row -> row.getRobotName().equals(robot));
            checkMatches(
                    all,
                    ReportQuery.newBuilder().addSiteNames(site).addSiteNames("absent"),
                    row -> row.getSiteName().equals(site));
        }
        long middleMillis = (ROWS.getMinArrivalEpochMillis() + ROWS.getMaxArrivalEpochMillis()) / 2;
        checkMatches(
                all,
                ReportQuery.newBuilder().setFromEpochMillis(middleMillis).setLate(true),
                row -> row.getLate() && row.getArrivalEpochMillis() >= middleMillis);
    }

    @ParameterizedTest
    @CsvSource({"'', -20000000", "'', -3600000", "'', 60000", "wrist, -20000000"})
    void aCutoffKeepsTheEarlierReportsAndThoseOfItsModel(String component, long offsetMillis) throws IOException {
        long endMillis = RandomSegments.START_MILLIS + offsetMillis;
        ReportQuery.Builder query = ReportQuery.newBuilder().setComponent(component);
        List<StoredReport> all = readReports(INDEXED_FILE, query);
        query.getCutoffBuilder().setEndEpochMillis(endMillis).setExemptModelId(RandomSegments.RARE_MODEL_ID);
        Predicate<StoredReport> isRequired =
                row -> row.getEndEpochMillis() < endMillis || row.getModelId() == RandomSegments.RARE_MODEL_ID;

        List<StoredReport> selected = readReports(INDEXED_FILE, query);

        assertThat(selected).hasSizeLessThan(all.size());
        assertThat(selected.stream().filter(isRequired).toList())
                .isNotEmpty()
                .isEqualTo(all.stream().filter(isRequired).toList());
    }

    @Test
    void readsOneRobotFromAFractionOfTheFile() throws IOException {
        byte[] file =
                encodeIndexed(SegmentEncoderTest.createJitteredRows(42_000, IngestOptions.DEFAULT.segmentBytes()));

        assertThat(readReports(file, ReportQuery.newBuilder().addRobotNames("robot-31415")))
                .hasSizeGreaterThan(10);
        assertThat(readBytes).isLessThan(file.length / 15);
    }

    @ParameterizedTest
    @CsvSource({"14000, 0, 4", "42000, 0, 4", "42000, 8, 13"})
    void keepsTheSizeBudget(int robotCount, int valueCount, double maxBytesPerReport) {
        SegmentRows rows =
                SegmentEncoderTest.createJitteredRows(robotCount, IngestOptions.DEFAULT.segmentBytes(), valueCount);

        assertThat((double) encodeIndexed(rows).length / rows.getReportCount()).isLessThan(maxBytesPerReport);
    }

    /** The last four bytes are the checksum of the whole file, which a partial read does not need. */
    @Test
    void aPartialReadDetectsEveryBitFlipAndTruncation() {
        byte[] file = encodeIndexed(SegmentEncoderTest.createJitteredRows(3, 200));
        ReportQuery.Builder query = ReportQuery.newBuilder().addRobotNames("robot-1");

        for (int bit = 0; bit < 8 * (file.length - 4); bit++) {
            byte[] corrupt = file.clone();
            corrupt[bit / 8] ^= (byte) (1 << (bit % 8));
            byte[] truncated = Arrays.copyOf(file, bit / 8);
            assertThatThrownBy(() -> readReports(corrupt, query)).isInstanceOf(DamagedObjectException.class);
            assertThatThrownBy(() -> readReports(truncated, query)).isInstanceOf(DamagedObjectException.class);
        }
    }

    /** A change of the hash functions would hide the reports of existing files. */
    @Test
    void theKeyFilterIsStable() {
        long[] keys = {KeyFilter.hashName(ByteString.copyFromUtf8("róbot-1")), -7, 0, 42};

        assertThat(HexFormat.of().formatHex(KeyFilter.createFilter(keys).toByteArray()))
                .isEqualTo("e324518c08ce");
    }

    private void checkMatches(List<StoredReport> all, ReportQuery.Builder query, Predicate<StoredReport> condition)
            throws IOException {
        assertThat(readReports(INDEXED_FILE, query))
                .isNotEmpty()
                .isEqualTo(all.stream().filter(condition).toList());
    }

    private static byte[] encodeIndexed(SegmentRows rows) {
        return SegmentEncoder.encodeSegment(rows.toBuilder().setIndexed(true).build());
    }

    private List<StoredReport> readReports(byte[] file, ReportQuery.Builder query) throws IOException {
        ReportFilter filter = ReportFilter.fromQuery(query.build());
        SegmentContent content = SegmentFormat.readFile(
                (offset, maxBytes) -> {
                    byte[] range = Arrays.copyOfRange(
                            file, (int) Math.min(offset, file.length), (int) Math.min(offset + maxBytes, file.length));
                    readBytes += range.length;
                    return range;
                },
                filter);
        List<StoredReport> reports = new ArrayList<>();
        new SegmentReader(content, filter, 0).forEachRemaining(reports::add);
        return reports;
    }
}
