package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.Evidence;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BurstWeightsTest {
    @ParameterizedTest
    @CsvSource({"0.5, RULE_RATE", "1, RULE_GROSS_HARM"})
    void rollsBackAFewRobotsWhoseTakeoversNeverPause(double fraction, Evidence.Rule expectedRule) {
        SimulatedFleet fleet = new SimulatedFleet(4, 9);
        fleet.setBehavior(SimulatedFleet.multiplyTakeovers(1e6)
                .andThen(robot -> robot.reporting = robot.robotId % SimulatedFleet.ROBOTS_PER_COHORT == 0));
        fleet.start(SimulatedFleet.createSpec(fraction));
        assertThat(fleet.awaitRollback(Duration.ofSeconds(50)).getEvidence().getRule())
                .isEqualTo(expectedRule);
    }
}
