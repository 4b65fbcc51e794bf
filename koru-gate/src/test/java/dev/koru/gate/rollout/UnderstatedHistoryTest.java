package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnderstatedHistoryTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void constantRateIsNoGrossHarm(int seed) {
        SimulatedFleet fleet = new SimulatedFleet(12, seed);
        fleet.hourlyTakeoverCount = 10;
        fleet.runFor(Duration.ofMinutes(2));
        fleet.importHistory(age -> 0.03);
        fleet.gate.start(createSpec(1).setProbesOff(true).build(), seed);
        fleet.runFor(Duration.ofMinutes(5));
        fleet.gate.failOver();
        fleet.runFor(Duration.ofMinutes(5));
        fleet.assertNoRollback();
    }
}
