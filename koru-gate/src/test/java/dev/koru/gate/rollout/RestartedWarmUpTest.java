package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.FleetCounts;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A gate that is created after the switch to a candidate with a declared warm-up of two minutes. */
class RestartedWarmUpTest {
    private final SimulatedFleet fleet = new SimulatedFleet(6, 1);

    RestartedWarmUpTest() {
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.5).setWarmUpMillis(120_000));
        fleet.gate.setAdvanceAllowed(false);
    }

    @Test
    void excusesNoHarmAfterTheWarmUp() {
        fleet.runFor(Duration.ofMinutes(5));
        fleet.gate.failOver();
        fleet.setBehavior(robot -> robot.working = false);
        fleet.runFor(Duration.ofSeconds(3));

        fleet.setBehavior(multiplyTakeovers(50));

        assertThat(fleet.awaitRollback(Duration.ofSeconds(10)).getCohortIdsList())
                .isEmpty();
    }

    @Test
    void excusesNoHarmIfTheCountsArriveAfterTheSavedState() {
        fleet.runFor(Duration.ofMinutes(5));
        FleetCounts counts = new FleetCounts();
        try (Gate restarted = new Gate(fleet.gate.getPlan(), counts, fleet.nowMillis)) {
            restarted.restore(fleet.gate.getSaved(), fleet.nowMillis);
            for (int second = 0; second < 50 && restarted.listRollbacks(0).isEmpty(); second++) {
                fleet.setBehavior(multiplyTakeovers(second < 40 ? 1 : 50));
                fleet.runFor(Duration.ofSeconds(1));
                counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
                restarted.observe(fleet.nowMillis);
            }

            assertThat(restarted.listRollbacks(0)).isNotEmpty();
        }
    }

    @Test
    void excusesTheRestOfTheWarmUpOfRobotsThatSwitchedLate() {
        fleet.switchSeconds = 300;
        fleet.setBehavior(multiplyTakeovers(50, robot -> robot.secondsSinceAssignment < 415)
                .andThen(robot -> robot.working = true));
        fleet.runFor(Duration.ofSeconds(330));

        fleet.gate.failOver();
        fleet.runFor(Duration.ofMinutes(3));

        fleet.assertNoRollback();
        assertThat(fleet.listCandidateCohortIds()).hasSize(18);
    }
}
