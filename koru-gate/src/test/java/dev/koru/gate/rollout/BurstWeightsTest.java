package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.Evidence;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BurstWeightsTest {
    @Test
    void rollsBackAFewRobotsWhoseTakeoversNeverPause() {
        SimulatedFleet fleet = new SimulatedFleet(4, 9);
        fleet.setBehavior(SimulatedFleet.multiplyTakeovers(1e6)
                .andThen(robot -> robot.reporting = robot.robotId % SimulatedFleet.ROBOTS_PER_COHORT == 0));
        fleet.start(SimulatedFleet.createSpec(0.5));
        assertThat(fleet.awaitRollback(Duration.ofSeconds(50)).getEvidence().getRule())
                .isEqualTo(Evidence.Rule.RULE_GROSS_HARM);
    }
}
