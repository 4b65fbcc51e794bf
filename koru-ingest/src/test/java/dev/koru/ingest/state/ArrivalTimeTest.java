package dev.koru.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.ingest.TestFleet;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.protocol.wire.StoredReport;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The arrival time by which exports select reports. */
class ArrivalTimeTest {
    @ParameterizedTest
    @CsvSource({"2, 1030000", "3, 1060000"})
    void batchThatWaitedArrivesWithItsLogEntryFromLevel3(int featureLevel, long expectedMillis) throws IOException {
        TestPartition partition = TestPartition.createAtLevel(featureLevel);
        partition.clockMillis = 60_000;
        partition.applyEntry(PartitionEntry.newBuilder()
                .setReportBatch(TestFleet.createReportBatch(TestFleet.createReportFrame(0, 1, 1))
                        .setAgeMillis(30_000)));

        assertThat(partition.readReports())
                .extracting(StoredReport::getArrivalEpochMillis, StoredReport::getEndEpochMillis)
                .containsExactly(tuple(expectedMillis, 1_030_000L));
    }

    @ParameterizedTest
    @CsvSource({"1005000, 1005000", "9000000, 1000000"})
    void arrivalsDoNotGoBackWithTheSkewOfANewLeader(long earlierEpochMillis, long expectedMillis) throws IOException {
        TestPartition partition = new TestPartition();
        partition.applyEntry(PartitionEntry.newBuilder().setEpochMillis(earlierEpochMillis));
        partition.restartFromSnapshot();
        partition.applyReports(TestFleet.createReportFrame(0, 1, 1));

        assertThat(partition.readReports())
                .extracting(StoredReport::getArrivalEpochMillis, StoredReport::getEndEpochMillis)
                .containsExactly(tuple(expectedMillis, 1_000_000L));
    }
}
