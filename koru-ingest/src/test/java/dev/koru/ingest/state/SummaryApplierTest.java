package dev.koru.ingest.state;

import static dev.koru.ingest.TestFleet.createSummaryFrame;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.ingest.SummaryRow;
import dev.koru.ingest.TestFleet;
import dev.koru.ingest.proto.PartitionEntry;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SummaryApplierTest {
    private static final long FLEET_GATEWAY = 1;
    private static final long CANARY_GATEWAY = 2;
    private static final int CANARY = TestFleet.findCanaryRobot();

    private final TestPartition partition = new TestPartition();
    private long sequence;

    @BeforeEach
    void connectFleet() {
        runSeconds(30, () -> partition.applySummaries(CANARY_GATEWAY, createSummaryFrame(CANARY, sequence, 0)));
    }

    @Test
    void scoresOnlySummariesWithNewSequenceNumbers() {
        assertThat(partition
                        .applySummaries(FLEET_GATEWAY, createSummaryFrame(CANARY, sequence, 1))
                        .duplicateCount())
                .isEqualTo(1);
        partition.applySummaries(
                FLEET_GATEWAY, createSummaryFrame(CANARY, 1, 0).setBootId(8), createSummaryFrame(CANARY, sequence, 1));
        assertThat(partition.countScoredEvents()).isZero();

        partition.applySummaries(FLEET_GATEWAY, createSummaryFrame(CANARY, 2, 1).setBootId(8));
        assertThat(partition.countScoredEvents()).isPositive();
    }

    @Test
    void remembersSummariesOfArchivedBoot() {
        IntStream.range(0, 10)
                .forEach(bootId -> partition.applySummaries(
                        FLEET_GATEWAY, createSummaryFrame(CANARY, 1, 0).setBootId(bootId)));

        assertThat(partition.applySummaries(
                        FLEET_GATEWAY,
                        createSummaryFrame(CANARY, sequence, 1),
                        createSummaryFrame(CANARY, sequence + 1, 0)))
                .extracting(ApplyResult::duplicateCount, ApplyResult::acceptedCount)
                .containsExactly(1L, 1L);
    }

    @Test
    void scoresSilenceOfRobotOnHealthyGateway() {
        runSeconds(15, () -> partition.applySummaries(CANARY_GATEWAY));
        assertThat(partition.countScoredEvents()).isPositive();
    }

    @Test
    void masksSilenceAfterGatewayIsLost() {
        runSeconds(60, () -> {});

        assertThat(partition.countScoredEvents()).isZero();
        assertThat(partition.stateMachine.getQueries().getWatermarkMillis()).isEqualTo(partition.clockMillis);
    }

    @Test
    void masksSilenceThatGatewayAttributesToItself() {
        partition.applySummaries(
                CANARY_GATEWAY,
                createSummaryFrame(CANARY, 0, 0)
                        .clearSummaries()
                        .setDisconnected(true)
                        .setGatewayFault(true));
        runSeconds(60, () -> partition.applySummaries(CANARY_GATEWAY));

        assertThat(partition.countScoredEvents()).isZero();
    }

    @Test
    void scoresSummaryThatWaitedForLongElection() {
        partition.term++;
        partition.clockMillis += 40_000;
        runSeconds(2, () -> {});
        assertThat(partition.countScoredEvents()).isZero();

        ApplyResult result = partition.applyEntry(PartitionEntry.newBuilder()
                .setSummaryBatch(TestFleet.createSummaryBatch(CANARY_GATEWAY, createSummaryFrame(CANARY, sequence, 1))
                        .setAgeMillis(41_000)));

        assertThat(result.lateCount()).isZero();
        assertThat(partition.countScoredEvents()).isPositive();
    }

    @Test
    void doesNotScoreReplayedSummary() {
        SummaryRow.Builder frame = createSummaryFrame(CANARY, sequence + 1, 1);
        frame.getSummariesBuilder(0).setAgeMillis(200_000);

        assertThat(partition.applySummaries(CANARY_GATEWAY, frame).lateCount()).isEqualTo(1);
        assertThat(partition.countScoredEvents()).isZero();
    }

    /** Each second, runs {@code canaryTraffic} and sends a summary for every other robot. */
    private void runSeconds(int secondCount, Runnable canaryTraffic) {
        for (int second = 0; second < secondCount; second++) {
            partition.clockMillis += 1000;
            sequence++;
            partition.applySummaries(
                    FLEET_GATEWAY,
                    IntStream.range(0, TestFleet.ROBOT_COUNT)
                            .filter(robotId -> robotId != CANARY)
                            .mapToObj(robotId -> createSummaryFrame(robotId, sequence, 0))
                            .toArray(SummaryRow.Builder[]::new));
            canaryTraffic.run();
        }
    }
}
