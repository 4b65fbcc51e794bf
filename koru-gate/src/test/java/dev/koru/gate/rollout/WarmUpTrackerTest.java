package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.Evidence;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WarmUpTrackerTest {
    private final SimulatedFleet fleet = new SimulatedFleet(6, 1);

    /** The robots switch as in a probe that the gate has not received. */
    @BeforeEach
    void leaveAndRestartCandidate() {
        fleet.startWatch(SimulatedFleet.createSpec(1).setWarmUpMillis(30_000));
        fleet.setBehavior(robot -> robot.onCandidate = false);
        fleet.runFor(Duration.ofMinutes(2));
        fleet.setBehavior(robot -> {});
    }

    @Test
    void ignoresWarmUpAfterUnknownSwitch() {
        fleet.setBehavior(SimulatedFleet.multiplyTakeovers(50));

        fleet.runFor(Duration.ofSeconds(25));

        fleet.assertNoRollback();
    }

    @Test
    void rebuiltGateStartsNoWarmUp() {
        fleet.runFor(Duration.ofSeconds(30));
        fleet.gate.failOver();

        fleet.setBehavior(SimulatedFleet.multiplyTakeovers(50));

        assertThat(fleet.awaitRollback(Duration.ofSeconds(5)).getEvidence().getRule())
                .isEqualTo(Evidence.Rule.RULE_GROSS_HARM);
    }
}
