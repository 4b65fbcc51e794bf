package dev.koru.gate.rollout;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultyRobotTest {
    @ParameterizedTest
    @CsvSource({"true, 60000, 60000", "true, 0, 60000", "false, 0, 60000", "false, 60000, 60000"})
    void oneRobotWithImplausibleCountsCausesNoRollback(boolean canary, int eventCount, int attemptCount) {
        SimulatedFleet fleet = new SimulatedFleet(10, 1);
        fleet.start(SimulatedFleet.createSpec(0.5));
        int cohortId = IntStream.range(0, 10 * SimulatedFleet.COHORTS_PER_SITE)
                .filter(id -> fleet.gate.isOnCandidate(id) == canary)
                .findFirst()
                .orElseThrow();
        fleet.setBehavior(robot -> {
            if (robot.robotId == cohortId * SimulatedFleet.ROBOTS_PER_COHORT) {
                robot.reporting = false;
                long modelId = robot.onCandidate ? SimulatedFleet.CANDIDATE_MODEL_ID : SimulatedFleet.OLD_MODEL_ID;
                fleet.gate
                        .getSummaries()
                        .addSummary(
                                robot.robotId,
                                modelId,
                                fleet.nowMillis,
                                1000,
                                1000,
                                eventCount,
                                eventCount,
                                eventCount,
                                eventCount,
                                attemptCount,
                                0);
            }
        });

        fleet.runFor(Duration.ofMinutes(30));

        fleet.assertNoRollback();
    }
}
