package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A flood that begins on both models. Within its first seconds, the arms differ by the order of their reports and switches. */
class SharedFloodTest {
    /** A takeover in every second. */
    private static final double FLOOD_FACTOR = 1e6;

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "0, 2", "1, 0", "1, 1", "2, 1", "2, 2"})
    void rollsNothingBackSecondsAfterTheStartOfAStage(int stageIndex, int controlDelaySeconds) {
        assertThat(LongStream.rangeClosed(1, 12))
                .filteredOn(onsetSeconds -> isRolledBack(stageIndex, onsetSeconds, controlDelaySeconds))
                .isEmpty();
    }

    /** The flood reaches two thirds of the controls {@code controlDelaySeconds} later than the other robots. */
    private static boolean isRolledBack(int stageIndex, long onsetSeconds, int controlDelaySeconds) {
        SimulatedFleet fleet = new SimulatedFleet(4, onsetSeconds);
        fleet.hourlyTakeoverCount = 20;
        fleet.importHistory(age -> 1);
        fleet.runFor(Duration.ofSeconds(30));
        fleet.gate.start(SimulatedFleet.createSpec(0.1, 0.25, 0.5).build(), onsetSeconds);
        for (int index = 0; index < stageIndex; index++) {
            fleet.runFor(Duration.ofSeconds(2));
            fleet.gate.forceAdvance();
        }
        long onsetMillis = fleet.nowMillis + 1000 * onsetSeconds;

        fleet.setBehavior(robot -> {
            boolean delayed = !robot.onCandidate && robot.robotId % 3 > 0;
            robot.takeoverFactor =
                    fleet.nowMillis >= onsetMillis + (delayed ? 1000L * controlDelaySeconds : 0) ? FLOOD_FACTOR : 1;
        });
        fleet.runFor(Duration.ofSeconds(90));

        return !fleet.listRollbacks().isEmpty();
    }
}
