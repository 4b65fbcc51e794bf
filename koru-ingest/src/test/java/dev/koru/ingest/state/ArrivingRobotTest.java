package dev.koru.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.ingest.TestFleet;
import dev.koru.protocol.BuiltInMetrics;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Events of a robot that moves in from another partition. */
class ArrivingRobotTest {
    private static final int ROBOT_ID = TestFleet.findCanaryRobot();

    private final TestPartition partition = new TestPartition(0);

    @BeforeEach
    void configureWithoutRobot() {
        partition.moveRobot(ROBOT_ID, RobotState.NO_COHORT);
    }

    @Test
    void summaryAfterTheMoveCounts() {
        partition.moveRobot(ROBOT_ID, TestFleet.CANARY_COHORT_ID);
        partition.applySummaries(1, TestFleet.createSummaryFrame(ROBOT_ID, 1, 1));

        assertThat(readTakeoverCount()).isEqualTo(1);
    }

    /** After an outage, a summary can precede the configuration that has its robot's move. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void summaryBeforeTheMoveIsAppliedCounts() {
        partition.applySummaries(1, TestFleet.createSummaryFrame(ROBOT_ID, 1, 1));
        partition.moveRobot(ROBOT_ID, TestFleet.CANARY_COHORT_ID);

        long takeoverCount = readTakeoverCount();

        assertAll(() -> assertThat(takeoverCount).isEqualTo(1));
    }

    private long readTakeoverCount() {
        partition.clockMillis += 60_000;
        partition.applySummaries(1);
        return partition
                .readGateCounts()
                .getCohort(TestFleet.CANARY_COHORT_ID)
                .getModel(TestFleet.CANDIDATE_ID)
                .getRawCount(BuiltInMetrics.TAKEOVER);
    }
}
