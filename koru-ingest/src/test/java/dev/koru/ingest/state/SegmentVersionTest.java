package dev.koru.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.ingest.TestFleet;
import dev.koru.ingest.segment.SegmentEncoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentVersionTest {
    /** Replicas copy each other's files, and level 6 reads only the versions 1 and 2. */
    @ParameterizedTest
    @CsvSource({"6, 2", "7, 3"})
    void segmentsHaveAnIndexFromLevel7(int featureLevel, int expectedVersion) throws IOException {
        TestPartition partition = TestPartition.createAtLevel(featureLevel);
        partition.applyReports(TestFleet.createReportFrame(0, 1, 3));

        assertThat(partition.readReports()).hasSize(3);
        assertThat(partition.getSealedSegments())
                .extracting(rows ->
                        ByteBuffer.wrap(SegmentEncoder.encodeSegment(rows)).getInt(Integer.BYTES))
                .containsExactly(expectedVersion);
    }
}
