package dev.koru.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.ingest.ReportRow;
import dev.koru.ingest.SummaryRow;
import dev.koru.ingest.TestFleet;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.StoredReport;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Robot 1 was made from a disk image of robot 0, which was running and had not connected since its start. */
class ClonedRobotTest {
    private final TestPartition partition = new TestPartition();

    /** The steps are the blocks of the clone (c) and of the original (o), and the original's summary of its first block (s). */
    @ParameterizedTest
    @ValueSource(strings = {"ccoo", "coco", "cooc", "occo", "csoco", "sccoo"})
    void reportsCountOnceInAnyOrder(String steps) throws IOException {
        int[] nextSequences = {1, 1};
        for (int index = 0; index < steps.length(); index++) {
            if (steps.charAt(index) == 's') {
                SummaryRow.Builder summary = TestFleet.createSummaryFrame(0, 1, 3);
                summary.getSummariesBuilder(0).setFirstReportSequence(1).setReportCount(3);
                partition.applySummaries(1, summary);
            } else {
                int robotId = steps.charAt(index) == 'c' ? 1 : 0;
                ReportRow.Builder frame = TestFleet.createReportFrame(robotId, nextSequences[robotId], 3)
                        .setBootId(TestFleet.BOOT_ID + robotId);
                frame.getBlockBuilder().setScorable(true).setAgeMillis(11_000);
                partition.applyReports(frame);
                nextSequences[robotId] += 3;
            }
            partition.restartFromSnapshot();
        }

        assertThat(partition.readReports())
                .extracting(StoredReport::getSequence)
                .containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L, 6L);
        assertThat(partition
                        .readGateCounts()
                        .getCohort(0)
                        .getModel(TestFleet.KNOWN_GOOD_ID)
                        .getTotalCount(BuiltInMetrics.TAKEOVER))
                .isEqualTo(6);
    }
}
